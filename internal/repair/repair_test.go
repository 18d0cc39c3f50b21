package repair_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/transfer"
)

func wantNoRepair(d *Depot, peers ...*Depot) {
	d.T.Helper()
	if d.RepairAmong(&Neighbourhood{Peers: peers}) {
		d.T.Fatalf("member %d has ended its hole with no good copy", d.Opts.Member)
	}
}

// playRepairs gives each scene three depots. The first has the wagon from the second by a state delta, so no log of
// its own has that, in a table that rot("spoilt") will spoil. The third has the same, and is sound.
func playRepairs(t *testing.T, scenes map[string]func(d, writer, holder *Depot)) {
	for name, scene := range scenes {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d, writer, holder := NewDepot(t, 1, Restful), NewDepot(t, 2, Restful), NewDepot(t, 3, Restful)
				writer.Replace("old")
				surround(writer, "spoilt")
				d.Transfer(writer)
				holder.Transfer(writer)
				scene(d, writer, holder)
			})
		})
	}
}

func TestARepairBringsBackNothingThatWasReplaced(t *testing.T) {
	playRepairs(t, map[string]func(d, writer, holder *Depot){
		"while the copy was on its way": func(d, writer, _ *Depot) {
			rot(d, "spoilt")
			d.RepairWhile(func() { writer.Replace("new"); d.Replay(writer) }, writer)
			d.Want(Wagon, "new")
		},
		"by a state delta while the copy was on its way": func(d, writer, _ *Depot) {
			rot(d, "spoilt")
			d.RepairWhile(func() { writer.Replace("new"); d.Transfer(writer) }, writer)
			d.Want(Wagon, "new")
		},
		"by a state delta on the hole": func(d, writer, holder *Depot) {
			writer.Replace("new")
			rot(d, "spoilt")
			d.Transfer(writer)
			wantNoRepair(d, holder)
			d.Repair(holder, writer)
			d.Want(Wagon, "new")
		},
		"by a state delta that was staged before the damage": func(d, writer, holder *Depot) {
			writer.Replace("new")
			stageAll(d, writer)
			rot(d, "spoilt")
			d.Finish(nil)
			wantNoRepair(d, holder)
			d.Repair(writer)
			d.Want(Wagon, "new")
		},
		"by a state delta that was staged on the hole, and installed after its repair": func(d, writer, holder *Depot) {
			writer.Replace("new")
			rot(d, "spoilt")
			stageAll(d, writer)
			d.Repair(holder)
			d.Finish(nil)
			d.Repair(writer)
			d.Want(Wagon, "new")
		},
		"in the log, beyond the copy": func(d, _, holder *Depot) {
			d.Replace("new")
			d.Compact()
			rot(d, "spoilt")
			d.Repair(holder)
			d.Want(Wagon, "new")
		},
		"before it came": func(d, writer, holder *Depot) {
			writer.Replace("removed before it came")
			d.Put(Wagon, "new", writer.MustGet(Wagon).Context)
			d.Replay(writer)
			rot(d, "spoilt")
			d.Repair(holder)
			d.Want(Wagon, "new")
		},
		"and has yet to come": func(d, writer, holder *Depot) {
			writer.Replace("removed before it came")
			holder.Put(Wagon, "new", writer.MustGet(Wagon).Context)
			d.Transfer(holder)
			rot(d, "spoilt")
			d.Repair(holder)
			d.Replay(writer)
			d.Want(Wagon, "new")
		},
		"and was a retiring origin's": func(d, _, holder *Depot) {
			d.MustDeliver(retiredPut("overwritten")...)
			holder.Replay(d)
			d.Replace("new")
			rot(d, "spoilt")
			d.Repair(holder)
			d.Want(Wagon, "new")
		},
		"and whose origin came retired": func(d, _, holder *Depot) {
			holder.MustDeliver(retiredPut("as it came")...)
			holder.SweepRetiring()
			d.Transfer(holder)
			d.Replace("new")
			rot(d, "spoilt")
			d.Repair(holder)
			d.Want(Wagon, "new")
		},
		"in one of two copies that are joined": func(d, writer, holder *Depot) {
			writer.Put(Wagon, "beside it", causal.Context{})
			holder.Put(Wagon, "new", writer.MustGet(Wagon).Context)
			writer.Put(Wagon, "later", causal.Context{})
			d.Transfer(writer)
			d.Transfer(holder)
			rot(d, "spoilt")
			wantNoRepair(d, writer)
			wantNoRepair(d, holder)
			d.Repair(writer, holder)
			d.Want(Wagon, "later", "new")
		},
	})
}

