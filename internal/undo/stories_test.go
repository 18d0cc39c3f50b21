package undo_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/remaking"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
)

// A railway is four simulated members, of which hq is the archive.
type railway struct {
	*edges.World
	hq, york, leeds *sim.Member
	since           time.Time
}

func story(t *testing.T, tell func(*railway)) {
	t.Helper()
	t.Parallel()
	edges.Run(t, sim.Config{Members: 4, Retention: 30 * time.Second}, func(w *edges.World) {
		r := &railway{World: w, hq: w.Members[0], york: w.Members[1], leeds: w.Members[2]}
		w.Converge()
		r.archive()
		r.since = time.Now()
		tell(r)
	})
}

func (r *railway) archive(prefixes ...string) {
	_, err := r.Client(r.york).SetArchives(r.T.Context(), client.Archives{Members: []string{r.hq.Name}, Prefixes: prefixes})
	r.Must(err)
	r.Rounds(2)
}

func (r *railway) options(author, edge string) client.Options {
	text, _ := r.Token(token.Grant{Name: author, Rights: []token.Right{token.Read, token.Write}, Edge: edge})
	return client.Options{Token: text}
}

func (r *railway) script(at *sim.Member) *client.Client {
	return r.ClientWith(at, r.options("script", ""))
}

// patch writes over what a site shows.
func (r *railway) patch(c *client.Client, key, patch string) {
	r.T.Helper()
	doc, err := c.GetDoc(r.T.Context(), key)
	r.Must(err)
	_, err = c.Patch(r.T.Context(), key, json.RawMessage(patch), doc.Context)
	r.Must(err)
}

func (r *railway) put(c *client.Client, key, value string) {
	r.T.Helper()
	item, err := c.Get(r.T.Context(), key)
	r.Must(err)
	_, err = c.Put(r.T.Context(), key, []byte(value), item.Context)
	r.Must(err)
}

// tryUndo joins the pages of an undo of the script's edits.
func (r *railway) tryUndo(at *sim.Member, q client.UndoQuery) (all client.UndoPage, _ error) {
	q.Author, q.Since, q.EveryKey, q.Apply = "script", r.since, true, true
	for page, err := range r.Client(at).Undo(r.T.Context(), q) {
		if err != nil {
			return all, err
		}
		page.Edits, page.Ops, page.Left = all.Edits+page.Edits, append(all.Ops, page.Ops...), append(all.Left, page.Left...)
		all = page
	}
	return all, nil
}

// undo checks how many records are written, and which fields are left for which reasons.
func (r *railway) undo(at *sim.Member, q client.UndoQuery, writes int, left ...string) client.UndoPage {
	r.T.Helper()
	all, err := r.tryUndo(at, q)
	r.Must(err)
	var listed []string
	for _, f := range all.Left {
		listed = append(listed, fmt.Sprintf("%s%s %s %s", f.Key, f.Path, f.Reason, f.Old))
	}
	if len(all.Ops) != writes || !slices.Equal(listed, left) {
		r.T.Fatalf("the undo made %d writes and left %q; want %d and %q", len(all.Ops), listed, writes, left)
	}
	return all
}

// settle waits until every edit is stable, so that the next ones wait for none of them.
func (r *railway) settle() {
	r.Converge()
	r.Await("the edits to be stable", 200, func() bool {
		return !slices.ContainsFunc(r.Members, func(m *sim.Member) bool { return !m.Watermark().CoversAll(m.Clock()) })
	})
}

func TestAnUndoReachesADepotThatIsAwayAndKeepsWhatItsCrewWroteMeanwhile(t *testing.T) {
	story(t, func(r *railway) {
		r.patch(r.Client(r.york), "wagon/1", `{"status":"fit","tread":31,"stock":100}`)
		r.patch(r.script(r.york), "wagon/1", `{"status":"?","tread":0,"stock":{"$inc":5}}`)
		r.Converge()
		r.Partition(r.leeds)
		r.patch(r.Client(r.leeds), "wagon/1", `{"status":"stopped","stock":{"$inc":-1}}`)
		r.Rounds(15)
		if done := r.undo(r.york, client.UndoQuery{}, 1); !slices.Equal(done.Awaited, []string{r.leeds.Name}) {
			r.T.Errorf("it awaits %q", done.Awaited)
		}
		r.Heal()
		r.Converge()
		doc, err := r.Client(r.leeds).GetDoc(r.T.Context(), "wagon/1")
		if r.Must(err); string(doc.Doc) != `{"stock":99,"tread":31}` || len(doc.Conflicts) != 1 || len(doc.Conflicts[0].Values) != 2 {
			r.T.Errorf("it is %s, with %+v", doc.Doc, doc.Conflicts)
		}
	})
}

