package outbox_test

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/edge/outbox/outboxtest"
	"depotledger.example/depot/internal/edge/wire"
)

func label(n uint64) causal.Dot { return causal.Dot{Origin: 1, Counter: n} }

// written returns the operations of stream 1, of which the n-th has the position n, and writes the n-th list of keys.
func written(keys ...string) (ops []outbox.Operation) {
	for i, list := range keys {
		n := uint64(i + 1)
		op := outbox.Operation{Label: label(n), Position: n, Follows: n - 1, Hash: n}
		for _, key := range strings.Fields(list) {
			op.Writes = append(op.Writes, wire.Write{Key: key, Value: []byte("v")})
		}
		ops = append(ops, op)
	}
	return ops
}

// In each case, the first of six operations has been released, and the second is made.
func TestWhatAPushHas(t *testing.T) {
	type change func(*outbox.Order, *outboxtest.Disk)
	for name, c := range map[string]struct {
		change change
		synced uint64
		want   string
	}{
		"all that is pending":  {want: "3+4"},
		"what the view has":    {change: func(o *outbox.Order, _ *outboxtest.Disk) { o.After = 0 }, want: "3+4"},
		"a few bytes":          {change: func(o *outbox.Order, _ *outboxtest.Disk) { o.Bytes = 1 }, want: "3+1"},
		"some are not durable": {synced: 4, want: "3+2"},
		"none is durable":      {synced: 1, want: "3+1"},
		"one is lost":          {change: func(_ *outbox.Order, d *outboxtest.Disk) { d.Delete(label(5)) }, want: "3+2"},
		"the first is lost":    {change: func(_ *outbox.Order, d *outboxtest.Disk) { d.Delete(label(3)) }, want: "an error"},
		"one is emptied":       {change: func(_ *outbox.Order, d *outboxtest.Disk) { d.Put(written("", "", "", "")[3]) }, want: "3+1"},
		"the first is emptied": {change: func(_ *outbox.Order, d *outboxtest.Disk) { d.Put(written("", "", "")[2]) }, want: "3+4 unblock empty"},
		"an install came after one": {
			change: func(_ *outbox.Order, d *outboxtest.Disk) { d.KeepClock(label(4), causal.Clock{7: 2, 8: 1}) }, want: "3+2 an earlier clock",
		},
		"unblocked, and not held": {change: func(o *outbox.Order, _ *outboxtest.Disk) { o.Word.Unblock = 6 }, want: "3+4"},
		"unblocked":               {change: func(o *outbox.Order, _ *outboxtest.Disk) { o.Held, o.Word.Unblock = true, 6 }, want: "3+4 unblock"},
		"written after the word":  {change: func(o *outbox.Order, _ *outboxtest.Disk) { o.Held, o.Word.Remake = true, 2 }, want: "3+4"},
		"remade":                  {change: func(o *outbox.Order, _ *outboxtest.Disk) { o.Held, o.Word.Remake = true, 6 }, want: "3+4 unblock remake"},
		"set aside, which outranks that": {
			change: func(o *outbox.Order, _ *outboxtest.Disk) {
				o.Count, o.Held, o.Doubted, o.Word = 1, true, 3, outbox.Word{Remake: 6, SetAside: 6}
			},
			want: "3+2 unblock empty",
		},
	} {
		box := outbox.Outbox{Streams: outbox.Streams{1: {Last: 6, Made: 2, Released: 1}}}
		order, disk := outbox.Order{Stream: 1, After: 2, Count: 9, Bytes: 1 << 10}, outboxtest.NewDisk(written("a", "a", "a", "a", "a", "a")...)
		if c.change != nil {
			c.change(&order, disk)
		}
		push, position, err := box.Assemble(order, disk, causal.Clock{7: 5}, cmp.Or(c.synced, 6))
		got := "an error"
		if err == nil {
			got = fmt.Sprint(push.First, "+", len(push.Ops))
			for _, flag := range []struct {
				name string
				set  bool
			}{
				{"oldest", push.Oldest}, {"unblock", push.Unblock}, {"remake", push.Remake}, {"empty", len(push.Ops[0].Writes) == 0},
				{"an earlier clock", maps.Equal(push.Clock, causal.Clock{7: 2})},
				{"too early a position", position < push.Label(len(push.Ops)-1).Counter}, {"wrong hashes", len(push.Hashes) != len(push.Ops)+1},
			} {
				if flag.set {
					got += " " + flag.name
				}
			}
		}
		if got != c.want {
			t.Errorf("%s: the push is %s, want %s", name, got, c.want)
		}
	}
}