// stageAll stages a whole state delta, and leaves it to be installed.
func stageAll(d *Depot, sender *Depot) {
	d.T.Helper()
	incoming, parts := d.Ask(sender)
	for _, p := range parts {
		Must(d.T, incoming.Add(p))
	}
}

func TestARepairKeepsAllThatTheClockCoversAndNoMore(t *testing.T) {
	playRepairs(t, map[string]func(d, writer, holder *Depot){
		"it waits for the edits that its copy has": func(d, writer, _ *Depot) {
			writer.Replace("newer")
			rot(d, "spoilt")
			wantNoRepair(d, writer)
			d.Replay(writer)
			d.Repair(writer)
			d.Want(Wagon, "newer")
		},
		"a value whose origin is retired meanwhile": func(d, writer, _ *Depot) {
			rot(d, "spoilt")
			d.RepairWhile(func() { d.MustDeliver(retiredPut("late")...) }, writer)
			d.Want(Wagon, "late", "old")
		},
		"a value whose origin came retired": func(d, _, holder *Depot) {
			holder.MustDeliver(retiredPut("as it came")...)
			holder.SweepRetiring()
			d.Transfer(holder)
			rot(d, "spoilt")
			d.Repair(holder)
			d.Want(Wagon, "as it came", "old")
		},
		"what an earlier repair put back": func(d, writer, _ *Depot) {
			for range 2 {
				rot(d, "spoilt")
				d.Repair(writer)
				d.Compact()
			}
			d.Want(Wagon, "old")
		},
		"across a crash": func(d, writer, _ *Depot) {
			rot(d, "spoilt")
			writer.Replace("new")
			d.Replay(writer)
			d.Repair(writer)
			d.Crash().Want(Wagon, "new")
		},
		"two holes that lack the same edit make no good copy": func(d, writer, holder *Depot) {
			rot(d, "spoilt")
			rot(holder, "spoilt")
			wantNoRepair(d, holder)
			holder.Repair(writer)
			d.Repair(holder)
			d.Want(Wagon, "old")
		},
		"a copy from another life is refused": func(d, writer, holder *Depot) {
			life := func(value string) []byte {
				b := causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(9, 1), Counter: 1}}
				b.Edits = []causal.Edit{{Key: Wagon, Value: []byte(value)}}
				b.Follows = causal.FirstLink(b.First.Origin)
				b.Seal()
				return b.Append(nil)
			}
			writer.MustDeliver(life("this life"))
			holder.MustDeliver(life("another life"))
			d.Transfer(writer)
			rot(d, "spoilt")
			wantNoRepair(d, holder)
			d.Repair(holder, writer)
			d.Want(Wagon, "old", "this life")
		},
	})
}

