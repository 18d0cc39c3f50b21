package documenttest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/document"
)

// A History is clients who write one document with contexts of any age, from any replica.
// Its methods take a replica as the function that says which edits it has had.
type History struct {
	// Increments lets patches have them. A running sum that comes as a copy (R12) brings
	// increments that no clock covers, so the model cannot judge a history that has both.
	Increments bool
	// Recovered says that some writes may come as copies, ahead of those that they replaced (R12).
	Recovered bool
	// Counting makes nearly every write one of a counter.
	Counting bool
	// MayDoubt lets a counter be a conflict with null (R28), which only a fold that has missed a sum explains.
	MayDoubt bool

	model    Model
	builtOn  []Sight // for each write, all that its replica or its client had
	contexts []held  // the newest first
}

// Accept makes a patch at a replica or, if that is empty, a delete. It returns the writer's context.
type Accept func(patch string, ctx causal.Context) (causal.Context, error)

type held struct {
	causal.Context
	sight, read Sight
	// shares says that it has seen an increment which may have gone into one sum with others that it has not. Only then may it be refused.
	shares bool
}

func (h *History) read(ctx causal.Context, has func(causal.Dot) bool) held {
	sight := h.model.Sight(has)
	return held{append(causal.Context{}, ctx...), sight, sight, false} // only a blind write has a nil one
}

// Offer gives clients the context of a read that has just been made.
func (h *History) Offer(ctx causal.Context, has func(causal.Dot) bool) {
	h.contexts = slices.Insert(h.contexts, 0, h.read(ctx, has))
}

// Write has a replica, whose read would give the context current, make a patch or, if that is empty, a delete.
func (h *History) Write(t *rapid.T, current causal.Context, has func(causal.Dot) bool, accept Accept) {
	choices := append([]held{h.read(current, has), {}}, h.contexts...) // small draws are likelier
	choice := rapid.IntRange(0, len(choices)-1).Draw(t, "context")
	w := Write{Saw: choices[choice].sight, Read: choices[choice].read}
	if choice == 1 || rapid.IntRange(0, 7).Draw(t, "deletes") < 7 {
		mark := fmt.Sprint(len(h.model), strings.Repeat("x", 1200*(len(h.model)%5/4))) // some are worth collapsing away
		draw := func(n int) int { return int(rapid.Uint32().Draw(t, "choice") % uint32(n)) }
		if w.Patch = Patch(draw, mark, h.Increments); h.Counting {
			w.Patch = CounterPatch(draw)
		}
	}
	h.make(t, w, choices[choice].Context, choices[choice].shares, choice == 0, has, accept)
}

// Carry has a replica make a given patch, with the context of a read at one that has had the edits in saw.
func (h *History) Carry(t *rapid.T, patch string, ctx causal.Context, saw, has func(causal.Dot) bool, accept Accept) {
	read := h.read(ctx, saw)
	h.make(t, Write{Patch: patch, Saw: read.sight, Read: read.read}, read.Context, false, false, has, accept)
}

func (h *History) make(t *rapid.T, w Write, ctx causal.Context, shares, current bool, has func(causal.Dot) bool, accept Accept) {
	builtOn := h.model.Sight(func(dot causal.Dot) bool { return has(dot) || w.Saw[dot] })
	written, err := accept(w.Patch, ctx)
	if errors.Is(err, document.ErrContextRequired) || errors.Is(err, document.ErrNotACounter) || errors.Is(err, document.ErrReadAgain) && shares {
		return
	} else if errors.Is(err, causal.ErrTooFarAhead) && h.mayRefuse(w, ctx, has) {
		return
	} else if err != nil {
		t.Fatal(err)
	}
	w.Dot = written[0].Dot
	t.Logf("%s with %v: %.200s", w.Dot, w.Saw, w.Patch)
	h.model, h.builtOn = append(h.model, w), append(h.builtOn, builtOn)
	h.contexts = slices.Insert(h.contexts, 0, held{written, w.Saw.With(w.Dot), w.Read, shares || !current && w.Increments()})
}

// mayRefuse reports whether a replica may refuse a write for the edits that it lacks (R29). A counter is a cause only if one of those is an increment (R23).
func (h *History) mayRefuse(w Write, ctx causal.Context, has func(causal.Dot) bool) bool {
	missing := slices.DeleteFunc(slices.Clone(h.model), func(other Write) bool { return !w.Saw[other.Dot] || has(other.Dot) })
	increment := slices.ContainsFunc(missing, Write.Increments)
	return causaltest.MayRefuse(ctx, has) || increment && w.ReplacesMissingSum(ctx, has)
}

// ReplacesMissingSum reports whether a replica that has some edits may refuse w for a counter (R23): it lacks a
// version that the context saw, whose note names a path that w replaces.
func (w Write) ReplacesMissingSum(ctx causal.Context, has func(causal.Dot) bool) bool {
	return slices.ContainsFunc(w.leaves(), func(l leaf) bool {
		missing := func(s causal.Seen) bool { return !has(s.Dot) && strings.Contains(s.Note, cmp.Or(l.path, "/")) }
		return l.increment == "" && (l.path != "" || !l.object) && slices.ContainsFunc(ctx, missing)
	})
}

// Judge holds what a replica shows to the model: exactly, if it has every write on which one that it has was built.
func (h *History) Judge(v document.View, has func(causal.Dot) bool) error {
	had := h.model.Sight(has)
	has = func(d causal.Dot) bool { return had[d] }
	got := Facts(v)
	if missing := h.model.Missing(has, got); missing != nil {
		return fmt.Errorf("lost update: it shows %.40q, without %.40q", got, missing)
	}
	for i, w := range h.model {
		for cause := range h.builtOn[i] {
			if !had[w.Dot] || had[cause] {
				continue
			} else if lingering := h.model.Lingering(has, got, h.Recovered); lingering != nil {
				return fmt.Errorf("it shows %.40q, though it has a write that replaced that", lingering)
			}
			return nil
		}
	}
	if want := h.model.Facts(has); !slices.Equal(got, want) && !(h.MayDoubt && h.model.agreesButForDoubts(got, want)) {
		return fmt.Errorf("it shows %.40q, want %.40q", got, want)
	}
	return nil
}
