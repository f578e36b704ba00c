package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path"
	"slices"
	"strings"
)

// Compiling a bug takes far longer than catching it. So the bugs that change only the bodies of
// functions are all compiled into one build, and a variable of the environment switches one on.
// Each function that a bug changes gets a twin with the bug in it:
//
//	func (l *lane) open(at int) bool { if plantedBug == 7 { return l.open_bug7(at) }; ... }
//	func (l *lane) open_bug7(at int) bool { ... }
//
// The other bugs, such as those that change a constant, each get a build of their own.

const (
	switchVariable = "PLANTED_BUG"
	switchFile     = "planted_bug.go"
	switchSource   = `package %s; import ("os"; "strconv"); var plantedBug, _ = strconv.Atoi(os.Getenv(%q))`
)

// A switchboard gathers the bugs of that one build. Its zero value holds none.
type switchboard struct {
	count  int
	parsed map[*file]*ast.File
	// edits only insert: a switch after a function's opening brace, or a twin at the end of the file.
	edits map[*file][]splice
}

// add returns the number that switches the bug on, or 0 if it needs a build of its own.
func (s *switchboard) add(found planting) (number int) {
	if s.edits == nil {
		s.parsed, s.edits = map[*file]*ast.File{}, map[*file][]splice{}
	}
	number, edits := s.count+1, map[*file][]splice{}
	for f, splices := range found.splices() {
		changed := map[*ast.FuncDecl][]splice{}
		for _, change := range splices {
			function := s.functionAround(f, change)
			if function == nil {
				return 0
			}
			changed[function] = append(changed[function], change)
		}
		for function, changes := range changed {
			call, twin, ok := makeTwin(f, function, changes, number)
			if !ok {
				return 0
			}
			opening, end := offset(function.Body.Lbrace)+1, len(f.source)
			edits[f] = append(edits[f], splice{opening, opening, call}, splice{end, end, twin})
		}
	}
	for f, more := range edits {
		s.edits[f] = append(s.edits[f], more...)
	}
	s.count++
	return number
}

// offset holds for a file that is the first of its set.
func offset(pos token.Pos) int { return int(pos) - 1 }

// functionAround returns the function inside whose braces a change lies, or nil.
func (s *switchboard) functionAround(f *file, change splice) *ast.FuncDecl {
	if s.parsed[f] == nil {
		s.parsed[f], _ = parser.ParseFile(token.NewFileSet(), f.path, f.source, parser.SkipObjectResolution) // it has been compiled
	}
	for _, declaration := range s.parsed[f].Decls {
		function, ok := declaration.(*ast.FuncDecl)
		if !ok || function.Body == nil {
			continue
		}
		// A change may be of whole lines, and so begin at "func", if it leaves the signature as it is.
		signature := f.source[offset(function.Pos()) : offset(function.Body.Lbrace)+1]
		inside := change.start > offset(function.Body.Lbrace) || change.start == offset(function.Pos()) && strings.HasPrefix(change.text, signature)
		if inside && change.end <= offset(function.End()) {
			return function
		}
	}
	return nil
}

// makeTwin returns a copy of a function with some changes, and the statement that calls it in place of the original.
func makeTwin(f *file, function *ast.FuncDecl, changes []splice, number int) (call, twin string, ok bool) {
	suffix, afterName := fmt.Sprint("_bug", number), offset(function.Name.End())
	changed := spliced(f.source[:offset(function.End())], changes)
	twin = "\n" + changed[offset(function.Pos()):afterName] + suffix + changed[afterName:] + "\n"
	// recover works only in the very function that was deferred.
	if tree, err := parser.ParseFile(token.NewFileSet(), "", "package p"+twin, 0); err != nil || len(tree.Decls) != 1 || strings.Contains(twin, "recover()") {
		return "", "", false
	}

	receiver, types, parameters := names(function.Recv), names(function.Type.TypeParams), names(function.Type.Params)
	if slices.Contains(slices.Concat(receiver, types, parameters), "_") {
		return "", "", false
	}
	call = strings.Join(append(receiver, function.Name.Name+suffix), ".")
	if len(types) > 0 {
		call += "[" + strings.Join(types, ", ") + "]"
	}
	call += "(" + strings.Join(parameters, ", ")
	if list := function.Type.Params.List; len(list) > 0 {
		if _, variadic := list[len(list)-1].Type.(*ast.Ellipsis); variadic {
			call += "..."
		}
	}
	if function.Type.Results == nil {
		return fmt.Sprintf("if plantedBug == %d { %s); return };", number, call), twin, true
	}
	return fmt.Sprintf("if plantedBug == %d { return %s) };", number, call), twin, true
}

// names has "_" for a parameter without one.
func names(fields *ast.FieldList) (all []string) {
	if fields == nil {
		return nil
	}
	for _, field := range fields.List {
		if len(field.Names) == 0 {
			all = append(all, "_")
		}
		for _, name := range field.Names {
			all = append(all, name.Name)
		}
	}
	return all
}

// sources returns the files of the build, by their paths.
func (s *switchboard) sources() map[string]string {
	sources := map[string]string{}
	for f, edits := range s.edits {
		sources[f.path] = spliced(f.source, edits)
		sources[path.Join(path.Dir(f.path), switchFile)] = fmt.Sprintf(switchSource, s.parsed[f].Name.Name, switchVariable)
	}
	return sources
}
