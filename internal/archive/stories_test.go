package archive_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
	"depotledger.example/depot/internal/storage/disk"
)

// A railway is five members, of which hq1 and hq2 are archives of every key.
type railway struct {
	*edges.World
	hq1, hq2, york, leeds *sim.Member
	// made has the values that have been put, each of which is put once.
	made []string
}

func story(t *testing.T, config sim.Config, tell func(*railway)) {
	t.Helper()
	t.Parallel()
	config.Members = 5
	edges.Run(t, config, func(w *edges.World) {
		r := &railway{World: w, hq1: w.Members[0], hq2: w.Members[1], york: w.Members[2], leeds: w.Members[3]}
		w.Converge()
		r.declare(client.Archives{Members: []string{r.hq1.Name, r.hq2.Name}})
		tell(r)
	})
}

// impatient members soon stop waiting for one that is away. They then trim their logs, and it needs a full resync.
var impatient = sim.Config{Retention: 30 * time.Second}

func (r *railway) adminToken() string {
	text, _ := r.Token(token.Grant{Name: "admin", Rights: []token.Right{token.Admin}})
	return text
}

func texts(values []json.RawMessage) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, value := range values {
			yield(string(value))
		}
	}
}

// expire cuts some members off until the others have given up on them, and have trimmed what they wrote meanwhile.
func (r *railway) expire(meanwhile func(), away ...*sim.Member) {
	r.Partition(away...)
	meanwhile()
	r.Await("the edits to be stable", 200, func() bool { return r.york.Watermark().CoversAll(r.york.Clock()) })
	r.Rounds(70)
}

func (r *railway) writeAtBoth() {
	r.overwrite(r.york, 60)
	r.overwrite(r.leeds, 60)
}

func (r *railway) wantStateDelta(m *sim.Member) {
	r.T.Helper()
	if r.Converge(); !m.EverExpired() {
		r.T.Fatalf("%s did not need a full resync", m)
	}
}

func holdsOwnEdits(m *sim.Member) bool { return m.Node().Replica().Log().Size() > 12<<10 }

func (r *railway) declare(archives client.Archives) {
	r.T.Helper()
	set, err := r.Client(r.york).SetArchives(r.T.Context(), archives)
	r.Must(err)
	for _, s := range set.Statuses {
		if s.State != "keeping" {
			r.T.Fatalf("just after the declaration, an archive is %+v", s)
		}
	}
	r.Sleep(5 * time.Millisecond)
}

// overwrite replaces one of a few keys so many times, with values of about 300 bytes.
func (r *railway) overwrite(m *sim.Member, times int) {
	for range times {
		key, noise := fmt.Sprint("wagon/", m.Name, "/", len(r.made)%3), rand.New(rand.NewPCG(uint64(len(r.made)), 0))
		value := fmt.Sprint(len(r.made), ":")
		for len(value) < 300 {
			value += fmt.Sprintf("%x", noise.Uint64())
		}
		m.Put(key, value, m.Get(key).Context)
		r.made = append(r.made, value)
	}
}

func (r *railway) history(at *sim.Member, q client.HistoryQuery) (edits []client.PastEdit, c client.Coverage) {
	r.T.Helper()
	for page, err := range r.Client(at).History(r.T.Context(), q) {
		r.Must(err)
		edits, c = append(edits, page.Edits...), page.Coverage
	}
	return edits, c
}

// alone returns what one archive has by itself, which the other would otherwise answer for.
func (r *railway) alone(archive *sim.Member) (values []string, c client.Coverage) {
	r.T.Helper()
	r.Partition(archive)
	defer r.Heal()
	r.Rounds(10)
	edits, c := r.history(archive, client.HistoryQuery{PageSize: 700})
	for _, e := range edits {
		values = append(values, string(e.Value()))
	}
	return slices.Sorted(slices.Values(values)), c
}

func (r *railway) awaitWhole(archives ...*sim.Member) {
	r.T.Helper()
	for _, archive := range archives {
		r.Converge()
		r.Rounds(3)
		r.Await("the gaps to be filled", 100, func() bool { return !archive.Says("archive_gaps") })
	}
}

// wantAll checks that each archive has every edit once.
func (r *railway) wantAll(archives ...*sim.Member) {
	r.T.Helper()
	for _, archive := range archives {
		r.awaitWhole(archive)
		if got, c := r.alone(archive); !slices.Equal(got, slices.Sorted(slices.Values(r.made))) || len(c.Gaps) > 0 {
			r.T.Fatalf("%s has %d edits of %d, and %+v", archive, len(got), len(r.made), c)
		}
	}
}

