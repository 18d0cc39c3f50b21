package erase_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/erase"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/history"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/selector"
)

func TestAnErasureClearsEveryPlaceAndKeepsTheRest(t *testing.T) {
	t.Parallel()
	play(t, sim.Config{Members: 3}, func(y yard) {
		a, b, c := y.Members[0], y.Members[1], y.Members[2]
		a.Patch("staff/early", `{"shifts":{"$inc":3}}`, causal.Context{})
		y.fill(a, "b", "c")
		y.Must(b.Node().Replica().Store().Flush(y.T.Context()))
		before := strings.Join(y.remains(b), " ")
		for _, place := range []string{"/store/", "/indexes/", "/files/", "/dictionaries/", "/archive/edits", "/archive/base"} {
			y.check(strings.Contains(before, place), "the search finds nothing in %s before the erasure: %s", place, before)
		}
		then := time.Now()
		y.Rounds(1)
		b.Put("staff/last", secret, causal.Context{}) // which has yet to reach c
		o := y.erase(c, staff)
		y.check(o.Records == 65 && len(o.Unheard) == 0, "the outcome is %+v", o)
		y.check(!y.report(c, staff).Done, "it is done at once")
		y.check(len(y.awaitDone(c, staff).Later) == 0, "some records are left")
		y.wantTheRest()

		a.Patch("staff/early", `{"name":"Jones","shifts":{"$inc":1}}`, a.Doc("staff/early").Context)
		y.Converge()
		c.WantDoc("staff/early", `{"name":"Jones","shifts":1}`)
		later := y.awaitDone(a, staff).Later
		y.check(slices.Equal(later, []string{"staff/early"}), "the later keys are %v", later)
		for _, m := range []*sim.Member{b, c} {
			archives, err := m.Node().Archives(replica.Session{})
			y.Must(err)
			for key, want := range map[string]string{"wagon/1": "Puffer", "staff/early": "Jones"} {
				past, err := archives.At(y.T.Context(), document.Prefix+key, time.Now())
				y.check(err == nil && strings.Contains(string(past.Past.Record), want), "the archive has lost %s: %v", key, err)
			}
			edits, err := archives.List(y.T.Context(), history.Query{Keys: keyset.Of("staff/"), Until: table.Never, Limit: 1000, Diffs: true}, 0)
			y.Must(err)
			listed := ""
			for _, e := range edits.Page.Edits {
				listed += fmt.Sprintf("%s %s\n", e.Value, e.Diff)
			}
			y.check(strings.Contains(listed, "Jones") && !strings.Contains(listed, secret), "its history is %s", listed)
			past, err := archives.At(y.T.Context(), "staff/exam/1", then)
			status, _ := archives.Status()
			y.check(err == nil && status.GapEdits == 0 && !strings.Contains(string(past.Past.Record), secret), "%v, %+v", err, status)
		}
	})
}

func TestEveryMemberPurgesThoughNobodyAsksAndThenRests(t *testing.T) {
	t.Parallel()
	play(t, sim.Config{Members: 2}, func(y yard) {
		a, b := y.Members[0], y.Members[1]
		y.fill(a, "b")
		y.check(len(a.Disk.Files(erase.FileName)) == 0, "there is a file before any erasure")
		y.erase(b, staff)
		y.Rounds(150)
		for _, m := range y.Members {
			y.check(len(y.remains(m)) == 0, "%s has it in %v", m.Name, y.remains(m))
			y.Must(m.Stop())
			m.Start()
		}
		retired := len(a.Node().Replica().Dictionaries().Retired())
		y.Rounds(150)
		y.check(b.Node().Replica().Purger().Passes() == 0 && len(a.Node().Replica().Dictionaries().Retired()) == retired,
			"a start has repeated the work")
		y.check(!y.report(a, staff).Done, "an answer has outlasted a start")
		y.awaitDone(a, staff)
	})
}

