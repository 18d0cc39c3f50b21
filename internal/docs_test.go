package internal

import (
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var (
	fencedCode = regexp.MustCompile("(?ms)^```.*?^```")
	inlineCode = regexp.MustCompile("`[^`]*`")
	link       = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading    = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInSlug  = regexp.MustCompile(`[^\pL\pN _-]`)
)

func TestEveryRelativeLinkResolves(t *testing.T) {
	links := 0
	err := filepath.WalkDir("..", func(file string, _ fs.DirEntry, err error) error {
		if filepath.Base(file) == "node_modules" {
			return fs.SkipDir
		} else if err != nil || filepath.Ext(file) != ".md" {
			return err
		}
		for _, match := range link.FindAllStringSubmatch(inlineCode.ReplaceAllString(prose(t, file), ""), -1) {
			to, err := url.Parse(match[1])
			if err == nil && to.IsAbs() {
				continue
			}
			if links++; err != nil || !resolves(t, file, to) {
				t.Errorf("%s links to %s, which is not there", strings.TrimPrefix(file, "../"), match[1])
			}
		}
		return nil
	})
	if err != nil || links == 0 {
		t.Fatalf("found %d links: %v", links, err)
	}
}

func TestTheArchitectureNamesOnlyFilesThatExist(t *testing.T) {
	names := regexp.MustCompile(`[\w/]+\.go\b`).FindAllString(prose(t, "../ARCHITECTURE.md"), -1)
	if len(names) == 0 {
		t.Fatal("it names no file")
	}
	for _, name := range names {
		if !strings.Contains(name, "/") {
			name = "*/" + name
		}
		if found, _ := filepath.Glob(name); len(found) == 0 {
			t.Errorf("there is no internal/%s", name)
		}
	}
}

// Checkers cite the promises by number, so none may go missing or be stated twice.
func TestEachNumberedPromiseIsStatedOnce(t *testing.T) {
	stated := map[string]int{"W5": 1, "W6": 1, "W7": 1, "W8": 1, "W23": 1} // these have ended, and are never used again
	last := map[string]int{"B": 20, "D": 69, "W": 28}
	for _, match := range regexp.MustCompile(`(?m)^- \*\*([BDW])(\d+)\*\* `).FindAllStringSubmatch(prose(t, "../docs/guarantees.md"), -1) {
		number, _ := strconv.Atoi(match[2])
		last[match[1]] = max(last[match[1]], number)
		stated[match[1]+match[2]]++
	}
	for kind, count := range last {
		for i := range count {
			if id := kind + strconv.Itoa(i+1); stated[id] != 1 {
				t.Errorf("docs/guarantees.md states %s %d times", id, stated[id])
			}
		}
	}
}

func prose(t *testing.T, file string) string {
	return fencedCode.ReplaceAllString(string(read(t, file)), "")
}

// resolves spells the anchors of headings as GitHub does.
func resolves(t *testing.T, from string, to *url.URL) bool {
	target := from
	if to.Path != "" {
		target = filepath.Join(filepath.Dir(from), to.Path)
	}
	if _, err := os.Stat(target); err != nil || to.Fragment == "" {
		return err == nil
	}
	return slices.ContainsFunc(heading.FindAllStringSubmatch(prose(t, target), -1), func(match []string) bool {
		return strings.ReplaceAll(notInSlug.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == to.Fragment
	})
}
