package index

import (
	"flag"
	"math/rand/v2"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
)

var surgeRate = flag.Int("surge-rate", 4200, "the usual indexed edits a second, in TestEditsCarryTheirRowsThroughASurge")

const (
	surgeTick, surgeFlight = 50 * time.Millisecond, 2 // ticks
	surgeOrigins           = 600
)

// A surgeMember has a member's annotator and its follower's window, and no documents. It stands for a hundred origins.
type surgeMember struct {
	origin   *Annotator
	follower window
	frontier causal.Frontier
	speed    float64 // the edits that it can apply, over the usual rate
	made     []surgeEdit
	heard    []int // how many of each member's
}

type surgeEdit struct {
	key   string
	terms []byte
	dot   causal.Dot
	tick  int
}

func (e *surgeEdit) batch() *causal.Batch {
	return &causal.Batch{First: e.dot, Edits: []causal.Edit{{Key: e.key, Terms: e.terms}}}
}

// apply reports whether the edit's rows hold.
func (m *surgeMember) apply(e *surgeEdit) (holds bool) {
	b, w, hash := e.batch(), &m.follower, hashKey(e.key)
	m.origin.Note(b)
	w.noteBatch(b)
	if named, touched, rows := splitTerms(e.terms); touched != 0 {
		r := w.reference(named)
		from := codec.NewReader(rows)
		new(change).read(from, string(rows), 1, e.dot)
		holds = r != nil && r.within(m.frontier.Covers) && w.agrees(hash, r, readDigest(from))
	} else {
		w.hear(&b.Edits[0])
	}
	w.note(hash, e.dot)
	m.frontier.Clock.Raise(e.dot)
	return holds
}

func (m *surgeMember) write(key string, origin causal.Origin, tick int) {
	e := surgeEdit{key: key, dot: causal.Dot{Origin: origin, Counter: m.frontier.Clock[origin] + 1}, tick: tick}
	sealed := causal.Edit{Key: key, Terms: appendChange(m.follower.catalog.beginTerms(1), &row{}, &row{}, 1)}
	m.origin.Seal(&sealed, &m.frontier)
	e.terms = sealed.Terms
	m.made = append(m.made, e)
	m.apply(&e)
}

// listen applies as many of the others' edits as it has time for in a tick, from each in turn.
func (m *surgeMember) listen(members []*surgeMember, tick, room int) (applied, held int) {
	for before := -1; applied > before && applied < room; {
		before = applied
		for i, from := range members {
			if next := m.heard[i]; from != m && next < len(from.made) && from.made[next].tick+surgeFlight <= tick {
				if m.heard[i], applied = next+1, applied+1; m.apply(&from.made[next]) {
					held++
				}
			}
		}
	}
	return applied, held
}

// The load is that of the runs of 600 members: it doubles for ten seconds, and again for ten more, which is more than
// any member can apply. They fall up to ten seconds behind. A tenth of the edits are of a thousand hot documents.
func TestEditsCarryTheirRowsThroughASurge(t *testing.T) {
	if testing.Short() {
		t.Skip("it applies two million edits")
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		random, speeds := rand.New(rand.NewPCG(1, 0)), []float64{1.5, 1.8, 2, 2, 2.2, 2.5}
		var members []*surgeMember
		for i, speed := range speeds {
			m := &surgeMember{speed: speed, heard: make([]int, len(speeds))}
			m.origin = NewAnnotator([]Declaration{{Name: "a", Fields: []string{"/a"}}})
			m.origin.random, m.frontier.Clock = rand.New(rand.NewPCG(2, uint64(i))), causal.Clock{}
			m.origin.current()
			m.follower = m.origin.window
			m.follower.reset(m.follower.catalog)
			m.follower.settle(nil)
			m.origin.window.settle(nil)
			members = append(members, m)
		}
		tick, each := 0, *surgeRate/int(time.Second/surgeTick)
		for _, stage := range []struct {
			seconds, times int
			heldMin        float64
		}{{10, 1, 0.98}, {10, 2, 0.95}, {10, 4, 0.85}, {10, 1, 0.85}, {10, 1, 0.9}} {
			applied, held := 0, 0
			for end := tick + stage.seconds*int(time.Second/surgeTick); tick < end; tick++ {
				for range each * stage.times {
					origin, key := random.IntN(surgeOrigins), random.IntN(8_000_000)
					if random.IntN(10) == 0 {
						key %= 1000
					}
					members[origin%len(members)].write(document.Prefix+strconv.Itoa(key), causal.Origin(1+origin), tick)
				}
				for _, m := range members {
					n, h := m.listen(members, tick, int(m.speed*float64(each)))
					applied, held = applied+n, held+h
				}
				time.Sleep(surgeTick)
			}
			share := float64(held) / float64(applied)
			t.Logf("until %v: %.1f%% of %d edits needed a read", time.Duration(tick)*surgeTick, 100-100*share, applied)
			if share < stage.heldMin {
				t.Errorf("the rows of only %.2f held, want %.2f", share, stage.heldMin)
			}
		}
	})
}
