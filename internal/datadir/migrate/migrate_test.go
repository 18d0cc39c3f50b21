package migrate_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/datadir/migrate"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/lab/fixture"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/vfs"
)

// whole are the fixtures all of whose members can be migrated.
var whole = []string{
	"1.0-stopped", "1.0-killed", "1.0-fold", "1.1-format-1", "1.1-finalized",
	"1.1-stopped", "1.1-killed", "1.1-copy", "1.1-rename",
	"2.0-stopped", "2.0-killed", "3.0-stopped", "3.0-killed", "4.0-stopped", "4.0-killed",
}

func eachWhole(t *testing.T, test func(t *testing.T, name string)) {
	for _, name := range whole {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, name)
		})
	}
}

func TestAMigratedMemberAnswersAloneAsTheOldProgramDid(t *testing.T) {
	eachWhole(t, func(t *testing.T, name string) {
		_, members := unpack(t, name)
		for _, m := range members {
			for range 2 { // the second start finds it migrated
				m.start()
				m.shows(m.old.Own)
				m.stop()
			}
		}
	})
}

func TestMigratedMembersAgreeAsTheOldProgramDid(t *testing.T) {
	eachWhole(t, func(t *testing.T, name string) {
		_, members := unpack(t, name)
		for _, m := range members {
			m.start()
		}
		converge(t, members...)
		for _, m := range members {
			m.shows(m.old.Agreed)
			await(t, m.name+" has nothing unsent or unstable", func() bool {
				s := m.node.Status()
				return s.UnsentEdits == 0 && s.Tombstones == 0
			})
			m.shows(m.old.Agreed)
		}
	})
}

func TestABackupIsRestoredWithWhatItHeld(t *testing.T) {
	eachWhole(t, func(t *testing.T, name string) {
		f, members := unpack(t, name)
		for _, m := range members {
			m.disk = disktest.New()
			must(t, datadir.Restore(m.disk, dataDir, m.id, bytes.NewReader(read(t, f.Backup(m.name))), nil))
			m.start()
			if m.node.AwaitGreeting(); m.node.Ready() {
				t.Errorf("%s answers from a backup before it has heard from the others", m.name)
			}
			m.stop()
			must(t, m.tryStart(true))
			m.shows(m.old.Own)
			m.stop()
		}
	})
}

func TestARestoredBackupCatchesUpWithMigratedMembers(t *testing.T) {
	eachWhole(t, func(t *testing.T, name string) {
		f, members := unpack(t, name)
		crewe := members[2]
		crewe.disk = disktest.New()
		must(t, datadir.Restore(crewe.disk, dataDir, crewe.id, bytes.NewReader(read(t, f.Backup(crewe.name))), nil))
		for _, m := range members {
			m.start()
		}
		converge(t, members...)
		crewe.shows(crewe.old.Agreed)
	})
}

func (m *member) options() migrate.Options {
	return migrate.Options{FS: m.disk, Dir: dataDir, Member: m.id.Self().ID, CheckOwner: func(causal.Origin) error { return nil }}
}

// oldData returns the files of a folder that hold edits.
func oldData(t *testing.T, files vfs.FS, dir string) map[string]string {
	all := contents(t, files, dir)
	maps.DeleteFunc(all, func(path, _ string) bool {
		top, _, _ := strings.Cut(path, "/")
		return !slices.Contains([]string{"store", "log", "dictionaries", "salvage-0000"}, top)
	})
	return all
}

func TestAPowerCutAtAnyPointLeavesTheOldFolderOrTheNew(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a member after each of some thousand cuts")
	}
	for _, name := range []string{"1.0-killed", "1.1-copy"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, members := unpack(t, name)
			m := members[0]
			before := oldData(t, m.disk, dataDir)
			cuts := m.disk.CutEverywhere(new(atomic.Uint64), func() {
				_, err := migrate.Folder(t.Context(), m.options())
				must(t, err)
			})
			marked := 0
			for _, cut := range cuts {
				m.disk = cut.Disk
				if found, _ := migrate.FormatOf(m.disk, dataDir); found == format.Previous {
					marked++
				} else if !maps.Equal(oldData(t, m.disk, dataDir), before) {
					t.Fatalf("after a cut before %v, the old program could open the folder, and its data has changed", cut.Before)
				}
				m.start()
				m.shows(m.old.Own)
				m.stop()
				if !maps.Equal(oldData(t, m.disk, filepath.Join(dataDir, migrate.OldDir)), before) || t.Failed() {
					t.Fatalf("after a cut before %v, the answers or the old folder have changed", cut.Before)
				}
			}
			if t.Logf("%d cuts, %d of them after the marker", len(cuts), marked); marked == 0 || marked == len(cuts) {
				t.Error("the cuts were all on one side of the marker")
			}
		})
	}
}