func TestAMemberThatWasNotHeardIsNeverClearUntilTheErasureIsRepeated(t *testing.T) {
	t.Parallel()
	play(t, sim.Config{Members: 3, Retention: 2 * time.Minute}, func(y yard) {
		a, b, c := y.Members[0], y.Members[1], y.Members[2]
		y.fill(a, "b")
		y.Partition(c)
		c.Put("staff/unseen", secret, causal.Context{})
		o := y.erase(a, staff)
		y.check(slices.Equal(o.Unheard, []string{"c"}), "the unheard are %v", o.Unheard)
		y.Await("the others to be clear, once it has expired", 400, func() bool {
			y.Rounds(4)
			r := y.report(b, staff)
			return r.Sites[0].State == erase.Clear && r.Sites[1].State == erase.Clear
		})
		y.Heal()
		y.Await("a state delta", 100, func() bool { return y.Level() })
		y.check(c.Node().Replica().Installs() > 0, "it has come back with no state delta")
		r := y.await(a, staff)
		y.check(!r.Done && says(r, "c", "member") && slices.Equal(r.Later, []string{"staff/unseen"}), "the report is %+v", r)
		y.erase(a, staff)
		y.check(len(y.awaitDone(b, staff).Later) == 0, "some records are left")
		y.wantTheRest()
	})
}

func TestARestoredMemberSaysSoAndPurgesAgain(t *testing.T) {
	t.Parallel()
	play(t, sim.Config{Members: 3}, func(y yard) {
		a, b, c := y.Members[0], y.Members[1], y.Members[2]
		y.fill(a, "b")
		backup, image := c.Backup(), b.Disk.Image()
		y.erase(a, staff)
		y.awaitDone(a, staff)
		c.PowerCut()
		c.Restore(backup)
		c.Start()
		b.PowerCut()
		b.RollBack(image)
		b.Start()
		y.check(len(y.remains(b)) > 0 && len(y.remains(c)) > 0, "the old disks do not have it")
		y.check(len(y.awaitDone(a, staff).Later) == 0, "some records have come back")
		y.wantTheRest()
	})
}

func TestAnArchiveErasesEditsThatEveryMemberHasLost(t *testing.T) {
	t.Parallel()
	play(t, sim.Config{Members: 1}, func(y yard) {
		a := y.Members[0]
		_, err := a.Node().DeclareArchives(y.T.Context(), replica.Session{}, []string{"a"}, keyset.Of(""), 24*time.Hour, "admin")
		y.Must(err)
		y.Rounds(5)
		backup := a.Backup()
		a.Put("staff/1", secret, causal.Context{})
		y.Rounds(400)
		a.PowerCut()
		files := map[string][]byte{}
		for _, f := range a.Disk.Files("/archive/") {
			files[f.Path], _ = disk.ReadFile(a.Disk.FS(), f.Path)
		}
		a.Restore(backup)
		y.Must(disk.MakeDir(a.Disk.FS(), "/archive"))
		for path, data := range files {
			y.Must(disk.WriteFile(a.Disk.FS(), path, data))
		}
		a.Options.AcceptStaleData = true
		a.Start()
		y.check(len(y.remains(a)) > 0, "the archive does not have it")
		y.check(y.erase(a, staff).Records == 0, "the member has it")
		y.check(says(y.report(a, staff), "a", "archive"), "the archive is not named")
		y.Rounds(100) // it does not settle, since such a disk waits for members that it may have forgotten
		y.check(len(y.remains(a)) == 0, "it is in %v", y.remains(a))
	})
}

func TestAnIndexIsPurgedWhileAQueryHoldsItsPast(t *testing.T) {
	t.Parallel()
	play(t, sim.Config{Members: 2}, func(y yard) {
		a := y.Members[0]
		y.fill(a)
		where, err := selector.Parse([]byte(`{"/name":{"$gt":"A"}}`))
		y.Must(err)
		page, _, err := a.Node().Query(y.T.Context(), replica.Session{}, index.Query{Index: "names", Where: where, Limit: 1})
		y.check(err == nil && page.Next != nil, "the query has no next page: %v", err)
		y.erase(a, staff)
		y.awaitDone(a, staff)
	})
}