// No edit waits for a stable removal, so only the order in which the archive had them shows which came first.
func TestARemovalIsKnownToComeBeforeOrAfterTheScriptWhateverItsClockSays(t *testing.T) {
	story(t, func(r *railway) {
		r.patch(r.Client(r.leeds), "wagon/1", `{"note":null,"id":1}`)
		r.settle()
		r.patch(r.Client(r.hq), "wagon/1", `{"note":"hot box"}`)
		r.patch(r.Client(r.hq), "wagon/2", `{"note":"hot box","id":2}`)
		r.settle()
		r.patch(r.script(r.york), "wagon/1", `{"note":null}`)
		r.patch(r.script(r.york), "wagon/2", `{"note":null}`)
		r.leeds.SetWallClock(-time.Hour)
		r.settle()
		r.patch(r.Client(r.leeds), "wagon/2", `{"note":null}`)
		r.Converge()
		all, err := r.tryUndo(r.hq, client.UndoQuery{})
		if r.Must(err); len(all.Left) != 1 || all.Left[0].Key != "wagon/2" {
			r.T.Errorf("it leaves %+v", all.Left)
		}
		r.hq.WantDoc("wagon/1", `{"id":1,"note":"hot box"}`)
		r.hq.WantDoc("wagon/2", `{"id":2}`)
	})
}

func TestAnUndoIsRefusedAcrossAGapAndDespiteItLeavesARecordThatTheArchiveHasWrong(t *testing.T) {
	story(t, func(r *railway) {
		for _, key := range []string{"wagon/1", "wagon/2"} {
			r.patch(r.Client(r.leeds), key, `{"tread":31}`)
			r.patch(r.script(r.leeds), key, `{"tread":0}`)
		}
		r.Converge()
		r.Partition(r.hq)
		r.patch(r.Client(r.york), "wagon/2", `{"tread":28}`)
		r.Await("the edit to be stable", 200, func() bool { return r.york.Watermark().CoversAll(r.york.Clock()) })
		r.Rounds(70)
		r.york.Wipe()
		r.Heal()
		r.york.Start()
		r.Converge()
		r.Rounds(30)
		if _, err := r.tryUndo(r.leeds, client.UndoQuery{}); !errors.Is(err, client.ErrHistoryIncomplete) {
			r.T.Fatalf("across a gap: %v", err)
		}
		r.undo(r.leeds, client.UndoQuery{DespiteGaps: true}, 1, "wagon/2/tread changing [31]")
		r.leeds.WantDoc("wagon/1", `{"tread":31}`)
		r.leeds.WantDoc("wagon/2", `{"tread":28}`)
	})
}

func TestAnUndoLeavesKeysThatTheArchiveKeptOnlyForAWhile(t *testing.T) {
	story(t, func(r *railway) {
		r.archive("a/")
		r.put(r.Client(r.york), "b/1", "good")
		r.Rounds(2)
		r.since = time.Now()
		r.archive("a/", "b/")
		r.put(r.script(r.york), "a/1", "bad")
		r.put(r.script(r.york), "b/1", "bad")
		r.Rounds(2)
		r.archive("a/")
		if done := r.undo(r.york, client.UndoQuery{}, 1); !slices.Equal(done.Prefixes, []string{"a/"}) {
			r.T.Errorf("it says that it has undone %q", done.Prefixes)
		}
		r.york.Want("a/1")
		r.york.Want("b/1", "bad")
	})
}

func TestLargeValuesAndConflictsAreUndoneOrListed(t *testing.T) {
	story(t, func(r *railway) {
		large := func(letter string) string { return strings.Repeat(letter, 300<<10) }
		crew, script := r.Client(r.york), r.script(r.york)
		r.put(crew, "photo/1", large("a"))
		r.put(crew, "photo/2", "one")
		_, err := script.Put(r.T.Context(), "photo/1", []byte(large("b")), "")
		r.Must(err)
		_, err = crew.Put(r.T.Context(), "photo/2", []byte{0xff}, "")
		r.Must(err)
		r.put(script, "photo/2", "merged")
		r.undo(r.york, client.UndoQuery{}, 1, `photo/2 was_conflict ["one" {"base64":"/w=="}]`)
		r.york.Want("photo/1", large("a"))
		r.york.Want("photo/2", "merged")
	})
}

