package index_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/view/index"
)

// withReference gives a test two depots that have 500 documents, an index, and a reference that covers them all.
func withReference(t *testing.T, fields []string, test func(t *testing.T, origin, receiver *depot)) {
	synctest.Test(t, func(t *testing.T) {
		origin, receiver := newDepot(t, 1), newDepot(t, 2, replicatest.Roomy) // whose index flushes no table to read back
		origin.fill(500)
		origin.declare("by-digit", fields...)
		origin.indexes.NeverAnnounce()
		for n := range 500 {
			origin.patch(fmt.Sprintf("%04d", n), `{"uses":{"$inc":1},"tags":{"a":true},"peak":{"$max":1}}`)
		}
		receiver.Replay(origin.Depot)
		receiver.built()
		origin.announce()
		receiver.Replay(origin.Depot)
		receiver.flushIndexes()
		receiver.Compact()
		test(t, origin, receiver)
	})
}

func TestEditsThatCarryTermsAreFollowedWithNoRead(t *testing.T) {
	for patch, fields := range map[string][]string{
		`{"digit":"none"}`:          {"/digit"},
		`{"digit":[1,2]}`:           {"/digit"},
		`{"n":null}`:                {"/digit", "/n"},
		`{"uses":{"$inc":2}}`:       {"/digit", "/uses"},
		`{"tags":{"b":true}}`:       {"/digit", "/tags"},
		`{"peak":{"$max":9}}`:       {"/digit", "/peak"},
		`{"note":"is in no index"}`: {"/digit"},
		"":                          {"/digit"},
	} {
		t.Run(patch, func(t *testing.T) {
			withReference(t, fields, func(t *testing.T, origin, receiver *depot) {
				for n := range 500 {
					origin.patch(fmt.Sprintf("%04d", n), patch)
				}
				var reads atomic.Int64
				lookups := receiver.indexes.Edits().LookedUp
				receiver.indexes.Paused(func() {
					receiver.Replay(origin.Depot)
					synctest.Wait()
					receiver.Files.Before(func(op errorfs.Op) error {
						if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, indexesDir) {
							reads.Add(1)
						}
						return nil
					})
				})
				_, err := receiver.indexes.Digests(t.Context(), false)
				after := receiver.indexes.Edits().LookedUp
				if must(t, err); after > lookups || reads.Load() > 0 {
					t.Errorf("of 500 edits, %d were looked up, with %d reads", after-lookups, reads.Load())
				}
				must(t, receiver.indexes.CompareWithDocuments(t.Context()))
			})
		})
	}
}

func TestAScrubRebuildsAnIndexThatWasGivenAWrongRow(t *testing.T) {
	withReference(t, []string{"/digit"}, func(t *testing.T, origin, receiver *depot) {
		origin.patch("0001", `{"digit":"new"}`)
		batch, err := causal.ParseBatch(origin.LastBatch())
		must(t, err)
		const firstOldTerm = 8 // after the ID, the indexes and the term's length
		batch.Edits[0].Terms[firstOldTerm+1]++
		receiver.MustDeliver(batch.Append(nil))
		receiver.flushIndexes()
		if damaged, err := receiver.indexes.Scrub(t.Context(), func(context.Context, int) {}); damaged != 1 || err != nil {
			t.Fatalf("the scrub finds %d damaged indexes: %v", damaged, err)
		}
		receiver.built()
		must(t, receiver.indexes.CompareWithDocuments(t.Context()))
	})
}

func TestNoEditHasTermsBeforeLevel4(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		level := format.At(format.Previous)
		d := newDepot(t, 1, func(o *replica.Options) { o.Format = level })
		d.declare("by-digit", "/digit")
		withTerms := func() (edits int) {
			for n := range 200 {
				d.patch(fmt.Sprint(n), fmt.Sprintf(`{"%s":1}`, []string{"digit", "note"}[n%2]))
				batch, err := causal.ParseBatch(d.LastBatch())
				must(t, err)
				edits += min(len(batch.Edits[0].Terms), 1)
			}
			return edits
		}
		if edits := withTerms(); edits > 0 {
			t.Errorf("at level 3, %d edits have terms", edits)
		}
		if must(t, level.Raise()); withTerms() < 100 {
			t.Error("at level 4, edits lack terms")
		}
	})
}

// announce has a depot announce a reference of all that it has.
func (d *depot) announce() {
	d.indexes.AnnounceNext()
	d.patch("other", `{"digit":1,"uses":1}`)
}

// follow waits until a depot's indexes have followed its log, and checks them.
func (d *depot) follow() {
	d.t.Helper()
	d.built()
	must(d.t, d.indexes.CompareWithDocuments(d.t.Context()))
}

// An increment waits for nothing, so only the reference says what its origin had.
func TestAnIncrementDoesNotBringACountThatHasYetToArrive(t *testing.T) {
	for _, announced := range []bool{false, true} {
		t.Run(fmt.Sprint("announced=", announced), func(t *testing.T) {
			withReference(t, []string{"/uses"}, func(t *testing.T, origin, receiver *depot) {
				third := newDepot(t, 3)
				third.Replay(origin.Depot)
				third.patch("0001", `{"uses":{"$inc":10}}`)
				origin.Replay(third.Depot)
				head := origin.Log().Head()
				if announced {
					origin.indexes.ForgetReferences()
					origin.announce()
				}
				origin.MustWrite(kv.Op{Key: document.Prefix + "0001", Value: []byte(`{"uses":{"$inc":100}}`), Blind: true})
				receiver.MustDeliver(origin.Batches(head + 1)...)
				receiver.follow()
				receiver.Replay(third.Depot)
				receiver.follow()
			})
		})
	}
}

