package edges_test

import (
	"fmt"
	"slices"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/roster"
)

func TestARestoredEdgeSetsAsideJustItsWritesInDoubtAndSendsItsLaterOnes(t *testing.T) {
	loneStory(t, func(y yard) {
		y.quarry.Reach()
		q := y.atQuarry()
		q.put(wagon, "deleted", "")
		q.put("wagon/8", "deleted too", "")
		q.put("wagon/9", "and this", "")
		y.quarry.PowerCut(0)
		image := y.quarry.Disk.Image()
		y.quarry.Start()
		y.quarry.Reach(y.a)
		y.settle()
		for _, key := range []string{wagon, "wagon/8", "wagon/9"} {
			y.a.Delete(key, y.a.Get(key).Context)
		}
		y.giveUpReceipts()

		y.quarry.Restore(image)
		y.Await("the edge to say why it waits", 200, y.inDoubt)
		y.Rounds(100)
		q = y.atQuarry()
		q.replace("wagon/8", "later") // which waits for the writes in doubt
		y.Rounds(100)
		y.at(y.a).want("wagon/8")
		q.want(wagon, "deleted")

		y.quarry.Line.BreakNext(wire.PushPath, 0)
		y.tellOutbox((*edge.Outbox).SetAside)
		y.Rounds(200) // its unanswered push must time out
		y.settle()
		q.refused(client.ErrSessionLost)(q.Get(q.ctx, wagon))
		for _, c := range []crew{y.at(y.a), y.atQuarry()} {
			c.want(wagon)
			c.want("wagon/8", "later")
			c.want("wagon/9")
		}

		y.quarry.Restart()
		var kept []string
		y.tellOutbox(func(o *edge.Outbox) error {
			for entry, err := range o.Entries() {
				if y.Must(err); entry.SetAside {
					kept = append(kept, string(entry.Writes[0].Value))
				}
			}
			return nil
		})
		if want := []string{"deleted", "deleted too", "and this"}; !slices.Equal(kept, want) {
			y.T.Fatalf("it has set aside %q, want %q", kept, want)
		}
	})
}

func TestOnlyAWriteInDoubtIsSetAsideAndItsRetryIsNotAcknowledged(t *testing.T) {
	loneStory(t, func(y yard) {
		y.atQuarry().put("wagon/6", "leaves a receipt", "")
		y.settle()
		y.quarry.Reach()
		put := func() error {
			_, err := y.atQuarry().Put(y.T.Context(), wagon, []byte("in doubt"), "", client.IdempotencyKey("job-1"))
			return err
		}
		y.Must(put())
		y.atQuarry().add(3) // its record shows that it was never made, nor therefore the next
		y.atQuarry().put("wagon/8", "unmade", "")
		y.giveUpReceipts()
		y.tellOutbox((*edge.Outbox).SetAside)
		y.quarry.Reach(y.a)
		y.settle()
		for _, c := range []crew{y.at(y.a), y.atQuarry()} {
			c.want(wagon)
			c.wantCount(3)
			c.want("wagon/8", "unmade")
		}
		y.atQuarry().refused(client.ErrOutcomeUnknown)(nil, put())
	})
}

func TestALongOutboxIsSetAsideWithoutAPauseForEachWrite(t *testing.T) {
	loneStory(t, func(y yard) {
		q := y.atQuarry()
		q.put(wagon, "leaves a receipt", "")
		y.settle()
		y.quarry.Reach()
		for i := range 600 {
			q.put(fmt.Sprint("stock/", i), "in doubt", "")
		}
		y.giveUpReceipts()
		y.quarry.Reach(y.a)
		y.Await("the edge to say why it waits", 200, y.inDoubt)
		y.tellOutbox((*edge.Outbox).SetAside)
		y.Await("all to be set aside", 20, func() bool { return y.quarry.Status().Edge.Pending == 0 })
	})
}

