package overdue_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

var seeds = flag.Int("seeds", 6, "random histories of permits to play")

// lookRounds is far less than a gutted permit would last, or than a broken rule would make a delete early by.
const lookRounds = 4

// A permit is what its judge knows of one document: only what crews were told, and the true time.
type permit struct {
	key string
	// ends are the times that crews have been told were saved.
	ends   []end
	signed bool
	// goneAt is when a member that had had it was first seen without it.
	goneAt time.Time
}

type end struct {
	at  time.Time
	dot causal.Dot
	// replaced says that some later write may have taken it back.
	replaced bool
}

// A history is random work on permits, under random faults.
type history struct {
	yard
	*rand.Rand
	permits []*permit
	// deletes counts those of the members' earlier lives.
	deletes         uint64
	refusals, saves int
	clocksWrong     bool
	putRightAt      time.Time
}

func TestRandomFaultsDeleteNothingEarlyTwiceOrInPart(t *testing.T) {
	count := *seeds
	if testing.Short() {
		count = 2
	}
	for seed := range uint64(count) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			play(t, sim.Config{Members: 4}, func(y yard) {
				h := &history{yard: y, Rand: rand.New(rand.NewPCG(seed, 72))}
				y.declare(y.a, permits("a", "b"))
				y.Converge()
				for round := range 400 {
					h.work()
					h.fault()
					if y.Rounds(1); round%lookRounds == 0 {
						h.look()
					}
				}
				h.mend()
				h.judge()
			})
		})
	}
}

func (h *history) ready() []*sim.Member {
	return slices.DeleteFunc(h.Up(), func(m *sim.Member) bool { return !m.Node().Ready() })
}

// work has crews issue a permit, and change some of the latest.
func (h *history) work() {
	const latest = 25
	for _, m := range h.ready() {
		if h.IntN(10) == 0 {
			p := &permit{key: fmt.Sprint(len(h.permits))}
			h.permits = append(h.permits, p)
			at, text := h.drawEnd(-30, 60)
			op := kv.Op{Key: document.Prefix + "permit/" + p.key, Blind: true}
			h.Must(op.SetPatch([]byte(`{"holder":"Patel","expires":` + text + `}`)))
			p.ends = []end{{at: at, dot: m.Write(op)[0].Dot}}
		} else if n := len(h.permits); n > 0 && h.IntN(3) == 0 {
			h.change(m, h.permits[n-1-h.IntN(min(n, latest))])
		}
	}
}

func (h *history) drawEnd(fromSeconds, toSeconds int) (time.Time, string) {
	d := time.Duration(fromSeconds+h.IntN(toSeconds-fromSeconds)) * time.Second
	return time.Now().Add(d), in(d)
}

func (h *history) change(m *sim.Member, p *permit) {
	shown, had := m.Doc("permit/"+p.key), m.Clock()
	if !had.Covers(p.ends[0].dot) || !shown.Exists() {
		return
	}
	at, text := h.drawEnd(-60, 90)
	note, kind := fmt.Sprint("n", h.saves), h.IntN(20)
	var saved kv.Result
	var err error
	switch {
	case kind == 0:
		err = h.trySeal(m, p.key)
		p.signed = p.signed || err == nil
	case kind < 5:
		_, err = h.tryPatchWith(m, p.key, `{"uses":{"$inc":1}}`, causal.Context{})
	case kind < 10:
		if saved, err = h.tryPatchWith(m, p.key, `{"`+note+`":1,"expires":{"$max":`+text+`}}`, causal.Context{}); err == nil {
			p.ends = append(p.ends, end{at: at, dot: saved.Dot})
		}
	default:
		if saved, err = h.tryPatchWith(m, p.key, `{"`+note+`":1,"expires":`+text+`}`, shown.Context); err == nil {
			for i := range p.ends {
				p.ends[i].replaced = p.ends[i].replaced || had.Covers(p.ends[i].dot)
			}
			p.ends = append(p.ends, end{at: at, dot: saved.Dot})
		}
	}
	if h.saves++; errors.Is(err, kv.ErrOverdue) {
		h.refusals++
		before, after := latestEnd(shown), latestEnd(m.Doc("permit/"+p.key)) // an edit may arrive at any moment
		h.check(max(time.Since(before), time.Since(after)) > grace, "%s refuses a patch of %s, which ends at %v", m, p.key, after)
	} else if kind != 0 && !errors.Is(err, document.ErrSealed) && !errors.Is(err, kv.ErrPreconditionFailed) {
		h.Must(err)
	}
}

