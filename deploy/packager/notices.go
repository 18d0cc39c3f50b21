package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// noticeFile matches the files whose text must travel with a library.
var noticeFile = regexp.MustCompile(`(?i)^(licen[cs]e|copying|notice|patents)`)

func (r *release) notices() string { return filepath.Join(r.out, "NOTICES") }

// writeNotices gathers the licence of every library in the binary. One that has none is an error.
func (r *release) writeNotices() error {
	libraries, err := r.libraries()
	if err != nil {
		return err
	}
	text := []byte("Depot Ledger includes the following libraries, each under its own terms.\n")
	for _, library := range slices.Sorted(maps.Keys(libraries)) {
		entries, err := os.ReadDir(libraries[library])
		if err != nil {
			return err
		}
		entries = slices.DeleteFunc(entries, func(e os.DirEntry) bool { return e.IsDir() || !noticeFile.MatchString(e.Name()) })
		if len(entries) == 0 {
			return fmt.Errorf("%s has no licence file", library)
		}
		for _, entry := range entries {
			notice, err := os.ReadFile(filepath.Join(libraries[library], entry.Name()))
			if err != nil {
				return err
			}
			text = fmt.Appendf(text, "\n%s\n%s: %s\n\n%s", strings.Repeat("=", 80), library, entry.Name(), notice)
		}
	}
	return os.WriteFile(r.notices(), text, 0o644)
}

// libraries returns the folder of each library in the binary, by its name.
func (r *release) libraries() (map[string]string, error) {
	goroot, err := r.command(nil, "go", "env", "GOROOT")
	if err != nil {
		return nil, err
	}
	libraries := map[string]string{
		"Go's standard library": strings.TrimSpace(goroot),
		"The console's scripts": r.source("internal/console/static/lib"),
	}
	const others = `{{with .Module}}{{if not (or .Main .Replace)}}{{.Path}} {{.Version}}={{.Dir}}{{end}}{{end}}`
	modules, err := r.command(goEnv("amd64"), "go", "list", "-deps", "-f", others, "./cmd/depot")
	for line := range strings.Lines(modules) {
		module, dir, _ := strings.Cut(strings.TrimSpace(line), "=")
		libraries[module] = dir
	}
	return libraries, err
}