func TestAPowerCutInARestoreLeavesAnEmptyDiskOrTheBackup(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a member after each of some hundred cuts")
	}
	f, members := unpack(t, "1.1-killed")
	m, backup := members[0], read(t, f.Backup("york"))
	m.disk = disktest.New()
	for _, cut := range m.disk.CutEverywhere(new(atomic.Uint64), func() { must(t, datadir.Restore(m.disk, dataDir, m.id, bytes.NewReader(backup), nil)) }) {
		m.disk = cut.Disk
		must(t, m.tryStart(true))
		if page := m.call("GET", "/v1/kv?limit=1", "").Body.String(); strings.Contains(page, "siblings") {
			m.shows(m.old.Own)
		}
		if m.stop(); t.Failed() || disk.Exists(m.disk, filepath.Join(dataDir, "incoming")) {
			t.Fatalf("after a cut before %v, the member has part of the backup", cut.Before)
		}
	}
}

// refused checks that a check and a start both refuse the member's folder, for a reason and with a next step, and change nothing.
func (m *member) refused(reason, step string) {
	m.t.Helper()
	before := contents(m.t, m.disk, dataDir)
	_, checked := migrate.Check(m.t.Context(), m.disk, dataDir, nil)
	for _, err := range []error{checked, m.tryStart(false)} {
		if err == nil || !strings.Contains(err.Error(), reason) || !strings.Contains(err.Error(), step) {
			m.t.Errorf("%s: got %v, want a refusal for %q that says to %q", m.name, err, reason, step)
		}
	}
	if m.stop(); !maps.Equal(contents(m.t, m.disk, dataDir), before) {
		m.t.Errorf("%s's folder was changed", m.name)
	}
}

func TestAnEventThatIsNotStableIsRefused(t *testing.T) {
	for name, reason := range map[string]string{"1.1-copy-unstable": "recovery of edits", "1.1-rename-unstable": "renaming"} {
		f, members := unpack(t, name)
		for _, m := range members[:2] {
			m.refused(reason, "until every member has caught up")
			err := datadir.Restore(disktest.New(), dataDir, m.id, bytes.NewReader(read(t, f.Backup(m.name))), nil)
			if err == nil || !strings.Contains(err.Error(), "later backup") {
				t.Errorf("restoring %s's backup of %s: got %v, want a refusal", m.name, name, err)
			}
		}
		crewe := members[2] // which knows nothing of it
		crewe.start()
		crewe.shows(crewe.old.Own)
	}
}

func TestAFoldThatIsNotKnownToBeStableIsRefused(t *testing.T) {
	_, members := unpack(t, "1.0-fold-unstable")
	for _, m := range members {
		m.refused(`in the document "stock/bolts", at the field "/count", a fold`, "until every member has caught up")
	}
}

func TestAFolderFromBeforeTheFirstReleaseIsToldToExport(t *testing.T) {
	f, err := fixture.Unpack(filepath.Join("testdata", "prerelease"+fixture.Suffix), t.TempDir())
	must(t, err)
	_, members := unpack(t, "1.1-stopped") // this release cannot read that build's identities either
	m := members[0]
	m.disk = disktest.New()
	m.load(filepath.Join(f.MemberDir("york"), "data"))
	m.refused("before release 1.0", "depot export")
}

func TestAnotherMembersFolderIsLeftAsItIs(t *testing.T) {
	for _, name := range []string{"1.0-killed", "1.1-killed"} { // the first has no owner file
		_, members := unpack(t, name)
		york, leeds := members[0], members[1]
		york.disk = leeds.disk
		before := contents(t, york.disk, dataDir)
		if err := york.tryStart(false); !errors.Is(err, datadir.ErrForeignFolder) || !maps.Equal(contents(t, york.disk, dataDir), before) {
			t.Errorf("%s: got %v, want a refusal that changes nothing", name, err)
		}
	}
}

// A flipped bit may be harmless, as in a table that is kept twice. It must never change an answer.
func TestDamageAnywhereIsRefusedOrHarmless(t *testing.T) {
	_, members := unpack(t, "1.1-killed")
	m := members[0]
	sound, refusals := m.disk, 0
	for path, content := range oldData(t, sound, dataDir) {
		flips := 16
		if testing.Short() {
			flips = 1
		}
		for i := 0; i < flips && len(content) > 0; i++ {
			m.disk = sound.Crash(100, 0)
			disktest.Flip(t, m.disk, filepath.Join(dataDir, path), len(content)*(2*i+1)/(2*flips))
			if _, err := migrate.Check(t.Context(), m.disk, dataDir, nil); err != nil {
				m.refused("damaged", "depot salvage")
				refusals++
				_, err := migrate.Scratch(t.Context(), m.disk, dataDir, "/scratch", 0, nil)
				must(t, err)
			} else {
				m.start()
				m.shows(m.old.Own)
				m.stop()
			}
			if t.Failed() {
				t.Fatalf("after flip %d of %d in %s", i, flips, path)
			}
		}
	}
	if refusals == 0 {
		t.Error("no damage was refused")
	}
}

