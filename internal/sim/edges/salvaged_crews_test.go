package edges_test

import (
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/system/declared"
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

func TestAFolderFromBeforeAGiveUpDoesNotBringBackALiftedBlock(t *testing.T) {
	loneStory(t, func(y yard) {
		ctx := y.T.Context()
		y.Must(y.Client(y.a).Block(ctx, "jo"))
		old := y.a.Disk.Image()
		y.Must(y.Client(y.a).Unblock(ctx, "jo"))
		y.damage(declared.Blocks.Keys().From)
		y.a.Start()
		y.a.Node().Scrub()
		y.Rounds(10)
		y.a.GiveUp()
		current := y.a.Disk.Image()
		y.a.RollBack(old)
		y.a.Start()
		folder := y.a.SetAside()
		y.a.RollBack(current)
		y.a.Options.AcceptStaleData = true
		y.a.Start()
		got := y.a.Salvage(folder)
		if blocks, err := y.Client(y.a).Blocks(ctx); err != nil || len(blocks) > 0 || !strings.Contains(strings.Join(got.Warnings, ""), `"jo"`) {
			t.Errorf("%v are shut out (%v), and the warnings are %q", blocks, err, got.Warnings)
		}
	})
}