func TestAnUndoLeavesASealedDocumentAndMakesNoSeal(t *testing.T) {
	story(t, func(r *railway) {
		text, _ := r.Token(token.Grant{Name: "script", Rights: []token.Right{token.Admin}})
		crew, script := r.Client(r.york), r.ClientWith(r.york, client.Options{Token: text})
		seal := func(by *client.Client, key string) {
			doc, err := by.GetDoc(r.T.Context(), key)
			r.Must(err)
			_, err = by.Seal(r.T.Context(), key, nil, doc.ETag)
			r.Must(err)
		}
		for _, key := range []string{"order/1", "order/2", "order/3"} {
			r.patch(crew, key, `{"tread":31}`)
		}
		r.patch(script, "order/1", `{"tread":0}`)
		seal(crew, "order/1")
		seal(crew, "order/2")
		doc, err := script.GetDoc(r.T.Context(), "order/2")
		r.Must(err)
		_, err = script.DeleteSealed(r.T.Context(), "order/2", doc.Context)
		r.Must(err)
		r.patch(script, "order/3", `{"tread":0}`)
		r.patch(script, "order/4", `{"tread":0}`)
		seal(script, "order/4")

		all, err := r.tryUndo(r.york, client.UndoQuery{})
		r.Must(err)
		var left []string
		for _, f := range all.Left {
			left = append(left, f.Key+" "+f.Reason)
		}
		if want := []string{"order/1 sealed", "order/2 bad_request", "order/4 sealed"}; !slices.Equal(slices.Compact(left), want) ||
			len(all.Ops) != 1 || all.Ops[0].Key != "order/3" {
			r.T.Errorf("it writes %+v, and leaves %+v", all.Ops, all.Left)
		}
	})
}

// A yard has a crew at each member and edge. Each writes a field of its own in every wagon, and adds to one counter.
// The script writes all those fields, so what the crews alone would have made is known.
type yard struct {
	*railway
	*rand.Rand
	crews, scripts []*client.Client
	last           map[[2]int]string // by wagon and crew; empty if it has removed its field
	totals         [yardWagons]int
	serial         int
}

const yardWagons = 3

func wagon(i int) string { return fmt.Sprint("wagon/", i) }

func (y *yard) crewWrites() {
	w, c := y.IntN(yardWagons), y.IntN(len(y.crews))
	y.serial++
	switch y.IntN(5) {
	case 0, 1:
		y.patch(y.crews[c], wagon(w), fmt.Sprintf(`{"n":{"$inc":%d}}`, y.serial))
		y.totals[w] += y.serial
	case 2:
		y.patch(y.crews[c], wagon(w), fmt.Sprintf(`{"c%d":null}`, c))
		y.last[[2]int{w, c}] = ""
	default:
		y.last[[2]int{w, c}] = fmt.Sprintf(`"crew %d"`, y.serial)
		y.patch(y.crews[c], wagon(w), fmt.Sprintf(`{"c%d":%s}`, c, y.last[[2]int{w, c}]))
	}
}

func (y *yard) scriptWrites() {
	patch := []string{`{"c%d":"script"}`, `{"c%d":null}`, `{"n":{"$inc":100000%d}}`, `{"junk":{"j%d":"script"}}`}[y.IntN(4)]
	y.patch(y.scripts[y.IntN(len(y.scripts))], wagon(y.IntN(yardWagons)), fmt.Sprintf(patch, y.IntN(len(y.crews))))
}

func (y *yard) strike() {
	e := y.Edges[y.IntN(len(y.Edges))]
	switch y.IntN(12) {
	case 0:
		y.Repartition(y.Members[y.IntN(len(y.Members))])
	case 1, 2:
		y.Heal()
	case 3:
		e.Reach()
	case 4, 5:
		e.Reach(y.Members...)
	case 6:
		e.Line.BreakNext(wire.PushPath, 0)
	case 7:
		y.Rounds(40) // after which a member that is cut off needs a state delta
	}
	y.Sleep(time.Duration(y.IntN(1<<y.IntN(12))) * time.Millisecond)
}

func (y *yard) mend() {
	y.Heal()
	for _, e := range y.Edges { // first, since members can be compared only while nothing is being written
		e.Reach(y.Members...)
		e.Settle()
	}
	y.Converge()
	y.Rounds(3)
	y.Await("the gaps to be filled", 200, func() bool { return !y.hq.Says("archive_gaps") })
}

