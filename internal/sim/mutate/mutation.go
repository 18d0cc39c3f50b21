package main

import (
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

//go:embed mutations.txt
var catalogue string

// A mutation breaks one rule.
type mutation struct {
	name, what string
	patches    []patch
	// test, unless it is empty, is the one that must catch it, and dir is where that is.
	dir, test string
}

// A patch replaces text that occurs exactly once in a file.
type patch struct{ file, old, new string }

// parse reads the format that mutations.txt describes.
func parse(text string) (mutations []mutation, err error) {
	var file string
	for i, line := range strings.Split(text, "\n") {
		mark, rest, _ := strings.Cut(line, " ")
		last := len(mutations) - 1
		switch {
		case mark == "" || mark == "#":
		case mark == "=":
			name, what, _ := strings.Cut(rest, ": ")
			mutations = append(mutations, mutation{name: name, what: what})
		case mark == "?" && last >= 0:
			mutations[last].dir, mutations[last].test, _ = strings.Cut("./internal/"+rest, " ")
		case mark == "@":
			file = "internal/" + rest
		case mark == "-" && last >= 0:
			mutations[last].patches = append(mutations[last].patches, patch{file: file, old: rest})
		case mark == "+" && last >= 0 && len(mutations[last].patches) > 0:
			patches := mutations[last].patches
			patches[len(patches)-1].new = rest
		default:
			return nil, fmt.Errorf("mutations.txt:%d: cannot read %q", i+1, line)
		}
	}
	return mutations, nil
}

// apply returns the text of each file that m changes, under root.
func (m mutation) apply(root string) (map[string]string, error) {
	files := map[string]string{}
	for _, p := range m.patches {
		if files[p.file] == "" {
			text, err := os.ReadFile(filepath.Join(root, p.file))
			if err != nil {
				return nil, err
			}
			files[p.file] = string(text)
		}
		if n := strings.Count(files[p.file], p.old); n != 1 {
			return nil, fmt.Errorf("%q no longer applies, so update it in internal/sim/mutate/mutations.txt: %s has %d of %q", m.name, p.file, n, p.old)
		}
		files[p.file] = strings.Replace(files[p.file], p.old, p.new, 1)
	}
	return files, nil
}
