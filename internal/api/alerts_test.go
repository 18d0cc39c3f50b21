package api

import (
	"os"
	"os/exec"
	"testing"
)

func TestTheAlertRulesFireAsTheGuideSays(t *testing.T) {
	if _, err := exec.LookPath("promtool"); testing.Short() || err != nil && os.Getenv("CI") != "true" {
		t.Skip("it needs promtool")
	}
	if said, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/alerts.yml").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, said)
	}
}
