package main

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/build"
	"go/parser"
	"go/scanner"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A source is an index of a module's top-level declarations, by name.
type source struct {
	files map[string]string // the text of each file, by its absolute path
	code  map[string][]span // the declarations outside test files
	tests map[string][]span
}

// A span is a range of bytes in a file.
type span struct {
	file       string
	start, end int
}

// load indexes the Go files under root that a plain go test would build.
func load(root string) (*source, error) {
	root, err := filepath.Abs(root)
	if err != nil {
		return nil, err
	}
	s := &source{files: map[string]string{}, code: map[string][]span{}, tests: map[string][]span{}}
	return s, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if name := entry.Name(); entry.IsDir() && path != root && (name == "testdata" || name[0] == '.') {
			return fs.SkipDir
		}
		if filepath.Ext(path) != ".go" {
			return nil
		}
		if built, err := build.Default.MatchFile(filepath.Split(path)); err != nil || !built {
			return err
		}
		return s.add(path)
	})
}

func (s *source) add(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	file, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)
	if err != nil {
		return err
	}
	s.files[path] = string(text)
	index := s.code
	if strings.HasSuffix(path, "_test.go") {
		index = s.tests
	}
	declare := func(name *ast.Ident, node ast.Node) {
		at := span{path, int(node.Pos() - file.FileStart), int(node.End() - file.FileStart)}
		index[name.Name] = append(index[name.Name], at)
	}
	for _, declaration := range file.Decls {
		switch d := declaration.(type) {
		case *ast.FuncDecl:
			declare(d.Name, d)
		case *ast.GenDecl:
			for _, spec := range d.Specs {
				switch spec := spec.(type) {
				case *ast.ValueSpec:
					declare(spec.Names[0], spec)
				case *ast.TypeSpec:
					declare(spec.Name, spec)
				}
			}
		}
	}
	return nil
}

// packageOf returns the folder of the one package that has the test.
func (s *source) packageOf(test string) (string, error) {
	found := s.tests[test]
	if len(found) != 1 {
		return "", fmt.Errorf("want one test named %q, and found %d", test, len(found))
	}
	return filepath.Dir(found[0].file), nil
}

// apply returns the new text of each file that the patches change.
func (s *source) apply(patches []patch) (map[string]string, error) {
	type replacement struct {
		span
		text string
	}
	var replacements []replacement
	for _, p := range patches {
		found := s.find(p)
		if len(found) != 1 {
			return nil, fmt.Errorf("want one %q in the %d declarations named %s, and found %d",
				p.old, len(s.code[p.declaration]), p.declaration, len(found))
		}
		replacements = append(replacements, replacement{found[0], p.new})
	}
	// The last goes first, so that the offsets of the others stay true.
	slices.SortFunc(replacements, func(a, b replacement) int { return b.start - a.start })
	changed := map[string]string{}
	for _, r := range replacements {
		text := cmp.Or(changed[r.file], s.files[r.file])
		changed[r.file] = text[:r.start] + r.text + text[r.end:]
	}
	return changed, nil
}

// find returns each place where a declaration of the patch's name has the patch's tokens.
func (s *source) find(p patch) (found []span) {
	want := scan(p.old)
	for _, in := range s.code[p.declaration] {
		have := scan(s.files[in.file][in.start:in.end])
		for i := 0; len(want) > 0 && i+len(want) <= len(have); i++ {
			run := have[i : i+len(want)]
			if slices.EqualFunc(run, want, func(a, b lexeme) bool { return a.text == b.text }) {
				last := run[len(run)-1]
				found = append(found, span{in.file, in.start + run[0].offset, in.start + last.offset + len(last.text)})
			}
		}
	}
	return found
}

// A lexeme is one token of Go, and where it starts.
type lexeme struct {
	text   string
	offset int
}

// scan splits code into tokens. It leaves out comments and line breaks, so that layout does not affect a match.
func scan(code string) (lexemes []lexeme) {
	file := token.NewFileSet().AddFile("", -1, len(code))
	var s scanner.Scanner
	s.Init(file, []byte(code), nil, 0)
	for at, kind, literal := s.Scan(); kind != token.EOF; at, kind, literal = s.Scan() {
		if literal != "\n" {
			lexemes = append(lexemes, lexeme{cmp.Or(literal, kind.String()), file.Offset(at)})
		}
	}
	return lexemes
}