// latestEnd returns the latest time that a read shows.
func latestEnd(item kv.Item) time.Time {
	var doc struct{ Expires time.Time }
	_ = json.Unmarshal(item.Document.JSON, &doc) // a field in conflict is not there
	for _, c := range item.Document.Conflicts {
		for _, v := range c.Values {
			var t time.Time
			if json.Unmarshal(v.JSON, &t) == nil && t.After(doc.Expires) {
				doc.Expires = t
			}
		}
	}
	return doc.Expires
}

func (h *history) fault() {
	m := h.Members[h.IntN(len(h.Members))]
	switch n := h.IntN(200); {
	case n < 20:
		h.Repartition(m)
	case n < 24:
		h.Repartition(h.Members[:2]...)
	case n < 28:
		h.Heal()
	case n < 31 && m.Up():
		h.endLife(m)
		m.PowerCut()
	case n < 34 && len(h.Up()) == len(h.Members):
		if deleted := m.Status().OverdueDeleted; h.Level() { // so that no acknowledged write is lost with the disk
			h.deletes += deleted
			m.Wipe()
		}
	case n < 44:
		h.changeClocks(m)
	case n >= 100 && !m.Up():
		m.Start()
	}
}

// changeClocks puts the clocks right, or has one go wrong, or has all leap together. They stay right for longer than a
// sweeper takes to ask the time. Otherwise its answers could mix two faults, and be mostly fast by under an hour (W34).
func (h *history) changeClocks(m *sim.Member) {
	skews, wrong := []time.Duration{10 * time.Minute, 10 * time.Minute, 2 * year, -2 * year}, []*sim.Member{m}
	switch {
	case h.clocksWrong:
		skews, wrong, h.putRightAt = []time.Duration{0}, h.Members, time.Now()
	case time.Since(h.putRightAt) <= 21*time.Second:
		return
	case h.IntN(3) == 0:
		skews, wrong = []time.Duration{2 * year}, h.Members
	case h.IntN(2) == 0:
		wrong = []*sim.Member{h.a} // which is usually the sweeper
	}
	skew := skews[h.IntN(len(skews))]
	for _, m := range wrong {
		m.SetWallClock(skew)
	}
	h.clocksWrong = skew != 0
}

func (h *history) endLife(m *sim.Member) { h.deletes += m.Status().OverdueDeleted }

// look notes when each permit is first missed, and checks that no member shows a part of one.
func (h *history) look() {
	for _, m := range h.ready() {
		had := m.Clock() // first, since edits arrive while a scan waits for the disk
		h.Must(m.Node().Replica().Barrier(h.T.Context()))
		page, _, err := m.Node().Scan(h.T.Context(), replica.Session{}, kv.Query{Prefix: document.Prefix + "permit/", Limit: 10_000, NoContexts: true})
		h.Must(err)
		shown := map[string][]byte{}
		for _, item := range page.Items {
			shown[strings.TrimPrefix(item.Key, document.Prefix+"permit/")] = item.Document.JSON
		}
		for _, p := range h.permits {
			switch doc, exists := shown[p.key]; {
			case !had.Covers(p.ends[0].dot): // an increment does not wait for the rest of its document
			case exists:
				h.check(bytes.Contains(doc, []byte("Patel")), "%s at %s has been gutted: %s", p.key, m, doc)
			case p.goneAt.IsZero():
				p.goneAt = time.Now()
			}
		}
	}
}

// mend ends every fault, and waits until all that will ever be overdue should have gone.
func (h *history) mend() {
	h.Heal()
	for _, m := range h.Members {
		if m.SetWallClock(0); !m.Up() {
			m.Start()
		}
	}
	for range (90 + int(grace/time.Second) + 3*sweepsApart) / lookRounds {
		h.Rounds(lookRounds)
		h.look()
	}
}

func (h *history) judge() {
	h.Converge()
	gone := uint64(0)
	for _, p := range h.permits {
		item := h.c.Doc("permit/" + p.key)
		h.check(item.Exists() == p.signed, "%s is %q, and signed=%v", p.key, item.Document.JSON, p.signed)
		if !p.signed {
			gone++
		}
		for _, e := range p.ends {
			h.check(p.goneAt.IsZero() || e.replaced || p.goneAt.Sub(e.at) > grace, "%s was to end at %v, and went at %v", p.key, e.at, p.goneAt)
		}
	}
	for _, m := range h.Members {
		h.endLife(m)
	}
	h.check(h.deletes <= gone, "%d permits have taken %d deletes", gone, h.deletes)
	h.T.Logf("%d permits, %d gone; %d changes, %d refused", len(h.permits), gone, h.saves, h.refusals)
}