func TestAKeyThatIsEditedAgainAndAgainNeedsNoRead(t *testing.T) {
	withReference(t, []string{"/digit", "/uses"}, func(t *testing.T, origin, receiver *depot) {
		receiver.indexes.NeverAnnounce()
		receiver.follow()
		before := receiver.indexes.Edits()
		for n := range 10 {
			origin.patch("0001", fmt.Sprintf(`{"digit":"from the origin %d","uses":{"$inc":1}}`, n))
			receiver.Replay(origin.Depot)
			receiver.patch("0001", fmt.Sprintf(`{"digit":"from the receiver %d"}`, n))
			origin.Replay(receiver.Depot)
		}
		if receiver.follow(); receiver.indexes.Edits() != (index.Edits{Carried: before.Carried + 20, LookedUp: before.LookedUp}) {
			t.Errorf("20 edits took the counts from %+v to %+v", before, receiver.indexes.Edits())
		}
	})
}

// A large document's patch is drafted without the write lock, and is made even if a peer's edit comes meanwhile.
func TestAnEditCarriesNoRowsFromBeforeAnEditThatCameDuringItsDraft(t *testing.T) {
	withReference(t, []string{"/uses"}, func(t *testing.T, origin, receiver *depot) {
		receiver.indexes.NeverAnnounce()
		origin.patch("0001", fmt.Sprintf(`{"note":%q}`, strings.Repeat("long ", kv.SmallDocumentBytes/4)))
		receiver.Replay(origin.Depot)
		receiver.patch("0001", `{"uses":{"$inc":10}}`)
		origin.indexes.AfterDrafts(func() { origin.MustDeliver(receiver.LastBatch()) })
		origin.patch("0001", `{"uses":{"$inc":100}}`)
		origin.follow()
		receiver.Replay(origin.Depot)
		receiver.follow()
	})
}

func TestAValueThatWasRemovedBeforeItArrivedGetsNoEntry(t *testing.T) {
	withReference(t, []string{"/digit"}, func(t *testing.T, origin, receiver *depot) {
		third := newDepot(t, 3)
		third.Replay(origin.Depot)
		third.patch("0001", `{"digit":"removed"}`)
		origin.MustWrite(third.op("0001", `{"digit":null}`))
		receiver.Replay(origin.Depot)
		receiver.follow()
		receiver.Replay(third.Depot)
		receiver.follow()
	})
}

func TestAnEditDoesNotHideARowThatAStateDeltaLeftToBeChecked(t *testing.T) {
	withReference(t, []string{"/digit"}, func(t *testing.T, origin, receiver *depot) {
		receiver.indexes.Paused(func() {
			origin.patch("0001", `{"digit":"copied"}`)
			receiver.Transfer(origin.Depot)
			receiver.indexes.FollowOneStep()
			origin.indexes.ForgetReferences()
			origin.announce()
			receiver.Replay(origin.Depot)
			receiver.indexes.FollowOneStep()
			origin.patch("0001", `{"digit":"sent"}`)
			receiver.Replay(origin.Depot)
			receiver.indexes.FollowOneStep()
		})
		receiver.follow()
	})
}

func TestAStateDeltaEndsTheReferencesAtEitherEnd(t *testing.T) {
	for _, atOrigin := range []bool{false, true} {
		t.Run(fmt.Sprint("atOrigin=", atOrigin), func(t *testing.T) {
			withReference(t, []string{"/uses"}, func(t *testing.T, origin, receiver *depot) {
				third, copier := newDepot(t, 3), map[bool]*depot{true: origin, false: receiver}[atOrigin]
				third.Replay(origin.Depot)
				third.patch("0001", `{"uses":{"$inc":10}}`)
				copier.Transfer(third.Depot)
				copier.follow()
				origin.MustWrite(kv.Op{Key: document.Prefix + "0001", Value: []byte(`{"uses":{"$inc":100}}`), Blind: true})
				receiver.MustDeliver(origin.LastBatch())
				receiver.follow()
			})
		})
	}
}

func TestARestartFollowsTheEditsThatItHadNotSavedWithNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1, replicatest.Roomy)
		d.fill(500)
		d.declare("by-digit", "/digit")
		time.Sleep(20 * time.Second)
		d.announce()
		d.flushIndexes()
		for n := range 500 {
			d.patch(fmt.Sprintf("%04d", n), `{"digit":"unsaved"}`)
		}
		d = d.crash()
		if d.follow(); d.indexes.Edits() != (index.Edits{Carried: 500}) {
			t.Errorf("the restart has followed %+v", d.indexes.Edits())
		}
	})
}

// The index saves a row that was read with an edit which it had yet to follow. Only that row needs a read after the restart.
func TestARestartDoesNotGiveARowAnEditThatItHasAlready(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlog = 5000 // more than one step of the follower's
		d := newDepot(t, 1, replicatest.Roomy)
		d.fill(10)
		d.declare("by-digit", "/digit")
		d.indexes.NeverAnnounce()
		for range 2 { // so that the follower's window has settled, and there is a rewind
			d.patch("0002", `{"digit":null}`)
			time.Sleep(10 * time.Second)
		}
		d.indexes.Paused(func() {
			d.patch("0001", `{"digit":{"$inc":1}}`)
			d.announce()
			for n := range backlog {
				d.patch(fmt.Sprint("new/", n), `{"digit":1}`)
			}
			d.patch("0001", `{"digit":{"$inc":1}}`)
			d.indexes.FollowOneStep()
			must(t, d.indexes.FlushNow(t.Context()))
		})
		d = d.crash()
		d.follow()
		if followed := d.indexes.Edits(); followed.LookedUp != 1 || followed.Carried == 0 {
			t.Errorf("the restart has followed %+v", followed)
		}
	})
}
