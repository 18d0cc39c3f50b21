package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
)

// piece makes one attempt to piece together the start of a range, and reports whether the copies were enough.
func (d *depot) piece(keys store.Range, peers ...*depot) bool {
	d.t.Helper()
	p, err := d.Damage().BeginRepair(d.ctx, keys, false)
	must(d.t, err)
	defer p.End()
	must(d.t, p.Piece(d.ctx))
	for _, peer := range peers {
		c, err := peer.Damage().Copy(d.ctx, p.Ask)
		must(d.t, errors.Join(err, p.Add(c)))
	}
	if p.Lacking() {
		return false
	}
	must(d.t, p.Install(d.ctx))
	return true
}

// spreadAHole has the taker get the holder's edit only with a hub's hole.
func spreadAHole(t *testing.T) (holder, hub, taker *depot) {
	holder, hub, taker = newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
	taker.put("z", "so that it is not empty", nil)
	holder.put(wagon, "old", nil)
	hub.transfer(holder)
	hub.rot("old")
	taker.transferWithHoles(hub)
	return holder, hub, taker
}

func TestCopiesAreNotPiecedTogetherUnlessSomeMemberHasEachEdit(t *testing.T) {
	holder, hub, taker := spreadAHole(t)
	taker.put("y", "made since", nil)
	hub.replay(taker)
	keys := taker.Damage().Ranges()[0]
	if taker.piece(keys, hub) {
		t.Fatal("two copies that lack the same edit have passed for a good one")
	}
	if holder.transferWithHoles(taker); !taker.piece(keys, holder) {
		t.Fatal("the holder's copy is of no use")
	}
	taker.want(wagon, "old")
}

// The hub's later edits have reached the holder only with the hole, and the hub can backdate nothing.
func TestAGoodCopyIsPiecedTogetherWithTheEditsOfADamagedHubThatHasCompacted(t *testing.T) {
	holder, hub, _ := spreadAHole(t)
	must(t, hub.Damage().survey())
	hub.put("y", "made since", nil)
	hub.compact()
	if holder.transferWithHoles(hub); !hub.piece(hub.Damage().Ranges()[0], holder) {
		t.Fatal("the holder's copy is of no use")
	}
	hub.want(wagon, "old")
}

// The taker has all of a recovered edit, which came after its hole. That might have been a second coming of one that the hole has lost.
func TestCopiesArePiecedTogetherThoughEditsHaveBeenRecoveredSinceTheHole(t *testing.T) {
	holder, _, taker := spreadAHole(t)
	first, lost := causal.Dot{Origin: DrawOrigin(4), Counter: 1}, causal.Dot{Origin: DrawOrigin(4), Counter: 2}
	taker.deliver(causal.Batch{First: first, Of: lost, Edits: []causal.Edit{{Key: "y", Value: []byte("recovered")}}}.Append(nil))
	if holder.transferWithHoles(taker); !taker.piece(taker.Damage().Ranges()[0], holder) {
		t.Error("the holder's copy is of no use")
	}
}

// The taker has all of an edit that came after its hole, under the name of a branch. Its hole might have lost that under the old one.
func TestCopiesArePiecedTogetherThoughRenamedEditsHaveComeSinceTheHole(t *testing.T) {
	holder, hub, taker := renamedHolder(t, life(100, "old")), newDepot(t, 2, restful), newDepot(t, 3, restful)
	taker.transfer(holder)
	holder.surround("spoilt")
	hub.transfer(holder)
	hub.rot("spoilt")
	taker.transferWithHoles(hub)
	next := causal.Dot{Origin: taker.Branches().Forks()[0].As, Counter: 2}
	taker.deliver(causal.Batch{First: next, Edits: []causal.Edit{{Key: "y", Value: []byte("renamed")}}}.Append(nil))
	holder.transferWithHoles(taker)
	if !taker.piece(taker.Damage().Ranges()[0], holder) {
		t.Error("the holder's copy is of no use")
	}
}

// The copy comes after the hole, and brings nothing: its original is what the hole has lost.
func TestCopiesAreNotPiecedTogetherWithAnEditThatWasLostAndCameAgain(t *testing.T) {
	_, hub, taker := spreadAHole(t)
	var lost causal.Dot
	for o := range hub.Clock() {
		lost = causal.Dot{Origin: o, Counter: 1}
	}
	again := causal.Batch{First: causal.Dot{Origin: DrawOrigin(4), Counter: 1}, Of: lost, Edits: []causal.Edit{{Key: wagon, Value: []byte("old")}}}
	taker.deliver(again.Append(nil))
	must(t, hub.Damage().survey())
	if hub.replay(taker); taker.piece(taker.Damage().Ranges()[0], hub) {
		t.Error("two copies that lack the same edit have passed for a good one")
	}
}