// remake has a new edge's home enter a write that nobody hears of, and another member enter it again.
// That is the script's if first is zero, and otherwise a crew's.
func (y *yard) remake(first uint64) {
	y.mend()
	wharf := y.AddEdge("wharf", []string{"wagon/"}, y.york, y.leeds)
	y.patch(wharf.Client(), wagon(2), `{"n":{"$inc":1}}`)
	y.mend()
	y.Partition(y.york)
	writes := []func(){
		func() {
			y.patch(wharf.ClientWith(y.options("script", "wharf")), wagon(0), `{"n":{"$inc":7000000},"c2":"script"}`)
		},
		func() { y.patch(wharf.Client(), wagon(1), `{"n":{"$inc":3}}`) },
	}
	y.totals[1], y.totals[2] = y.totals[1]+3, y.totals[2]+1
	y.Sleep(100 * time.Millisecond) // to between two of its parent's commits
	wharf.Line.BreakNext(wire.PushPath, 0)
	before := y.york.Node().Replica().Applied()
	for writes[first](); y.york.Node().Replica().Applied() == before; {
		y.Sleep(100 * time.Microsecond)
	}
	wharf.Reach()
	writes[1-first]()
	wharf.MoveTo(y.leeds)
	y.Await("a remaking", 300, func() bool {
		notes := y.leeds.Node().Replica().Store().SoundRecords(remaking.NotePrefix)
		defer notes.Close()
		return notes.Valid() && strings.HasPrefix(notes.Key(), remaking.NotePrefix)
	})
	y.mend()
}

func (y *yard) judge(left []client.LeftField) (listed int) {
	for w := range yardWagons {
		doc, err := y.Client(y.leeds).GetDoc(y.T.Context(), wagon(w))
		y.Must(err)
		var fields map[string]json.RawMessage
		y.Must(json.Unmarshal(doc.Doc, &fields))
		want := map[string]string{"junk": "", "n": fmt.Sprint(y.totals[w])}
		for c := range y.crews {
			want[fmt.Sprint("c", c)] = y.last[[2]int{w, c}]
		}
		for _, c := range doc.Conflicts {
			fields[c.Path[1:]] = json.RawMessage("a conflict")
		}
		for name, value := range want {
			isOld := func(old json.RawMessage) bool { return string(old) == value }
			lists := func(f client.LeftField) bool {
				return f.Key == doc.Key && f.Path == "/"+name && f.Reason == "order_unknown" && slices.ContainsFunc(f.Old, isOld)
			}
			if slices.ContainsFunc(left, lists) {
				listed++
			} else if string(fields[name]) != value {
				y.T.Fatalf("%s is %s with %+v, and its %s should be %s; left: %+v", doc.Key, doc.Doc, doc.Conflicts, name, value, left)
			}
		}
	}
	return listed
}

func TestTheCrewsOfMembersAndEdgesKeepTheirEditsThroughCutsAndRemakings(t *testing.T) {
	seeds := max(*seedsFlag/125, 1)
	if testing.Short() {
		seeds = 1
	}
	for seed := *firstFlag; seed < *firstFlag+seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			story(t, func(r *railway) {
				y := &yard{railway: r, Rand: rand.New(rand.NewPCG(seed, 2)), last: map[[2]int]string{}}
				for i, name := range []string{"quarry", "siding"} {
					e := r.AddEdge(name, []string{"wagon/"}, r.Members[1+i], r.Members[2+i])
					y.crews, y.scripts = append(y.crews, e.Client()), append(y.scripts, e.ClientWith(r.options("script", name)))
				}
				y.crews, y.scripts = append(y.crews, r.Client(r.hq), r.Client(r.leeds)), append(y.scripts, r.script(r.york))
				for w := range yardWagons {
					r.patch(r.Client(r.hq), wagon(w), `{"id":1,"n":0}`)
				}
				y.mend()
				for step := range 60 {
					if y.crewWrites(); step > 20 && step < 50 {
						y.scriptWrites()
					}
					y.strike()
				}
				y.remake(seed % 2)
				all, err := r.tryUndo(r.leeds, client.UndoQuery{PageSize: 1 + y.IntN(20)})
				if r.Must(err); all.Edits != 30 {
					r.T.Errorf("it counts %d edits of the script's 30", all.Edits)
				}
				r.T.Log(y.judge(all.Left), "fields are left for their order")
				r.Converge()
				if again, err := r.tryUndo(r.hq, client.UndoQuery{}); err != nil || len(again.Ops) > 0 {
					r.T.Errorf("a second run writes %+v: %v", again.Ops, err)
				}
			})
		})
	}
}
