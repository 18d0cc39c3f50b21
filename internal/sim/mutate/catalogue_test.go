package main

import (
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const root = "../../.."

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryMutationStillApplies(t *testing.T) {
	c := newChecker(t)
	mutations, err := parse(catalogue)
	must(t, err)
	code, err := load(root)
	must(t, err)
	for _, m := range mutations {
		changed, err := code.apply(m.patches)
		if err != nil {
			t.Errorf("update %q in mutations.txt: %v", m.name, err)
		} else if len(changed) == 0 {
			t.Errorf("%q changes nothing", m.name)
		}
		for _, err := range c.check(changed) {
			t.Errorf("%q does not compile: %v", m.name, err)
		}
		if _, err := code.packageOf(m.test); err != nil {
			t.Errorf("update %q in mutations.txt: %v", m.name, err)
		}
	}
}

func TestAMutationThatDoesNotCompileIsNoticed(t *testing.T) {
	c := newChecker(t)
	code, err := load("testdata/before")
	must(t, err)
	for body, compiles := range map[string]bool{"return true": true, "return 1": false, "x := 1; return true": false} {
		changed, err := code.apply([]patch{{"Covers", "return dot <= clock", body}})
		must(t, err)
		if failures := c.check(changed); (len(failures) == 0) != compiles {
			t.Errorf("%q gives %v", body, failures)
		}
	}
}

// A checker checks the types in changed files. Of the rest of their packages it reads only the declarations,
// and of other packages what the compiler has left, so it takes milliseconds where a build would take seconds.
type checker struct {
	t            *testing.T
	positions    *token.FileSet
	imports      types.Importer
	declarations map[string]*ast.File
}

func newChecker(t *testing.T) *checker {
	if testing.Short() {
		t.Skip("builds the program")
	}
	list := exec.Command("go", "list", "-export", "-deps", "-f", "{{.ImportPath}} {{.Export}}", root+"/cmd/depot")
	listed, err := list.Output()
	must(t, err)
	exports := map[string]string{}
	for line := range strings.Lines(string(listed)) {
		pkg, file, _ := strings.Cut(strings.TrimSpace(line), " ")
		exports[pkg] = file
	}
	c := &checker{t: t, positions: token.NewFileSet(), declarations: map[string]*ast.File{}}
	c.imports = importer.ForCompiler(c.positions, "gc", func(pkg string) (io.ReadCloser, error) { return os.Open(exports[pkg]) })
	return c
}

func (c *checker) check(changed map[string]string) (failures []error) {
	config := types.Config{Importer: c.imports, Error: func(err error) {
		if changed[c.positions.File(err.(types.Error).Pos).Name()] != "" { // the others lack their bodies
			failures = append(failures, err)
		}
	}}
	for name := range changed {
		pkg, err := build.ImportDir(filepath.Dir(name), 0)
		must(c.t, err)
		var files []*ast.File
		for _, base := range pkg.GoFiles {
			if name := filepath.Join(pkg.Dir, base); changed[name] == "" {
				files = append(files, c.declarationsOf(name))
			} else if file, err := parser.ParseFile(c.positions, name, changed[name], parser.SkipObjectResolution); err != nil {
				return []error{err}
			} else {
				files = append(files, file)
			}
		}
		_, _ = config.Check(pkg.Name, c.positions, files, nil)
	}
	return failures
}

func (c *checker) declarationsOf(name string) *ast.File {
	if c.declarations[name] == nil {
		file, err := parser.ParseFile(c.positions, name, nil, parser.SkipObjectResolution)
		must(c.t, err)
		for _, d := range file.Decls {
			if f, ok := d.(*ast.FuncDecl); ok {
				f.Body = nil
			}
		}
		c.declarations[name] = file
	}
	return c.declarations[name]
}
