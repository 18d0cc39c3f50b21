package edges_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
)

var contested = client.Keys{Values: []string{"wagon/1", "wagon/2"}, Docs: []string{"stock/1", "stock/2"}}

// A site is a member or an edge, and one pinned client of it.
type site struct {
	*client.Client
	member        *sim.Member
	edge          *edges.Edge
	memory        memory
	last, earlier reading
	backup        []byte // of a member
	// image is an earlier state of an edge's disk, and imaged counts the deeds that there had been then.
	image  *sim.Image
	imaged int
}

func (s *site) String() string {
	if s.edge != nil {
		return s.edge.String()
	}
	return s.member.Name
}

// A reading is what one read showed, and its contexts.
type reading struct {
	facts    []fact
	contexts map[string]client.Context
	deeds    int // that there had been by then
}

// A history is random writes to a few keys at every site, among random faults. One goroutine makes them all.
type history struct {
	*edges.World
	oracle
	dice                   *rand.Rand
	unblocked              map[string]bool
	sites                  []*site
	loseMembers, loseEdges bool // which disks may be lost or restored
}

func TestContestedWritesAgreeWithTheOracleThroughLossesAtBothEnds(t *testing.T) {
	for seed := range seeds(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			edges.Run(t, sim.Config{Members: 4, RetireAfter: 1, Retention: 3 * time.Minute}, func(w *edges.World) {
				h := history{World: w, oracle: oracle{t: w.T, increments: map[string]int{}}, dice: rand.New(rand.NewPCG(seed, 0))}
				h.loseMembers, h.loseEdges, h.unblocked = seed%2 == 0, seed%4 < 2, map[string]bool{}
				h.play()
			})
		})
	}
}

func (h *history) play() {
	h.Converge()
	for _, m := range h.Members {
		h.sites = append(h.sites, &site{Client: h.Client(m), member: m})
	}
	for i, name := range []string{"quarry", "siding", "wharf"} {
		e := h.AddEdge(name, held, slices.Concat(h.Members[i:], h.Members[:i])...)
		h.sites = append(h.sites, &site{Client: e.Client(), edge: e})
	}
	for range 120 {
		for range h.dice.IntN(5) {
			if s := h.anySite(); h.read(s) {
				h.write(s)
			}
		}
		if s := h.anySite(); s.edge != nil {
			h.strikeEdge(s)
		} else {
			h.strikeMember(s)
		}
		h.Sleep(time.Duration(h.dice.IntN(1<<h.dice.IntN(16))) * time.Millisecond)
	}
	h.mend()
	h.end()
}

// end judges what every site shows, once all faults have ended.
func (h *history) end() {
	h.Converge()
	h.Rounds(2)
	for _, s := range h.sites {
		h.read(s) // which may find the session lost
		if !h.read(s) {
			h.T.Fatalf("%s does not answer", s)
		}
		h.judgeEnd(s.last.facts)
		crew{s.Client, h.T, h.T.Context()}.wantSameAs(crew{h.sites[0].Client, h.T, h.T.Context()}, held...)
	}
}

func (h *history) anySite() *site { return h.sites[h.dice.IntN(len(h.sites))] }

// call reports whether a call was answered with no error.
func (h *history) call(s *site, call func(context.Context) error) bool {
	ctx, cancel := context.WithTimeout(h.T.Context(), 3*time.Second)
	defer cancel()
	err := call(ctx)
	if errors.Is(err, client.ErrSessionLost) {
		if !h.loseMembers && !h.loseEdges {
			h.T.Fatalf("%s lost a session, and no disk was lost", s)
		}
		s.SetSession("")
		s.memory = memory{}
	}
	return err == nil
}

func (h *history) read(s *site) bool {
	return h.call(s, func(ctx context.Context) error {
		read, err := s.Read(ctx, contested)
		if err != nil {
			return err
		}
		now := reading{factsIn(read.Values, read.Docs), map[string]client.Context{}, len(h.deeds)}
		for i := range read.Values {
			now.contexts[read.Values[i].Key], now.contexts[read.Docs[i].Key] = read.Values[i].Context, read.Docs[i].Context
		}
		h.judge(s, &s.memory, now.facts)
		s.earlier, s.last = s.last, now
		return nil
	})
}

