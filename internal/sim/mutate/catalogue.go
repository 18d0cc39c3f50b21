package main

import (
	_ "embed"
	"fmt"
	"strings"
)

//go:embed mutations.txt
var catalogue string

// A mutation breaks one rule, and names the test that must notice.
type mutation struct {
	name, what string
	test       string
	patches    []patch
}

// A patch replaces a run of tokens in a top-level declaration. It names no file, package or receiver, so it still
// applies after the declaration has moved.
type patch struct{ declaration, old, new string }

// parse reads the format that the head of mutations.txt describes.
func parse(text string) ([]mutation, error) {
	var mutations []mutation
	var declaration string
	for i, line := range strings.Split(text, "\n") {
		kind, rest, _ := strings.Cut(line, " ")
		last := len(mutations) - 1
		switch {
		case kind == "" || kind == "#":
		case kind == "=":
			name, what, _ := strings.Cut(rest, ": ")
			mutations, declaration = append(mutations, mutation{name: name, what: what}), ""
		case kind == "?" && last >= 0:
			mutations[last].test = rest
		case kind == "@" && last >= 0:
			declaration = rest
		case kind == "-" && declaration != "" && rest != "":
			mutations[last].patches = append(mutations[last].patches, patch{declaration: declaration, old: rest})
		case kind == "+" && last >= 0 && len(mutations[last].patches) > 0:
			patches := mutations[last].patches
			patches[len(patches)-1].new = rest
		default:
			return nil, fmt.Errorf("mutations.txt:%d: cannot read %q", i+1, line)
		}
	}
	return mutations, nil
}
