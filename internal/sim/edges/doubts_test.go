package edges_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/roster"
)

// setAsideAfterGiveUp has the quarry, which is cut off, return to find its receipts given up, and set aside what is in doubt.
func (y yard) setAsideAfterGiveUp(alsoGivenUp ...string) {
	y.giveUp(append(alsoGivenUp, roster.EdgePrefix+"receipt/")...)
	y.quarry.Reach(y.a)
	y.Await("the edge to say why it waits", 200, y.inDoubt)
	y.tellOutbox((*edge.Outbox).SetAside)
	y.settle()
}

func TestAnExtremeIsNotThinnedForBetterOnesThatAreSetAside(t *testing.T) {
	for want, last := range map[string]string{`{"exams":1,"km":100}`: `{}`, `{"exams":1,"km":0}`: `{"km":0}`} {
		t.Run(last, func(t *testing.T) {
			loneStory(t, func(y yard) {
				q := y.atQuarry()
				q.put("wagon/y", "for a receipt", "")
				y.settle()
				y.quarry.Reach()
				y.raise(q, 120, 110)
				q.patch(wagon, `{"km":{"$max":100},"exams":{"$inc":1}}`, "")
				y.raise(q, 90)
				q.patch(wagon, last, q.doc(wagon).Context)
				y.setAsideAfterGiveUp()
				y.at(y.a).wantDoc(wagon, want)
			})
		})
	}
}

func TestAWriteLeavesAnUnseenValueWhoseSuccessorIsSetAside(t *testing.T) {
	loneStory(t, func(y yard) {
		sure := y.cutOffWithSureNotes("cracked", "empty", "loaded", "fit")
		none := y.atQuarry().doc(stock).Context
		fitter, shunter := sure("cracked", none), sure("empty", none)
		y.quarry.Restart()
		y.atQuarry().patch(stock, `{"note":"set aside"}`, fitter)
		sure("fit", sure("loaded", shunter))
		y.setAsideAfterGiveUp(document.Prefix + stock)
		y.at(y.a).wantDoc(stock, `{} /note="cracked"|"fit"`)
	})
}

func TestAWriteReplacesItsCrewsValueWhoseSuccessorIsSetAsideBesideAnotherCrews(t *testing.T) {
	loneStory(t, func(y yard) {
		sure := y.cutOffWithSureNotes("cracked", "empty", "fit", "mended")
		none := y.atQuarry().doc(stock).Context
		fitter, shunter := sure("cracked", none), sure("empty", none)
		y.quarry.Restart()
		inDoubt, err := y.quarry.Client().Patch(y.T.Context(), stock, map[string]string{"note": "set aside"}, fitter)
		y.Must(err)
		sure("fit", shunter)
		sure("mended", inDoubt.Context)
		y.setAsideAfterGiveUp(document.Prefix + stock)
		y.at(y.a).wantDoc(stock, `{} /note="fit"|"mended"`)
	})
}

// Crews replace notes with the contexts of answers and of reads. Some of those writes are set aside.
func TestWhateverIsSetAsideTheNotesLeftAreThoseThatNoMadeWriteDescendsFrom(t *testing.T) {
	for seed := range seeds(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			loneStory(t, func(y yard) {
				dice, notes := rand.New(rand.NewPCG(seed, 16)), strings.Split("abcdefghijkl", "")
				sure := y.cutOffWithSureNotes(notes...)
				type knowledge struct {
					context client.Context
					notes   []string // that it has seen, or seen go
				}
				known, past := []knowledge{{context: y.atQuarry().doc(stock).Context}}, map[string][]string{}
				for i, note := range notes {
					basis := known[len(known)-1-dice.IntN(min(len(known), 3))]
					next := knowledge{notes: append(slices.Clone(basis.notes), note)}
					if past[note] = basis.notes; dice.IntN(3) == 0 || i == len(notes)/2 {
						y.quarry.Restart() // for a stream that is still in doubt
						next.context = y.atQuarry().patch(stock, fmt.Sprintf(`{"note":%q}`, note), basis.context)
					} else {
						next.context = sure(note, basis.context)
					}
					if known = append(known, next); dice.IntN(8) == 0 {
						known = append(known, knowledge{y.atQuarry().doc(stock).Context, notes[:i+1]})
					}
				}
				y.setAsideAfterGiveUp(document.Prefix + stock)
				y.tellOutbox(func(o *edge.Outbox) error {
					for entry, err := range o.Entries() {
						if y.Must(err); entry.SetAside {
							delete(past, appendFacts(nil, "", "", entry.Writes[0].Value)[0].name)
						}
					}
					return nil
				})
				want := slices.Sorted(maps.Keys(past))
				for _, replaced := range past {
					want = slices.DeleteFunc(want, func(note string) bool { return slices.Contains(replaced, note) })
				}
				var got []string
				for _, f := range factsIn(nil, []client.Document{y.at(y.a).doc(stock)}) {
					got = append(got, f.name)
				}
				if slices.Sort(got); !slices.Equal(got, want) {
					y.T.Errorf("the notes are %q, want %q: the made writes had seen %q", got, want, past)
				}
			})
		})
	}
}

// cutOffWithSureNotes cuts the quarry off, and returns a way to write each note so that a give-up leaves it in no doubt.
func (y yard) cutOffWithSureNotes(notes ...string) func(note string, seen client.Context) client.Context {
	y.crew(y.AddEdge("siding", held, y.a).Client()).patch(stock, `{}`, "")
	for _, note := range notes {
		y.atQuarry().put("wagon/z"+note, "kept", "")
	}
	y.settle()
	y.quarry.Reach()
	return func(note string, seen client.Context) client.Context { // its delete shows that it is unmade
		kept := y.atQuarry().get("wagon/z" + note)
		results, err := y.quarry.Client().Batch(y.T.Context(), []client.Op{
			{Key: stock, Doc: true, Value: fmt.Appendf(nil, `{"note":%q}`, note), Context: seen}, {Key: kept.Key, Delete: true, Context: kept.Context},
		})
		y.Must(err)
		return results[0].Context
	}
}

func TestAnOperatorsRemakeDoesNotOutlastTheNextGiveUp(t *testing.T) {
	loneStory(t, func(y yard) {
		y.atQuarry().put("wagon/y", "for a receipt", "")
		y.settle()
		y.giveUpReceipts()
		y.relink(y.quarry)
		y.unheard(func(q crew) { q.put(wagon, "deleted", "") })
		y.remake() // as for some other write
		y.at(y.a).remove(wagon)
		y.at(y.a).fill(0, 20_000)
		y.Rounds(10)
		y.loseReceipts(y.a)
		y.a.Salvage(y.a.GiveUp())
		y.relink(y.quarry)
		if y.at(y.a).want(wagon); !y.inDoubt() {
			y.T.Errorf("the status is %+v", y.quarry.Status().Edge)
		}
	})
}
