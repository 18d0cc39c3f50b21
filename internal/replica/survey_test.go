package replica

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// transferWithHoles is transfer as the last way.
func (d *depot) transferWithHoles(sender *depot) {
	d.t.Helper()
	incoming, err := d.Transfers().BeginIncoming(d.ctx, sender.opts.Member, false)
	must(d.t, err)
	incoming.Ask.TakesHoles = true
	withheld := &sender.damage.withheld
	withheld.mu.Lock()
	withheld.until = time.Now()
	withheld.mu.Unlock()
	d.finish(d.borrow(incoming, sender))
}

// acceptLossWith accepts the loss of the first damaged range, with the remnants of some depots that are level with this one.
func (d *depot) acceptLossWith(others ...*depot) {
	d.t.Helper()
	keys := d.Damage().Ranges()[0]
	must(d.t, errors.Join(d.Damage().ReplayLog(), d.Damage().Concede(d.ctx, keys)))
	for _, other := range others {
		other.deliver(d.batches(d.log.Head())...)
	}
	for rest, more := keys, true; more; {
		p, err := d.Damage().BeginRepair(d.ctx, rest, true)
		must(d.t, err)
		for _, other := range others {
			p.Ask.BytesMax = RangeBytesMax
			remnants, err := other.Damage().Copy(other.ctx, p.Ask)
			must(d.t, errors.Join(err, p.Add(remnants)))
		}
		must(d.t, p.Install(d.ctx))
		p.End()
		rest.From, more = p.Ask.To, p.Ask.To != rest.To
	}
}

// surround writes on either side of the wagon, so that damage to those writes makes a hole over it.
func (d *depot) surround(value string) {
	d.t.Helper()
	d.put("wagon/6", value, nil)
	d.put("wagon/8", "beside it", nil)
}

// overwrite replaces the wagon's value so often that no later version has room to name the last as an ancestor.
func (d *depot) overwrite(value string) {
	d.t.Helper()
	for range causal.AncestorsMax + 2 {
		d.put(wagon, value, d.get(wagon).Context)
	}
}

// wideValue makes its record wide, however it is compressed.
func wideValue() string {
	value := make([]byte, 80<<10)
	_, _ = rand.Read(value)
	return string(value)
}

// In each story the writer's disk is then gone. The stale member has the old value, and covers its removal only by way of a hole.
func TestAnAcceptedLossUndoesNoRemovalThatADiskKnowsOf(t *testing.T) {
	for name, story := range map[string]func(writer, knowing, stale *depot){
		"the value came and went above the damage": func(writer, knowing, stale *depot) {
			writer.surround("spoilt")
			knowing.transfer(writer)
			writer.overwrite("old")
			stale.transfer(writer)
			writer.overwrite("new")
			knowing.transfer(writer)
			knowing.rot("spoilt")
		},
		"the value lies under the damage": func(writer, knowing, stale *depot) {
			writer.overwrite("old")
			knowing.transfer(writer)
			writer.surround("spoilt")
			knowing.transfer(writer)
			stale.transfer(writer)
			writer.overwrite("new")
			knowing.transfer(writer)
			knowing.rot("spoilt")
		},
		"a wide record comes before it": func(writer, knowing, stale *depot) {
			writer.overwrite("old")
			knowing.transfer(writer)
			writer.surround("spoilt")
			knowing.transfer(writer)
			stale.transfer(writer)
			writer.put("wagon/65", wideValue(), nil)
			writer.overwrite("new")
			knowing.transfer(writer)
			knowing.rot("spoilt")
		},
		"the record has been written whole since": func(writer, knowing, stale *depot) {
			writer.overwrite("old")
			writer.surround("spoilt")
			knowing.transfer(writer)
			stale.transfer(writer)
			writer.overwrite("new")
			knowing.transfer(writer)
			b := knowing.store.NewBatch()
			record, err := knowing.store.Get(wagon)
			must(knowing.t, err)
			b.Put(wagon, record)
			b.Commit(0)
			knowing.put("z", "so that the flush has a clock of its own", nil)
			must(knowing.t, knowing.store.Flush(knowing.ctx))
			knowing.rot("spoilt")
		},
		"the removal came into a sender's hole": func(writer, knowing, stale *depot) {
			knowing.put("z", "so that it is not empty", nil)
			writer.surround("spoilt")
			stale.transfer(writer)
			for range 2 * causal.AncestorsMax {
				writer.put(wagon, "old", nil)
			}
			stale.transfer(writer)
			stale.rot("spoilt")
			knowing.transferWithHoles(stale)
			writer.put(wagon, "new", writer.get(wagon).Context)
			knowing.replay(writer)
		},
	} {
		for _, accepter := range []string{"the one that knows", "the other"} {
			t.Run(name+", and "+accepter+" accepts", func(t *testing.T) {
				knowing, stale, writer := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
				story(writer, knowing, stale)
				stale.transferWithHoles(knowing)
				must(t, errors.Join(knowing.Damage().survey(), knowing.store.Flush(knowing.ctx)))
				knowing = knowing.crash()
				if knowing.scrub(); accepter == "the other" {
					knowing, stale = stale, knowing
				}
				knowing.acceptLossWith(stale)
				knowing.want(wagon, "new")
				for kept := range knowing.pending.within(store.Range{}) {
					t.Errorf("it still keeps %v", kept)
				}
			})
		}
	}
}

