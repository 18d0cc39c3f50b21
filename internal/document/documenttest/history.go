package documenttest

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// A History is clients who write one document with contexts of any age, from any replica.
// Its methods take a replica as the function that says which edits it has had.
type History struct {
	// Increments lets patches have them.
	Increments bool
	// Counting makes nearly every write one of a counter.
	Counting bool

	model    Model
	builtOn  []Sight // for each write, all that its replica or its client had
	contexts []held  // the newest first
}

// Accept makes a patch at a replica or, if that is empty, a delete. It returns the write's dot and the writer's context.
type Accept func(patch string, ctx causal.Context, blind bool) (causal.Dot, causal.Context, error)

type held struct {
	causal.Context
	sight, read, beside Sight
	// shares says that it has seen an increment which may have gone into one sum with others that it has not. Only then may it be refused.
	shares bool
}

func (h *History) read(ctx causal.Context, has func(causal.Dot) bool) held {
	sight := h.model.Sight(has)
	return held{Context: ctx, sight: sight, read: sight}
}

// Offer gives clients the context of a read that has just been made.
func (h *History) Offer(ctx causal.Context, has func(causal.Dot) bool) {
	h.contexts = slices.Insert(h.contexts, 0, h.read(ctx, has))
}

// Write has a replica, whose read would give the context current, make a patch or, if that is empty, a delete.
func (h *History) Write(t *rapid.T, current causal.Context, has func(causal.Dot) bool, accept Accept) {
	choices := append([]held{h.read(current, has), {}}, h.contexts...) // small draws are likelier
	choice := rapid.IntRange(0, len(choices)-1).Draw(t, "context")
	w := Write{Saw: choices[choice].sight, Read: choices[choice].read, Beside: choices[choice].beside}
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
	builtOn := h.model.Sight(func(dot causal.Dot) bool { return has(dot) || w.Saw[dot] || w.Beside[dot] })
	dot, written, err := accept(w.Patch, ctx, w.Saw == nil)
	if errors.Is(err, document.ErrContextRequired) || errors.Is(err, document.ErrNotACounter) || errors.Is(err, document.ErrReadAgain) && shares {
		return
	} else if err != nil {
		t.Fatal(err)
	}
	w.Dot = dot
	t.Logf("%s with %v: %.200s", w.Dot, w.Saw, w.Patch)
	h.model, h.builtOn = append(h.model, w), append(h.builtOn, builtOn)
	h.contexts = slices.Insert(h.contexts, 0, held{written, w.Saw.With(w.Dot), w.Read, builtOn, shares || !current && w.Increments()})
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
			} else if lingering := h.model.Lingering(has, got); lingering != nil {
				return fmt.Errorf("it shows %.40q, though it has a write that replaced that", lingering)
			}
			return nil
		}
	}
	if want := h.model.Facts(has); !slices.Equal(got, want) {
		return fmt.Errorf("it shows %.40q, want %.40q", got, want)
	}
	return nil
}
