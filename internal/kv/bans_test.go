package kv_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/transfer"
)

// banning returns a member's first edit: a patch that takes so many long paths, and some others, from a version that it lacks.
func banning(member int, version causal.Dot, long int, paths ...string) []byte {
	for i := range long {
		paths = append(paths, fmt.Sprintf("/%d-%d%s", member, i, strings.Repeat("p", 1000)))
	}
	e := causal.Edit{Key: WorldDocument, Tombstone: true}
	for _, path := range slices.Sorted(slices.Values(paths)) {
		e.Bans = append(e.Bans, causal.Ban{Scope: causal.Scope{Path: path, Inside: true}, Selection: causal.Selection{Dots: causal.DotSet{causal.UpTo(version)}}})
	}
	return causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(causal.MemberID(member), 1), Counter: 1}, Edits: []causal.Edit{e}}.Append(nil)
}

// wantNoBans demands that a collapse leaves none.
func wantNoBans(d *Depot) {
	d.T.Helper()
	Must(d.T, d.Collapse(WorldDocument))
	if record, err := d.Store().Get(WorldDocument); err != nil || len(record.Bans) > 0 {
		d.T.Fatalf("it keeps %d bans: %v", len(record.Bans), err)
	}
}

func TestAVersionThatIsHeldGathersNoBansThatMissIt(t *testing.T) {
	d := NewDepot(t, 1, Restful)
	version := d.Patch(`{"a":1,"b":{"c":2},"d":3}`, causal.Context{}).Mark.Dot
	for i := range 30 {
		d.MustDeliver(banning(10+i, version, 10))
	}
	d.MustDeliver(banning(9, version, 10, "/a", "/b"))
	wantDocument(d, `{"d":3}`)
	wantNoBans(d)
	wantDocument(d, `{"d":3}`)
}

func TestAVersionThatHasGoneGathersNoBans(t *testing.T) {
	d, away := NewDepot(t, 1, Restful), NewDepot(t, 2)
	seen := away.Patch(`{"a":1}`, causal.Context{})
	d.Replay(away)
	d.Patch(`{"a":2}`, seen)
	Must(t, d.Store().Compact(d.Context()))
	before := d.Store().Size()
	for i := range 300 {
		d.MustDeliver(banning(10+i, seen.Mark.Dot, 0, fmt.Sprintf("/%x", Noise(500))))
	}
	if Must(t, d.Store().Compact(d.Context())); d.Store().Size() > before+100_000 {
		t.Errorf("the store has grown by %d bytes", d.Store().Size()-before)
	}
}

func TestAVersionIsCutByAnEditThatIsAppliedWithIt(t *testing.T) {
	away, d := NewDepot(t, 1), NewDepot(t, 2)
	version := away.Patch(`{"a":1,"b":2,"c":3}`, causal.Context{}).Mark.Dot
	d.MustDeliver(banning(10, version, 10, "/a"), away.LastBatch(), banning(11, version, 10, "/b"))
	wantDocument(d, `{"c":3}`)
}

func TestAVersionMeetsTheBansOfThousandsOfDepots(t *testing.T) {
	away, d, other := NewDepot(t, 1), NewDepot(t, 2, Roomy), NewDepot(t, 3, Roomy)
	patch := `{"kept":1`
	for i := range document.FieldsMax - 1 {
		patch += fmt.Sprintf(`,"%d":1`, i)
	}
	version := away.Patch(patch+"}", causal.Context{}).Mark.Dot
	var batches [][]byte
	for i := range document.FieldsMax + 500 {
		batches = append(batches, banning(10+i, version, 0, fmt.Sprint("/", i)))
	}
	d.MustDeliver(batches...)
	other.MustDeliver(batches...)
	d.Replay(away)
	other.Transfer(away)
	for _, d := range []*Depot{d, other} {
		wantDocument(d, `{"kept":1}`)
		wantNoBans(d)
		wantDocument(d.Crash(), `{"kept":1}`)
	}
}

func TestAStateDeltaSendsABanOnlyWithAnEditThatTheAskerLacks(t *testing.T) {
	sender, asker, away := NewDepot(t, 1, Roomy), NewDepot(t, 2, Roomy), NewDepot(t, 9, Roomy)
	away.PutRange(0, 5000)
	seen := causal.Context{Seen: causal.DotSet{causal.UpTo(away.Clock().Dots()[0])}}
	var ops []kv.Op
	for i := range 5000 {
		ops = append(ops, kv.Op{Key: Numbered(i), Value: []byte("over"), Context: seen})
	}
	for some := range slices.Chunk(ops[1:], 500) {
		sender.MustWrite(some...)
	}
	Must(t, sender.Store().Flush(sender.Context()))
	asker.Replay(sender)
	sender.MustWrite(ops[0])
	incoming, parts := asker.Ask(sender)
	sent := 0
	for _, p := range parts {
		sent += p.Sent
	}
	if incoming.Offer.Full || sent != 1 {
		t.Errorf("%d keys were sent", sent)
	}
	asker.Finish(parts)
	asker.Transfer(away)
	for _, op := range ops {
		asker.Want(op.Key, "over")
	}
}