func TestAnArchiveCountsALaterIncrementAsTheRecordDoes(t *testing.T) {
	t.Parallel()
	play(t, sim.Config{Members: 1}, func(y yard) {
		a := y.Members[0]
		_, err := a.Node().DeclareArchives(y.T.Context(), replica.Session{}, []string{"a"}, keyset.Of(""), 24*time.Hour, "admin")
		y.Must(err)
		y.Rounds(5)
		resets := map[string]string{"staff/1": `{"n":null}`, "staff/2": `{"n":10}`, "staff/3": `{"m":1}`}
		for key, reset := range resets {
			a.Patch(key, reset, a.Patch(key, `{"n":{"$inc":5},"name":"`+secret+`"}`, causal.Context{}))
		}
		y.erase(a, staff)
		y.awaitDone(a, staff)
		archives, err := a.Node().Archives(replica.Session{})
		y.Must(err)
		shows := func(key, want string) {
			y.Rounds(2)
			past, err := archives.At(y.T.Context(), document.Prefix+key, time.Now())
			y.Must(err)
			change, err := new(causal.Parser).Change(past.Past.Record)
			y.Must(err)
			var merger table.Merger
			merger.Add(change)
			item, err := kv.DetachedItem(y.T.Context(), document.Prefix+key, merger.Record())
			y.check(err == nil && string(item.Document.JSON) == want, "%s is %s at the archive: %v", key, item.Document.JSON, err)
		}
		for key := range resets {
			shows(key, "")
			a.Patch(key, `{"n":{"$inc":1}}`, a.Doc(key).Context)
			a.WantDoc(key, `{"n":1}`)
			shows(key, `{"n":1}`)
		}
	})
}

func TestWhatNoErasureReachesIsNamed(t *testing.T) {
	t.Parallel()
	play(t, sim.Config{Members: 3}, func(y yard) {
		a, c := y.Members[0], y.Members[2]
		y.fill(a, "b")
		_, err := a.Node().DeclareArchives(y.T.Context(), replica.Session{}, nil, nil, 0, "admin")
		y.Must(err)
		c.Bring(c.SetAside())
		y.Must(a.Node().Parent().Report(&token.Grant{ID: "1", Name: "office"}, wire.Report{}))
		y.Await("the refill", 60, func() bool { return y.Level() })
		y.erase(a, staff)
		y.Sleep(10 * time.Minute) // for which a parent keeps its log
		r := y.await(a, staff)
		y.check(!r.Done && r.Sites[0].State == erase.Clear && says(r, "b", "archive") && says(r, "c", "folder") &&
			says(r, "office", "edge"), "the report is %+v", r.Sites)
	})
}

func TestALogThatIsKeptForTheFeedIsNamedUntilItGoes(t *testing.T) {
	t.Parallel()
	play(t, sim.Config{Members: 2, KeepChanges: 5 * time.Minute}, func(y yard) {
		a, scope := y.Members[0], erase.Scope{Key: "staff/1"}
		a.Put("staff/1", secret, causal.Context{})
		a.Put("staff/10", "stays", causal.Context{})
		y.erase(a, scope)
		y.Rounds(100)
		y.check(says(y.report(a, scope), "b", "log"), "the log is not named")
		y.awaitDone(a, scope)
		a.Want("staff/10", "stays")
	})
}

func TestARepairedMemberPurgesAgainBeforeItSaysThatItIsClear(t *testing.T) {
	t.Parallel()
	play(t, sim.Config{Members: 2}, func(y yard) {
		a, b := y.Members[0], y.Members[1]
		y.fill(a)
		y.erase(a, staff)
		y.awaitDone(a, staff)
		passes := b.Node().Replica().Purger().Passes()
		tables := b.Disk.Files("/store/0")
		b.Disk.Flip(tables[0].Path, tables[0].Size/2)
		b.Node().Scrub()
		y.Await("the damage to be found", 60, func() bool { return b.Node().Replica().Engine.Damage().Found() > 0 })
		y.check(!y.report(a, staff).Done, "an answer has outlasted a repair")
		y.awaitDone(a, staff)
		y.check(b.Node().Replica().Purger().Passes() > passes, "it has not purged again")
		y.wantTheRest()
	})
}

