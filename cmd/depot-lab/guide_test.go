package main

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

// guides returns the text of the pages that say how to run the lab.
func guides(t *testing.T) (text string) {
	for _, page := range []string{"docs/testing.md", "internal/lab/README.md"} {
		content, err := os.ReadFile("../../" + page)
		if err != nil {
			t.Fatal(err)
		}
		text += string(content)
	}
	return text
}

// The guide's runs take minutes, or hundreds of machines. Other tests make small ones, and this checks their flags.
func TestTheGuidesCommandsAreUnderstood(t *testing.T) {
	lines := regexp.MustCompile(`(?m)^ *(?:go run \./cmd/|kit/)?depot-lab ([^#\n]+)`).FindAllStringSubmatch(guides(t), -1)
	if len(lines) == 0 {
		t.Fatal("the guides have no commands")
	}
	t.Chdir(t.TempDir())
	for _, folder := range []string{"kit", "gathered", "bin"} {
		if err := os.Mkdir(folder, 0o700); err != nil {
			t.Fatal(err)
		}
	}
	for _, file := range []string{"bin/depot", "record.jsonl.gz"} {
		if err := os.WriteFile(file, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, line := range lines {
		if _, err := kong.Must(&commands{}).Parse(strings.Fields(line[1])); err != nil {
			t.Errorf("depot-lab %s: %v", line[1], err)
		}
	}
}

func TestTheGuidesTestCommandsFindTheirTestsAndFlags(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles other packages' tests")
	}
	lines := regexp.MustCompile(`(?m)^(?:taskset -c 0 )?go (test [^#\n]+)`).FindAllStringSubmatch(guides(t), -1)
	if len(lines) == 0 {
		t.Fatal("the guides have no commands")
	}
	for _, line := range lines {
		listing := strings.Replace(line[1], "-run", "-list", 1)
		if listing == line[1] {
			listing += " -list ."
		}
		cmd := exec.CommandContext(t.Context(), "go", strings.Fields(listing)...)
		cmd.Dir = "../.."
		if said, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(said), "Test") {
			t.Errorf("go %s: %v\n%s", listing, err, said)
		}
	}
}
