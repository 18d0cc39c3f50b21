package replica

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/repair"
	"depotledger.example/depot/internal/storage/store"
)

// A neighbourhood is the peers in a depot's reach.
type neighbourhood struct {
	peers []*depot
	// meanwhile, if it is set, is called once, while the first copy is on its way.
	meanwhile func()
	largest   int // piece
}

func (n *neighbourhood) Members() (linked, strangers []causal.MemberID) {
	for _, d := range n.peers {
		linked = append(linked, d.opts.Member)
	}
	return linked, nil
}

func (n *neighbourhood) Fetch(
	ctx context.Context, from causal.MemberID, ask repair.Ask, put func(store.Piece) error,
) (repair.Label, int64, error) {
	peer := n.peers[slices.IndexFunc(n.peers, func(d *depot) bool { return d.opts.Member == from })]
	label, err := repair.Serve(ctx, peer.Damage(), ask, time.Second, func(p store.Piece) error {
		n.largest = max(n.largest, len(p.Change.Append(nil)))
		return put(p)
	})
	if meanwhile := n.meanwhile; meanwhile != nil && len(label.Ranges) > 0 {
		n.meanwhile = nil
		meanwhile()
	}
	return label, 0, err
}

// repairAmong runs a repairer until no hole is left or it is stuck, and reports which. It needs fake time.
func (d *depot) repairAmong(n *neighbourhood) (sound bool) {
	r := &repair.Repairer{Options: repair.Options{
		Replica: d.Damage(), Peers: n, FS: d.volume, Dir: d.path(RepairDir),
		Counters: new(repair.Counters), Logger: slog.New(slog.DiscardHandler), Round: time.Second, Rate: 1 << 20,
	}}
	ctx, stop := context.WithCancel(d.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { r.Run(ctx) })
	for seconds := 0; d.Damage().Any() && !r.Stuck(); seconds++ {
		if time.Sleep(time.Second); seconds > 100 {
			d.t.Fatalf("member %d neither repairs %q nor gives up", d.opts.Member, d.Damage().Ranges())
		}
	}
	return !d.Damage().Any()
}

func (d *depot) repair(peers ...*depot) {
	d.t.Helper()
	d.repairWhile(nil, peers...)
}

func (d *depot) repairWhile(meanwhile func(), peers ...*depot) {
	d.t.Helper()
	n := &neighbourhood{peers: peers, meanwhile: meanwhile}
	if !d.repairAmong(n) || n.meanwhile != nil {
		d.t.Fatalf("member %d has fetched no copy, or still refuses %q", d.opts.Member, d.Damage().Ranges())
	}
}

func (d *depot) wantNoRepair(peers ...*depot) {
	d.t.Helper()
	if d.repairAmong(&neighbourhood{peers: peers}) {
		d.t.Fatalf("member %d has ended its hole with no good copy", d.opts.Member)
	}
}

// replace replaces the wagon's value.
func (d *depot) replace(value string) { d.put(wagon, value, d.get(wagon).Context) }

// playRepairs gives each scene three depots. The first has the wagon from the second by a state delta, so no log of
// its own has that, in a table that rot("spoilt") will spoil. The third has the same, and is sound.
func playRepairs(t *testing.T, scenes map[string]func(d, writer, holder *depot)) {
	for name, scene := range scenes {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d, writer, holder := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
				writer.replace("old")
				writer.surround("spoilt")
				d.transfer(writer)
				holder.transfer(writer)
				scene(d, writer, holder)
			})
		})
	}
}