// Only the depot's own table has one of the wagon's values, and only the sender's copy has what the delta has done.
func TestASectorThatRecoversAfterAStateDeltaEndsItsHole(t *testing.T) {
	for name, story := range map[string]func(d, sender *Depot, table string) *Depot{
		"it was known": func(d, sender *Depot, table string) *Depot {
			failSector(d, table)
			d.Transfer(sender)
			wantNoRepair(d)
			return d
		},
		"the delta finds it": func(d, sender *Depot, table string) *Depot {
			failSectorUnseen(d, table)
			d.Transfer(sender)
			return d
		},
		"it fails after the delta was staged": func(d, sender *Depot, table string) *Depot {
			stageAll(d, sender)
			failSector(d, table)
			d.Finish(nil)
			return d
		},
		"there are two, and a restart": func(d, sender *Depot, table string) *Depot {
			failSector(d, table)
			d.Transfer(sender)
			sender.Put("wagon/8", "again", sender.MustGet("wagon/8").Context)
			d.Transfer(sender)
			return d.Crash()
		},
		"it is a full resync, whose sender has trimmed a tombstone": func(d, sender *Depot, table string) *Depot {
			sender.Delete("wagon/8")
			sender.Stabilise()
			sender.Compact()
			failSector(d, table)
			d.Transfer(sender)
			return d
		},
		"it splits a record": func(d, sender *Depot, table string) *Depot {
			for range 2*transfer.PartBytesMax/(80<<10) + 2 {
				sender.Put("wagon/8", WideValue(), causal.Context{})
			}
			failSector(d, table)
			d.Transfer(sender)
			return d
		},
		"it names over 16 MiB of the hole's keys": func(d, sender *Depot, table string) *Depot {
			for n := range 16<<10 + 1 {
				sender.Put(fmt.Sprintf("wagon/7/%0*d", 1024-8, n), "x", causal.Context{})
			}
			failSector(d, table)
			d.Transfer(sender)
			return d
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d, sender, author := NewDepot(t, 1, Restful), NewDepot(t, 2, Restful), NewDepot(t, 3, Restful)
				sender.Replace("old")
				surround(sender, "around")
				author.Replay(sender)
				author.Put(Wagon, "only here", causal.Context{})
				d.Transfer(author)
				sender.Replace("new")
				d = story(d, sender, tablesWith(d, "only here")[0])
				d.Files.Before(nil)
				d.Repair(sender)
				d.Want(Wagon, "new", "only here")
				d.Want("wagon/6", "around")
				if got, want := shown(d, "wagon/8"), shown(sender, "wagon/8"); got != want || d.Records() < sender.Records() {
					t.Errorf("it has %d records and %.80s, and the sender %d and %.80s", d.Records(), got, sender.Records(), want)
				}
			})
		})
	}
}

func TestARepairFromTheLogAloneMakesNoRecordOfARetirement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1, Restful)
		d.MustDeliver(retiredPut("the only record")...)
		d.Store().Outdate([]store.Range{{}})
		d.Repair()
		d.Want(Wagon, "the only record")
		records := d.Store().Records("")
		defer records.Close()
		if records.Key() != Wagon {
			t.Errorf("it has a record of %q", records.Key())
		}
	})
}

// A full resync removes a record by not naming it, so its silence about a hole says nothing.
func TestAnAsideOutlastsAStateDeltaOnlyIfThatCannotHaveChangedItsKeys(t *testing.T) {
	scene := func(change func(writer *Depot), outlasts bool) func(d, writer, _ *Depot) {
		return func(d, writer, _ *Depot) {
			writer.Put("z", "elsewhere", causal.Context{})
			change(writer)
			failSector(d, tablesWith(d, "spoilt")[0])
			d.Transfer(writer)
			if d.Files.Before(nil); d.RepairAmong(&Neighbourhood{}) != outlasts {
				d.T.Fatalf("with no peer, its holes are %q", d.Damage().Ranges())
			}
			d.Repair(writer)
			if got, want := shown(d, Wagon), shown(writer, Wagon); got != want {
				d.T.Fatalf("it shows %q, and the writer %q", got, want)
			}
		}
	}
	playRepairs(t, map[string]func(d, writer, holder *Depot){
		"it names none of them": scene(func(*Depot) {}, true),
		"it names one":          scene(func(writer *Depot) { writer.Replace("new") }, false),
		"it is a full resync, and names none": scene(func(writer *Depot) {
			for _, key := range []string{"wagon/6", Wagon, "wagon/8"} {
				writer.Delete(key)
			}
			writer.Stabilise()
			writer.Compact()
		}, false),
	})
}

