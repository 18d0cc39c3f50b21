package edges_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/internal/signal"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/edge/parent"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/sim"
)

// pushAsVan gives a member a push with the token of an edge that has the quarry's prefixes.
func (y yard) pushAsVan(m *sim.Member, push wire.Push) (wire.Pushed, error) {
	return m.Node().Parent().Push(y.T.Context(), &token.Grant{ID: vanToken, Name: "van", Prefixes: held}, push)
}

const vanToken = "0123456789abcdef"

func voucherOf(m *sim.Member, label causal.Dot) wire.Voucher {
	return wire.Voucher{Label: label, MAC: m.Options.Identity.Signer().Vouch(label)}
}

// forgeries returns pushes that claim to have seen the next writes of a label's stream.
func forgeries(home *sim.Member, label causal.Dot) (pushes []wire.Push) {
	next, far := causal.Dot{Origin: label.Origin, Counter: label.Counter + 1}, causal.Dot{Origin: label.Origin, Counter: 1_000_000}
	for _, w := range []wire.Write{
		{Key: wagon, Delete: true, Ancestry: causal.Ancestry{Known: causal.Ancestors{causal.UpTo(far)}}},
		{Key: wagon, Delete: true, Replaces: []causal.Dot{next}},
		{Key: wagon, Delete: true, Thins: []causal.VersionCut{{Dot: next, Cut: causal.CutAll}}},
		{Key: document.Prefix + stock, Delete: true, Offsets: causal.Counts{{Path: "/n", Dot: far}}},
	} {
		for _, unblock := range []bool{false, true} {
			stream := wire.NewStream("van", uint64(len(pushes)))
			push := wire.Push{Stream: stream, Home: home.ID, First: 1, Unblock: unblock, Ops: []wire.Op{{Writes: []wire.Write{w}}}}
			seen := voucherOf(home, label)
			push.Vouching, push.Vouchers = true, []wire.Voucher{{Label: far, MAC: seen.MAC}, seen}[len(pushes)/2%2:]
			pushes = append(pushes, push)
		}
	}
	return pushes
}

func TestNoPushRemovesWritesThatAnotherEdgeHasYetToSend(t *testing.T) {
	story(t, func(y yard) {
		q := y.atQuarry()
		q.put(wagon, "in service", "")
		y.settle()
		y.quarry.Reach()
		for _, push := range forgeries(y.b, y.a.Get(wagon).Siblings[0].Name()) {
			_, err := y.pushAsVan(y.b, push)
			y.Must(err)
		}
		q.replace(wagon, "hot axle box")
		q.add(1)
		y.quarry.Reach(y.a)
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon, "hot axle box"); c.wantCount(1) })
	})
}

// forgeAcrossACut claims the quarry's next labels at a member that has not heard of their stream.
func (y yard) forgeAcrossACut() {
	y.Partition(y.b)
	y.atQuarry().put(wagon, "in service", "")
	y.Rounds(3)
	y.quarry.Reach()
	_, err := y.pushAsVan(y.b, forgeries(y.b, y.a.Get(wagon).Siblings[0].Name())[0])
	y.Must(err)
	y.Heal()
	y.Converge()
}

// forgeAfter claims a write that is waiting at the quarry, once something has befallen its home.
func (y yard) forgeAfter(mishap func()) {
	y.atQuarry().put(wagon, "in service", "")
	y.settle()
	y.quarry.Reach()
	y.atQuarry().replace(wagon, "hot axle box")
	mishap()
	for _, push := range forgeries(y.b, y.b.Get(wagon).Siblings[0].Name()) {
		_, err := y.pushAsVan(y.b, push)
		y.Must(err)
	}
	y.Converge()
}

func TestNoPushRemovesTheUnsentWritesOfAHomeThatHasLostItsDisk(t *testing.T) {
	story(t, func(y yard) {
		y.forgeAfter(func() {
			y.a.Wipe()
			y.a.Start()
			y.Converge()
		})
		y.wantKept("hot axle box")
	})
}

func TestNoPushRemovesTheUnsentWritesOfARemovedHome(t *testing.T) {
	story(t, func(y yard) {
		y.forgeAfter(func() {
			y.a.PowerCut()
			_, err := y.b.Node().RemoveMember(y.T.Context(), "a", true)
			y.Must(err)
			y.Rounds(10)
		})
		y.wantKept("hot axle box")
	})
}

