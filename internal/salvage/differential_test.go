package salvage_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/salvage"
	"depotledger.example/depot/internal/sim"
)

// seeds returns how many histories a test plays. SALVAGE_SEEDS raises that for a soak.
func seeds() int {
	if n, err := strconv.Atoi(os.Getenv("SALVAGE_SEEDS")); err == nil {
		return n
	} else if testing.Short() {
		return 4
	}
	return 40
}

func eachSeed(t *testing.T, play func(*testing.T, *rand.Rand)) {
	for seed := range seeds() {
		t.Run(fmt.Sprint("seed/", seed), func(t *testing.T) {
			t.Parallel()
			play(t, rand.New(rand.NewPCG(uint64(seed), 36)))
		})
	}
}

// A history is random writes of a few values and documents, with contexts that clients carry between members.
type history struct {
	*sim.Cluster
	*rand.Rand
	keys     []string
	contexts map[string][]causal.Context
	values   int
	// batchBytes, unless it is zero, has writes come in batches, and is the size of the salvage's.
	batchBytes int
}

func newHistory(c *sim.Cluster, random *rand.Rand) *history {
	h := &history{Cluster: c, Rand: random, contexts: map[string][]causal.Context{}}
	for i := range 5 {
		h.keys = append(h.keys, fmt.Sprint("value/", i), fmt.Sprint(document.Prefix, "doc/", i))
	}
	return h
}

func pick[T any](h *history, among ...T) T { return among[h.IntN(len(among))] }

func (h *history) patch() string {
	fields := map[string]string{}
	for range 1 + h.IntN(3) {
		h.values++
		v := strconv.Itoa(h.values)
		switch name := pick(h, "a", "b", "c", "n", "n", "o", "o"); name {
		case "n":
			fields[name] = pick(h, `{"$inc":`+v+`}`, `{"$inc":`+v+`}`, v, "null")
		case "o":
			fields[name] = pick(h, `{"x":`+v+`}`, `{"y":`+v+`,"x":null}`, `{"z":{"$inc":`+v+`}}`, `{}`, `"v`+v+`"`, "null")
		default:
			fields[name] = pick(h, `"v`+v+`"`, `"v`+v+`"`, "null")
		}
	}
	var members []string
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		members = append(members, strconv.Quote(name)+":"+fields[name])
	}
	return "{" + strings.Join(members, ",") + "}"
}

func (h *history) op(m *sim.Member) replica.Op {
	h.values++
	op := replica.Op{Key: pick(h, h.keys...), Value: fmt.Append(nil, "v", h.values)}
	if document.IsKey(op.Key) {
		op.Value = []byte(h.patch())
	} else if h.IntN(30) == 0 { // which makes its record wide
		op.Value = sim.AppendProse(op.Value, h.Rand, 1, 12_000)
	}
	if h.IntN(6) == 0 {
		op.Value, op.Delete = nil, true
	}
	if carried := h.contexts[op.Key]; len(carried) > 0 && h.IntN(3) == 0 {
		op.Context = pick(h, carried...)
	} else if item, _, err := m.Node().Get(h.T.Context(), replica.Session{}, op.Key); err == nil {
		if item.Close(); h.IntN(5) > 0 {
			op.Context = item.Context
		}
		h.contexts[op.Key] = append(h.contexts[op.Key], item.Context)
	}
	return op
}

// write makes one at a member, unless that is refused.
func (h *history) write(m *sim.Member) {
	ops := []replica.Op{h.op(m)}
	for h.batchBytes > 0 && h.IntN(3) > 0 {
		if op := h.op(m); !slices.ContainsFunc(ops, func(other replica.Op) bool { return other.Key == op.Key }) {
			ops = append(ops, op)
		}
	}
	results, _, err := m.Node().Write(h.T.Context(), replica.Session{}, replica.Request{Ops: ops})
	for i, op := range ops {
		if h.Note("%s writes %q %.80s: %v", m, op.Key, op.Value, err); err == nil {
			h.contexts[op.Key] = append(h.contexts[op.Key], results[i].Context)
		}
	}
}

// play writes at every member, while the network parts in ever new ways, and members restart.
func (h *history) play(steps int) {
	for range steps {
		switch m := pick(h, h.Members...); h.IntN(14) {
		case 0:
			h.Repartition(m, pick(h, h.Members...))
		case 1:
			h.Rounds(1 + h.IntN(8))
		case 2:
			if h.IntN(3) == 0 {
				m.PowerCut()
				m.Start()
			}
		default:
			h.write(m)
		}
	}
}

// shown describes what a client would read, without the dots.
func (h *history) shown(m *sim.Member) map[string]string {
	shown := map[string]string{}
	for _, key := range h.keys {
		item := m.Get(key)
		parts := append(m.Values(key), string(item.Document.JSON))
		for _, conflict := range item.Document.Conflicts {
			for _, v := range conflict.Values {
				parts = append(parts, conflict.Path+"="+string(v.JSON))
			}
		}
		slices.Sort(parts)
		shown[key] = strings.Join(parts, " ")
	}
	return shown
}

