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
	"path"
	"path/filepath"
	"slices"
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
	mutations, err := parse(catalogue)
	must(t, err)
	c := newChecker(t)
	for _, m := range mutations {
		files, err := m.apply(root)
		if err != nil {
			t.Error(err)
		} else if len(files) == 0 {
			t.Errorf("%q changes nothing", m.name)
		}
		for _, err := range c.check(files) {
			t.Errorf("%q does not compile: %v", m.name, err)
		}
		if m.test != "" && !c.hasTest(m.dir, m.test) {
			t.Errorf("%q names %s, which is not in %s", m.name, m.test, m.dir)
		}
	}
}

func TestAMutationThatDoesNotCompileIsNoticed(t *testing.T) {
	c := newChecker(t)
	for _, broken := range []string{"return Plain", "unused := 1; return false"} {
		files, err := mutation{patches: []patch{{"internal/causal/mark.go", "return m != 0 && other != 0 && m != other", broken}}}.apply(root)
		if must(t, err); len(c.check(files)) == 0 {
			t.Errorf("%q passes", broken)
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
	listed, err := exec.Command("go", "list", "-export", "-deps", "-f", "{{.ImportPath}} {{.Export}}", root+"/internal/api", root+"/internal/node", root+"/internal/cli/bulk").Output()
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
		pkg, err := build.ImportDir(filepath.Join(root, path.Dir(name)), 0)
		must(c.t, err)
		var files []*ast.File
		for _, base := range pkg.GoFiles {
			if name := path.Join(path.Dir(name), base); changed[name] == "" {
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
		file, err := parser.ParseFile(c.positions, filepath.Join(root, name), nil, parser.SkipObjectResolution)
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

func (c *checker) hasTest(dir, test string) bool {
	names, err := filepath.Glob(filepath.Join(root, dir, "*_test.go"))
	must(c.t, err)
	return slices.ContainsFunc(names, func(name string) bool {
		text, err := os.ReadFile(name)
		return err == nil && strings.Contains(string(text), "\nfunc "+test+"(")
	})
}

func TestABuildErrorOrAHangIsNoCatch(t *testing.T) {
	for _, output := range []string{"FAIL\tdepot/internal/node [build failed]", "panic: test timed out after 10m0s"} {
		if caught, err := culprit(output); caught != "" || err == nil {
			t.Errorf("%q counts as caught by %q", output, caught)
		}
	}
}
