package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// banning returns a member's first edit: a patch that takes so many long paths, and some others, from a version that it lacks.
func banning(member int, version causal.Dot, long int, paths ...string) []byte {
	for i := range long {
		paths = append(paths, fmt.Sprintf("/%d-%d%s", member, i, strings.Repeat("p", 1000)))
	}
	e := causal.Edit{Key: worldDocument, Tombstone: true}
	for _, path := range slices.Sorted(slices.Values(paths)) {
		e.Bans = append(e.Bans, causal.Ban{Scope: causal.Scope{Path: path, Inside: true}, Selection: causal.Selection{Dots: causal.DotSet{causal.UpTo(version)}}})
	}
	return causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(causal.MemberID(member), 1), Counter: 1}, Edits: []causal.Edit{e}}.Append(nil)
}

// wantNoBans demands that a collapse leaves none.
func (d *depot) wantNoBans() {
	d.t.Helper()
	must(d.t, d.trimmer.collapse(worldDocument))
	if record, err := d.store.Get(worldDocument); err != nil || len(record.Bans) > 0 {
		d.t.Fatalf("it keeps %d bans: %v", len(record.Bans), err)
	}
}

func TestAVersionThatIsHeldGathersNoBansThatMissIt(t *testing.T) {
	d := newDepot(t, 1, restful)
	version := d.patch(`{"a":1,"b":{"c":2},"d":3}`, causal.Context{}).Mark.Dot
	for i := range 30 {
		d.deliver(banning(10+i, version, 10))
	}
	d.deliver(banning(9, version, 10, "/a", "/b"))
	d.wantDocument(`{"d":3}`)
	d.wantNoBans()
	d.wantDocument(`{"d":3}`)
}

func TestAVersionThatHasGoneGathersNoBans(t *testing.T) {
	d, away := newDepot(t, 1, restful), newDepot(t, 2)
	seen := away.patch(`{"a":1}`, causal.Context{})
	d.replay(away)
	d.patch(`{"a":2}`, seen)
	must(t, d.store.Compact(d.ctx))
	before := d.store.Size()
	for i := range 300 {
		d.deliver(banning(10+i, seen.Mark.Dot, 0, fmt.Sprintf("/%x", noise(500))))
	}
	if must(t, d.store.Compact(d.ctx)); d.store.Size() > before+100_000 {
		t.Errorf("the store has grown by %d bytes", d.store.Size()-before)
	}
}

func TestAVersionIsCutByAnEditThatIsAppliedWithIt(t *testing.T) {
	away, d := newDepot(t, 1), newDepot(t, 2)
	version := away.patch(`{"a":1,"b":2,"c":3}`, causal.Context{}).Mark.Dot
	d.deliver(banning(10, version, 10, "/a"), away.lastBatch(), banning(11, version, 10, "/b"))
	d.wantDocument(`{"c":3}`)
}

func TestAVersionMeetsTheBansOfThousandsOfDepots(t *testing.T) {
	away, d, other := newDepot(t, 1), newDepot(t, 2, roomy), newDepot(t, 3, roomy)
	patch := `{"kept":1`
	for i := range document.FieldsMax - 1 {
		patch += fmt.Sprintf(`,"%d":1`, i)
	}
	version := away.patch(patch+"}", causal.Context{}).Mark.Dot
	var batches [][]byte
	for i := range document.FieldsMax + 500 {
		batches = append(batches, banning(10+i, version, 0, fmt.Sprint("/", i)))
	}
	d.deliver(batches...)
	other.deliver(batches...)
	d.replay(away)
	other.transfer(away)
	for _, d := range []*depot{d, other} {
		d.wantDocument(`{"kept":1}`)
		d.wantNoBans()
		d.crash().wantDocument(`{"kept":1}`)
	}
}

func TestAStateDeltaSendsABanOnlyWithAnEditThatTheAskerLacks(t *testing.T) {
	sender, asker, away := newDepot(t, 1, roomy), newDepot(t, 2, roomy), newDepot(t, 9, roomy)
	away.putRange(0, 5000)
	seen := causal.Context{Seen: causal.DotSet{causal.UpTo(away.Clock().Dots()[0])}}
	var ops []Op
	for i := range 5000 {
		ops = append(ops, Op{Key: numbered(i), Value: []byte("over"), Context: seen})
	}
	for some := range slices.Chunk(ops[1:], 500) {
		sender.write(some...)
	}
	must(t, sender.store.Flush(sender.ctx))
	asker.replay(sender)
	sender.write(ops[0])
	incoming, parts := asker.ask(sender)
	sent := 0
	for _, p := range parts {
		sent += p.Sent
	}
	if incoming.Offer.Full || sent != 1 {
		t.Errorf("%d keys were sent", sent)
	}
	asker.finish(parts)
	asker.transfer(away)
	for _, op := range ops {
		asker.want(op.Key, "over")
	}
}

