package internal

import (
	"bytes"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	testName = regexp.MustCompile(`\bTest[A-Z]\w+`)
	// These capture the name of a bug.
	expectedFailure = regexp.MustCompile(`bugtest\.ExpectFailure\(t, "(\w+)"`)
	openEntry       = regexp.MustCompile(`\A# (\w+): .+\n\n\S+\. Open[.,]`)
	knownIssue      = regexp.MustCompile(`([A-Z][a-z]+\d+[a-z]?)(?:,| \|)`)
)

// testSources returns the text of every test.
func testSources(t *testing.T) (sources []byte) {
	for _, p := range packages(t) {
		for _, file := range slices.Concat(p.TestGoFiles, p.XTestGoFiles) {
			sources = append(sources, read(t, p.Dir, file)...)
		}
	}
	ofClients, _ := filepath.Glob("../clients/*_test.go")
	for _, file := range ofClients {
		sources = append(sources, read(t, file)...)
	}
	return sources
}

func TestTheGuidesCiteOnlyTestsThatExist(t *testing.T) {
	sources := testSources(t)
	replaced := strings.Split(string(read(t, "testdata/replaced-tests.txt")), "\n")
	bugs, _ := filepath.Glob("../journal/bugs/bug-*.md")
	if len(bugs) == 0 {
		t.Fatal("journal/bugs has no entries")
	}
	guides, _ := filepath.Glob("../docs/*.md")
	for _, file := range slices.Concat(bugs, guides, []string{"testdata/promise-tests.txt", "../README.md"}) {
		// The entry of a bug that has ended describes the code of its date, so it may cite a test that is listed as replaced.
		ended := slices.Contains(bugs, file) && !openEntry.Match(read(t, file))
		for _, name := range testName.FindAll(read(t, file), -1) {
			if !bytes.Contains(sources, fmt.Appendf(nil, "func %s(", name)) && !(ended && slices.Contains(replaced, string(name))) {
				t.Errorf("%s cites %s, which does not exist", strings.TrimPrefix(file, "../"), name)
			}
		}
	}
}

func TestTheKnownIssuesAreTheTestsThatAreExpectedToFail(t *testing.T) {
	namesIn := func(text []byte, pattern *regexp.Regexp) (names []string) {
		for _, match := range pattern.FindAllSubmatch(text, -1) {
			names = append(names, string(match[1]))
		}
		return names
	}
	_, section, _ := bytes.Cut(read(t, "../README.md"), []byte("\n## Known issues\n"))
	section = slices.Concat(section, read(t, "../docs/known-issues.md"))
	listed, tested := namesIn(section, knownIssue), namesIn(testSources(t), expectedFailure)
	scenes, _ := filepath.Glob("bugtest/scenes/testdata/open/*.py")
	for _, scene := range scenes {
		name, _, _ := strings.Cut(filepath.Base(scene), "-")
		tested = append(tested, name)
	}
	var open []string
	entries, _ := filepath.Glob("../journal/bugs/bug-*.md")
	for _, entry := range entries {
		open = append(open, namesIn(read(t, entry), openEntry)...)
	}
	places := map[string][]string{"a place in the known issues": listed, "a test that is expected to fail": tested, "an open entry in the journal": open}
	for _, bug := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(listed, tested, open)))) {
		for place, names := range places {
			if !slices.Contains(names, bug) {
				t.Errorf("the bug %s lacks %s", bug, place)
			}
		}
	}
}