// shown describes all that a read of a key shows.
func shown(d *Depot, key string) string {
	item := d.MustGet(key)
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
		d, east, west := NewDepot(t, 1, Restful), NewDepot(t, 2, Restful), NewDepot(t, 3, Restful)
		east.Crowd(60, 30, 1500)
		west.Crowd(40, 40, 1500)
		replaced := east.Open(Wagon)
		replaced.Close()
		east.Put(Wagon, "some", replaced.First(1000).Context)
		d.Transfer(east)
		d.Transfer(west)
		want := shown(d, Wagon)
		d.Compact()
		rot(d, string(d.MustGet(Wagon).Siblings[500].Value[:100]))
		n := &Neighbourhood{Peers: []*Depot{west, east}}
		if !d.RepairAmong(n) || shown(d, Wagon) != want || n.Largest > 2*transfer.PartBytesMax {
			t.Fatalf("the record is not as it was, or came in a piece of %d bytes", n.Largest)
		}
		d.Replace("merged")
		d.Compact()
		d.Want(Wagon, "merged")
	})
}

// Each version is a few kilobytes, and is cut by a patch from a depot that has yet to get it.
func TestManyCutsAndBansMakeNoLargePartOfAStateDeltaOrARepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const versions, fields, bytesMax = 8, 200, 4 * transfer.PartBytesMax
		writer, sender, d := NewDepot(t, 1), NewDepot(t, 2), NewDepot(t, 3, Restful)
		for i := range versions {
			carried := writer.Patch(fmt.Sprintf(`{"kept%d":1,%s`, i, Sprawl(i*fields, fields, "1")[1:]), causal.Context{})
			sender.Patch(string(Sprawl(i*fields, fields, "null")), carried)
		}
		for _, arrived := range []bool{false, true} {
			if arrived {
				sender.Replay(writer)
			}
			_, parts := d.Ask(sender)
			for _, p := range parts {
				if p.Deltas.Size() > bytesMax {
					t.Errorf("a part of %d bytes", p.Deltas.Size())
				}
			}
			d.Finish(parts)
			d.Compact()
			rot(d, WorldDocument)
			n := &Neighbourhood{Peers: []*Depot{sender}}
			if !d.RepairAmong(n) || n.Largest > bytesMax || shown(d, WorldDocument) != shown(sender, WorldDocument) {
				t.Fatalf("a piece of %d bytes, and the holes %q", n.Largest, d.Damage().Ranges())
			}
		}
		if left := strings.Count(shown(d, WorldDocument), ":1"); left != versions {
			t.Errorf("%d fields are left, want %d", left, versions)
		}
	})
}

// One copy has the sum alone, and the other has dropped it with its offset. The log has neither the delete nor the sum.
func TestARepairBringsBackNoCountThatOneOfItsCopiesHasDropped(t *testing.T) {
	for _, staleFirst := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			d, stale, dropped := NewDepot(t, 1, Restful), NewDepot(t, 2, Restful), NewDepot(t, 3, Restful)
			dropped.Patch(`{"hours":{"$inc":3},"note":"spoilt"}`, causal.Context{})
			Must(t, dropped.Rotate(t.Context(), dropped.Origin()))
			stale.Transfer(dropped)
			stale.Patch(`{"km":1}`, causal.Context{})
			dropped.Patch(`{"hours":null}`, dropped.MustGet(WorldDocument).Context)
			dropped.Stabilise()
			dropped.Compact()
			if record, err := dropped.Store().Get(WorldDocument); err != nil || len(record.Sums) > 0 {
				t.Fatalf("the sum has not been dropped: %v", err)
			}
			d.Transfer(stale)
			d.Transfer(dropped)
			d.Compact()
			rot(d, "spoilt")
			if staleFirst {
				d.Repair(stale, dropped)
			} else {
				d.Repair(dropped, stale)
			}
			if got := string(d.MustGet(WorldDocument).Document.JSON); got != `{"km":1,"note":"spoilt"}` {
				t.Errorf("the document is %s", got)
			}
		})
	}
}