func (r *railway) wantDocAt(at *sim.Member, key string, then time.Time, want string) {
	r.T.Helper()
	doc, err := r.Client(at).GetDocAt(r.T.Context(), key, then)
	if r.Must(err); string(doc.Doc) != want || doc.Context != "" {
		r.T.Fatalf("%s was %s at %v; want %s", key, doc.Doc, then, want)
	}
}

// moment returns a time that is after all the edits so far, and before any later one.
func (r *railway) moment() time.Time {
	r.Sleep(50 * time.Millisecond)
	defer r.Sleep(50 * time.Millisecond)
	return time.Now()
}

func (r *railway) patch(m *sim.Member, key, patch string) { m.Patch(key, patch, m.Doc(key).Context) }

func TestAnyMemberSaysWhatARecordWasAndWhatEachEditChanged(t *testing.T) {
	story(t, sim.Config{}, func(r *railway) {
		before := r.moment()
		r.patch(r.york, "wheelset/1", `{"tread":31,"turns":{"$inc":1}}`)
		measured := r.moment()
		r.Partition(r.leeds)
		r.patch(r.york, "wheelset/1", `{"tread":30}`)
		turned := r.moment()
		r.patch(r.leeds, "wheelset/1", `{"tread":22,"turns":{"$inc":1}}`)
		r.Rounds(30)
		if _, c := r.history(r.york,
			client.HistoryQuery{Key: "wheelset/1"}); !slices.Equal(c.Awaited, []string{r.leeds.Name}) {
			r.T.Errorf("while Leeds is cut off, the answer awaits %q", c.Awaited)
		}
		noRetry := client.Options{NoRetry: true, Token: r.adminToken()}
		if _, err := r.ClientWith(r.leeds, noRetry).GetDocAt(r.T.Context(),
			"wheelset/1", measured); !errors.Is(err, client.ErrArchiveUnreachable) {
			r.T.Errorf("a member with no link answers %v", err)
		}
		r.Heal()
		r.Converge()
		r.Rounds(10) // for its reports to count again
		r.patch(r.leeds, "wheelset/1", `{"tread":29}`)

		edits, c := r.history(r.leeds, client.HistoryQuery{Key: "wheelset/1", Diffs: true, PageSize: 3})
		var told []string
		for _, e := range edits {
			line := fmt.Sprint(e.Member, " replaces ", len(e.Replaces))
			for _, d := range e.Diff {
				line += fmt.Sprintf("; %s %s %s", d.Path, slices.Sorted(texts(d.Before)), slices.Sorted(texts(d.After)))
			}
			told = append(told, line)
		}
		if want := []string{
			"d replaces 2; /tread [22 30] [29]", "d replaces 1; /tread [30] [22 30]; /turns [1] [2]",
			"c replaces 1; /tread [31] [30]", "c replaces 0; /tread [] [31]; /turns [] [1]",
		}; !slices.Equal(told, want) || !c.Complete() {
			r.T.Errorf("the history is\n%s\nwith %+v", strings.Join(told, "\n"), c)
		}
		for _, m := range r.Members {
			r.wantDocAt(m, "wheelset/1", before, "null")
			r.wantDocAt(m, "wheelset/1", measured, `{"tread":31,"turns":1}`)
			r.wantDocAt(m, "wheelset/1", turned, `{"tread":30,"turns":1}`)
		}
		if _, err := r.Client(r.york).GetDocAt(r.T.Context(),
			"wheelset/1", before.Add(-time.Hour)); !errors.Is(err, client.ErrHistoryGone) {
			r.T.Errorf("before the beginning: %v", err)
		}
	})
}

func TestEditsThatCameAsAStateDeltaAreFetchedFromTheirAuthors(t *testing.T) {
	story(t, impatient, func(r *railway) {
		r.expire(func() {
			r.writeAtBoth()
			r.leeds.PowerCut() // which forgets its receipts, and ends an origin
			r.leeds.Start()
			r.writeAtBoth()
		}, r.hq1, r.hq2)
		if !holdsOwnEdits(r.york) {
			r.T.Fatal("York has dropped edits that no archive has")
		}
		r.Heal()
		r.wantStateDelta(r.hq1)
		r.wantAll(r.hq1, r.hq2)
		r.Await("the authors to let go", 200, func() bool { return !holdsOwnEdits(r.york) && !holdsOwnEdits(r.leeds) })
	})
}

