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

const knownIssues = "../docs/known-issues.md"

var (
	testName        = regexp.MustCompile(`\bTest[A-Z]\w+`)
	expectedFailure = regexp.MustCompile(`(?s)\A(Test\w+)\(.*bugtest\.ExpectFailure\(`)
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
	open, replaced := read(t, knownIssues), strings.Split(string(read(t, "testdata/replaced-tests.txt")), "\n")
	bugs, _ := filepath.Glob("../journal/bugs/bug-*.md")
	if len(bugs) == 0 {
		t.Fatal("journal/bugs has no entries")
	}
	guides, _ := filepath.Glob("../docs/*.md")
	for _, file := range slices.Concat(bugs, guides, []string{"testdata/promise-tests.txt", "../README.md"}) {
		// The entry of a bug that has ended describes the code of its date, so it may cite a test that is listed as replaced.
		ended := slices.Contains(bugs, file) && !bytes.Contains(open, []byte(filepath.Base(file)))
		for _, name := range testName.FindAll(read(t, file), -1) {
			if !bytes.Contains(sources, fmt.Appendf(nil, "func %s(", name)) && !(ended && slices.Contains(replaced, string(name))) {
				t.Errorf("%s cites %s, which does not exist", strings.TrimPrefix(file, "../"), name)
			}
		}
	}
}

func TestTheKnownIssuesAreTheTestsThatAreExpectedToFail(t *testing.T) {
	listed := testName.FindAllString(string(read(t, knownIssues)), -1)
	var expected []string
	for function := range strings.SplitSeq(string(testSources(t)), "\nfunc ") {
		if match := expectedFailure.FindStringSubmatch(function); match != nil {
			expected = append(expected, match[1])
			if !slices.Contains(listed, match[1]) {
				t.Errorf("%s is expected to fail, and is not among the known issues", match[1])
			}
		}
	}
	for _, name := range listed {
		if !slices.Contains(expected, name) {
			t.Errorf("the known issues list %s, which is not expected to fail", name)
		}
	}
}