func TestAStandInKeepsAWriteWhoseLabelWasClaimedAcrossACut(t *testing.T) {
	story(t, func(y yard) {
		y.forgeAcrossACut()
		y.atQuarry().replace(wagon, "hot axle box")
		y.a.PowerCut()
		y.wantKept("hot axle box")
	})
}

func (y yard) wantKept(value string) {
	y.quarry.MoveTo(y.b)
	y.awaitValue(y.b, wagon, value)
}

func TestAWriteWhoseLabelWasClaimedAcrossACutNeedsNoOperator(t *testing.T) {
	story(t, func(y yard) {
		y.forgeAcrossACut()
		y.atQuarry().replace(wagon, "hot axle box")
		y.relink(y.quarry)
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon, "hot axle box") })
	})
}

// A member of release 2.0 takes a forged push. Here the cluster's secret stands in for that.
func TestAnEdgeUsesNoLabelThatItSeesBanned(t *testing.T) {
	story(t, func(y yard) {
		y.atQuarry().put(wagon, "in service", "")
		y.settle()
		push := forgeries(y.b, y.a.Get(wagon).Siblings[0].Name())[0]
		push.Vouchers = []wire.Voucher{voucherOf(y.b, push.Ops[0].Writes[0].Ancestry.Known[0].Last())}
		_, err := y.pushAsVan(y.b, push)
		y.Must(err)
		y.settle()
		y.atQuarry().want(wagon)
		y.atQuarry().replace(wagon, "hot axle box")
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon, "hot axle box") })
	})
}

func TestAnEdgeThatKnowsNoVouchersReplacesAWriteWhoseReceiptWasGivenUp(t *testing.T) {
	loneStory(t, func(y yard) {
		y.atQuarry().put(wagon, "old", "")
		y.settle()
		write := wire.Write{Key: wagon, Value: []byte("edge"), Replaces: []causal.Dot{y.a.Get(wagon).Siblings[0].Name()}}
		y.quarry.PowerCut(0)
		y.giveUpReceipts()
		y.at(y.a).replace(wagon, "member")
		for _, vouching := range []bool{false, true} { // it is asked, and answers that it has none
			push := wire.Push{Stream: wire.NewStream("van", 1), Home: y.a.ID, Clock: y.a.Clock(), First: 1, Ops: []wire.Op{{Writes: []wire.Write{write}}}}
			push.Vouching = vouching
			_, err := y.pushAsVan(y.a, push)
			y.Must(err)
		}
		y.at(y.a).want(wagon, "edge", "member")
	})
}

// An outbox that release 2.0 stored has no vouchers.
func TestAnOperatorCanHaveAWriteMadeWithoutTheClaimThatItCannotProve(t *testing.T) {
	story(t, func(y yard) {
		y.atQuarry().put(wagon, "in service", "")
		y.settle()
		seen := y.a.Get(wagon).Siblings[0].Name()
		write := wire.Write{Key: wagon, Value: []byte("fit"), Replaces: []causal.Dot{seen, {Origin: seen.Origin, Counter: seen.Counter + 1}}}
		push := wire.Push{Stream: wire.NewStream("van", 1), Home: y.a.ID, First: 1, Unblock: true, Ops: []wire.Op{{Writes: []wire.Write{write}}}}
		if pushed, err := y.pushAsVan(y.b, push); pushed.InDoubt != 1 {
			y.T.Fatalf("unblocked, it got %+v, %v", pushed, err)
		}
		push.Remake = true
		_, err := y.pushAsVan(y.b, push)
		y.Must(err)
		y.atQuarry().put(wagon, "unseen", "")
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon, "fit", "unseen") })
	})
}

// A backup brings back a first making, so a ban of the remakings alone would not do.
func TestAnUnblockedWriteReplacesAFirstMakingThatABackupBringsBack(t *testing.T) {
	story(t, func(y yard) {
		siding := y.AddEdge("siding", held, y.a)
		restore := y.strand(func() {
			y.crew(siding.Client()).put(wagon, "stopped", "")
			y.Rounds(3)
			siding.PowerCut(0)
			y.quarry.Reach()
			y.atQuarry().replace(wagon, "fit")
		})
		y.quarry.Reach(y.a)
		y.unblock()
		y.settle()
		restore()
		y.everywhere(func(c crew) { c.want(wagon, "fit") })
	})
}