func TestAnArchiveThatWasAwayFillsFromTheOtherIfTheAuthorHasLostItsDisk(t *testing.T) {
	story(t, impatient, func(r *railway) {
		r.expire(r.writeAtBoth, r.hq1)
		r.york.Wipe()
		r.Heal()
		r.york.Start()
		r.wantStateDelta(r.hq1)
		r.wantAll(r.hq1)
	})
}

func TestEditsThatNoDiskHasAreNamedAsAGapInEveryAnswerThatTheyMayAffect(t *testing.T) {
	story(t, impatient, func(r *railway) {
		early := r.moment()
		r.patch(r.york, "wheelset/1", `{"tread":31}`)
		r.Converge()
		r.expire(func() { r.patch(r.york, "wheelset/1", `{"tread":30}`); r.overwrite(r.york, 9) }, r.hq1, r.hq2)
		r.york.Wipe()
		r.Heal()
		r.york.Start()
		r.Converge()
		r.Rounds(30)
		edits, c := r.history(r.leeds, client.HistoryQuery{Key: "wheelset/1"})
		if len(edits) != 1 || len(c.Gaps) != 1 || c.Gaps[0].Member != r.york.Name || c.Gaps[0].Edits < 10 ||
			!c.Gaps[0].Since.Equal(edits[0].Time) {
			r.T.Fatalf("the history has %d edits, and %+v", len(edits), c)
		} else if !r.hq1.Says("archive_gaps") {
			r.T.Error("the status hides the gap")
		}
		if doc, err := r.Client(r.leeds).GetDocAt(r.T.Context(), "wheelset/1", time.Now()); err != nil ||
			len(doc.Gaps) != 1 {
			r.T.Errorf("a read after the gap names %v: %v", doc.Gaps, err)
		}
		if doc, err := r.Client(r.leeds).GetDocAt(r.T.Context(), "wheelset/1", early); err != nil ||
			len(doc.Gaps) != 0 {
			r.T.Errorf("a read before the gap names %v: %v", doc.Gaps, err)
		}
	})
}

func TestEachArchiveInTurnLosesItsDiskAndCopiesAllThatTheOtherHas(t *testing.T) {
	story(t, sim.Config{}, func(r *railway) {
		// So short a time gives it several bases.
		r.declare(client.Archives{Members: []string{r.hq1.Name, r.hq2.Name}, Keep: "10m"})
		var moments []time.Time
		for i, lost := range []*sim.Member{nil, r.hq1, r.hq2} {
			r.writeAtBoth()
			r.patch(r.york, "wheelset/1", fmt.Sprintf(`{"tread":%d}`, i))
			moments = append(moments, r.moment())
			if r.Rounds(130); lost != nil {
				r.Await("the authors to let go", 100, func() bool { return !holdsOwnEdits(r.york) })
				lost.Wipe()
				lost.Start()
				r.Converge()
				r.wantDocAt(lost, "wheelset/1", moments[0], `{"tread":0}`) // from the other, if need be
				r.Rounds(20)
			}
		}
		r.Partition(r.hq2)
		r.Rounds(10)
		for i, then := range moments {
			r.wantDocAt(r.hq2, "wheelset/1", then, fmt.Sprintf(`{"tread":%d}`, i))
		}
		r.Heal()
		r.made = append(r.made, `{"tread":0}`, `{"tread":1}`, `{"tread":2}`)
		r.wantAll(r.hq1, r.hq2)
	})
}

func TestAnArchiveLosesNothingToAPowerCutAtAnyStep(t *testing.T) {
	story(t, sim.Config{}, func(r *railway) {
		r.declare(client.Archives{Members: []string{r.hq1.Name}, Keep: "1h"})
		for n := 1; n <= 14; n++ {
			r.hq1.Disk.CutPowerAt(sim.Nth(n, func(op sim.Op) bool { return strings.Contains(op.Path, "/archive") }), 50)
			for r.hq1.Up() {
				r.overwrite(r.york, 3)
				r.Rounds(16)
			}
			r.hq1.Start()
			r.Converge()
		}
		r.wantAll(r.hq1)
	})
}

