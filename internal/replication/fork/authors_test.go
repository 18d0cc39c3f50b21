package fork

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
)

func headOf(member causal.MemberID, counter uint64) causal.Head {
	return causal.Head{Dot: causal.Dot{Origin: causal.NewOrigin(member, 1), Counter: counter}, Digest: 1}
}

// guardWhoseAuthorsLack returns one whose authors have every head but some, and counts its calls.
func guardWhoseAuthorsLack(t *testing.T, calls *atomic.Int64, others ...causal.Head) *Guard {
	ask := func(_ context.Context, branch causal.Head, heads []causal.Head) (p Poll) {
		if calls.Add(1); len(heads)+1 > questionsMax {
			t.Errorf("a call asks about %d heads and a branch", len(heads))
		}
		for _, h := range heads {
			switch {
			case slices.Contains(others, branch):
				p.Findings = append(p.Findings, causal.Unknown)
			case slices.Contains(others, h):
				p.Findings = append(p.Findings, causal.Forked)
			default:
				p.Findings = append(p.Findings, causal.Same)
			}
		}
		return p
	}
	return &Guard{Options: Options{AskAuthor: ask}, self: 7}
}

func TestEachAuthorIsCalledOnceAboutAllOfItsGaps(t *testing.T) {
	const authors, links = 300, 4
	escrows := make([]replica.Escrow, 3)
	for member := range causal.MemberID(authors) {
		for n := range uint64(links * len(escrows)) {
			e := &escrows[n/links]
			e.Gaps = append(e.Gaps, replica.HeadGap{Earlier: headOf(member+1, 1+n), Later: headOf(member+1, 100+n)})
		}
	}
	var calls atomic.Int64
	confirmed := guardWhoseAuthorsLack(t, &calls).askAuthors(t.Context(), escrows)
	for _, e := range escrows {
		if slices.ContainsFunc(e.Gaps, func(gap replica.HeadGap) bool { return !confirmed[gap] }) {
			t.Error("a gap was left open")
		}
	}
	if calls.Load() != authors {
		t.Errorf("it made %d calls to %d authors", calls.Load(), authors)
	}
}

func TestAGapStaysOpenUnlessItsAuthorHasBothOfItsHeads(t *testing.T) {
	var e replica.Escrow
	for n := range uint64(100) {
		e.Gaps = append(e.Gaps, replica.HeadGap{Earlier: headOf(1, 1+n), Later: headOf(1, 1000+n)})
	}
	e.Gaps[9].Later = causal.Head{} // of an origin that its holder had retired
	g := guardWhoseAuthorsLack(t, new(atomic.Int64), e.Gaps[3].Earlier, e.Gaps[5].Later)
	confirmed := g.askAuthors(t.Context(), []replica.Escrow{e})
	for n, gap := range e.Gaps {
		if want := n != 3 && n != 5 && n != 9; confirmed[gap] != want {
			t.Errorf("gap %d is confirmed: %t", n, confirmed[gap])
		}
	}
}

func TestAnEscrowIsNotAwaitingHashesForAGapThatNobodyHasBeenAskedAbout(t *testing.T) {
	old, added := replica.HeadGap{Earlier: headOf(1, 1)}, replica.HeadGap{Earlier: headOf(2, 1)}
	with := func(gaps ...replica.HeadGap) replica.Escrow { return replica.Escrow{Name: "escrow-1", Gaps: gaps} }
	if wasInVain(with(old), with(added)) || !wasInVain(with(old), with(old, added)) || !wasInVain(with(), with()) {
		t.Error("only a gap that is still open, or terms that cannot be read, should count")
	}
}