func TestAnUnblockedWriteStillReplacesTheIncrementsThatItDidNotWaitFor(t *testing.T) {
	story(t, func(y yard) {
		siding, q := y.AddEdge("siding", held, y.a), y.atQuarry()
		y.crew(siding.Client()).put(wagon, "so that the stream has a receipt", "")
		y.settle()
		y.strand(func() {
			y.crew(siding.Client()).patch(stock, `{"n":{"$inc":5},"hoses":{"$inc":2}}`, "")
			y.Rounds(3)
			siding.Reach()
			q.patch(stock, `{"n":100,"hoses":null}`, q.doc(stock).Context)
		})
		y.quarry.Reach(y.a)
		y.unblock()
		y.quarry.Settle()
		siding.Reach(y.a)
		y.settle()
		y.everywhere(func(c crew) { c.wantCount(100) })
	})
}

func TestAPushThatIsWaitingWhenItsTokenIsRevokedMakesNothing(t *testing.T) {
	for _, forwarded := range []bool{false, true} {
		t.Run(fmt.Sprint("forwarded=", forwarded), func(t *testing.T) {
			story(t, func(y yard) {
				via := map[bool]*sim.Member{false: y.a, true: y.b}[forwarded]
				y.Partition(y.c)
				y.at(y.c).put("wagon/8", "only at c", "")
				push := wire.Push{Stream: wire.NewStream("van", 1), Home: y.a.ID, Clock: y.c.Clock(), First: 1}
				push.Ops = []wire.Op{{Writes: []wire.Write{{Key: wagon, Value: []byte("late")}}}}
				answered := make(chan error)
				go func() {
					_, err := y.pushAsVan(via, push)
					answered <- err
				}()
				y.Rounds(2)
				y.Must(y.a.Node().Revoke(y.T.Context(), vanToken))
				y.Heal()
				if said, _ := errors.AsType[*parent.Refusal](<-answered); said == nil || said.Code != "unauthenticated" {
					y.T.Errorf("the push got %v", said)
				}
				y.at(y.a).want(wagon)
			})
		})
	}
}

// The workers of the random faults judge every read, while a thief claims the next labels of each stream that a feed shows.
func TestForgedPushesAndNeedlessUnblocksLoseNothingAndNoFeedListsAWriteTwice(t *testing.T) {
	playWithAThief(t, func(seed uint64) uint64 { return 2 * seed }) // in which no member loses its disk
}

func TestForgedPushesLoseNothingThoughMembersLoseTheirDisks(t *testing.T) {
	playWithAThief(t, func(seed uint64) uint64 { return 2*seed + 1 })
}

func playWithAThief(t *testing.T, faultsOf func(seed uint64) uint64) {
	for seed := range seeds(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			story(t, func(y yard) {
				stop, end := context.WithCancel(y.T.Context())
				var meddling sync.WaitGroup
				defer meddling.Wait()
				defer end()
				meddling.Go(func() { y.meddle(stop, rand.New(rand.NewPCG(seed, 98))) })
				playRandomly(y, faultsOf(seed))
				for _, m := range y.Members {
					if listed := y.feed(m); len(slices.Compact(slices.Clone(listed))) < len(listed) {
						y.T.Errorf("%s's feed lists a write twice", m)
					}
				}
			})
		})
	}
}

func (y yard) meddle(stop context.Context, dice *rand.Rand) {
	for signal.Sleep(stop, 5*time.Second) {
		if outbox, err := edge.ReadOutbox(y.quarry.Disk.FS(), sim.DataDir); err == nil {
			_ = outbox.Unblock() // the disk may be failing
			outbox.Close()
		}
		m := y.Members[dice.IntN(len(y.Members))]
		page, _ := y.Client(m).Changes(stop, "", "", 1000) // the member may be down
		n, up := m.Running()
		if !up || len(page.Edits) == 0 {
			continue
		}
		edit := page.Edits[len(page.Edits)-1-dice.IntN(min(len(page.Edits), 8))]
		label, _ := causal.ParseDot(edit.Batch)
		pushes := forgeries(m, label)
		push := pushes[dice.IntN(len(pushes))]
		w := &push.Ops[0].Writes[0]
		if w.Key = edit.Key; edit.Op == "patch" {
			w.Key = document.Prefix + edit.Key
		}
		w.Ancestry.Known = causal.Ancestors{causal.UpTo(causal.Dot{Origin: label.Origin, Counter: 1_000_000})} // so that it never comes true
		push.Stream = wire.NewStream("van", dice.Uint64())
		if pushed, _ := n.Parent().Push(stop, &token.Grant{Name: "van", Prefixes: held}, push); pushed.Made > 0 {
			y.T.Errorf("%s has made %+v", m, push)
		}
	}
}