func TestADamagedFileIsNamedAsAGapAndFetchedAgain(t *testing.T) {
	for _, name := range []string{"edits-", "base-"} {
		for _, where := range []string{"a block", "the end"} {
			t.Run(name+where, func(t *testing.T) {
				story(t, sim.Config{}, func(r *railway) {
					r.patch(r.york, "wheelset/1", `{"tread":31}`)
					r.made = append(r.made, `{"tread":31}`)
					r.writeAtBoth()
					// A change of prefixes brings on a base that has records.
					r.declare(client.Archives{Members: []string{r.hq1.Name, r.hq2.Name}, Prefixes: []string{"w"}})
					then := r.moment()
					r.Await("the authors to let go", 200, func() bool { return !holdsOwnEdits(r.york) })
					r.Must(r.hq1.Stop())
					file := r.hq1.Disk.Files("/archive/" + name)[0]
					r.hq1.Disk.Flip(file.Path, map[string]int64{"a block": 100, "the end": file.Size - 12}[where])
					r.hq1.Start()
					if got, c := r.alone(r.hq1); len(got) < len(r.made) && len(c.Gaps) == 0 {
						r.T.Errorf("it has %d edits of %d, and names no gap", len(got), len(r.made))
					}
					r.wantDocAt(r.hq1, "wheelset/1", then, `{"tread":31}`)
					r.Rounds(30)
					r.wantAll(r.hq1)
					if left := r.hq1.Disk.Files(".damaged"); name == "edits-" && len(left) > 0 {
						r.T.Errorf("it keeps %v", left)
					}
				})
			})
		}
	}
}

func TestAnArchiveWithAFullDiskLeavesRoomForSavesAndCatchesUpLater(t *testing.T) {
	story(t, sim.Config{}, func(r *railway) {
		r.Must(disk.WriteFile(r.hq1.Disk.FS(), "/other", make([]byte, 32<<20)))
		for spare := int64(8 << 20); !r.hq1.Says("archive_stalled"); spare = spare * 9 / 10 {
			r.hq1.Disk.SetCapacity(r.hq1.Disk.Used() + spare)
			r.overwrite(r.york, 2)
			r.Rounds(35)
		}
		r.overwrite(r.hq1, 3)
		r.writeAtBoth()
		r.Rounds(100)
		r.hq1.Disk.Mend()
		r.Await("the archive to go on", 10, func() bool { return !r.hq1.Says("archive_stalled") })
		r.wantAll(r.hq1)
	})
}

func TestAWrongClockShowsNoEditBeforeOneThatItReplaced(t *testing.T) {
	for _, gap := range []bool{false, true} {
		t.Run(fmt.Sprint("fetched=", gap), func(t *testing.T) {
			story(t, impatient, func(r *railway) {
				r.york.SetWallClock(time.Hour)
				r.leeds.SetWallClock(-time.Hour)
				r.Rounds(5)
				write := func() {
					for i := range 6 {
						r.patch([]*sim.Member{r.york, r.leeds}[i%2], "wheelset/1",
							fmt.Sprintf(`{"tread":%d,"f%d":true}`, i, i))
						r.Rounds(2)
					}
				}
				if !gap {
					write()
				} else {
					r.expire(write, r.hq1, r.hq2)
					r.Heal()
					r.awaitWhole(r.hq1, r.hq2)
				}
				edits, _ := r.history(r.york, client.HistoryQuery{Key: "wheelset/1"})
				for i, e := range slices.Backward(edits) {
					if !strings.Contains(string(e.Value()), fmt.Sprint(`"tread":`, 5-i)) ||
						e.Time.After(time.Now()) || len(edits) != 6 {
						r.T.Errorf("edit %d of %d is %s, at %v", i, len(edits), e.Value(), e.Time)
					}
				}
			})
		})
	}
}