func TestARepairBringsBackNothingThatWasReplaced(t *testing.T) {
	playRepairs(t, map[string]func(d, writer, holder *depot){
		"while the copy was on its way": func(d, writer, _ *depot) {
			d.rot("spoilt")
			d.repairWhile(func() { writer.replace("new"); d.replay(writer) }, writer)
			d.want(wagon, "new")
		},
		"by a state delta while the copy was on its way": func(d, writer, _ *depot) {
			d.rot("spoilt")
			d.repairWhile(func() { writer.replace("new"); d.transfer(writer) }, writer)
			d.want(wagon, "new")
		},
		"by a state delta on the hole": func(d, writer, holder *depot) {
			writer.replace("new")
			d.rot("spoilt")
			d.transfer(writer)
			d.wantNoRepair(holder)
			d.repair(holder, writer)
			d.want(wagon, "new")
		},
		"by a state delta that was staged before the damage": func(d, writer, holder *depot) {
			writer.replace("new")
			d.stageAll(writer)
			d.rot("spoilt")
			d.finish(nil)
			d.wantNoRepair(holder)
			d.repair(writer)
			d.want(wagon, "new")
		},
		"by a state delta that was staged on the hole, and installed after its repair": func(d, writer, holder *depot) {
			writer.replace("new")
			d.rot("spoilt")
			d.stageAll(writer)
			d.repair(holder)
			d.finish(nil)
			d.repair(writer)
			d.want(wagon, "new")
		},
		"in the log, beyond the copy": func(d, _, holder *depot) {
			d.replace("new")
			d.compact()
			d.rot("spoilt")
			d.repair(holder)
			d.want(wagon, "new")
		},
		"before it came": func(d, writer, holder *depot) {
			writer.replace("removed before it came")
			d.put(wagon, "new", writer.get(wagon).Context)
			d.replay(writer)
			d.rot("spoilt")
			d.repair(holder)
			d.want(wagon, "new")
		},
		"and has yet to come": func(d, writer, holder *depot) {
			writer.replace("removed before it came")
			holder.put(wagon, "new", writer.get(wagon).Context)
			d.transfer(holder)
			d.rot("spoilt")
			d.repair(holder)
			d.replay(writer)
			d.want(wagon, "new")
		},
		"and was a retiring origin's": func(d, _, holder *depot) {
			d.deliver(retiredPut("overwritten")...)
			holder.replay(d)
			d.replace("new")
			d.rot("spoilt")
			d.repair(holder)
			d.want(wagon, "new")
		},
		"and whose origin came retired": func(d, _, holder *depot) {
			holder.deliver(retiredPut("as it came")...)
			holder.sweepRetiring()
			d.transfer(holder)
			d.replace("new")
			d.rot("spoilt")
			d.repair(holder)
			d.want(wagon, "new")
		},
		"in one of two copies that are joined": func(d, writer, holder *depot) {
			writer.put(wagon, "beside it", causal.Context{})
			holder.put(wagon, "new", writer.get(wagon).Context)
			writer.put(wagon, "later", causal.Context{})
			d.transfer(writer)
			d.transfer(holder)
			d.rot("spoilt")
			d.wantNoRepair(writer)
			d.wantNoRepair(holder)
			d.repair(writer, holder)
			d.want(wagon, "later", "new")
		},
	})
}

// stageAll stages a whole state delta, and leaves it to be installed.
func (d *depot) stageAll(sender *depot) {
	d.t.Helper()
	incoming, parts := d.ask(sender)
	for _, p := range parts {
		must(d.t, incoming.Add(p))
	}
}

