package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

const module = "github.com/tallyhouse/tallyhouse/"

// A program is one package's tests, compiled with the race detector or without.
type program struct {
	dir  string
	race bool
	// files are those of its tests.
	files []string
	// startsClusters says that its tests can start processes of the store.
	startsClusters bool

	path  string
	tests []string
	// cores is what some tests ask for, with a comment "//suite:cores N" above the function.
	cores map[string]int
	// err says why it could not be compiled, or its tests not be listed.
	err error
}

// compile links the chosen programs into a folder, beside the builds of the store that their tests start.
func compile(ctx context.Context, dir string, chosen choice) ([]*program, error) {
	programs, err := findPrograms(ctx, chosen)
	if err != nil {
		return nil, err
	}
	var builds errgroup.Group
	for _, race := range []bool{true, false} {
		these := slices.DeleteFunc(slices.Clone(programs), func(p *program) bool { return p.race != race })
		builds.Go(func() error {
			if linkAll(ctx, dir, race, these); !slices.ContainsFunc(programs, func(p *program) bool { return p.startsClusters }) {
				return nil
			}
			return localtest.Prebuild(dir, race)
		})
	}
	return programs, builds.Wait()
}

// findPrograms has every package with the race detector. It adds those that need a run without it too:
// the ones that have a file of tests which the detector leaves out.
func findPrograms(ctx context.Context, chosen choice) ([]*program, error) {
	raced, err := listPrograms(ctx, true)
	if err != nil {
		return nil, err
	}
	plain, err := listPrograms(ctx, false)
	if err != nil {
		return nil, err
	}
	plain = slices.DeleteFunc(plain, func(p *program) bool {
		return slices.ContainsFunc(raced, func(r *program) bool { return r.dir == p.dir && slices.Equal(r.files, p.files) })
	})
	return slices.DeleteFunc(append(raced, plain...), func(p *program) bool { return !chosen.hasPackage(p.dir) }), nil
}

func listPrograms(ctx context.Context, race bool) (programs []*program, err error) {
	out, err := output(exec.CommandContext(ctx, "go", "list", raceFlag(race), "-test", "-json=ImportPath,ForTest,Deps,TestGoFiles,XTestGoFiles", "./..."))
	if err != nil {
		return nil, err
	}
	launching := map[string]bool{}
	for listing := json.NewDecoder(bytes.NewReader(out)); listing.More(); {
		var pkg struct {
			ImportPath, ForTest             string
			Deps, TestGoFiles, XTestGoFiles []string
		}
		if err := listing.Decode(&pkg); err != nil {
			return nil, err
		}
		dir, isMain := strings.CutSuffix(strings.TrimPrefix(pkg.ImportPath, module), ".test")
		if files := append(pkg.TestGoFiles, pkg.XTestGoFiles...); isMain {
			launching[dir] = slices.Contains(pkg.Deps, module+"internal/lab/launch")
		} else if pkg.ForTest == "" && len(files) > 0 {
			programs = append(programs, &program{dir: dir, race: race, files: files})
		}
	}
	for _, p := range programs {
		p.startsClusters = launching[p.dir]
	}
	return programs, nil
}

// linkAll first compiles all that the programs need in one go, so that no two compile the same.
func linkAll(ctx context.Context, dir string, race bool, programs []*program) {
	if len(programs) == 0 {
		return
	}
	args := []string{"list", raceFlag(race), "-export", "-deps", "-test", "-f={{/* nothing */}}"}
	for _, p := range programs {
		args = append(args, "./"+p.dir)
	}
	_ = exec.CommandContext(ctx, "go", args...).Run() // what does not compile fails again in its own link
	var links errgroup.Group
	links.SetLimit(runtime.NumCPU())
	for _, p := range programs {
		links.Go(func() error {
			p.err = p.link(ctx, dir)
			return nil
		})
	}
	links.Wait()
}

var (
	testName  = regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\S*$`)
	coresLine = regexp.MustCompile(`(?m)^//suite:cores (\d+)\nfunc (\w+)\(`)
)

func (p *program) link(ctx context.Context, dir string) error {
	p.path = filepath.Join(dir, fileName(p.name())+".test")
	if _, err := output(exec.CommandContext(ctx, "go", "test", "-c", raceFlag(p.race), "-vet=off", "-ldflags=-s -w", "-o", p.path, "./"+p.dir)); err != nil {
		return err
	}
	list := exec.CommandContext(ctx, p.path, "-test.list=.")
	list.Dir, list.Env = p.dir, append(os.Environ(), quickExit)
	out, err := output(list)
	if err != nil {
		return err
	}
	p.tests, p.cores = testName.FindAllString(string(out), -1), map[string]int{}
	for _, file := range p.files {
		source, err := os.ReadFile(filepath.Join(p.dir, file))
		if err != nil {
			return err
		}
		for _, found := range coresLine.FindAllStringSubmatch(string(source), -1) {
			p.cores[found[2]], _ = strconv.Atoi(found[1])
		}
	}
	return nil
}

func (p *program) name() string {
	if p.race {
		return p.dir + " -race"
	}
	return p.dir
}

func raceFlag(race bool) string { return fmt.Sprint("-race=", race) }

var fileName = strings.NewReplacer("/", "-", " -", ".", " ", ".").Replace

func output(cmd *exec.Cmd) ([]byte, error) {
	var complaint strings.Builder
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%.200s: %w\n%s%s", cmd, err, out, &complaint)
	}
	return out, nil
}
