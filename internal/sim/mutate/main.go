// Command mutate shows that the tests can fail. It breaks each rule of the
// protocol in turn, through go's -overlay so that no file is touched, and
// demands that some test notices. From the repository's root:
//
//	go run ./internal/sim/mutate [-shard I/N] [REGEXP]
//
// It prints what caught each mutation whose name matches. See docs/mutations.md.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

// suites are tried in order. The schedules come first, because they know nothing
// of any rule's mechanism, and judge only what clients could see.
var suites = [][]string{
	{"./internal/sim/schedule", "-run", "Schedules", "-schedules", "300"},
	{"./internal/causal", "./internal/document", "./internal/format", "./internal/roster", "./internal/storage/...", "./internal/replica", "./internal/replication/...", "./internal/node/...",
		"./internal/sim", "./internal/sim/stories"},
	{"./internal/sim/schedule", "-skip", "Schedules"}, // the seeds that once failed, and the long outages
}

func main() {
	share := shard{count: 1}
	flag.Func("shard", "`I/N`: try only every Nth mutation, from number I (the first is 0), and unless N is 1 do not check first that the tests pass", share.set)
	flag.Parse()
	if err := run(strings.Join(flag.Args(), "|"), share); err != nil {
		fmt.Fprintln(os.Stderr, "mutate:", err)
		os.Exit(1)
	}
}

// A shard is one machine's share of the mutations.
type shard struct{ index, count int }

func (s *shard) set(text string) error {
	if _, err := fmt.Sscanf(text, "%d/%d", &s.index, &s.count); err != nil || s.index < 0 || s.index >= s.count {
		return errors.New("want I/N, where 0 <= I < N")
	}
	return nil
}

func run(pattern string, share shard) error {
	chosen, err := regexp.Compile(pattern)
	if err != nil {
		return err
	}
	mutations, err := parse(catalogue)
	if err != nil {
		return err
	}
	if share.count == 1 {
		if caught, err := try(mutation{}); caught != "" || err != nil {
			return errors.Join(fmt.Errorf("the tests must pass with nothing broken: %s", caught), err)
		}
		fmt.Println("| rule | how it is broken | caught by |\n| --- | --- | --- |")
	}
	var failures []error
	for i, m := range mutations {
		if i%share.count != share.index || !chosen.MatchString(m.name) {
			continue
		}
		caught, err := try(m)
		if caught == "" {
			caught = "**nothing**"
			failures = append(failures, errors.Join(fmt.Errorf("%s was not caught", m.name), err))
		}
		fmt.Printf("| %s | %s | %s |\n", m.name, m.what, caught)
	}
	return errors.Join(failures...)
}

// try returns which test fails with m applied, if any does.
func try(m mutation) (caught string, err error) {
	dir, err := os.MkdirTemp("", "depot-mutate")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	overlay, err := writeOverlay(dir, m)
	if err != nil {
		return "", err
	}
	tried := suites
	if m.test != "" { // so that a test which fails by chance gets no credit
		tried = [][]string{{m.dir, "-run", "^" + m.test + "$"}}
	}
	for _, suite := range tried {
		args := append([]string{"test", "-overlay", overlay, "-vet=off", "-failfast", "-timeout=10m"}, suite...)
		test := exec.Command("go", args...)
		test.Env = append(os.Environ(), "RAPID_NOFAILFILE=true") // a later run would replay the file, and so seem surer than it is
		if output, err := test.CombinedOutput(); err != nil {
			return culprit(string(output))
		}
	}
	return "", nil
}

func writeOverlay(dir string, m mutation) (path string, err error) {
	files, err := m.apply(".")
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for name, text := range files {
		replace[name] = filepath.Join(dir, strings.ReplaceAll(name, "/", "_"))
		if err := os.WriteFile(replace[name], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	path = filepath.Join(dir, "overlay.json")
	return path, errors.Join(err, os.WriteFile(path, overlay, 0o600))
}

var (
	failedSeed = regexp.MustCompile(`--- FAIL: (\w+)/seed/(\d+).*\n\s+\w+\.go:\d+: (.*)`)
	failedTest = regexp.MustCompile(`--- FAIL: (\w+)`)
	panicked   = regexp.MustCompile(`(?m)^panic: .*`)
	origin     = regexp.MustCompile(`[0-9a-f]{7,}([0-9a-f]{4}-\d+)`)
)

// culprit names the test that failed. A build error or a hang is no catch.
func culprit(output string) (string, error) {
	if m := failedSeed.FindStringSubmatch(output); m != nil {
		return fmt.Sprintf("`%s`, seed %s: %.110s", m[1], m[2], origin.ReplaceAllString(m[3], "$1")), nil
	} else if m := failedTest.FindStringSubmatch(output); m != nil {
		return "`" + m[1] + "`", nil
	} else if m := panicked.FindString(output); m != "" && !strings.Contains(m, "timed out") {
		return m, nil
	}
	return "", fmt.Errorf("go test failed, and named no test:\n%.2000s", output)
}