// Every other write replaces one of an earlier stream, of which the give-up leaves no trace, so its home asks for a voucher.
func TestALongOutboxIsSetAsideWithoutAPauseForEachVoucher(t *testing.T) {
	loneStory(t, func(y yard) {
		const writes = 300
		for i := range writes {
			y.atQuarry().put(fmt.Sprint("stock/", i), "made", "")
		}
		y.settle()
		y.quarry.Restart()
		y.atQuarry().put(wagon, "leaves a receipt", "")
		y.settle()
		y.quarry.Reach()
		for i := range writes {
			y.atQuarry().replace(fmt.Sprint("stock/", i), "in doubt")
			y.atQuarry().put(fmt.Sprint("stock/new", i), "needs no voucher", "")
		}
		y.giveUp("stock/", roster.EdgePrefix+"receipt/")
		y.quarry.Reach(y.a)
		y.Await("the edge to say why it waits", 200, y.inDoubt)
		y.tellOutbox((*edge.Outbox).SetAside)
		y.Await("all to be set aside", 20, func() bool { return y.quarry.Status().Edge.Pending == 0 })
	})
}

// Only the middle one of three patches is in doubt, since the others each remove a value of a key that was kept.
func TestAWriteReplacesWhatTheOneBeforeItHadReplacedThoughThatIsSetAside(t *testing.T) {
	for _, from := range []string{"a read", "an answer"} {
		t.Run(from, func(t *testing.T) {
			loneStory(t, func(y yard) {
				// The siding's tag is lower, so the range that is given up begins before all the quarry's receipts.
				y.crew(y.AddEdge("siding", held, y.a).Client()).patch(stock, `{}`, "")
				y.atQuarry().put("wagon/y", "kept", "")
				y.atQuarry().put("wagon/z", "kept", "")
				y.settle()
				y.quarry.Reach()
				patchAndDelete := func(patch string, seen client.Context, key string) client.Context {
					q := y.atQuarry()
					results, err := q.Batch(q.ctx, []client.Op{
						{Key: stock, Doc: true, Value: []byte(patch), Context: seen}, {Key: key, Delete: true, Context: q.get(key).Context},
					})
					y.Must(err)
					return results[0].Context
				}
				seen := patchAndDelete(`{"note":"first"}`, "", "wagon/y")
				y.quarry.Restart() // for a stream that is still in doubt
				q := y.atQuarry()
				if seen = q.patch(stock, `{"note":"set aside"}`, seen); from == "a read" {
					seen = q.doc(stock).Context
				}
				patchAndDelete(`{"note":"last"}`, seen, "wagon/z")
				y.giveUp(roster.EdgePrefix+"receipt/", document.Prefix+stock)

				y.quarry.Reach(y.a)
				y.Await("the edge to say why it waits", 200, y.inDoubt)
				y.at(y.a).wantDoc(stock, `{"note":"first"}`)
				y.tellOutbox((*edge.Outbox).SetAside)
				y.settle()
				y.at(y.a).wantDoc(stock, `{"note":"last"}`)
				y.atQuarry().wantDoc(stock, `{"note":"last"}`)
			})
		})
	}
}

func TestAWriteThatWasSetAsideIsNotMadeAfterARestore(t *testing.T) {
	loneStory(t, func(y yard) {
		y.atQuarry().put("wagon/6", "leaves a receipt", "")
		y.settle()
		y.quarry.Reach()
		y.atQuarry().put(wagon, "in doubt", "")
		backup := y.a.Backup()
		y.giveUpReceipts()
		y.quarry.Reach(y.a)
		y.Await("the edge to say why it waits", 200, y.inDoubt)
		y.tellOutbox((*edge.Outbox).SetAside)
		y.settle()
		y.atQuarry().want(wagon)
		y.atQuarry().put("wagon/8", "later", "")
		y.settle()
		y.restoreAll(backup)
		y.relink(y.quarry)
		y.Rounds(100) // a restored member that is alone calls nothing stable yet, so the outbox does not empty
		for _, c := range []crew{y.at(y.a), y.atQuarry()} {
			c.want(wagon)
			c.want("wagon/8", "later")
		}
	})
}