// A context that was read at a third replica, or is old, may not name what its version replaced.
func TestAVersionThatComesAlreadyReplacedStillRemovesWhatItReplaced(t *testing.T) {
	for name, bring := range map[string]func(to, from *Depot){"by a link": func(to, from *Depot) { to.Replay(from) }, "by a state delta": (*Depot).Transfer} {
		t.Run(name, func(t *testing.T) {
			sender, asker := NewDepot(t, 1), NewDepot(t, 2)
			first := sender.Put(Wagon, "first", causal.Context{})
			asker.Replay(sender)
			second := sender.Put(Wagon, "second", first)
			second.Seen = causal.DotSet{causal.Only(second.Mark.Dot)}
			asker.Put(Wagon, "third", second)
			sender.Replay(asker)
			bring(asker, sender)
			asker.Want(Wagon, "third")
		})
	}
}

func TestLargePatchesOfAVersionThatHasNotArrivedLeaveTheDocumentUsable(t *testing.T) {
	d, away := NewDepot(t, 1), NewDepot(t, 2)
	carried := away.Patch(`{"a":1}`, causal.Context{})
	for i := range 10 {
		d.MustWrite(kv.Op{Key: WorldDocument, Value: Sprawl(500*i, 500, "null"), Context: carried})
	}
	d.Patch(`{"b":1}`, d.MustGet(WorldDocument).Context)
	d.Replay(away)
	if got := string(d.MustGet(WorldDocument).Document.JSON); !strings.HasPrefix(got, `{"a":1,"b":1`) {
		t.Errorf("the document is %.200s", got)
	}
	wantNoBans(d)
}

// A header is held whole, so its bans cost memory too: a few copies of their paths.
func TestManyDepotsThatPatchAVersionThatHasNotArrivedCostMemoryInProportion(t *testing.T) {
	if !heapIsExact(t) {
		return
	}
	const depots, paths, heapMax = 200, 50, 64 << 20 // their paths come to 10 MB
	away, d, fresh := NewDepot(t, 1), onRealDisk(t, 2), onRealDisk(t, 3)
	carried := away.Patch(`{"a":1,"b":{"c":2,"d":3},"e":{"f":4}}`, causal.Context{}).Mark.Dot
	for _, step := range []struct {
		name string
		do   func()
	}{
		{"delivery", func() {
			for i := range depots {
				d.MustDeliver(banning(10+i, carried, paths, []string{"/a", "/b/c", "/e"}[i%3]))
			}
		}},
		{"a resync", func() { resync(fresh, d, func(*transfer.Snapshot) {}) }},
		{"a repair", func() { fresh.Repair(d) }},
		{"the arrival", func() { d.Replay(away) }},
		{"the arrival by a state delta", func() { resync(fresh, away, func(*transfer.Snapshot) {}) }},
	} {
		grown := heapDuring(step.do)
		if t.Logf("%s: %d MB", step.name, grown>>20); grown > heapMax {
			t.Errorf("%s took %d MB", step.name, grown>>20)
		}
	}
	for _, d := range []*Depot{d, fresh} {
		wantDocument(d, `{"b":{"d":3}}`)
		wantNoBans(d)
	}
}

// A write drops a version that has no part left, and does not wait for a stable edit that took one.
// Only a member that has expired can lack that.
func TestAnExpiredDepotLosesEarlyOnlyWhatAStableEditHasReplaced(t *testing.T) {
	expired, d := NewDepot(t, 1), NewDepot(t, 2)
	seen := expired.Patch(`{"pad":"worn"}`, causal.Context{})
	expired.Patch(`{"wheel":"true"}`, causal.Context{})
	d.Patch(`{"pad":null,"note":"gone"}`, seen)
	d.Replay(expired)
	d.Stabilise()
	d.Renew()
	d.Patch(`{"axle":"new"}`, causal.Context{})

	want := func(at *Depot, document string) {
		t.Helper()
		if got := at.MustGet(WorldDocument).Document.JSON; string(got) != document {
			t.Errorf("member %d shows %s, want %s", at.Opts.Member, got, document)
		}
	}
	expired.MustDeliver(d.LastBatch())
	want(expired, `{"axle":"new","wheel":"true"}`)
	expired.Transfer(d)
	for _, at := range []*Depot{expired, d} {
		want(at, `{"axle":"new","note":"gone","wheel":"true"}`)
	}
}