// write sends a batch. Now and then its contexts are old, and at a member they may be another's, which leaves bans.
func (h *history) write(s *site) {
	basis, d := s.last, &deed{site: s}
	if other := h.anySite(); s.edge != nil && h.dice.IntN(4) == 0 {
		basis = s.earlier
	} else if s.member != nil && other.member != nil {
		basis = other.last
	}
	var ops []client.Op
	d.basis = basis.deeds
	for _, i := range h.dice.Perm(4)[:1+h.dice.IntN(2)] {
		op := client.Op{Key: slices.Concat(contested.Values, contested.Docs)[i], Doc: i >= 2}
		op.Context = basis.contexts[op.Key]
		ops = append(ops, h.draw(op, basis.facts, d))
	}
	h.deeds = append(h.deeds, d)
	d.sure = h.call(s, func(ctx context.Context) error {
		results, err := s.Batch(ctx, ops)
		if refusal, refused := errors.AsType[*client.Error](err); refused && refusal.Status < 500 {
			d.adds, d.replaces, d.ancestors, d.scopes = nil, nil, nil, nil
		} else if err == nil {
			d.dot, err = causal.ParseDot(results[0].Dot)
			s.memory = memory{append(s.memory.live, d.adds...), append(s.memory.gone, d.replaces...)}
		}
		h.Note("%s writes %s: %v over %v: %v", s, d.dot, d.adds, d.replaces, err)
		return err
	})
}

// draw completes an op, and adds what it means to a deed.
func (h *history) draw(op client.Op, seen []fact, d *deed) client.Op {
	name, made := fmt.Sprint("v", len(h.deeds)), h.increments[op.Key]
	counter, path := fmt.Sprint("/n", made/incrementsPerField), []string{"/a", "/o/x", "/o/y"}[h.dice.IntN(3)]
	switch kind := h.dice.IntN(12); {
	case kind == 0:
		op.Delete, path = true, ""
	case !op.Doc:
		op.Value, path, d.adds = []byte(name), "", append(d.adds, fact{op.Key, "", name})
	case kind == 1:
		op.Value, path = patchOf("/o", "null"), "/o"
	case kind == 2:
		op.Value, path = patchOf(counter, "0"), counter
	case kind < 7:
		h.increments[op.Key]++
		op.Value, op.Context = patchOf(counter, fmt.Sprintf(`{"$inc":%d}`, int64(1)<<(made%incrementsPerField*2))), ""
		d.adds = append(d.adds, fact{op.Key, counter, fmt.Sprint(made % incrementsPerField)})
		return op
	default:
		op.Value, d.adds = patchOf(path, `"`+name+`"`), append(d.adds, fact{op.Key, path, name})
	}
	d.replaces = append(d.replaces, within(seen, op.Key, path)...)
	h.inherit(d, op.Key, path, seen)
	return op
}

func patchOf(path, value string) []byte {
	for _, field := range slices.Backward(strings.Split(path, "/")[1:]) {
		value = fmt.Sprintf("{%q:%s}", field, value)
	}
	return []byte(value)
}

func (h *history) strikeEdge(s *site) {
	handedOver := s.edge.Status().Edge.Outbox == 0
	for _, d := range h.deeds {
		d.safe = d.safe || d.site == s && handedOver
	}
	switch e := s.edge; h.dice.IntN(12) {
	case 0:
		e.PowerCut(h.dice.IntN(3) * 50)
		e.Start()
	case 1:
		e.Reach()
	case 2, 3, 4:
		e.Reach(h.Members[h.dice.IntN(len(h.Members))])
	case 5, 6:
		e.Reach(h.Members...)
	case 7:
		e.Line.BreakNext(wire.PushPath, 0)
		e.Line.BreakNext(wire.PullPath, h.dice.IntN(600))
	case 8:
		e.Suspend(time.Minute)
		e.SetPrefixes(append([]string{fmt.Sprint("yard/", h.dice.IntN(3))}, held...)...)
	case 9:
		s.image, s.imaged = new(e.Disk.Image()), len(h.deeds)
	case 10:
		if h.loseEdges {
			h.restoreEdge(s)
		}
	case 11:
		if h.loseEdges && len(h.Edges) < 4 {
			clone := e.Clone(h.Members...)
			clone.Start()
			h.sites = append(h.sites, &site{Client: clone.Client(), edge: clone})
		}
	}
}

