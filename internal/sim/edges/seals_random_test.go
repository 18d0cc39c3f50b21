package edges_test

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
)

var sealSeeds = flag.Uint64("seal-seeds", 4, "how many histories of seals to play")

// fields are a flat document's, as JSON.
type fields map[string]string

func fieldsOf(doc json.RawMessage) fields {
	var members map[string]json.RawMessage
	_ = json.Unmarshal(doc, &members) // null has none
	f := fields{}
	for name, value := range members {
		f[name] = string(value)
	}
	delete(f, "_seal")
	return f
}

// A signing is a seal as its signer knows it, from a read and a patch. It owes nothing to a member's answer.
type signing struct {
	key, member string
	content     fields
}

// A sealHistory has crews edit and sign orders at four members and an edge, while links are cut and machines lose power.
type sealHistory struct {
	yard
	*rand.Rand
	step    int
	signed  map[string]signing  // by dot
	notes   map[string][]string // by key, the fields that were added, and that nothing but a delete removes
	hours   map[string]int      // by key, the sum of its increments
	deleted map[string]bool
	reads   map[string][]client.Document // at members, for a write that comes later, or elsewhere
	reached map[string]int
}

// key draws from a few orders, which give way to new ones as they are sealed.
func (h *sealHistory) key() string { return fmt.Sprint("wagon/order-", h.step/12+h.IntN(3)) }

func (h *sealHistory) member() *sim.Member { return h.Members[h.IntN(len(h.Members))] }

func (h *sealHistory) edit(site crew, atEdge bool) {
	key := h.key()
	now := site.doc(key)
	read := now
	if !atEdge {
		h.reads[key] = append(h.reads[key], now)
		read = h.reads[key][max(0, len(h.reads[key])-1-h.IntN(3))]
	}
	note := fmt.Sprint("note", h.step)
	var made func()
	var err error
	switch n := h.IntN(12); {
	case n == 0 && read.Exists():
		_, err = site.DeleteDoc(site.ctx, key, read.Context)
		made = func() { h.deleted[key] = true }
	case n < 4:
		read = client.Document{}
		_, err = site.Patch(site.ctx, key, map[string]any{"hours": client.Inc(1)}, "")
		made = func() { h.hours[key]++ }
	default:
		_, err = site.Patch(site.ctx, key, map[string]int{note: 1, "tread": h.IntN(3)}, read.Context)
		made = func() { h.notes[key] = append(h.notes[key], note) }
	}
	// Between the read and the write, a seal may have arrived, or the delete that withdraws one.
	mustRefuse := read.Sealed || now.Sealed && !h.deleted[key]
	mayRefuse := mustRefuse || h.deleted[key] || site.doc(key).Sealed
	switch refused := errors.Is(err, client.ErrSealed); {
	case refused && mayRefuse:
		h.reached["a refusal"]++
	case errors.Is(err, client.ErrContextRequired): // as from an expired member, which refuses that first
	case mustRefuse:
		h.T.Fatalf("a write of the sealed %s gave %v", key, err)
	default:
		site.must(err)
		made()
	}
}

func (h *sealHistory) sign(m *sim.Member) {
	site, key := h.at(m), h.key()
	read := site.doc(key)
	if read.Sealed && h.IntN(6) == 0 {
		_, err := site.DeleteSealed(site.ctx, key, read.Context)
		site.must(err)
		h.deleted[key] = true
		return
	}
	content, patch := fieldsOf(read.Doc), map[string]int{}
	if !read.Exists() || len(read.Conflicts) > 0 || h.IntN(2) == 0 {
		patch["tread"] = 30 + h.IntN(2)
		content["tread"] = fmt.Sprint(patch["tread"])
	}
	made, err := site.Seal(site.ctx, key, patch, read.ETag)
	if !errors.Is(err, client.ErrPreconditionFailed) {
		site.must(err)
		h.signed[made.Dot] = signing{key, m.Name, content}
	}
}

// judge holds what a member shows of a key to what was signed. It returns the dots of the seals.
func (h *sealHistory) judge(m *sim.Member, key string) (dots []string, amended bool) {
	synctest.Wait()
	site := h.at(m)
	doc, seals := site.doc(key), site.seals(key)
	for again := site.doc(key); again.ETag != doc.ETag; again = site.doc(key) {
		doc, seals = again, site.seals(key)
	}
	inForce := 0
	for _, s := range seals {
		signed := h.signed[s.Dot]
		if signed.key != key || signed.member != s.Member || !maps.Equal(fieldsOf(s.Doc), signed.content) {
			h.T.Fatalf("%s has the seal %s of %s, from %s; it was signed as %+v", m, s.Doc, key, s.Member, signed)
		}
		if dots = append(dots, s.Dot); s.InForce {
			inForce++
			amended = amended || len(doc.Conflicts) > 0 || !maps.Equal(fieldsOf(doc.Doc), signed.content)
		}
	}
	if doc.Sealed != (inForce > 0) || doc.Amended != amended || len(seals) > 0 && !doc.Sealed && !h.deleted[key] {
		h.T.Fatalf("%s shows %s as %s, sealed: %t, amended: %t; it has %d seals, and %d in force",
			m, key, describe(doc), doc.Sealed, doc.Amended, len(seals), inForce)
	}
	if amended {
		h.reached["an amendment"]++
	}
	if slices.ContainsFunc(doc.Conflicts, func(c client.Conflict) bool { return c.Path == "/_seal" }) {
		h.reached["concurrent seals"]++
	}
	return dots, amended
}