func TestOnlyThePrefixesAreKeptAndEachFromWhenItWasAdded(t *testing.T) {
	story(t, sim.Config{}, func(r *railway) {
		both := []string{r.hq1.Name, r.hq2.Name}
		r.Must(r.Client(r.york).DeleteArchives(r.T.Context()))
		if _, err := r.Client(r.york).GetAt(r.T.Context(),
			"wagon/1", time.Now()); !errors.Is(err, client.ErrNotArchived) {
			r.T.Errorf("with no archives: %v", err)
		}
		both[0], both[1] = r.york.Name, r.leeds.Name
		r.declare(client.Archives{Members: both, Prefixes: []string{"wagon/"}})
		r.patch(r.hq1, "staff/patel", `{"phone":"private-number"}`)
		r.patch(r.hq1, "wagon/1", `{"km":1}`)
		early := r.moment()
		r.Rounds(40)
		if _, err := r.Client(r.hq1).GetDocAt(r.T.Context(),
			"staff/patel", early); !errors.Is(err, client.ErrNotArchived) {
			r.T.Errorf("outside the prefixes: %v", err)
		}
		r.declare(client.Archives{Members: both, Prefixes: []string{"wagon/", "staff/"}})
		added := r.moment()
		r.patch(r.hq1, "staff/patel", `{"phone":"new"}`)
		r.wantDocAt(r.hq1, "staff/patel", added, `{"phone":"private-number"}`)
		r.wantDocAt(r.hq1, "wagon/1", early, `{"km":1}`)
		if _, err := r.Client(r.hq1).GetDocAt(r.T.Context(),
			"staff/patel", early); !errors.Is(err, client.ErrHistoryGone) {
			r.T.Errorf("before the prefix was added: %v", err)
		}
		if edits, c := r.history(r.hq1, client.HistoryQuery{Prefix: "staff/"}); len(edits) != 1 ||
			!c.Begins.After(early) || !c.Complete() {
			r.T.Errorf("the new prefix has %d edits, and %+v", len(edits), c)
		}
		r.declare(client.Archives{Members: both, Prefixes: []string{"wagon/"}})
		if edits, c := r.history(r.hq1, client.HistoryQuery{}); len(edits) != 2 ||
			!slices.Equal(c.Prefixes, []string{"wagon/"}) {
			r.T.Errorf("once a prefix is dropped, there are %d edits, and %+v", len(edits), c)
		}
		if !r.hq1.Says("archive_left") || r.york.Says("archive_left") || r.Members[4].Says("archive_left") {
			r.T.Error("the status must name the folders of former archives, and no others")
		}
	})
}

func TestOldEditsLeaveTheDiskAndLaterStatesStay(t *testing.T) {
	story(t, sim.Config{}, func(r *railway) {
		r.declare(client.Archives{Members: []string{r.hq1.Name, r.hq2.Name}, Keep: "2m"})
		r.patch(r.york, "wheelset/1", `{"tread":31}`)
		r.writeAtBoth()
		old := r.moment()
		r.Rounds(200)
		if edits, c := r.history(r.york, client.HistoryQuery{}); len(edits) > 0 ||
			time.Since(c.Begins) < 2*time.Minute || !c.Complete() {
			r.T.Errorf("it has %d edits, and %+v", len(edits), c)
		} else if left := r.hq1.Disk.Files("/archive/edits-"); len(left) > 0 && left[0].Size > 1<<10 {
			r.T.Errorf("it keeps %v", left)
		}
		r.wantDocAt(r.york, "wheelset/1", time.Now().Add(-119*time.Second), `{"tread":31}`)
		if _, err := r.Client(r.york).GetDocAt(r.T.Context(),
			"wheelset/1", old); !errors.Is(err, client.ErrHistoryGone) {
			r.T.Errorf("a time that has been trimmed: %v", err)
		}
	})
}

func TestAMemberLeavesOnlyOnceAnArchiveHasItsEdits(t *testing.T) {
	story(t, impatient, func(r *railway) {
		r.expire(r.writeAtBoth, r.hq1, r.hq2)
		removed := func() bool {
			done, err := r.leeds.Node().RemoveMember(r.T.Context(), r.york.Name, false)
			r.Must(err)
			return done
		}
		for range 40 {
			if r.Rounds(1); removed() {
				r.T.Fatal("York has left with edits that no archive has")
			}
		}
		r.Heal()
		r.Await("York to leave", 60, removed)
		r.york.PowerCut()
		r.Rounds(30)
		r.wantAll(r.hq1, r.hq2)
	})
}

func TestEditsThatTheClusterHasLostAreListedAsLostAndLeftOutOfThePast(t *testing.T) {
	story(t, sim.Config{}, func(r *railway) {
		r.patch(r.york, "wheelset/1", `{"tread":31}`)
		r.Converge()
		backups := map[*sim.Member][]byte{}
		for _, m := range r.Members {
			backups[m] = m.Backup()
		}
		r.patch(r.york, "wheelset/1", `{"tread":22}`)
		r.Rounds(40)
		for _, m := range r.Members {
			if m != r.hq1 {
				m.Restore(backups[m])
			}
		}
		r.hq1.PowerCut() // its archive stays, as it does beside any data folder that is replaced
		r.Must(disk.RemoveAll(r.hq1.Disk.FS(), sim.DataDir))
		r.Must(datadir.Restore(r.hq1.Disk.FS(), sim.DataDir, r.hq1.Options.Identity,
			bytes.NewReader(backups[r.hq1]), nil))
		r.hq1.Options.AcceptStaleData = true
		for _, m := range r.Members {
			m.Start()
		}
		r.Converge()
		r.Rounds(30)
		if edits, _ := r.history(r.hq1, client.HistoryQuery{Key: "wheelset/1"}); len(edits) != 2 ||
			!edits[0].Lost || edits[1].Lost {
			r.T.Errorf("the history is %+v", edits)
		}
		r.wantDocAt(r.hq1, "wheelset/1", time.Now(), `{"tread":31}`)
	})
}