func (h *history) wantShown(when string, want map[string]string) {
	h.T.Helper()
	h.Converge()
	for key, got := range h.shown(h.Up()[0]) {
		if got != want[key] {
			h.T.Fatalf("%s, %q shows\n%.300s\nand delivery gave\n%.300s", when, key, got, want[key])
		}
	}
}

// freeze cuts every member's power at one moment, and returns their disks.
func freeze(c *sim.Cluster) (images []sim.Image) {
	for _, m := range c.Members {
		m.PowerCut()
		images = append(images, m.Disk.Image())
	}
	c.Heal()
	return images
}

func (h *history) request(at *sim.Member, folders []sim.Folder) node.SalvageRequest {
	req := at.Bring(folders...)
	req.BatchBytes = h.batchBytes
	return req
}

// interrupt cuts a member's power at some step of a salvage's comparing or writing, and starts it again.
func interrupt(h *history, at *sim.Member, folders []sim.Folder) {
	h.Await("it to be ready", 10*sim.ConvergeRounds, at.Node().Ready)
	steps := h.IntN(20)
	_, err := at.TrySalvage(h.request(at, folders), func(p salvage.Progress) error {
		if p.Step == salvage.StepWriting || p.Step == salvage.StepComparing && h.batchBytes == 0 {
			if steps--; steps == 1 {
				h.Sleep(pick(h, 0, h.Config.Round)) // in which its edits so far are synced and sent
			} else if steps < 0 {
				at.PowerCutKeeping(pick(h, 0, 50, 100))
				return errors.New("the power is cut")
			}
		}
		return nil
	})
	if !at.Up() {
		at.Start()
	} else {
		h.Must(err)
	}
}

// Each history is played to its end twice: once by letting every member's edits arrive, and once by salvaging some
// members instead.
func TestASalvageGivesWhatDeliveryWouldHave(t *testing.T) { compareWithDelivery(t, 0) }

func TestASalvageByAStateDeltaGivesWhatDeliveryWouldHave(t *testing.T) { compareWithDelivery(t, 1) }

func compareWithDelivery(t *testing.T, batchBytes int) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, random *rand.Rand) {
		// With a short retention, one side may trim its deletes.
		config := sim.Config{Members: 4, Retention: []time.Duration{0, 0, 8 * time.Second}[random.IntN(3)]}
		if random.IntN(2) == 0 { // so that contexts have horizons, and bans go by stamps
			config.GoneMax, config.TickRounds = 1, 2
		}
		sim.Run(t, config, func(c *sim.Cluster) {
			h := newHistory(c, random)
			h.batchBytes = batchBytes
			want, images, folders := h.playAndLose(3)
			at := pick(h, c.Members...)
			for range h.IntN(3) { // and it may be finished at another member
				interrupt(h, pick(h, c.Members...), folders)
				c.Converge()
			}
			if got := at.SalvageAs(h.request(at, folders)); got.Listed+int64(got.Lost) > 0 {
				t.Fatalf("it is unsure of %+v", got)
			}
			h.wantShown("after the salvage", want)

			c.Rounds(pick(h, 0, 30))
			last := len(c.Members) - 1
			c.Members[last].RollBack(images[last])
			c.Members[last].Start()
			c.Await("the old disk to catch up", 10*sim.ConvergeRounds, func() bool { return c.Level() })
			if len(folders) == 1 { // or it has edits of the others' folders too, but not all that removed those
				h.wantShown("once the originals have turned up", want)
			}
		})
	})
}

// playAndLose plays a history, and notes what delivery makes of it. It then goes back, and sets aside the folders of all but the first members.
func (h *history) playAndLose(keptMax int) (want map[string]string, images []sim.Image, folders []sim.Folder) {
	c := h.Cluster
	h.play(20 + h.IntN(200))
	images = freeze(c)
	for _, m := range c.Members {
		m.Start()
	}
	c.Await("the members to be level", 10*sim.ConvergeRounds, func() bool { return c.Level() })
	want = h.shown(c.Members[0])

	for i, m := range c.Members {
		m.RollBack(images[i])
	}
	kept := 1 + h.IntN(keptMax)
	for _, m := range c.Members[kept:] {
		folders = append(folders, m.SetAside())
	}
	for _, m := range c.Members[:kept] {
		m.Start()
	}
	c.Await("the refills", 10*sim.ConvergeRounds, func() bool { return c.Level() })
	return want, images, folders
}

// Each side of a cut salvages some of the folders, and neither knows what the other's have removed.
func TestSalvagesOnBothSidesOfACutGiveWhatDeliveryWouldHave(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, random *rand.Rand) {
		sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
			h := newHistory(c, random)
			want, _, folders := h.playAndLose(2)
			c.Converge()
			c.Partition(c.Members[0])
			for side, some := range [][]sim.Folder{folders[:1], folders[1:]} {
				req := c.Members[side].Bring(some...)
				req.Force = true
				c.Members[side].SalvageAs(req)
			}
			c.Heal()
			h.wantShown("after the cut", want)
		})
	})
}
