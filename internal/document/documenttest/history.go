package documenttest

import (
	"fmt"
	"slices"
	"strings"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/document"
)

// A History is clients who write one document at real replicas, with contexts of any age from any of them.
type History struct {
	// Increments lets patches have them.
	Increments bool

	oracle   causaltest.History
	writes   int
	contexts []held // the newest first
}

// Accept makes a write at a replica. It returns the write's dot and the writer's context.
type Accept func(causaltest.Op) (causal.Dot, causal.Context, error)

type held struct {
	causal.Context
	causaltest.Sight
	shares bool // as in an Op
}

// Offer gives clients the context of a read that has just been made.
func (h *History) Offer(ctx causal.Context, at causaltest.Place) {
	h.contexts = slices.Insert(h.contexts, 0, held{Context: ctx, Sight: h.oracle.Read(at, nil)})
}

// Write has a replica, whose read would give the context current, make a patch or a delete.
func (h *History) Write(t *rapid.T, current causal.Context, at causaltest.Place, accept Accept) {
	choices := append([]held{{Context: current, Sight: h.oracle.Read(at, nil)}, {}}, h.contexts...) // small draws are likelier
	choice := rapid.IntRange(0, len(choices)-1).Draw(t, "context")
	c := choices[choice]
	op := causaltest.Op{Context: c.Context, Fresh: choice == 0, Blind: choice == 1, Shares: c.shares}
	if op.Blind || rapid.IntRange(0, 7).Draw(t, "deletes") < 7 {
		mark := fmt.Sprint(h.writes, strings.Repeat("x", 1200*(h.writes%5/4))) // some are worth collapsing away
		op.Text = Patch(func(n int) int { return int(rapid.Uint32().Draw(t, "choice") % uint32(n)) }, mark, h.Increments)
	}
	dot, answer, err := accept(op)
	if err != nil {
		if !(Documents{}).MayRefuse(op, err) && !causaltest.MayLackStable(op.Context, at.Has, err) {
			t.Fatal(err)
		}
		return
	}
	t.Logf("%s with %+v: %.200s", dot, op.Context, op.Text)
	made := causaltest.NewWrite(dot, Leaves(op.Text), op.Context, c.Sight)
	h.oracle.Add(made, at.Has)
	sight := h.oracle.Answer(made, answer, at)
	h.contexts = slices.Insert(h.contexts, 0, held{answer, sight, c.shares || !op.Fresh && strings.Contains(op.Text, "$inc")})
	h.writes++
}

// Judge holds what a replica shows to the oracle.
func (h *History) Judge(v document.View, at causaltest.Place) error {
	return h.oracle.Judge(Facts(v), at)
}
