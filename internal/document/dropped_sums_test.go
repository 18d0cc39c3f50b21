package document_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// This file models the ways to drop a deleted counter's running sum, and searches every history of each for a wrong total.
// journal/keep-spent-sums.md has the results, and causal/spent.go the rule that they allow.

// A modelCount is a sum or an offset of the model's one origin, up to its edit n.
type modelCount struct{ n, amount int8 }

// A modelSite holds that origin's part of one counter.
type modelSite struct {
	sum, offset modelCount
	increments  int8 // its clock for the origin
	hasDelete   bool
}

// The origin's own member and the deleter make the watermark. The third site is in none:
// it stands for an expired member, a backup, a folder to be salvaged, or an edge's view.
const (
	originSite = iota
	deleterSite
	outsideSite
)

var siteNames = [...]string{"origin", "deleter", "outside"}

type sumsWorld struct {
	sites          [3]modelSite
	image          modelSite // of the origin's disk
	totals         [3]int8   // after each increment
	made           int8
	deleted        modelCount // what the delete's context had seen
	ended, cleanly bool
}

// A dropRule says when a site may drop a stable sum and its equal offset.
type dropRule struct {
	drops func(w *sumsWorld) bool
	// joinsByClock says which sites take a sum to be spent if a peer's clock covers it and that peer's table lacks it.
	joinsByClock [3]bool
	// continues has the start after a clean stop go on with the same sum.
	continues bool
}

func laterCount(a, b modelCount) modelCount {
	if b.n > a.n {
		return b
	}
	return a
}

func (s modelSite) join(from modelSite, byClock bool) modelSite {
	joined := modelSite{laterCount(s.sum, from.sum), laterCount(s.offset, from.offset), max(s.increments, from.increments), s.hasDelete || from.hasDelete}
	for _, pair := range [][2]modelSite{{s, from}, {from, s}} {
		if holder, other := pair[0], pair[1]; byClock && other.sum.n == 0 && holder.sum.n <= other.increments {
			joined.offset = laterCount(joined.offset, holder.sum)
		}
	}
	if byClock && joined.sum.n < joined.increments {
		joined.sum, joined.offset = modelCount{}, modelCount{}
	}
	return joined
}

// wrong describes a site whose total is not that of the edits which it has.
func (w *sumsWorld) wrong() string {
	for i, s := range w.sites {
		got, want := int8(0), w.totals[s.increments]
		if s.sum.n > s.offset.n {
			got = s.sum.amount - s.offset.amount
		}
		if s.hasDelete {
			want -= w.totals[min(s.increments, w.deleted.n)]
		}
		if got != want {
			return fmt.Sprintf("%s shows %d for %d", siteNames[i], got, want)
		}
	}
	return ""
}

// steps calls next with all that can happen in a world.
func (r dropRule) steps(w sumsWorld, next func(string, sumsWorld)) {
	step := func(possible bool, name string, do func(*sumsWorld)) {
		if after := w; possible {
			do(&after)
			next(name, after)
		}
	}
	step(!w.ended && int(w.made)+1 < len(w.totals), "add", (*sumsWorld).add)
	step(!w.ended, "stop", func(w *sumsWorld) { w.ended, w.cleanly = true, true })
	step(!w.ended, "crash", func(w *sumsWorld) { w.ended = true })
	step(!w.ended, "image", func(w *sumsWorld) { w.image = w.sites[originSite] })
	// A disk that has gone back is noticed only if a member in reach has seen more of it. If sums
	// continue, the image is one of a cleanly stopped disk. Otherwise it looks like a crash.
	unnoticed := w.sites[deleterSite].increments <= w.image.increments && w.image.hasDelete == w.sites[originSite].hasDelete
	step(unnoticed, "boot the image", func(w *sumsWorld) { w.sites[originSite], w.ended, w.cleanly = w.image, !r.continues, false })
	for i, s := range w.sites {
		step(w.deleted.n == 0 && s.sum.n > 0, "delete what "+siteNames[i]+" shows", func(w *sumsWorld) {
			w.deleted, w.sites[deleterSite].offset, w.sites[deleterSite].hasDelete = s.sum, s.sum, true
		})
		stable := !slices.ContainsFunc(w.sites[:outsideSite], func(m modelSite) bool { return !m.hasDelete || m.increments != s.sum.n })
		step(stable && s.sum == s.offset && i != outsideSite && r.drops(&w), siteNames[i]+" drops", func(w *sumsWorld) {
			w.sites[i].sum, w.sites[i].offset = modelCount{}, modelCount{}
		})
		for j, from := range w.sites {
			step(i != j, siteNames[j]+" to "+siteNames[i], func(w *sumsWorld) { w.sites[i] = s.join(from, r.joinsByClock[i]) })
		}
	}
}

// add makes an increment. They are of 5 and then 3, so that a total tells which it has.
func (w *sumsWorld) add() {
	s, amount := &w.sites[originSite], 5-2*w.made
	s.increments++
	s.sum = modelCount{s.increments, s.sum.amount + amount}
	w.totals[s.increments] = w.totals[w.made] + amount
	w.made++
}

// search returns a shortest history that ends in a wrong total, if there is one, and how many of its steps dropped a sum.
func (r dropRule) search() (history string, drops int) {
	histories := map[sumsWorld]string{{}: ""}
	for queue := []sumsWorld{{}}; len(queue) > 0; queue = queue[1:] {
		w := queue[0]
		if wrong := w.wrong(); wrong != "" {
			return histories[w] + wrong, drops
		}
		r.steps(w, func(name string, after sumsWorld) {
			if _, known := histories[after]; known {
				return
			} else if strings.HasSuffix(name, "drops") {
				drops++
			}
			histories[after], queue = histories[w]+name+"; ", append(queue, after)
		})
	}
	return "", drops
}

func TestWhichWaysOfDroppingASpentSumAreExact(t *testing.T) {
	never := func(*sumsWorld) bool { return false }
	retired := func(w *sumsWorld) bool { return w.ended }
	stopped := func(w *sumsWorld) bool { return w.cleanly }
	all := [3]bool{true, true, true}
	for name, c := range map[string]struct {
		dropRule
		exact, frees bool
	}{
		"never":                                  {dropRule{drops: never}, true, false},
		"once its own disk has retired it":       {dropRule{drops: retired, joinsByClock: all}, false, true},
		"after a clean stop":                     {dropRule{drops: stopped, joinsByClock: all}, true, true},
		"after a clean stop, beside release 2.0": {dropRule{drops: stopped, joinsByClock: [3]bool{true, true}}, false, true},
		"never, but the next start continues it": {dropRule{drops: never, continues: true}, false, false},
	} {
		history, drops := c.search()
		if t.Logf("%s: %s", name, history); (history == "") != c.exact || (drops > 0) != c.frees {
			t.Errorf("%s: after %d drops the wrong history is %q, want exact=%t and frees=%t", name, drops, history, c.exact, c.frees)
		}
	}
}
