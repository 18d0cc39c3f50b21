package edges_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
)

// Four edges replace each other's writes at one home, which then loses its disk. They come back one at a time,
// and go on writing, often with contexts from before. Each seed has its own two highest bits of the members' IDs.
func TestEdgesThatShareALostHomeShowJustWhatTheirWritesHaveNotReplaced(t *testing.T) {
	for seed := range seeds(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			edges.Run(t, sim.Config{Members: 3, IDsAfter: causal.MemberID(seed%4) << 22}, func(w *edges.World) {
				h := history{World: w, oracle: oracle{t: w.T, increments: map[string]int{}}, dice: rand.New(rand.NewPCG(seed, 1)), loseMembers: true}
				w.Converge()
				for _, m := range w.Members {
					h.sites = append(h.sites, &site{Client: w.Client(m), member: m})
				}
				for _, name := range []string{"quarry", "siding", "wharf", "van"} {
					e := w.AddEdge(name, held, w.Members[0])
					h.sites = append(h.sites, &site{Client: e.Client(), edge: e})
				}
				for range 2 {
					h.loseSharedHome(h.sites[0], h.sites[len(w.Members):])
				}
				h.end()
			})
		})
	}
}

func (h *history) loseSharedHome(home *site, atEdges []*site) {
	writeAt := func(sites []*site, writes int) {
		for range writes {
			if s := sites[h.dice.IntN(len(sites))]; h.read(s) {
				h.write(s)
			}
			h.Sleep(time.Duration(h.dice.IntN(1<<h.dice.IntN(13))) * time.Millisecond)
		}
	}
	writeAt(h.sites, 12)
	h.Rounds(20)
	h.Partition(home.member)
	writeAt(append([]*site{home}, atEdges...), 40)
	for _, s := range atEdges {
		s.edge.Reach()
	}
	h.doom(home)
	home.member.Wipe()
	for _, m := range h.Members[1:] {
		h.Net.Reset(home.member, m)
	}
	home.member.Start()
	h.Heal()
	h.Converge()

	var linked []*site
	for _, i := range h.dice.Perm(len(atEdges)) {
		atEdges[i].edge.MoveTo(home.member)
		linked = append(linked, atEdges[i])
		writeAt(linked, 4)
		h.Rounds(40)
		for _, s := range append(linked, home) {
			if h.read(s); !h.read(s) { // the first may find the session lost
				h.T.Fatalf("%s does not answer", s)
			}
		}
		for _, s := range linked {
			h.judgeHidden(s, s.last.facts, home.last.facts)
		}
	}
	for _, s := range atEdges {
		s.edge.Settle()
	}
}
