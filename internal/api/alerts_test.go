package api

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"testing"
)

func TestTheAlertRulesFireAsTheGuideSays(t *testing.T) {
	if _, err := exec.LookPath("promtool"); testing.Short() || err != nil && os.Getenv("CI") != "true" {
		t.Skip("it needs promtool")
	}
	if said, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/alerts.yml").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, said)
	}

	guide, err := os.ReadFile("../../docs/monitoring.md")
	example := regexp.MustCompile("(?s)```yaml\n(.*?)```").FindSubmatch(guide)
	if example == nil {
		t.Fatalf("the guide has no configuration: %v", err)
	}
	check := exec.CommandContext(t.Context(), "promtool", "check", "config", "--syntax-only", "/dev/stdin")
	check.Stdin = bytes.NewReader(example[1])
	if said, err := check.CombinedOutput(); err != nil {
		t.Errorf("the guide's configuration: %v\n%s", err, said)
	}
}