func (h *sealHistory) awaitReady(m *sim.Member) {
	h.Await("a member to be ready", 10*sim.ConvergeRounds, func() bool { return m.Node().Ready() })
}

func (h *sealHistory) countDeltas(m *sim.Member) {
	h.reached["a state delta"] += int(m.Status().Repair.StateDeltas)
}

func (h *sealHistory) fault() {
	switch m := h.member(); h.IntN(6) {
	case 0, 1:
		h.Repartition(m, h.member())
	case 2:
		h.quarry.Reach(h.Members[:h.IntN(3)]...)
	case 3:
		h.Heal()
		h.countDeltas(m)
		m.PowerCutKeeping(h.IntN(101))
		m.Start()
		h.awaitReady(m)
	case 4: // for longer than the retention, so that the others trim what it lacks
		h.Repartition(m)
		h.Sleep(2 * h.Config.Retention)
	case 5:
		h.Heal()
		h.Rounds(h.IntN(4))
	}
}

func (h *sealHistory) play(steps int) {
	for ; h.step < steps; h.step++ {
		switch n := h.IntN(100); {
		case n < 12:
			h.fault()
		case n < 32:
			h.sign(h.member())
		case n < 44:
			h.edit(h.atQuarry(), true)
		default:
			h.edit(h.at(h.member()), false)
		}
		h.judge(h.member(), h.key())
	}
	h.Heal()
	h.quarry.Reach(h.a, h.b)
	h.Await("the members to catch up", 10*sim.ConvergeRounds, func() bool { return h.Level() })
	h.settle()
	h.Rounds(10)
	for _, m := range h.Members {
		h.countDeltas(m)
		h.judgeTheEnd(m, steps/12+3)
	}
}

// judgeTheEnd demands every seal, every edit that no delete may have seen, and every amendment among the conflicts.
func (h *sealHistory) judgeTheEnd(m *sim.Member, keys int) {
	site, found := h.at(m), 0
	listed := site.listed()
	for i := range keys {
		key := fmt.Sprint("wagon/order-", i)
		dots, amended := h.judge(m, key)
		doc, atEdge := site.doc(key), h.atQuarry().doc(key)
		if found += len(dots); slices.Contains(listed, key) != (amended || len(doc.Conflicts) > 0) {
			h.T.Errorf("%s lists %q, and %s is %s, amended: %t", m, listed, key, describe(doc), amended)
		} else if atEdge.Sealed != doc.Sealed || atEdge.Amended != amended {
			h.T.Errorf("the edge shows %+v, and %s %+v", atEdge, m, doc)
		}
		has := fieldsOf(doc.Doc)
		lost := slices.ContainsFunc(h.notes[key], func(note string) bool { return has[note] == "" }) ||
			h.hours[key] > 0 && has["hours"] != fmt.Sprint(h.hours[key])
		if lost && !h.deleted[key] {
			h.T.Errorf("%s shows %s as %s, which had %q and %d hours", m, key, doc.Doc, h.notes[key], h.hours[key])
		}
	}
	if found != len(h.signed) {
		h.T.Errorf("%s has %d seals, and %d were made", m, found, len(h.signed))
	}
}

func TestEverySealIsReadBackAsItWasSignedThroughFaults(t *testing.T) {
	t.Parallel()
	reached := map[string]int{}
	for seed := range *sealSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			edges.Run(t, sim.Config{Members: 4, Retention: 30 * time.Second}, func(w *edges.World) {
				y := yard{World: w, a: w.Members[0], b: w.Members[1], c: w.Members[2]}
				w.Converge()
				y.quarry = w.AddEdge("quarry", held, y.a, y.b)
				h := sealHistory{
					yard: y, Rand: rand.New(rand.NewPCG(seed, 0)), reached: reached, signed: map[string]signing{},
					notes: map[string][]string{}, hours: map[string]int{}, deleted: map[string]bool{}, reads: map[string][]client.Document{},
				}
				h.play(240)
				reached["a seal"] += len(h.signed)
			})
		})
	}
	t.Log(reached)
	for _, rare := range []string{"a seal", "a refusal", "an amendment", "concurrent seals", "a state delta"} {
		if reached[rare] == 0 {
			t.Errorf("no history had %s", rare)
		}
	}
}