func TestAnEdgesWriteThatIsMadeTwiceIsListedOnceAndNeverComesBack(t *testing.T) {
	story(t, sim.Config{}, func(r *railway) {
		quarry := r.AddEdge("quarry", []string{"wagon/"}, r.york, r.leeds)
		r.Partition(r.york)
		_, err := quarry.Client().Patch(r.T.Context(), "wagon/7",
			map[string]any{"fault": "brakes", "km": client.Inc(5)}, "")
		r.Must(err)
		r.Rounds(3)
		backup := r.york.Backup() // which has the first making
		quarry.Reach()
		r.york.SetAside()
		for _, m := range r.Members {
			r.Net.Reset(r.york, m)
		}
		r.Heal()
		r.Converge()
		quarry.Reach(r.york)
		r.Await("the write to be made again", 300, func() bool { return r.hq1.Doc("wagon/7").Exists() })
		r.patch(r.hq1, "wagon/7", `{"fault":null}`)
		check := func() {
			r.T.Helper()
			edits, _ := r.history(r.leeds, client.HistoryQuery{Key: "wagon/7"})
			i := slices.IndexFunc(edits, func(e client.PastEdit) bool { return e.Member == "quarry" })
			if len(edits) != 2 || i < 0 || edits[i].SavedAt == nil || edits[i].EnteredAs == "" {
				r.T.Fatalf("the history is %+v", edits)
			}
			r.wantDocAt(r.leeds, "wagon/7", r.moment(), `{"km":5}`)
		}
		check()
		r.york.Restore(backup)
		r.york.Start()
		r.Converge()
		r.Rounds(60)
		if _, c := r.history(r.leeds, client.HistoryQuery{Key: "wagon/7"}); len(c.Gaps) == 0 {
			check()
		}
		r.wantDocAt(r.leeds, "wagon/7", r.moment(), `{"km":5}`)
		if _, err := quarry.Client().GetDocAt(r.T.Context(),
			"wagon/7", time.Now()); !errors.Is(err, client.ErrMemberOnly) {
			r.T.Errorf("an edge answers %v", err)
		}
	})
}

func TestArchivesNeedLevel4(t *testing.T) {
	edges.Run(t, sim.Config{Members: 2, Level: format.Previous}, func(w *edges.World) {
		w.Converge()
		_, err := w.Client(w.Members[0]).SetArchives(w.T.Context(), client.Archives{Members: []string{"a"}})
		if !errors.Is(err, client.ErrUpgradeRequired) {
			w.T.Errorf("at level 3: %v", err)
		}
	})
}

func TestAnArchivesOwnWrongClockNeitherTrimsNorMisdatesTheHistory(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, wrong := range map[string]struct {
		skew time.Duration
		cut  bool
	}{"fast": {year, false}, "slow": {-time.Hour, false}, "fast with no link": {year, true}} {
		t.Run(name, func(t *testing.T) {
			story(t, sim.Config{}, func(r *railway) {
				r.declare(client.Archives{Members: []string{r.hq1.Name}, Keep: "8m"})
				r.patch(r.york, "wheelset/1", `{"tread":31}`)
				first := r.moment()
				r.Rounds(130) // for a second base
				r.Must(r.hq1.Stop())
				if r.hq1.SetWallClock(wrong.skew); wrong.cut {
					r.Partition(r.hq1)
				}
				r.hq1.Start()
				r.Rounds(10)
				before := r.moment()
				r.patch(r.york, "wheelset/1", `{"tread":30}`)
				r.Rounds(130)
				r.hq1.SetWallClock(0)
				r.Heal()
				r.Converge()
				r.wantDocAt(r.york, "wheelset/1", first, `{"tread":31}`)
				r.wantDocAt(r.york, "wheelset/1", before, `{"tread":31}`)
				r.wantDocAt(r.york, "wheelset/1", r.moment(), `{"tread":30}`)
			})
		})
	}
}
