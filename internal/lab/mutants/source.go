package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"go/scanner"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// A word is one token of Go source. Comments and line ends are not words.
type word struct {
	text string
	// shape is what no renaming can change: an operator, keyword or number
	// itself, and only "name" or "string" for an identifier or a string.
	shape      string
	start, end int // offsets in the source
	line       int
}

const (
	nameShape   = "name"
	stringShape = "string"
)

func scan(source string) (words []word) {
	file := token.NewFileSet().AddFile("", -1, len(source))
	var s scanner.Scanner
	s.Init(file, []byte(source), nil, 0)
	for {
		pos, kind, text := s.Scan()
		if kind == token.EOF {
			return words
		} else if kind == token.SEMICOLON && text == "\n" {
			continue
		} else if text == "" {
			text = kind.String()
		}
		w := word{text: text, shape: text, start: file.Offset(pos), end: file.Offset(pos) + len(text), line: file.Line(pos)}
		if kind == token.STRING {
			w.shape = stringShape
		} else if kind == token.IDENT && text != "true" && text != "false" && text != "nil" && text != "_" {
			w.shape = nameShape
		}
		words = append(words, w)
	}
}

// A file is one source file of the product.
type file struct {
	path   string // from the module's root
	pkg    string // its import path
	source string
	words  []word
}

// A product is the source of the tallyhouse binary, less the lab's packages.
type product struct {
	root  string
	files []*file // a package's follow those of all that it imports
	// exports names the compiled form of each package that the binary imports.
	exports map[string]string
	// starts says where each pair of shapes occurs.
	starts map[[2]string][]place
}

// A place is the position of a word.
type place struct {
	*file
	at int
}

func loadProduct() (*product, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return nil, err
	}
	p := &product{root: filepath.Dir(strings.TrimSpace(string(goMod))), exports: map[string]string{}}
	list := exec.Command("go", "list", "-deps", "-export", "-json=ImportPath,Dir,GoFiles,Export", "./cmd/tallyhouse")
	list.Dir, list.Stderr = p.root, os.Stderr
	out, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("the product does not build: %w", err)
	}
	for packages := json.NewDecoder(bytes.NewReader(out)); packages.More(); {
		var pkg struct {
			ImportPath, Dir, Export string
			GoFiles                 []string
		}
		if err := packages.Decode(&pkg); err != nil {
			return nil, err
		}
		p.exports[pkg.ImportPath] = pkg.Export
		dir, ours := strings.CutPrefix(filepath.ToSlash(pkg.Dir), filepath.ToSlash(p.root)+"/")
		if !ours || !strings.HasPrefix(dir, "internal/") && dir != luaDir || strings.HasPrefix(dir, labDir) {
			continue
		}
		for _, name := range pkg.GoFiles {
			source, err := os.ReadFile(filepath.Join(pkg.Dir, name))
			if err != nil {
				return nil, err
			}
			p.add(dir+"/"+name, pkg.ImportPath, string(source))
		}
	}
	return p, nil
}

func (p *product) add(path, pkg, source string) {
	f := &file{path, pkg, source, scan(source)}
	p.files = append(p.files, f)
	if p.starts == nil {
		p.starts = map[[2]string][]place{}
	}
	for at := 0; at+1 < len(f.words); at++ {
		pair := [2]string{f.words[at].shape, f.words[at+1].shape}
		p.starts[pair] = append(p.starts[pair], place{f, at})
	}
}

// sameShape returns every place where code with the shape of these words begins.
func (p *product) sameShape(words []word) (found []place) {
	if len(words) < 2 {
		return nil
	}
next:
	for _, start := range p.starts[[2]string{words[0].shape, words[1].shape}] {
		for i, w := range words {
			if start.word(i).shape != w.shape {
				continue next
			}
		}
		found = append(found, start)
	}
	return found
}

// word returns the word at an offset from the place, or the zero word beyond the file.
func (p place) word(offset int) word { return wordAt(p.words, p.at+offset) }

func (p place) plus(offset int) place { return place{p.file, p.at + offset} }

func wordAt(words []word, i int) word {
	if i < 0 || i >= len(words) {
		return word{}
	}
	return words[i]
}

// lineStart returns the index of the first word on the line of word i, and
// lineEnd the index after its last.
func (f *file) lineStart(i int) int {
	for i > 0 && f.words[i-1].line == f.words[i].line {
		i--
	}
	return i
}

func (f *file) lineEnd(i int) int {
	for i+1 < len(f.words) && f.words[i+1].line == f.words[i].line {
		i++
	}
	return i + 1
}

// indentation returns the tabs with which the line of word i begins.
func (f *file) indentation(i int) string {
	line := f.source[strings.LastIndexByte(f.source[:f.words[i].start], '\n')+1:]
	return line[:len(line)-len(strings.TrimLeft(line, "\t"))]
}

// lines returns the lines that hold some words, without their comments.
func (f *file) lines(from, to int) (lines []string) {
	for from < to {
		end := min(to, f.lineEnd(from))
		lines = append(lines, f.indentation(from)+f.source[f.words[from].start:f.words[end-1].end])
		from = end
	}
	return lines
}