// The original comes after the hole, and brings nothing: its copy is what the hole has lost.
func TestCopiesAreNotPiecedTogetherWithAnEditWhoseCopyWasLost(t *testing.T) {
	writer, hub, taker := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
	taker.put("z", "so that it is not empty", nil)
	writer.put(wagon, "old", nil)
	b, err := causal.ParseBatch(writer.batches(1)[0])
	must(t, err)
	b.First, b.Of = causal.Dot{Origin: DrawOrigin(4), Counter: 1}, b.First
	hub.deliver(b.Append(nil))
	hub.rot("old")
	taker.transferWithHoles(hub)
	taker.replay(writer)
	if !taker.Clock().Covers(b.Of) || taker.piece(taker.Damage().Ranges()[0]) {
		t.Error("the original has not come, or a copy that lacks the edit has passed for a good one")
	}
}

// The holder has a version, and the taker has lost it with a sender's hole. Only the writer, which is gone, knew that its overwrite removes it.
func TestCopiesAreNotPiecedTogetherWithoutARemovalThatAStateDeltaCouldNotMake(t *testing.T) {
	holder, _, taker := spreadAHole(t)
	writer := newDepot(t, 4, restful)
	writer.transfer(holder)
	writer.overwrite("new")
	taker.transfer(writer)
	holder.transferWithHoles(taker)
	if holder.piece(holder.Damage().Ranges()[0], taker) {
		holder.want(wagon, "new")
	}
}

// shareOld gives a holder and a hub a value, which the hub has in a table that can be spoilt. The writer has replaced it since.
func shareOld(t *testing.T) (holder, hub, writer *depot) {
	holder, hub, writer = newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
	writer.overwrite("old")
	writer.surround("spoilt")
	hub.transfer(writer)
	holder.transfer(writer)
	writer.overwrite("new")
	return holder, hub, writer
}

// The delta was staged against sound records, so only its own table has the removal, and the survey has come before that.
func TestAPiecedCopyUndoesNoRemovalOfAStateDeltaThatWasStagedBeforeTheDamage(t *testing.T) {
	holder, hub, writer := shareOld(t)
	incoming, parts := hub.ask(writer)
	for _, p := range parts {
		must(t, incoming.Add(p))
	}
	hub.rot("spoilt")
	must(t, hub.Damage().survey())
	hub.finish(nil)
	if holder.transferWithHoles(hub); !hub.piece(hub.Damage().Ranges()[0], holder) {
		must(t, hub.repairBackdated(writer))
	}
	hub.want(wagon, "new")
}

// passThroughFirstRelease does what a start of release 1.0 and its next flush do to a store with a hole:
// it drops the removals that are kept there, and all of the hole that it does not know.
func (d *depot) passThroughFirstRelease() *depot {
	must(d.t, d.Damage().commit(func(b *store.Batch) { d.pending.dropKept(b, store.Range{}) }))
	must(d.t, d.store.Flush(d.ctx))
	d.stop()
	for _, name := range []string{"MANIFEST", "MANIFEST.copy"} {
		const format = 5
		var m struct {
			Sequence, Note, Past, Lost json.RawMessage
			Partitions                 []struct {
				From   json.RawMessage
				Pieces []struct{ Table, Stamp, Age, From, To, Merged, Spans json.RawMessage }
			}
			Holes []struct{ From, To, Note, Layer json.RawMessage }
		}
		must(d.t, disk.LoadUpTo(d.files, d.path(StoreDir, name), format, &m))
		must(d.t, disk.SaveAs(d.files, d.path(StoreDir, name), format, m))
	}
	return d.on(d.files)
}

func TestAPiecedCopyUndoesNoRemovalThatRelease1DidNotKeep(t *testing.T) {
	holder, hub, writer := shareOld(t)
	hub.rot("spoilt")
	must(t, hub.Damage().survey())
	hub.replay(writer)
	hub = hub.passThroughFirstRelease()
	if holder.transferWithHoles(hub); !hub.piece(hub.Damage().Ranges()[0], holder) {
		t.Fatal("the holder's copy is of no use")
	}
	hub.want(wagon, "new")
}

// A rottingWorld has depots whose tables are spoilt, and that pass on their holes. It knows what each write has replaced.
type rottingWorld struct {
	depots []*depot
	writes []worldWrite
	failed []string // tables
	pieced *int
}