// restoreEdge takes an edge back to its image, or to an empty disk.
func (h *history) restoreEdge(s *site) {
	h.Note("%s is restored to before deed %d", s, s.imaged)
	for _, d := range h.deeds[s.imaged:] {
		d.sure, d.forgotten = d.sure && (d.site != s || d.safe), d.forgotten || d.site == s
	}
	if s.image == nil {
		s.image = new(sim.NewDisk().Image())
	}
	s.edge.Restore(*s.image)
}

func (h *history) strikeMember(s *site) {
	allReady := !slices.ContainsFunc(h.Up(), func(m *sim.Member) bool { return !m.Node().Ready() })
	switch m, kind := s.member, h.dice.IntN(10); {
	case kind < 2:
		h.Repartition(m)
	case kind < 5:
		h.Heal()
	case kind < 7:
		m.PowerCut()
		m.Start()
	case !h.loseMembers || !allReady:
	case kind == 7:
		s.backup = m.Backup()
	case kind == 8 || len(h.Up()) < 3:
		if h.dice.IntN(3) == 0 { // so that the edits which only it has may turn up later
			s.backup = m.Backup()
			h.doom(s)
			m.Wipe()
		} else if h.doom(s); s.backup == nil {
			m.Wipe()
		} else {
			m.Restore(s.backup)
		}
		m.Start()
	default:
		h.doom(s)
		h.sites = slices.DeleteFunc(h.sites, func(other *site) bool { return other == s })
		h.Note("%s is removed", m)
		_, err := h.Up()[h.dice.IntN(len(h.Up()))].Node().RemoveMember(h.T.Context(), m.Name, true)
		h.Must(err)
	}
}

// doom stops a member whose disk is about to be lost. An edge's writes stay sure, since it keeps them until they are stable.
func (h *history) doom(s *site) {
	stable := s.member.Watermark()
	for _, d := range h.deeds {
		d.sure = d.sure && (d.site != s || stable.Covers(d.dot))
	}
	s.member.PowerCut()
}

// mend ends every fault, and waits until every outbox is empty.
func (h *history) mend() {
	h.Heal()
	for _, m := range h.Members {
		if !m.Up() { // its removal may have been lost with a disk
			h.Await("a removal", edges.SettleRounds, func() bool {
				return slices.ContainsFunc(h.Up(), func(at *sim.Member) bool {
					removed, _ := at.Node().RemoveMember(h.T.Context(), m.Name, true)
					return removed
				})
			})
		}
	}
	for _, e := range h.Edges {
		e.Reach(h.Members...)
	}
	for h.Rounds(edges.SettleRounds); slices.ContainsFunc(h.Edges, h.unblock); {
		h.Rounds(edges.SettleRounds)
	}
	for _, e := range h.Edges {
		e.Settle()
	}
}

// unblock plays the operator, but only if an edge waits for a write that has died with both its edge's disk and its home's.
func (h *history) unblock(e *edges.Edge) bool {
	waits := fmt.Sprint(e.Status().Edge.Waiting)
	dead := func(d *deed) bool { return !d.sure && strings.Contains(waits, "replaces "+d.dot.String()+",") }
	if !h.loseMembers || !h.any(dead) || h.unblocked[waits] {
		return false
	}
	h.unblocked[waits] = true
	outbox, err := edge.ReadOutbox(e.Disk.FS(), sim.DataDir)
	h.Must(err)
	defer outbox.Close()
	h.Must(outbox.Unblock())
	return true
}
