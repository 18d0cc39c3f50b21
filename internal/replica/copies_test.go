package replica

import (
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// copyOf returns the first batch of an origin of copies, whose original no clock covers.
func copyOf(edits ...causal.Edit) []byte {
	first, of := causal.Dot{Origin: causal.NewOrigin(9, 2), Counter: 1}, causal.Dot{Origin: causal.NewOrigin(9, 1), Counter: 50}
	return causal.Batch{First: first, Of: of, Edits: edits}.Append(nil)
}

func TestACopiedTombstoneGoesOnceTheCopyIsStable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pushed, installed := newDepot(t, 1), newDepot(t, 2)
		pushed.deliver(copyOf(causal.Edit{Key: wagon, Tombstone: true}))
		installed.transfer(pushed)
		for _, d := range []*depot{pushed.crash(), installed.crash()} {
			before := d.records()
			if d.stabilise(); before != 1 || d.records() != 0 || d.Tombstones() != 0 {
				t.Fatalf("member %d had %d records, and has %d with %d tombstones", d.opts.Member, before, d.records(), d.Tombstones())
			}
		}
	})
}

func TestAWriteOverACopiedTombstoneDoesNotWaitForTheOriginal(t *testing.T) {
	writer, d := newDepot(t, 1), newDepot(t, 2)
	writer.deliver(copyOf(causal.Edit{Key: wagon, Tombstone: true}))
	writer.put(wagon, "x", nil)
	d.replay(writer)
	d.want(wagon, "x")
}

func TestAStateDeltaLeavesOutTheCopiesThatTheAskerHas(t *testing.T) {
	sender, d := newDepot(t, 1), newDepot(t, 2)
	sender.deliver(copyOf(causal.Edit{Key: wagon, Value: []byte("x")}))
	d.replay(sender)
	sender.put("news", "y", nil)
	sender = sender.crash() // so that it cannot skip old tables
	if _, parts := d.ask(sender); parts[0].Read != 2 || parts[0].Sent != 1 {
		t.Errorf("%d records were read and %d sent, want 2 and 1", parts[0].Read, parts[0].Sent)
	}
}

// A record with such a dot could not be read back, and every member would take its store for damaged.
func TestACopyOfDotsThatCannotExistIsRefused(t *testing.T) {
	d := newDepot(t, 1)
	b, err := causal.ParseBatch(copyOf(causal.Edit{Key: "first", Value: []byte("x")}, causal.Edit{Key: wagon, Value: []byte("x")}))
	must(t, err)
	b.Of.Counter = 1 << 62 // the highest
	_, err = d.Deliver(d.ctx, [][]byte{b.Append(nil)})
	d.want(wagon)
	wantError(t, "the delivery", err, codec.ErrMalformed)
}

func TestAStateDeltaDoesNotBringBackAnOriginalWhoseCopyWasReplaced(t *testing.T) {
	author, d := newDepot(t, 1), newDepot(t, 2)
	author.put("lost", "x", nil)
	author.put(wagon, "x", nil)
	b, err := causal.ParseBatch(author.batches(1)[1])
	must(t, err)
	b.First, b.Of = causal.Dot{Origin: DrawOrigin(1), Counter: 1}, b.First
	d.deliver(b.Append(nil))
	d.put(wagon, "y", d.get(wagon).Context)
	d.transfer(author) // which has not heard of the copy
	d.want("lost", "x")
	d.want(wagon, "y")
}

func TestAnEditThatComesAgainUnderAnotherDotStaysReplaced(t *testing.T) {
	author := newDepot(t, 1)
	author.put(wagon, "x", nil)
	original := author.lastBatch()
	copied := func() []byte {
		b, err := causal.ParseBatch(original)
		must(t, err)
		b.First, b.Of = causal.Dot{Origin: DrawOrigin(1), Counter: 1}, b.First
		return b.Append(nil)
	}
	for name, carriers := range map[string][2][]byte{
		"a copy after its original":  {original, copied()},
		"an original after its copy": {copied(), original},
		"a copy after another":       {copied(), copied()},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDepot(t, 2)
			d.deliver(carriers[0])
			d.put(wagon, "y", d.get(wagon).Context)
			d.deliver(carriers[1])
			if len(d.Clock()) != 3 {
				t.Fatalf("the clock is %v, want both carriers and the write", d.Clock())
			}
			d.want(wagon, "y")
			d.crash().want(wagon, "y")
		})
	}
}
