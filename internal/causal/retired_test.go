package causal_test

import (
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

func TestASumIsTheSameHoweverItsEntriesRose(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		clock, digests := causal.Clock{}, map[string]bool{causal.Clock{}.Digest(): true}
		var sum causal.Sum
		for range 20 {
			d := causal.Dot{Origin: causal.Origin(rapid.IntRange(1, 4).Draw(t, "origin")), Counter: rapid.Uint64Range(1, 9).Draw(t, "counter")}
			rises := !clock.Covers(d)
			sum.Raise(d, clock[d.Origin])
			if clock.Raise(d); sum.Digest() != clock.Digest() || sum.Edits != clock.Total() || digests[sum.Digest()] == rises {
				t.Fatalf("%v has the sum %v", clock, sum)
			}
			digests[sum.Digest()] = true
		}
	})
}

// Origins retire each other at any counter, in any order, and go on afterwards. A subset of the retirements may only say no more often.
func TestRetirementsImplyExactlyWhatAClockHadCovered(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		made, origin := causal.Clock{}, func() causal.Origin { return causal.Origin(1 + 128*rapid.IntRange(0, 5).Draw(t, "origin")) }
		var list []causal.Retirement
		var table, some *causal.Retirements
		for range 12 {
			by, ended := origin(), causal.Clock{}
			for range 2 {
				if o := origin(); made[o] > 0 {
					ended[o] = rapid.Uint64Range(1, made[o]).Draw(t, "end")
				}
			}
			made[by]++
			r := causal.Retirement{By: causal.Dot{Origin: by, Counter: made[by]}}
			for _, last := range ended.Dots() {
				r.Ends = append(r.Ends, causal.Dropped{Dot: last, Stamp: int64(last.Counter)})
			}
			if len(r.Ends) > 0 {
				if list, table = append(list, r), table.With(r, r); rapid.Bool().Draw(t, "kept") {
					some = some.With(r)
				}
			}
		}
		clock := causal.Clock{}
		for _, last := range made.Dots() {
			clock.Raise(causal.Dot{Origin: last.Origin, Counter: rapid.Uint64Range(0, last.Counter).Draw(t, "counter")})
		}
		want, everything := clock.Clone(), clock.Clone()
		for range list {
			for _, r := range list {
				for _, end := range r.Ends {
					if everything.Raise(end.Dot); want.Covers(r.By) {
						want.Raise(end.Dot)
					}
				}
			}
		}
		if got := table.Expand(clock); got.Digest() != want.Digest() || !want.CoversAll(some.Expand(clock)) {
			t.Fatalf("%v expands to %v, and not %v", clock, got, want)
		}
		for _, last := range made.Dots() {
			for d := last; d.Counter > 0; d.Counter-- {
				if table.Implies(clock, d) != want.Covers(d) {
					t.Fatalf("%v implies %s: %t", clock, d, !want.Covers(d))
				}
			}
		}
		r := codec.NewReader(causal.AppendRetirements(nil, table.Select(func(causal.Dot) bool { return true })))
		again := (*causal.Retirements)(nil).With(causal.ReadRetirements(r)...)
		if r.Done() != nil || again.Checksum() != table.Checksum() || (some.Checksum() == table.Checksum()) != (some.Len() == table.Len()) {
			t.Fatal("the checksum does not tell the sets apart")
		}
		if again.Digest(clock) != everything.Digest() || table.Digest(clock) != everything.Digest() || table.Total(clock) != everything.Total() {
			t.Fatalf("%v is summed up wrongly", everything)
		}
	})
}

// A migration has origins whose versions' times may be in any order, and a table of retired ones that no edit made.
func TestOriginsWithoutStampsAreCoveredByCounterAlone(t *testing.T) {
	old, retired, implied := causal.NewOrigin(1, 1), causal.NewOrigin(1, 2), causal.NewOrigin(0, 1)
	table := (*causal.Retirements)(nil).With(causal.Retirement{
		By: causal.Dot{Origin: implied, Counter: 1}, Ends: []causal.Dropped{{Dot: causal.Dot{Origin: retired, Counter: 9}}},
	})
	base := &causal.Baseline{Name: causal.BaselineName{Dot: causal.Dot{Origin: implied, Counter: 2}}, Clock: causal.Clock{implied: 1}}
	clock := causal.Clock{old: 5, implied: 2}
	f := &causal.Frontier{
		Cover: causal.Cover{Clock: clock, Retired: table}, Retirements: table, Watermark: causal.Clock{implied: 2},
		Baseline: base, Baselines: func(causal.BaselineName) (*causal.Baseline, error) { return base, nil },
	}
	if open := causal.NewBaseline(f, old, func(causal.MemberID) bool { return true }).Open; len(open) > 0 {
		t.Errorf("a baseline opens %v", open)
	}
	record := causal.Record{Header: causal.Header{Floor: 1}}
	seen := contextOf(record, f)
	draft, err := causal.NewDraft(seen, &record.Header, f, causal.NewOrigin(2, 1))
	if err != nil || seen.Seen.Last(retired) > 0 {
		t.Fatalf("the context is %+v (%v)", seen, err)
	}
	for d, want := range map[causal.Dot]bool{{Origin: old, Counter: 5}: true, {Origin: old, Counter: 6}: false, {Origin: retired, Counter: 9}: true, {Origin: retired, Counter: 10}: false} {
		for _, time := range []int64{0, 1 << 40} {
			if draft.Sees(&causal.Version{Dot: d, Time: time}) != want {
				t.Errorf("it sees %s of time %d: %t", d, time, !want)
			}
		}
	}
}