func TestAPowerCutInASweepLeavesNothingBehindAClearAnswer(t *testing.T) {
	t.Parallel()
	for _, op := range [][2]string{{"remove", "/archive/"}, {"rename", "/archive/"}, {"remove", "/files/"}, {"remove", "/indexes/"}, {"remove", "/store/"}} {
		play(t, sim.Config{Members: 2}, func(y yard) {
			a, b := y.Members[0], y.Members[1]
			y.fill(a, "b")
			b.Disk.CutPowerAt(sim.On(op[0], op[1]), 50)
			y.erase(a, staff)
			y.Await(fmt.Sprint("a cut at ", op), 100, func() bool { return !b.Up() })
			b.Start()
			y.awaitDone(a, staff)
			b.PowerCut() // which must bring nothing back
			b.Start()
			y.check(len(y.remains(b)) == 0, "after a cut at %v it is in %v", op, y.remains(b))
			y.wantTheRest()
		})
	}
}

func TestALargePrefixIsErasedOnlyIfItIsNoLargerThanExpected(t *testing.T) {
	t.Parallel()
	play(t, sim.Config{Members: 2}, func(y yard) {
		a, b := y.Members[0], y.Members[1]
		for i := range 700 {
			b.Put(fmt.Sprint("staff/", i), secret, causal.Context{})
		}
		_, err := y.service(a).Erase(y.T.Context(), erase.Request{Scope: staff, AtMost: 699})
		y.check(errors.Is(err, erase.ErrTooMany) && len(a.Items()) == 700, "%v, and %d records are left", err, len(a.Items()))
		_, err = y.service(a).Report(y.T.Context(), staff)
		y.check(errors.Is(err, erase.ErrNoErasure), "the error is %v", err)
		y.check(y.erase(a, staff).Records == 700 && len(a.Items()) == 0, "some records are left")
		y.Converge()
		y.awaitDone(b, staff)
	})
}

func TestAnErasureIsRefusedBelowLevel4(t *testing.T) {
	t.Parallel()
	play(t, sim.Config{Members: 1, Level: format.Previous}, func(y yard) {
		_, err := y.Members[0].Node().Erasures(replica.Session{})
		y.check(errors.Is(err, format.ErrUpgradeRequired), "the error is %v", err)
	})
}

// Each report is judged by a search of the disks that it calls clear.
func TestNoSiteIsCalledClearWhileItHasTheBytes(t *testing.T) {
	t.Parallel()
	seeds := uint64(8)
	if testing.Short() {
		seeds = 2
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			play(t, sim.Config{Members: 3}, func(y yard) { playFaults(y, rand.New(rand.NewPCG(seed, 1))) })
		})
	}
}

func playFaults(y yard, draw *rand.Rand) {
	a, last := y.Members[0], 0
	y.fill(y.Members[draw.IntN(3)], "b", "c")
	backup := y.Members[2].Backup()
	y.erase(a, staff)
	y.Converge()
	for step := range 25 {
		switch m := y.Members[draw.IntN(3)]; draw.IntN(10) {
		case 0:
			y.Repartition(m)
		case 1, 2:
			y.Heal()
		case 3:
			m.PowerCutKeeping(draw.IntN(3) * 50)
			m.Start()
		case 4:
			if c := y.Members[2]; step-last > 10 {
				c.PowerCut()
				c.Restore(backup)
				c.Start()
				last = step
			}
		case 5:
			if m.Node().Ready() {
				m.Put(fmt.Sprint("wagon/more/", step), prose(step), causal.Context{})
			}
		}
		if y.Rounds(1 + draw.IntN(8)); a.Node().Ready() {
			y.report(a, staff)
		}
	}
	y.Heal()
	y.check(len(y.awaitDone(a, staff).Later) == 0, "some records have come back")
	y.wantTheRest()
}