// The removal is in a sound table above the damage, as part of a change that no survey reads.
func TestAnAcceptedLossUndoesNoRemovalThatIsInAWideChange(t *testing.T) {
	bugtest.ExpectFailure(t, "P4", "the replaced value is back", func(t *testing.T) {
		knowing, stale, writer := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
		writer.overwrite("old")
		knowing.transfer(writer)
		writer.surround("spoilt")
		knowing.transfer(writer)
		stale.transfer(writer)
		writer.overwrite("between")
		writer.put(wagon, wideValue(), writer.get(wagon).Context)
		knowing.transfer(writer)
		knowing.rot("spoilt")
		stale.transferWithHoles(knowing)
		knowing.acceptLossWith(stale)
		if len(knowing.get(wagon).Siblings) != 1 {
			t.Error("the replaced value is back")
		}
	})
}

// A tablet wrote at one depot and deleted at this one, so the log has the removal before the version.
func TestApplyingTheLogAgainBringsBackNoVersionThatCameAfterItsRemoval(t *testing.T) {
	for _, damaged := range []string{"the table that has both", "an older table"} {
		d, other := newDepot(t, 1, restful), newDepot(t, 2)
		if d.surround("spoilt"); damaged == "an older table" {
			must(t, d.store.Flush(d.ctx))
		}
		d.put(wagon, "first", other.put(wagon, "removed before it came", nil))
		d.overwrite("new")
		d.replay(other)
		d.rot("spoilt")
		d.acceptLossWith()
		d.want(wagon, "new")
	}
}

// The removal's version is not among what the hub has left, so only the pending removal tells of it.
func TestAPooledRepairGetsAPendingRemovalFromAPeerThatHasTakenTheHole(t *testing.T) {
	hub, east, west := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
	east.surround("spoilt")
	west.put(wagon, "new", east.put(wagon, "old", nil))
	hub.replay(east)
	hub.replay(west)
	hub.rot("spoilt")
	west.transferWithHoles(hub)

	p, err := hub.Damage().BeginRepair(hub.ctx, hub.Damage().Ranges()[0], false)
	must(t, err)
	defer p.End()
	must(t, p.Pool(hub.ctx))
	for _, peer := range []*depot{east, west} {
		p.Ask.BytesMax = RangeBytesMax
		c, err := peer.Damage().Copy(peer.ctx, p.Ask)
		must(t, errors.Join(err, p.Add(c)))
	}
	must(t, p.Install(hub.ctx))
	hub.want(wagon, "new")
}