func TestARepairKeepsAllThatTheClockCoversAndNoMore(t *testing.T) {
	playRepairs(t, map[string]func(d, writer, holder *depot){
		"it waits for the edits that its copy has": func(d, writer, _ *depot) {
			writer.replace("newer")
			d.rot("spoilt")
			d.wantNoRepair(writer)
			d.replay(writer)
			d.repair(writer)
			d.want(wagon, "newer")
		},
		"a value whose origin is retired meanwhile": func(d, writer, _ *depot) {
			d.rot("spoilt")
			d.repairWhile(func() { d.deliver(retiredPut("late")...) }, writer)
			d.want(wagon, "late", "old")
		},
		"a value whose origin came retired": func(d, _, holder *depot) {
			holder.deliver(retiredPut("as it came")...)
			holder.sweepRetiring()
			d.transfer(holder)
			d.rot("spoilt")
			d.repair(holder)
			d.want(wagon, "as it came", "old")
		},
		"what an earlier repair put back": func(d, writer, _ *depot) {
			for range 2 {
				d.rot("spoilt")
				d.repair(writer)
				d.compact()
			}
			d.want(wagon, "old")
		},
		"across a crash": func(d, writer, _ *depot) {
			d.rot("spoilt")
			writer.replace("new")
			d.replay(writer)
			d.repair(writer)
			d.crash().want(wagon, "new")
		},
		"two holes that lack the same edit make no good copy": func(d, writer, holder *depot) {
			d.rot("spoilt")
			holder.rot("spoilt")
			d.wantNoRepair(holder)
			holder.repair(writer)
			d.repair(holder)
			d.want(wagon, "old")
		},
		"a copy from another life is refused": func(d, writer, holder *depot) {
			life := func(value string) []byte {
				b := causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(9, 1), Counter: 1}}
				b.Edits = []causal.Edit{{Key: wagon, Value: []byte(value)}}
				b.Follows = causal.FirstLink(b.First.Origin)
				b.Seal()
				return b.Append(nil)
			}
			writer.deliver(life("this life"))
			holder.deliver(life("another life"))
			d.transfer(writer)
			d.rot("spoilt")
			d.wantNoRepair(holder)
			d.repair(holder, writer)
			d.want(wagon, "old", "this life")
		},
	})
}

// Only the depot's own table has one of the wagon's values, and only the sender's copy has what the delta has done.
func TestASectorThatRecoversAfterAStateDeltaEndsItsHole(t *testing.T) {
	for name, story := range map[string]func(d, sender *depot, table string) *depot{
		"it was known": func(d, sender *depot, table string) *depot {
			d.failSector(table)
			d.transfer(sender)
			d.wantNoRepair()
			return d
		},
		"the delta finds it": func(d, sender *depot, table string) *depot {
			d.failSectorUnseen(table)
			d.transfer(sender)
			return d
		},
		"it fails after the delta was staged": func(d, sender *depot, table string) *depot {
			d.stageAll(sender)
			d.failSector(table)
			d.finish(nil)
			return d
		},
		"there are two, and a restart": func(d, sender *depot, table string) *depot {
			d.failSector(table)
			d.transfer(sender)
			sender.put("wagon/8", "again", sender.get("wagon/8").Context)
			d.transfer(sender)
			return d.crash()
		},
		"it is a full resync, whose sender has trimmed a tombstone": func(d, sender *depot, table string) *depot {
			sender.delete("wagon/8")
			sender.stabilise()
			sender.compact()
			d.failSector(table)
			d.transfer(sender)
			return d
		},
		"it splits a record": func(d, sender *depot, table string) *depot {
			for range 2*partBytesMax/(80<<10) + 2 {
				sender.put("wagon/8", wideValue(), causal.Context{})
			}
			d.failSector(table)
			d.transfer(sender)
			return d
		},
		"it names over 16 MiB of the hole's keys": func(d, sender *depot, table string) *depot {
			for n := range 16<<10 + 1 {
				sender.put(fmt.Sprintf("wagon/7/%0*d", 1024-8, n), "x", causal.Context{})
			}
			d.failSector(table)
			d.transfer(sender)
			return d
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d, sender, author := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
				sender.replace("old")
				sender.surround("around")
				author.replay(sender)
				author.put(wagon, "only here", causal.Context{})
				d.transfer(author)
				sender.replace("new")
				d = story(d, sender, d.tablesWith("only here")[0])
				d.files.Before(nil)
				d.repair(sender)
				d.want(wagon, "new", "only here")
				d.want("wagon/6", "around")
				if got, want := d.shown("wagon/8"), sender.shown("wagon/8"); got != want || d.records() < sender.records() {
					t.Errorf("it has %d records and %.80s, and the sender %d and %.80s", d.records(), got, sender.records(), want)
				}
			})
		})
	}
}

func TestARepairFromTheLogAloneMakesNoRecordOfARetirement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1, restful)
		d.deliver(retiredPut("the only record")...)
		d.store.Outdate([]store.Range{{}})
		d.repair()
		d.want(wagon, "the only record")
		records := d.store.Records("")
		defer records.Close()
		if records.Key() != wagon {
			t.Errorf("it has a record of %q", records.Key())
		}
	})
}

