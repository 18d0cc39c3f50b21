package edges_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/sim"
)

// The test plays the life that went on after the snapshot, and the running edge is the one that was resumed from it.
func TestAnEdgeThatIsResumedUnawaresLosesNoWriteOfEitherLife(t *testing.T) {
	for _, others := range []int{1, 3, 9} { // it writes five
		for cutAt := range 12 {
			t.Run(fmt.Sprint(others, "/", cutAt), func(t *testing.T) { story(t, func(y yard) { y.resumeUnawares(others, cutAt) }) })
		}
	}
}

func (y yard) resumeUnawares(others, cutAt int) {
	q := y.atQuarry()
	shared, err := q.Patch(q.ctx, stock, json.RawMessage(`{"n":{"$inc":5}}`), "")
	y.Must(err)
	y.settle()
	y.quarry.Reach()
	label, _ := causal.ParseDot(shared.Dot)
	push := wire.Push{Stream: label.Origin, Home: y.a.ID, First: 2, Unblock: true, Oldest: true} // since it cannot know the hash
	for range others {
		push.Ops = append(push.Ops, wire.Op{Writes: []wire.Write{{Key: document.Prefix + stock, Value: []byte(`{"n":{"$inc":1000}}`)}}})
	}
	push.Ops[0].Writes = append(push.Ops[0].Writes, wire.Write{Key: wagon, Value: []byte("other")})
	_, err = y.a.Node().Parent().Push(q.ctx, &token.Grant{Name: "quarry", Prefixes: held}, push)
	y.Must(err)

	first := q.put(wagon, "first", "")
	q.add(20)
	q.patch(stock, `{"n":100}`, q.doc(stock).Context)
	q.add(3)
	q.put(wagon, "second", first)
	if cutAt > 0 && others < 5 { // otherwise only the running process can tell
		y.quarry.Disk.CutPowerAt(sim.Nth(cutAt, sim.On("", "")), 50)
	}
	y.quarry.Reach(y.a)
	y.Rounds(60)
	if y.quarry.Disk.Mend(); !y.quarry.Up() {
		y.quarry.Start()
	}
	y.settle()
	for _, reader := range []crew{y.at(y.c), y.atQuarry()} {
		reader.want(wagon, "other", "second")
		reader.wantCount(1000*others + 103)
	}
	q.refused(client.ErrContextRequired)(y.atQuarry().Put(q.ctx, wagon, nil, first)) // its label is now the other life's
}

// A clone's disk has the snapshot's unsent writes, and sends them. The test then plays the rest of that life.
func TestAResumedEdgeMakesEachWriteOnceWhateverWasUnsentInTheSnapshot(t *testing.T) {
	for _, unsent := range []int{0, 2, 20} {
		for _, others := range []int{0, 1, 40} {
			for _, own := range []int{0, 3} {
				for _, restarts := range []bool{false, true} {
					t.Run(fmt.Sprint(unsent, others, own, restarts), func(t *testing.T) {
						story(t, func(y yard) { y.resumeWithUnsent(unsent, others, own, restarts) })
					})
				}
			}
		}
	}
}

func (y yard) resumeWithUnsent(unsent, others, own int, restarts bool) {
	q := y.atQuarry()
	first, err := q.Put(q.ctx, wagon, []byte("first"), "")
	y.Must(err)
	q.add(1)
	y.settle()
	y.quarry.Reach()
	for range unsent {
		q.add(1)
	}
	clone := y.quarry.Clone(y.a)
	clone.Start()
	clone.Settle()
	clone.PowerCut(0)
	label, _ := causal.ParseDot(first.Dot)
	for n := range uint64(others) {
		push := wire.Push{Stream: label.Origin, Home: y.a.ID, First: uint64(3+unsent) + n, Unblock: true, Oldest: true, Hashes: []uint64{1, 2*n + 3}}
		push.Ops = []wire.Op{{Writes: []wire.Write{{Key: document.Prefix + stock, Value: []byte(`{"n":{"$inc":1000}}`)}}}}
		_, err = y.a.Node().Parent().Push(q.ctx, &token.Grant{Name: "quarry", Prefixes: held}, push)
		y.Must(err)
	}
	want := "first"
	for range own {
		q.add(100)
		want = "resumed"
		q.replace(wagon, want)
	}
	if restarts {
		y.quarry.Restart()
		want = "restarted"
		y.atQuarry().replace(wagon, want)
	}
	y.quarry.Reach(y.a)
	y.Rounds(20)
	y.settle()
	for _, reader := range []crew{y.at(y.c), y.atQuarry()} {
		reader.want(wagon, want)
		reader.wantCount(1 + unsent + 100*own + 1000*others)
	}
}

func TestAnEdgeWithNoLinkDoubtsRetriesOnceAnythingShowsThatItsDiskIsOld(t *testing.T) {
	for _, sign := range []string{"its files are copies", "a session is ahead"} {
		t.Run(sign, func(t *testing.T) {
			story(t, func(y yard) {
				q, image := y.atQuarry(), y.quarry.Disk.Image()
				retry := func(c crew) (client.Result, error) {
					return c.Patch(c.ctx, stock, json.RawMessage(`{"n":{"$inc":10}}`), "", client.IdempotencyKey("job-1"))
				}
				_, err := retry(q)
				y.Must(err)
				y.settle()
				if y.quarry.Reach(); sign == "its files are copies" {
					y.quarry.Restore(image.Copied())
				} else {
					y.quarry.Restore(image)
					q.refused(client.ErrSessionLost)(q.Get(q.ctx, wagon))
				}
				q.refused(client.ErrSyncing)(retry(y.atQuarry()))
				y.quarry.Options.AcceptStaleData = true
				y.quarry.Restart()
				q.refused(client.ErrOutcomeUnknown)(retry(y.atQuarry()))
				y.atQuarry().add(1)
				y.quarry.Reach(y.a)
				y.settle()
				y.at(y.b).wantCount(11)
			})
		})
	}
}

func TestAnEdgeSendsNoHashesToAMemberThatWillRefuseThem(t *testing.T) {
	story(t, func(y yard) {
		const records = 3000
		y.Partition(y.a)
		y.at(y.a).fill(0, records)
		y.Rounds(5)
		y.quarry.Reach(y.b)
		y.quarry.SetPrefixes("stock/", "wagon/", "yard/")
		before := y.quarry.Line.Sent.Load()
		y.Rounds(300)
		if sent := y.quarry.Line.Sent.Load() - before; sent > 8*records || !y.Said("lacks edits that the edge has seen") {
			t.Errorf("it sent %d bytes, and says %q", sent, y.quarry.Status().Edge.Failure)
		}
	})
}