func TestWhichSparesGo(t *testing.T) {
	const week = 7 * 24 * time.Hour
	ops, spared := written("a", "b", "c", "d"), time.UnixMilli(1_800_000_000_000)
	box, _ := outbox.Outbox{Streams: outbox.Streams{1: {Last: 4, Made: 4}}}.Step(outbox.Settled{Stable: causal.Clock{1: 3}, Now: spared})
	for name, c := range map[string]struct {
		outbox.Pressure
		want int
	}{
		"they are recent":      {outbox.Pressure{Heard: spared.Add(week - time.Second)}, 0},
		"they are a week old":  {outbox.Pressure{Heard: spared.Add(week)}, 3},
		"no parent is heard":   {outbox.Pressure{}, 0},
		"one byte is too many": {outbox.Pressure{Excess: 1}, 1},
		"more than one is":     {outbox.Pressure{Excess: ops[0].Bytes() + 1}, 2},
		"the disk is full":     {outbox.Pressure{Cramped: true}, 3},
	} {
		if due := slices.Collect(box.DueSpares(outboxtest.NewDisk(ops...), c.Pressure)); len(due) != c.want || c.want > 0 && due[0].Label != label(1) {
			t.Errorf("%s: %d go, want the first %d", name, len(due), c.want)
		}
	}
}

// Whatever the spares are, and however they come in, none keeps a dropped key, and none outlasts a later one of its key.
func TestNarrowingLeavesNoDroppedKeyAndNoSpareThatAnEmptiedOneReplaced(t *testing.T) {
	held := wire.Prefixes{"a"}
	for seed := range uint64(200) {
		random, keys := rand.New(rand.NewPCG(seed, 0)), make([]string, 12)
		for i := range keys {
			for _, k := range random.Perm(7)[:1+random.IntN(2)] {
				keys[i] += []string{"a1 ", "a2 ", "a3 ", "a4 ", "a5 ", "a6 ", "b "}[k]
			}
		}
		ops := written(keys...)
		disk, narrowing, emptied := outboxtest.NewDisk(ops...), outbox.Narrowing{At: 12}, map[causal.Dot]bool{}
		for _, stable := range []uint64{1 + random.Uint64N(11), 12} {
			box := outbox.Outbox{Streams: outbox.Streams{1: {Last: 12, Made: 12}}, Spares: outbox.Spares{Last: causal.Clock{1: stable}}}
			due, next, err := narrowing.Next(box, disk, held)
			if narrowing = next; err != nil || !slices.IsSortedFunc(due, causal.Dot.Compare) {
				t.Fatalf("seed %d: %v are due: %v", seed, due, err)
			}
			for _, label := range due {
				emptied[label] = true
				disk.Put(outbox.Operation{Label: label, Position: label.Counter})
			}
		}
		gone := map[string]bool{"b": true}
		for _, op := range slices.Backward(ops) {
			if slices.ContainsFunc(op.Writes, func(w wire.Write) bool { return gone[w.Key] }) != emptied[op.Label] {
				t.Fatalf("seed %d: of %q, these are emptied: %v", seed, keys, emptied)
			}
			for _, w := range op.Writes {
				gone[w.Key] = gone[w.Key] || emptied[op.Label]
			}
		}
	}
}

func TestATrailShowsWhereTwoLivesParted(t *testing.T) {
	all, disk := outbox.Streams{1: {Last: 4, Made: 1}}, outboxtest.NewDisk(written("a", "a", "a", "a")...)
	spans := slices.Collect(all.Trails(label(9)))
	if !slices.Equal(spans, []wire.Span{{Stream: 1, First: 2, Count: 3}}) {
		t.Fatalf("it asks for %v", spans)
	}
	for want, trail := range map[outbox.Parting][]uint32{
		{Shared: 4}: {2, 3, 4}, {Shared: 2, Parted: true}: {2, 7, 7}, {Parted: true}: {7, 0, 7}, {Shared: 3}: {2, 3, 0}, {}: {0, 0, 0},
	} {
		if got, err := (outbox.Parting{}).With(disk, spans[0], trail); got != want || err != nil {
			t.Errorf("%v shows %+v, want %+v: %v", trail, got, want, err)
		}
	}
}

func FuzzAStoredOperationIsReadAsItWasWrittenOrRefused(f *testing.F) {
	f.Add(written("a b")[0].EncodeHead())
	f.Fuzz(func(t *testing.T, data []byte) {
		op, err := outbox.ParseHead(label(1), data)
		if err != nil {
			return
		} else if again, err := outbox.ParseHead(label(1), op.EncodeHead()); err != nil || !bytes.Equal(again.EncodeHead(), op.EncodeHead()) {
			t.Errorf("%+v comes back as %+v: %v", op, again, err)
		}
	})
}
