package edges_test

import (
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// loseACrewsPatch loses a folder in which a crew has changed a document after the edge did.
func (y yard) loseACrewsPatch() sim.Folder {
	y.a.Patch(stock, `{"parts":{"A":true},"exams":{"$inc":10}}`, causal.Context{})
	return y.loseFolder(func() {
		y.atQuarry().patch(stock, `{"km":130500,"noted":true}`, "")
		y.Rounds(3)
		y.a.Patch(stock, `{"parts":{"A":null,"B":true},"noted":null,"exams":{"$inc":5}}`, y.a.Doc(stock).Context)
		y.b.Patch(stock, `{"exams":{"$inc":7}}`, causal.Context{})
	})
}

func TestASalvageEntersACrewsEditsOfAKeyWhoseEdgeHasSentItsWriteAgain(t *testing.T) {
	story(t, func(y yard) {
		folder := y.loseACrewsPatch()
		y.quarry.Reach(y.a)
		y.settle()
		if got := y.b.Salvage(folder); got.Listed > 0 {
			t.Errorf("it lists %+v", got.Lines)
		}
		y.settle()
		y.everywhere(func(c crew) {
			if got, want := string(c.doc(stock).Doc), `{"exams":22,"km":130500,"parts":{"B":true}}`; got != want {
				t.Errorf("the document is %s, want %s", got, want)
			}
		})
	})
}

func TestTheListNamesTheRemovalsAndIncrementsOfAListedDocument(t *testing.T) {
	story(t, func(y yard) {
		note := y.b.Salvage(y.loseACrewsPatch()).Lines[0].Note
		if !strings.Contains(note, `"/parts/A"`) || !strings.Contains(note, `{"$inc":5} at "/exams"`) {
			t.Errorf("the note is: %s", note)
		}
	})
}
