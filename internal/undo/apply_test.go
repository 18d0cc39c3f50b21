package undo_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/history"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/undo"
)

var errRefused, errBusy = errors.New("refused"), errors.New("busy")

// A balky member refuses some keys, finds others changed, and now and then is busy. Each batch takes it a second.
type balky struct {
	batches int
	changes map[string]int // how many more times each key's plan will be stale
	written map[string]int
}

func planOf(key string) undo.Plan {
	return undo.Plan{Key: key, Edits: 1, Write: &undo.Write{Diff: []history.Difference{{Path: "/a"}}}}
}

func (b *balky) Write(plans []*undo.Plan) error {
	if b.batches++; b.batches%41 == 0 {
		return errBusy
	}
	for _, plan := range plans {
		if plan.Key[2:] == "7" && plan.Key[1] == '1' {
			return errRefused
		} else if b.changes[plan.Key] > 0 {
			return kv.ErrPreconditionFailed
		}
	}
	for _, plan := range plans {
		b.written[plan.Key]++
	}
	time.Sleep(time.Second)
	return nil
}

func (b *balky) Refusal(err error) (undo.Reason, string) {
	if errors.Is(err, errRefused) {
		return "invalid", "no"
	}
	return "", ""
}

func (b *balky) Replan(keys []string) ([]undo.Plan, error) {
	b.changes[keys[0]]--
	return []undo.Plan{planOf(keys[0])}, nil
}

func TestEachKeyIsReportedOnceThoughPagesEndEarlyAndWritesAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &balky{changes: map[string]int{"003": 1, "004": 3, "260": 1000, "599": 2}, written: map[string]int{}}
		var reported, left []string
		edits, pages, failures := 0, 0, 0
		for from := "000"; from != ""; pages++ {
			var page undo.Page
			for i := range 600 {
				if key := fmt.Sprintf("%03d", i); key >= from && m.written[key] == 0 {
					page.Plans = append(page.Plans, planOf(key))
				} else if key >= from {
					page.Plans = append(page.Plans, undo.Plan{Key: key, Edits: 1})
				}
			}
			if err := undo.Apply(t.Context(), m, &page); errors.Is(err, errBusy) {
				failures++
			} else if err != nil || pages > 200 {
				t.Fatalf("after %d pages: %v", pages, err)
			}
			for _, plan := range page.Plans {
				if edits += plan.Edits; plan.Write != nil {
					reported = append(reported, plan.Key)
				}
				for _, l := range plan.Left {
					left = append(left, fmt.Sprint(plan.Key, " ", l.Reason))
				}
			}
			from = page.Next
		}
		want := []string{"017 invalid", "117 invalid", "217 invalid", "260 changing", "317 invalid", "417 invalid", "517 invalid"}
		if !slices.Equal(left, want) || edits != 600 || failures == 0 || pages <= failures+1 {
			t.Errorf("it leaves %q and counts %d edits, in %d pages of which %d failed", left, edits, pages, failures)
		}
		for _, key := range reported {
			m.written[key]--
		}
		for key, unreported := range m.written {
			if unreported != 0 || len(reported) != 600-len(want) {
				t.Fatalf("%d writes are reported, and %s is off by %d", len(reported), key, unreported)
			}
		}
	})
}