// A full resync removes a record by not naming it, so its silence about a hole says nothing.
func TestAnAsideOutlastsAStateDeltaOnlyIfThatCannotHaveChangedItsKeys(t *testing.T) {
	scene := func(change func(writer *depot), outlasts bool) func(d, writer, _ *depot) {
		return func(d, writer, _ *depot) {
			writer.put("z", "elsewhere", causal.Context{})
			change(writer)
			d.failSector(d.tablesWith("spoilt")[0])
			d.transfer(writer)
			if d.files.Before(nil); d.repairAmong(&neighbourhood{}) != outlasts {
				d.t.Fatalf("with no peer, its holes are %q", d.Damage().Ranges())
			}
			d.repair(writer)
			if got, want := d.shown(wagon), writer.shown(wagon); got != want {
				d.t.Fatalf("it shows %q, and the writer %q", got, want)
			}
		}
	}
	playRepairs(t, map[string]func(d, writer, holder *depot){
		"it names none of them": scene(func(*depot) {}, true),
		"it names one":          scene(func(writer *depot) { writer.replace("new") }, false),
		"it is a full resync, and names none": scene(func(writer *depot) {
			for _, key := range []string{"wagon/6", wagon, "wagon/8"} {
				writer.delete(key)
			}
			writer.stabilise()
			writer.compact()
		}, false),
	})
}

// shown describes all that a read of a key shows.
func (d *depot) shown(key string) string {
	item := d.get(key)
	var text bytes.Buffer
	for _, v := range item.Siblings {
		if !v.Tombstone && len(item.Document.JSON) == 0 {
			fmt.Fprintf(&text, "%s=%s ", v.Dot, v.Value)
		}
	}
	return text.String() + string(item.Document.JSON)
}

// Each copy has versions that the other has replaced or lacks, all through the record.
func TestARepairJoinsWideRecordsAPieceAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, east, west := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
		east.crowd(60, 30, 1500)
		west.crowd(40, 40, 1500)
		replaced := east.open(wagon)
		replaced.Close()
		east.put(wagon, "some", replaced.First(1000).Context)
		d.transfer(east)
		d.transfer(west)
		want := d.shown(wagon)
		d.compact()
		d.rot(string(d.get(wagon).Siblings[500].Value[:100]))
		n := &neighbourhood{peers: []*depot{west, east}}
		if !d.repairAmong(n) || d.shown(wagon) != want || n.largest > 2*partBytesMax {
			t.Fatalf("the record is not as it was, or came in a piece of %d bytes", n.largest)
		}
		d.replace("merged")
		d.compact()
		d.want(wagon, "merged")
	})
}

// Each version is a few kilobytes, and is cut by a patch from a depot that has yet to get it.
func TestManyCutsAndBansMakeNoLargePartOfAStateDeltaOrARepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const versions, fields, bytesMax = 8, 200, 4 * partBytesMax
		writer, sender, d := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3, restful)
		for i := range versions {
			carried := writer.patch(fmt.Sprintf(`{"kept%d":1,%s`, i, sprawl(i*fields, fields, "1")[1:]), causal.Context{})
			sender.patch(string(sprawl(i*fields, fields, "null")), carried)
		}
		for _, arrived := range []bool{false, true} {
			if arrived {
				sender.replay(writer)
			}
			_, parts := d.ask(sender)
			for _, p := range parts {
				if p.Deltas.Size() > bytesMax {
					t.Errorf("a part of %d bytes", p.Deltas.Size())
				}
			}
			d.finish(parts)
			d.compact()
			d.rot(worldDocument)
			n := &neighbourhood{peers: []*depot{sender}}
			if !d.repairAmong(n) || n.largest > bytesMax || d.shown(worldDocument) != sender.shown(worldDocument) {
				t.Fatalf("a piece of %d bytes, and the holes %q", n.largest, d.Damage().Ranges())
			}
		}
		if left := strings.Count(d.shown(worldDocument), ":1"); left != versions {
			t.Errorf("%d fields are left, want %d", left, versions)
		}
	})
}
