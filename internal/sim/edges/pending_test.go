package edges_test

import (
	"slices"
	"testing"

	"depotledger.example/depot/client"
)

// replaceAcrossACut has a client carry a context from a, which has made a write that the quarry takes for pending, to b.
func (y yard) replaceAcrossACut(write func(q crew), replace func(from, at crew)) {
	y.Partition(y.a)
	y.unheard(write)
	replace(y.at(y.a), y.at(y.b))
	y.quarry.MoveTo(y.b)
}

func TestAPendingWriteIsNotShownBesideTheOneThatReplacedIt(t *testing.T) {
	story(t, func(y yard) {
		y.replaceAcrossACut(func(q crew) { q.put(wagon, "hot axle box", "") }, func(from, at crew) { at.put(wagon, "changed", from.get(wagon).Context) })
		y.atQuarry().want(wagon, "changed")
		y.quarry.Restart()
		y.atQuarry().replace(wagon, "fit")
		y.atQuarry().want(wagon, "fit")
		y.Heal()
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon, "fit") })
	})
}

func TestAPendingPatchLosesJustTheFieldsThatWereReplaced(t *testing.T) {
	story(t, func(y yard) {
		y.replaceAcrossACut(func(q crew) { q.patch(wagon, `{"axle":"hot","load":"sand","n":{"$inc":2},"owner":"us"}`, "") },
			func(from, at crew) { at.patch(wagon, `{"axle":"changed","n":7}`, from.doc(wagon).Context) })
		q := y.atQuarry()
		q.wantDoc(wagon, `{"axle":"changed","load":"sand","n":7,"owner":"us"}`)
		q.patch(wagon, `{"load":"lime"}`, q.doc(wagon).Context)
		const want = `{"axle":"changed","load":"lime","n":7,"owner":"us"}`
		for range 10 { // b makes them meanwhile
			q.wantDoc(wagon, want)
			y.Rounds(10)
		}
		y.Heal()
		y.settle()
		y.everywhere(func(c crew) { c.wantDoc(wagon, want) })
	})
}

func TestAWatchHearsOfTheDeleteOfAWriteWhoseReceiptComesInAComparison(t *testing.T) {
	story(t, func(y yard) {
		events := y.atQuarry().watch("wagon/")
		y.unheard(func(q crew) { q.put(wagon, "stopped", "") })
		events()
		y.at(y.b).remove(wagon)
		y.quarry.MoveTo(y.b)
		if got := events(); !slices.Equal(got, []string{wagon + "="}) {
			y.T.Errorf("the watch had %q", got)
		}
	})
}

func TestAScanSkipsNoRecordThatIsYetToBeCopied(t *testing.T) {
	story(t, func(y yard) {
		for _, key := range []string{"part/11", "part/12", "part/13"} {
			y.at(y.a).put(key, "v", "")
		}
		van := y.AddEdge("van", []string{"part/12"}, y.a)
		v := y.crew(van.Client())
		van.Reach()
		van.SetPrefixes("part/")
		y.Rounds(3)
		for _, prefix := range []string{"", "part/", "part/1"} {
			for item, err := range v.Scan(v.ctx, client.Query{Prefix: prefix}) {
				v.refused(client.ErrSyncing)(item, err)
			}
		}
		v.wantSameAs(y.at(y.a), "part/12")
		van.Reach(y.a)
		y.settle()
		v.wantSameAs(y.at(y.a), "part/")
	})
}

func TestAnEdgesRemovalOfItsOwnValueHoldsThoughALostEditHadReplacedThatFirst(t *testing.T) {
	for name, first := range map[string]string{"whole": `{"status":"fit"}`, "in part": `{"note":"old","status":"fit"}`} {
		t.Run(name, func(t *testing.T) {
			story(t, func(y yard) {
				q := y.atQuarry()
				q.patch(wagon, first, "")
				y.settle()
				seen := q.doc(wagon).Context
				y.strand(func() {
					y.at(y.a).patch(wagon, `{"status":"due"}`, y.at(y.a).doc(wagon).Context)
					y.Rounds(3)
					q.patch(wagon, `{"status":null}`, q.patch(wagon, `{"note":"new"}`, seen))
				})
				y.quarry.Reach(y.a)
				y.settle()
				y.everywhere(func(c crew) { c.wantDoc(wagon, `{"note":"new"}`) })
			})
		})
	}
}
