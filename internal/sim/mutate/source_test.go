package main

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

func TestAPatchFollowsCodeToAnotherPackageReceiverAndLayout(t *testing.T) {
	for _, dir := range []string{"testdata/before", "testdata/after"} {
		code, err := load(dir)
		must(t, err)
		changed, err := code.apply([]patch{{"Covers", "return", "return !"}, {"Covers", "dot <= clock", "(dot > clock)"}})
		must(t, err)
		if len(changed) != 1 {
			t.Fatalf("%s: %d files changed", dir, len(changed))
		}
		for _, text := range changed {
			if !strings.Contains(text, "return ! (dot > clock)") {
				t.Errorf("%s became:\n%s", dir, text)
			}
		}
	}
}

func TestAPatchMustMatchExactlyOnce(t *testing.T) {
	code, err := load("testdata/before")
	must(t, err)
	for why, p := range map[string]patch{
		"twice":               {"Covers", "dot", ""},
		"part of a token":     {"Covers", "dot <", ""},
		"another declaration": {"Covers", "dot == clock+1", ""},
		"no such declaration": {"Gone", "dot <= clock", ""},
	} {
		if _, err := code.apply([]patch{p}); err == nil {
			t.Errorf("%s: %v applies", why, p)
		}
	}
}

func TestOnlyAFailureOfTheNamedTestIsACatch(t *testing.T) {
	if testing.Short() {
		t.Skip("runs go test")
	}
	code, err := load("testdata/before")
	must(t, err)
	m := mutation{test: "TestCovers", patches: []patch{{"Covers", "<=", "<"}}}
	if failed, err := try(code, m, nil); err != nil || !slices.Equal(failed, []string{"TestCovers"}) {
		t.Errorf("a broken Covers fails %v: %v", failed, err)
	}
	m.patches = []patch{{"Follows", "==", "!="}} // which only TestFollows notices
	if failed, err := try(code, m, nil); !errors.Is(err, errSurvived) {
		t.Errorf("a broken Follows fails %v: %v", failed, err)
	}
}

func TestABuildErrorOrAHangIsNoCatch(t *testing.T) {
	for _, output := range []string{"FAIL\tdepot/internal/node [build failed]", "panic: test timed out after 10m0s"} {
		if failed, err := failures(output); len(failed) > 0 || err == nil {
			t.Errorf("%q counts as caught by %q", output, failed)
		}
	}
}
