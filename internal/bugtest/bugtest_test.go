package bugtest

import (
	"errors"
	"os/exec"
	"regexp"
	"testing"
)

func TestATestThatFailsForItsReasonPasses(t *testing.T) {
	t.Run("in a subtest (too)", func(t *testing.T) {
		ExpectFailure(t, "none", `the sum is \d`, func(t *testing.T) { t.Fatal("the sum is 5") })
	})
}

func TestAnyOtherOutcomeFails(t *testing.T) {
	reason, failed := regexp.MustCompile("the sum is 5"), &exec.ExitError{}
	if err := judge([]byte("the sum is 5"), nil, reason); !errors.Is(err, errGone) {
		t.Errorf("a test that passed: %v", err)
	}
	for name, err := range map[string]error{
		"another reason": judge([]byte("no such file"), failed, reason),
		"a race":         judge([]byte("WARNING: DATA RACE\nthe sum is 5"), failed, reason),
		"no run":         judge([]byte("the sum is 5"), exec.ErrNotFound, reason),
	} {
		if err == nil {
			t.Errorf("%s passed", name)
		}
	}
}