// A context that was read at a third replica, or is old, may not name what its version replaced.
func TestAVersionThatComesAlreadyReplacedStillRemovesWhatItReplaced(t *testing.T) {
	for name, bring := range map[string]func(to, from *depot){"by a link": func(to, from *depot) { to.replay(from) }, "by a state delta": (*depot).transfer} {
		t.Run(name, func(t *testing.T) {
			sender, asker := newDepot(t, 1), newDepot(t, 2)
			first := sender.put(wagon, "first", causal.Context{})
			asker.replay(sender)
			second := sender.put(wagon, "second", first)
			second.Seen = causal.DotSet{causal.Only(second.Mark.Dot)}
			asker.put(wagon, "third", second)
			sender.replay(asker)
			bring(asker, sender)
			asker.want(wagon, "third")
		})
	}
}

func TestLargePatchesOfAVersionThatHasNotArrivedLeaveTheDocumentUsable(t *testing.T) {
	d, away := newDepot(t, 1), newDepot(t, 2)
	carried := away.patch(`{"a":1}`, causal.Context{})
	for i := range 10 {
		d.write(Op{Key: worldDocument, Value: sprawl(500*i, 500, "null"), Context: carried})
	}
	d.patch(`{"b":1}`, d.get(worldDocument).Context)
	d.replay(away)
	if got := string(d.get(worldDocument).Document.JSON); !strings.HasPrefix(got, `{"a":1,"b":1`) {
		t.Errorf("the document is %.200s", got)
	}
	d.wantNoBans()
}

// A header is held whole, so its bans cost memory too: a few copies of their paths.
func TestManyDepotsThatPatchAVersionThatHasNotArrivedCostMemoryInProportion(t *testing.T) {
	if !heapIsExact(t) {
		return
	}
	const depots, paths, heapMax = 200, 50, 64 << 20 // their paths come to 10 MB
	away, d, fresh := newDepot(t, 1), onRealDisk(t, 2), onRealDisk(t, 3)
	carried := away.patch(`{"a":1,"b":{"c":2,"d":3},"e":{"f":4}}`, causal.Context{}).Mark.Dot
	for _, step := range []struct {
		name string
		do   func()
	}{
		{"delivery", func() {
			for i := range depots {
				d.deliver(banning(10+i, carried, paths, []string{"/a", "/b/c", "/e"}[i%3]))
			}
		}},
		{"a resync", func() { fresh.resync(d, func(*Snapshot) {}) }},
		{"a repair", func() { fresh.repair(d) }},
		{"the arrival", func() { d.replay(away) }},
		{"the arrival by a state delta", func() { fresh.resync(away, func(*Snapshot) {}) }},
	} {
		grown := heapDuring(step.do)
		if t.Logf("%s: %d MB", step.name, grown>>20); grown > heapMax {
			t.Errorf("%s took %d MB", step.name, grown>>20)
		}
	}
	for _, d := range []*depot{d, fresh} {
		d.wantDocument(`{"b":{"d":3}}`)
		d.wantNoBans()
	}
}

// A write drops a version that has no part left, and does not wait for a stable edit that took one.
// Only a member that has expired can lack that.
func TestAnExpiredDepotLosesEarlyOnlyWhatAStableEditHasReplaced(t *testing.T) {
	expired, d := newDepot(t, 1), newDepot(t, 2)
	seen := expired.patch(`{"pad":"worn"}`, causal.Context{})
	expired.patch(`{"wheel":"true"}`, causal.Context{})
	d.patch(`{"pad":null,"note":"gone"}`, seen)
	d.replay(expired)
	d.stabilise()
	d.Renew()
	d.patch(`{"axle":"new"}`, causal.Context{})

	want := func(at *depot, document string) {
		t.Helper()
		if got := at.get(worldDocument).Document.JSON; string(got) != document {
			t.Errorf("member %d shows %s, want %s", at.opts.Member, got, document)
		}
	}
	expired.deliver(d.lastBatch())
	want(expired, `{"axle":"new","wheel":"true"}`)
	expired.transfer(d)
	for _, at := range []*depot{expired, d} {
		want(at, `{"axle":"new","note":"gone","wheel":"true"}`)
	}
}
