package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

// goTest runs go test with the changed files laid over the source, and returns the tests that failed.
func goTest(changed map[string]string, args []string) (failed []string, err error) {
	dir, err := os.MkdirTemp("", "depot-mutate")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	overlay, err := writeOverlay(dir, changed)
	if err != nil {
		return nil, err
	}
	test := exec.Command("go", append([]string{"test", "-overlay", overlay, "-vet=off", "-timeout=10m"}, args...)...)
	// A generated case is drawn from a fixed seed, and is neither shrunk nor saved for later runs to replay.
	test.Env = append(os.Environ(), "RAPID_SEED=1", "RAPID_SHRINKTIME=0s", "RAPID_NOFAILFILE=true")
	if output, err := test.CombinedOutput(); err != nil {
		return failures(string(output))
	}
	return nil, nil
}

func writeOverlay(dir string, changed map[string]string) (path string, err error) {
	replace := map[string]string{}
	for name, text := range changed {
		replace[name] = filepath.Join(dir, strconv.Itoa(len(replace))+".go")
		if err := os.WriteFile(replace[name], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path = filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, overlay, 0o600)
}

var (
	failedTest = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
	panicked   = regexp.MustCompile(`(?m)^panic: .*`)
)

// failures names the tests that failed in the output of go test, or else the panic that ended it.
// A build error or a hang is an error, since no test has then noticed anything.
func failures(output string) (failed []string, err error) {
	for _, match := range failedTest.FindAllStringSubmatch(output, -1) {
		failed = append(failed, match[1])
	}
	if len(failed) > 0 {
		return failed, nil
	}
	if message := panicked.FindString(output); message != "" && !strings.Contains(message, "timed out") {
		return []string{message}, nil
	}
	return nil, fmt.Errorf("go test failed, and named no test:\n%.2000s", output)
}
