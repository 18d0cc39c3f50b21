package edges_test

import (
	"fmt"
	"slices"
	"testing"
)

// outliveLostEdits has a cut-off parent replace some values twice, and lose its disk once the quarry has replaced or deleted the last.
// With compared set, the quarry misses those edits, and learns of them by a comparison.
func (y yard) outliveLostEdits(oldAt crew, compared bool) {
	const deleted = "wagon/8"
	oldAt.put(wagon, "old", "")
	oldAt.put(deleted, "old", "")
	oldAt.patch(stock, `{"note":"old"}`, "")
	y.Rounds(30)
	y.Partition(y.a)
	if compared {
		y.quarry.Reach()
	}
	for _, value := range []string{"middle", "late"} {
		a := y.at(y.a)
		a.replace(wagon, value)
		a.replace(deleted, value)
		a.patch(stock, fmt.Sprintf(`{"note":%q}`, value), a.doc(stock).Context)
	}
	if compared {
		y.quarry.SetPrefixes(append([]string{"yard/"}, held...)...)
		y.quarry.Restart()
		y.quarry.MoveTo(y.a)
	}
	y.Rounds(5)
	y.quarry.Reach()
	q := y.atQuarry()
	q.want(wagon, "late")
	q.replace(wagon, "new")
	q.remove(deleted)
	q.patch(stock, `{"note":"new"}`, q.doc(stock).Context)
	y.loseHome()
	for _, e := range y.Edges {
		e.Reach(y.Members...)
	}
	y.relink(y.quarry)
	y.settle()
	y.everywhere(func(c crew) { c.want(wagon, "new"); c.want(deleted); c.wantDoc(stock, `{"note":"new"}`) })
}

func TestAnEdgesWriteReplacesWhatAMembersLostEditsHadReplaced(t *testing.T) {
	for _, compared := range []bool{false, true} {
		t.Run(fmt.Sprint("a member's, compared=", compared), func(t *testing.T) {
			storyWithAnyIDs(t, func(y yard) { y.outliveLostEdits(y.at(y.b), compared) })
		})
		t.Run(fmt.Sprint("an edge's, compared=", compared), func(t *testing.T) {
			story(t, func(y yard) { y.outliveLostEdits(y.crew(y.AddEdge("van", held, y.b).Client()), compared) })
		})
	}
}

// A parent on release 2.0 takes any other byline for an edge's.
func TestAMembersBylineIsJustANameThoughItReplacesAnEdgesWrite(t *testing.T) {
	story(t, func(y yard) {
		y.atQuarry().put(wagon, "the edge's", "")
		y.settle()
		y.at(y.a).replace(wagon, "a member's")
		record, err := y.a.Node().Replica().Store().Get(wagon)
		if y.Must(err); slices.Contains(record.Siblings()[0].Author, 0) {
			y.T.Fatalf("it is %q", record.Siblings()[0].Author)
		}
	})
}