type worldWrite struct {
	key      string
	dot      causal.Dot
	replaced causal.Context
}

var rottingKeys = []string{"wagon/1", "wagon/2", "wagon/3"}

func (w *rottingWorld) any(t *rapid.T) *depot { return rapid.SampledFrom(w.depots).Draw(t, "depot") }

func (w *rottingWorld) others(d *depot) []*depot {
	return slices.DeleteFunc(slices.Clone(w.depots), func(other *depot) bool { return other == d })
}

// Write may carry its context from another depot. It writes so often that ancestors do not always tell of the removal.
func (w *rottingWorld) Write(t *rapid.T) {
	d, reader, key := w.any(t), w.any(t), rapid.SampledFrom(rottingKeys).Draw(t, "key")
	for range rapid.SampledFrom([]int{1, 1, 3}).Draw(t, "times") {
		if d.scrub(); d.store.Holes().Hold(key) || reader.store.Holes().Hold(key) {
			return
		}
		seen := reader.get(key).Context
		for i := range seen {
			seen[i].Ancestors = nil
		}
		dot := d.write(Op{Key: key, Value: []byte("x"), Context: seen})[0].Dot
		w.writes, reader = append(w.writes, worldWrite{key, dot, seen}), d
	}
}

func (w *rottingWorld) WriteAgain(t *rapid.T) { w.Write(t) }

func (w *rottingWorld) Replay(t *rapid.T) { w.any(t).replay(w.any(t)) }

func (w *rottingWorld) Transfer(t *rapid.T) {
	if d, sender := w.any(t), w.any(t); !d.whole().CoversAll(sender.whole()) {
		d.transferWithHoles(sender)
	}
}

func (w *rottingWorld) Flush(t *rapid.T) { d := w.any(t); must(t, d.store.Flush(d.ctx)) }

func (w *rottingWorld) Compact(t *rapid.T) { w.any(t).compact() }

func (w *rottingWorld) Survey(t *rapid.T) { must(t, w.any(t).Damage().survey()) }

// Stabilise raises a watermark as far as every depot has come.
func (w *rottingWorld) Stabilise(t *rapid.T) {
	d := w.any(t)
	stable := d.Clock()
	for _, other := range w.depots {
		if stable.Meet(other.whole()); other.Damage().Any() {
			return
		}
	}
	must(t, d.RaiseWatermark(d.ctx, stable))
}

// Restart may have every depot retire the origin that it ends, if all have its edits.
func (w *rottingWorld) Restart(t *rapid.T) {
	i := rapid.IntRange(0, len(w.depots)-1).Draw(t, "depot")
	d := w.depots[i]
	last := causal.Dot{Origin: d.Origin(), Counter: d.Clock()[d.Origin()]}
	must(t, errors.Join(d.log.Sync(d.ctx, d.log.Head()), d.store.Flush(d.ctx)))
	w.depots[i] = d.crash()
	w.depots[i].recoverSectors() // or it would do so by itself, at any moment
	if last.Counter == 0 || slices.ContainsFunc(w.depots, func(d *depot) bool { return !d.Clock().Covers(last) || d.Damage().Any() }) {
		return
	}
	retirement := causal.Retirement(DrawOrigin(98), 0, []causal.Dot{last}).Append(nil)
	for _, d := range w.depots {
		d.deliver(retirement)
	}
}

func (w *rottingWorld) Sweep(t *rapid.T) { w.any(t).sweepRetiring() }

func (w *rottingWorld) ReplayLog(t *rapid.T) { must(t, w.any(t).Damage().ReplayLog()) }

// Rot spoils one table of records.
func (w *rottingWorld) Rot(t *rapid.T) {
	d, nth := w.any(t), rapid.IntRange(0, 3).Draw(t, "table")
	for _, path := range slices.Backward(d.tables()) {
		data, _ := disk.ReadFile(d.files, path)
		at := strings.Index(string(data), "rwagon/")
		if at < 0 || at > 16 {
			continue
		} else if nth--; nth >= 0 {
			continue
		}
		if f, err := d.files.OpenReadWrite(path); err == nil { // or a compaction has just taken it
			_, err = f.WriteAt([]byte{'?'}, int64(at))
			must(t, errors.Join(err, f.Close()))
		}
		break
	}
	d.scrub()
}