func TestAnUnfinishedRecoveryIsRefused(t *testing.T) {
	_, members := unpack(t, "1.1-copy")
	members[0].changeState(func(state map[string]json.RawMessage) { delete(state, "recovered") })
	members[0].refused("still being recovered", "depot salvage")
}

func TestADiskThatWasNotTrustedIsNotTrustedOnceMigrated(t *testing.T) {
	for why, spoil := range map[string]func(map[string]json.RawMessage){
		"a copy": func(state map[string]json.RawMessage) { state["marker"] = []byte(`{"name":"marker-X","identity":"1"}`) },
		"waiting": func(state map[string]json.RawMessage) {
			state["stale"] = []byte(`"a client has seen more here than this disk holds"`)
		},
		"expired": func(state map[string]json.RawMessage) { state["refused"] = []byte(`true`) },
	} {
		_, members := unpack(t, "1.1-killed")
		crewe := members[2]
		crewe.changeState(spoil)
		crewe.start()
		if crewe.node.AwaitGreeting(); crewe.node.Ready() {
			t.Errorf("a disk that is %s answers at once", why)
		}
		members[0].start()
		members[1].start()
		converge(t, members...)
		crewe.shows(crewe.old.Agreed)
	}
}

// cramped is a disk that says it is nearly full.
type cramped struct{ vfs.FS }

func (cramped) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 20, TotalBytes: 1 << 30}, nil
}

func TestACheckSaysTheRoomThatIsNeededAndChangesNothing(t *testing.T) {
	_, members := unpack(t, "1.1-killed")
	m := members[0]
	before := contents(t, m.disk, dataDir)
	plan, err := migrate.Check(t.Context(), cramped{m.disk}, dataDir, nil)
	tight := m.options()
	tight.FS = cramped{m.disk}
	_, refusal := migrate.Folder(t.Context(), tight)
	for _, err := range []error{err, refusal} {
		if err == nil || !strings.Contains(err.Error(), "Make room") {
			t.Errorf("on a full disk: got %v", err)
		}
	}
	if !maps.Equal(contents(t, m.disk, dataDir), before) {
		t.Error("the folder was changed")
	}
	records, err := migrate.Folder(t.Context(), m.options())
	must(t, err)
	written := 0
	for _, content := range contents(t, m.disk, filepath.Join(dataDir, "store")) {
		written += len(content)
	}
	if plan.Format != 2 || plan.Records != records || plan.Bytes < int64(written) || plan.Time <= 0 {
		t.Errorf("the plan was %+v, and the migration wrote %d records in %d bytes", plan, records, written)
	}
}

func TestMembersHaveOneGenerationJustIfTheyHaveBeenThroughTheSameEvents(t *testing.T) {
	generation := func(m *member) uint64 {
		plan, err := migrate.Check(t.Context(), m.disk, dataDir, nil)
		must(t, err)
		return plan.Generation
	}
	for _, name := range whole {
		_, members := unpack(t, name)
		first, plain := generation(members[0]), strings.HasSuffix(name, "stopped") || strings.HasSuffix(name, "killed")
		if first != generation(members[1]) || first != generation(members[2]) || (first == 0) != plain {
			t.Errorf("%s has the generations %x, %x and %x", name, first, generation(members[1]), generation(members[2]))
		}
	}
}

func TestOldAndNewWritesReplaceEachOtherAndCountTogether(t *testing.T) {
	_, members := unpack(t, "1.1-format-1")
	york, leeds := members[0], members[1]
	write := func(m *member, method, path, body string, at *member) {
		t.Helper()
		var headers []string
		if at != nil {
			headers = []string{"Depot-Context", decode[struct{ Context string }](t, at.call("GET", path, "").Body.Bytes()).Context}
		}
		if answer := m.call(method, path, body, headers...); answer.Code != 200 {
			t.Fatalf("%s %s: %s", method, path, answer.Body)
		}
	}
	york.start()
	write(york, "PATCH", documentPath("stock/bolts"), `{"count":{"$inc":1}}`, nil)
	if got := decode[record](t, york.call("GET", documentPath("stock/bolts"), "").Body.Bytes()).Doc["count"]; got != 64.0 {
		t.Errorf("a folded 63 and an increment come to %v", got)
	}
	for _, m := range members[1:] {
		m.start()
	}
	converge(t, members...)
	write(york, "PATCH", documentPath("stock/bolts"), `{"count":100}`, leeds)
	write(leeds, "PATCH", documentPath("stock/bolts"), `{"count":{"$inc":5}}`, nil)
	write(leeds, "PUT", valuePath("wide"), "one", york)
	converge(t, members...)
	for _, m := range members {
		stock, wide := decode[record](t, m.call("GET", documentPath("stock/bolts"), "").Body.Bytes()), decode[record](t, m.call("GET", valuePath("wide"), "").Body.Bytes())
		if stock.Doc["count"] != 105.0 || len(wide.Siblings) != 1 {
			t.Errorf("%s counts %v, want 105, and has %d siblings, want 1", m.name, stock.Doc["count"], len(wide.Siblings))
		}
	}
}
