package main

import (
	"cmp"
	"fmt"
	"go/types"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
)

// Planting every bug takes minutes. These tests are quick enough for every change.

const advice = "run: go run ./internal/lab/mutants -update"

var loadOnce = sync.OnceValues(loadProduct)

func load(t *testing.T) (*product, []*bug) {
	p, err := loadOnce()
	if err != nil {
		t.Fatal(err)
	}
	topics, err := loadTopics(p.root)
	if err != nil || len(topics) == 0 {
		t.Fatalf("found %d files of bugs: %v", len(topics), err)
	}
	return p, allBugs(topics)
}

func TestEveryBugIsCaughtBySomethingAndEveryStoryCatchesSomeBug(t *testing.T) {
	p, bugs := load(t)
	homes, err := findTests(p.root)
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range bugs {
		if b.seeds == 0 && len(b.tests) == 0 {
			t.Errorf("%q: nothing is required to catch it", b.name)
		}
		for _, name := range b.tests {
			if _, err := homes.of(name); err != nil {
				t.Errorf("%q: %v", b.name, err)
			}
		}
	}
	for name := range homes {
		if dir, _ := homes.of(name); dir == storiesDir && !slices.ContainsFunc(bugs, func(b *bug) bool { return slices.Contains(b.tests, name) }) {
			t.Errorf("nothing shows that the story %s can fail: add the bug that it is about to %s", name, bugsDir)
		}
	}
}

// Each bug must still compile, and be the same program, once every file and
// nearly every identifier of the product has a new name.
func TestEveryBugSurvivesTheRenamingOfEverything(t *testing.T) {
	p, bugs := load(t)
	original, err := p.typeCheck()
	if err != nil {
		t.Fatal(err)
	}
	renamed, err := renameEverything(original).typeCheck()
	if err != nil {
		t.Fatalf("the renamed product does not compile: %v", err)
	}
	for _, b := range bugs {
		before, err := original.locate(b)
		if err != nil {
			t.Errorf("%q: %v\nmend its - and + lines in %s, then %s", b.name, err, bugsDir, advice)
			continue
		}
		after, err := renamed.locate(b)
		if err == nil {
			_, err = renamed.checkPlanted(after)
		}
		if err != nil {
			t.Errorf("%q would not survive a renaming; %s\n%.300v", b.name, advice, err)
		} else if !slices.Equal(programOf(before), programOf(after)) {
			t.Errorf("%q would be another bug after a renaming; %s", b.name, advice)
		}
	}
}

var newSuffix = regexp.MustCompile(`_renamed\d+`)

func programOf(found planting) (files []string) {
	for f, source := range found.sources() {
		files = append(files, newSuffix.ReplaceAllString(f.path+source, ""))
	}
	slices.Sort(files)
	return files
}

// renameEverything gives each declaration a name of its own, even where two
// were spelled alike. Methods keep their likeness, and those named like a
// library's keep their names, so that interfaces are still satisfied.
func renameEverything(t *typed) *product {
	renamed := &product{root: t.root, exports: t.exports}
	fixed := methodsOfLibraries(t)
	numbers, twins := map[spot]int{}, twinFields(t)
	for _, f := range t.files {
		var source strings.Builder
		copied := 0
		for _, w := range f.words[2:] { // after the package clause
			object := t.objects[spot{f.path, w.start}]
			declared := t.declaration(object)
			if declared == (spot{}) || w.shape != nameShape || w.text == "init" {
				continue
			}
			if field, ok := object.(*types.Var); ok && field.Embedded() {
				declared = t.declaration(t.objects[declared]) // it is named after its type
			} else if function, ok := object.(*types.Func); ok && function.Signature().Recv() != nil {
				if declared = (spot{path: w.text}); fixed[w.text] {
					continue
				}
			}
			if declared = cmp.Or(twins[declared], declared); declared == (spot{}) {
				continue
			} else if numbers[declared] == 0 {
				numbers[declared] = len(numbers) + 1
			}
			fmt.Fprintf(&source, "%s_renamed%d", f.source[copied:w.end], numbers[declared])
			copied = w.end
		}
		renamed.add(f.path+"_renamed0", f.pkg, source.String()+f.source[copied:])
	}
	return renamed
}

// twinFields gives the same key to the fields of structs that can be converted to each other.
func twinFields(t *typed) map[spot]spot {
	twins := map[spot]spot{}
	for _, object := range t.objects {
		if name, ok := object.(*types.TypeName); ok {
			if s, ok := name.Type().Underlying().(*types.Struct); ok && s.NumFields() > 0 && twins[t.declaration(s.Field(0))] == (spot{}) {
				for i := range s.NumFields() {
					twins[t.declaration(s.Field(i))] = spot{s.String(), i}
				}
			}
		}
	}
	delete(twins, spot{})
	return twins
}

// methodsOfLibraries returns the method names of every library type that the product can see.
func methodsOfLibraries(t *typed) map[string]bool {
	names := map[string]bool{"Error": true}
	for _, pkg := range t.packages {
		for _, library := range pkg.Imports() {
			for _, name := range library.Scope().Names() {
				if object := library.Scope().Lookup(name); t.packages[library.Path()] == nil {
					for _, receiver := range []types.Type{object.Type(), types.NewPointer(object.Type())} {
						for method := range types.NewMethodSet(receiver).Methods() {
							names[method.Obj().Name()] = true
						}
					}
				}
			}
		}
	}
	return names
}

func TestWhichChangesOfTheCodeABugFollows(t *testing.T) {
	bugs, err := parseBugs(`
bug: a vote from a later base
@@ a.go
 func count(v vote, f learner) bool {
-	return v.clean && v.base <= f.base
+	return v.clean && f.base <= v.base
 }`)
	if err != nil {
		t.Fatal(err)
	}
	const twin = "func other(a b, c d) bool { return a.e && a.f <= c.g }\n"
	for _, c := range []struct{ change, code, want string }{
		{"one of two fields is renamed",
			"func count(v vote, f learner) bool { return v.clean && v.base <= f.prefix }", "v.clean && f.prefix <= v.base"},
		{"comments and line breaks are added",
			"func count(v vote, f learner) bool {\n// Why.\nreturn v.clean && // And why.\nv.base <= f.base\n}", "v.clean && f.base <= v.base"},
		{"the lines around it change",
			"func (f learner) count(v vote) bool { f.seen++; return v.clean && v.base <= f.base }", "v.clean && f.base <= v.base"},
		{"other code gets its shape",
			twin + "func count(x vote, f learner) bool { return x.clean && x.base <= f.base }", "x.clean && f.base <= x.base"},
		{"its rule changes", "func count(v vote, f learner) bool { return v.clean && v.base < f.base }", "is gone"},
		{"two places are equally like it", twin + twin, "is in both"},
	} {
		var p product
		p.add("moved.go", "p", c.code)
		found, err := p.locate(bugs[0])
		got := fmt.Sprint(err)
		if err == nil {
			got = found.sources()[p.files[0]]
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("when %s, got %q, which lacks %q", c.change, got, c.want)
		}
	}
}
