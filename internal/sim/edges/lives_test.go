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