// FailSector makes one table of records unreadable, until Recover. It takes none twice: a late answer to the first time would end the second hole.
func (w *rottingWorld) FailSector(t *rapid.T) {
	d := w.any(t)
	d.recoverSectors()
	name := func(table string) string { return fmt.Sprint(d.opts.Member, table) }
	tables := slices.DeleteFunc(d.tablesWith("rwagon/"), func(table string) bool { return slices.Contains(w.failed, name(table)) })
	if nth := rapid.IntRange(0, 3).Draw(t, "table"); len(tables) > 0 {
		table := tables[nth%len(tables)]
		w.failed = append(w.failed, name(table))
		d.failSector(table)
	}
}

func (w *rottingWorld) Recover(t *rapid.T) { w.any(t).recoverSectors() }

func (w *rottingWorld) Piece(t *rapid.T) {
	d := w.any(t)
	if ranges := d.Damage().Ranges(); len(ranges) > 0 {
		w.piece(d, ranges[0])
	}
}

// PieceOne leaves the rest of a hole to its block.
func (w *rottingWorld) PieceOne(t *rapid.T) {
	if d, key := w.any(t), rapid.SampledFrom(rottingKeys).Draw(t, "key"); d.store.Holes().Hold(key) {
		w.piece(d, store.Range{From: key, To: keyAfter(key)})
	}
}

func (w *rottingWorld) piece(d *depot, keys store.Range) {
	peers := slices.DeleteFunc(w.others(d), func(peer *depot) bool { return !d.whole().CoversAll(peer.whole()) })
	if d.piece(keys, peers...) {
		*w.pieced++
	}
}

// live returns the versions of a key that a clock covers, and that nothing which it covers has replaced.
func (w *rottingWorld) live(key string, clock causal.Clock) (dots []causal.Dot) {
	for _, write := range w.writes {
		if write.key == key && clock.Covers(write.dot) && !slices.ContainsFunc(w.writes, func(later worldWrite) bool {
			return clock.Covers(later.dot) && slices.ContainsFunc(later.replaced, func(s causal.Seen) bool { return s.Dot == write.dot })
		}) {
			dots = append(dots, write.dot)
		}
	}
	slices.SortFunc(dots, causal.Dot.Compare)
	return dots
}

// left returns the versions that a depot can read, in a hole too.
func (d *depot) left(key string) (dots []causal.Dot) {
	records := d.store.Remnants(key)
	defer records.Close()
	if records.Valid() && records.Key() == key {
		whole, _ := records.Peek().Narrow()
		for _, v := range whole.Versions {
			dots = append(dots, v.Dot)
		}
	}
	return dots
}

func (w *rottingWorld) Check(t *rapid.T) {
	for _, d := range w.depots {
		for _, key := range rottingKeys {
			if got, want := d.left(key), w.live(key, d.whole()); !d.store.Holes().Hold(key) && !slices.Equal(got, want) {
				t.Fatalf("member %d has %v of %s, and should have %v", d.opts.Member, got, key, want)
			}
		}
	}
}

// accept demands that an accepted loss keeps every version that nothing has replaced, and that some depot can read.
func (w *rottingWorld) accept(t *rapid.T) {
	d := w.depots[0]
	for _, other := range w.others(d) {
		d.transferWithHoles(other)
	}
	for _, other := range w.others(d) {
		other.transferWithHoles(d)
	}
	readable := map[causal.Dot]bool{}
	for _, key := range rottingKeys {
		for _, each := range w.depots {
			for _, dot := range each.left(key) {
				readable[dot] = true
			}
		}
	}
	for len(d.Damage().Ranges()) > 0 {
		d.acceptLossWith(w.others(d)...)
	}
	for _, key := range rottingKeys {
		for _, dot := range w.live(key, d.whole()) {
			if readable[dot] && !slices.Contains(d.left(key), dot) {
				t.Fatalf("%v of %s has been given up", dot, key)
			}
		}
	}
}

func TestCopiesThatArePiecedTogetherAreGoodAndNoSurveyCostsAVersion(t *testing.T) {
	t.Parallel()
	pieced := 0
	rapid.Check(t, func(t *rapid.T) {
		w := &rottingWorld{pieced: &pieced}
		for member := range causal.MemberID(3) {
			d := newDepot(t, member+1, restful)
			d.put(fmt.Sprint("z", member), "so that it is not empty", nil)
			must(t, d.store.Flush(d.ctx))
			w.depots = append(w.depots, d)
		}
		for range 3 {
			t.Repeat(rapid.StateMachineActions(w))
		}
		w.accept(t)
	})
	t.Logf("%d copies were pieced together", pieced)
}
