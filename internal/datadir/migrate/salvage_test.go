package migrate_test

import (
	"encoding/json"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/datadir/migrate"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/salvage"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/vfs"
)

// A list gathers the keys that a salvage only lists, with the values that it gives for them.
type list map[string][]string

func (list) Progress(salvage.Progress) error { return nil }

func (l list) List(line salvage.Line) error {
	if value := string(line.Value); !slices.Contains(l[line.Key], value) {
		l[line.Key] = append(l[line.Key], value)
	}
	return nil
}

// A sifter leaves some lines out of a list. It decides as each is given, while the member is as the salvage has just seen it.
type sifter struct {
	list
	excused func(salvage.Line) bool
}

func (s sifter) List(line salvage.Line) error {
	if s.excused(line) {
		return nil
	}
	return s.list.List(line)
}

const setAside = "data.old"

// refill sets a stopped member's folder aside, and starts it empty.
func (m *member) refill() {
	must(m.t, m.disk.Rename(dataDir, "/"+setAside))
	m.start()
}

// salvageOwn salvages the folder that the member has set aside, and checks that a second run writes nothing and that neither changes it.
func (m *member) salvageOwn() list {
	m.t.Helper()
	return m.salvageOwnBut(func(salvage.Line) bool { return false })
}

func (m *member) salvageOwnBut(excused func(salvage.Line) bool) list {
	m.t.Helper()
	listed, before := list{}, contents(m.t, m.disk, "/"+setAside)
	// Once the cluster has trimmed york's delete of wagon/5, it no longer has that key alike. The list may then name it, with no value.
	excusedOrTrimmed := func(line salvage.Line) bool {
		return line.Key == "wagon/5" && line.Value == nil && !m.holdsTombstone(line.Key) || excused(line)
	}
	for run := range 2 {
		report, err := m.node.Salvage(m.t.Context(), node.SalvageRequest{Folders: []string{setAside}}, sifter{listed, excusedOrTrimmed})
		must(m.t, err)
		if len(report.Warnings) > 0 || run == 1 && report.Written > 0 {
			m.t.Errorf("run %d of %s's salvage: %+v", run, m.name, report)
		}
	}
	if !maps.Equal(before, contents(m.t, m.disk, "/"+setAside)) {
		m.t.Errorf("the salvage changed %s's folder", m.name)
	}
	return listed
}

func (m *member) holdsTombstone(key string) bool {
	stored, err := m.node.Replica().Store().Read(key)
	must(m.t, err)
	defer stored.Close()
	for versions := stored.Cursor(); versions.Valid(); versions.Next() {
		if versions.Head().Tombstone {
			return true
		}
	}
	return false
}

// content returns what a client would make of an answer. Salvaged versions have new dots, and so another order.
func content(t *testing.T, answer json.RawMessage) (all []any) {
	r := decode[record](t, answer)
	var values []string
	for _, s := range r.Siblings {
		values = append(values, s.Value+s.Base64)
	}
	slices.Sort(values)
	return []any{values, r.Doc, len(r.Conflicts)}
}

// showsBut checks that the member has what the old program came to agree on, apart from the keys that were listed.
func (m *member) showsBut(listed list) {
	m.t.Helper()
	check := func(answers map[string]json.RawMessage, path func(string) string) {
		for key, want := range answers {
			got := content(m.t, m.call("GET", path(key), "").Body.Bytes())
			if want := content(m.t, want); listed[key] == nil && !reflect.DeepEqual(got, want) {
				m.t.Errorf("%s has %.200v for %s, which was not listed, and the old program came to %.200v", m.name, got, path(key), want)
			}
		}
	}
	check(m.old.Agreed.Values, valuePath)
	check(m.old.Agreed.Documents, documentPath)
}

func TestRefusedFoldersAreSalvaged(t *testing.T) {
	// Salvage only lists what a resumed machine's second life wrote.
	for name, want := range map[string][]string{"1.1-copy-unstable": nil, "1.1-rename-unstable": {"life/second", "stock/lives", "wagon/1"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, members := unpack(t, name)
			members[2].start()
			members[0].refill()
			members[1].refill()
			converge(t, members...)
			listed := members[0].salvageOwn()
			maps.Copy(listed, members[1].salvageOwn())
			converge(t, members...)
			if got := slices.Sorted(maps.Keys(listed)); !slices.Equal(got, want) {
				t.Errorf("listed %q, want %q", got, want)
			}
			for _, m := range members {
				m.showsBut(listed)
			}
		})
	}
}

func TestAFolderWithADamagedStoreIsSalvagedAndDeletesNothing(t *testing.T) {
	for _, name := range []string{"1.0-killed", "1.1-killed", "1.1-format-1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, members := unpack(t, name)
			york := members[0]
			tables := contents(t, york.disk, dataDir+"/store")
			largest := slices.MaxFunc(slices.Sorted(maps.Keys(tables)), func(a, b string) int { return len(tables[a]) - len(tables[b]) })
			disktest.Flip(t, york.disk, filepath.Join(dataDir, "store", largest), len(tables[largest])/2)
			york.refused("damaged", "depot salvage")
			members[1].start()
			members[2].start()
			york.refill()
			converge(t, members...)
			listed := york.salvageOwn()
			converge(t, members...)
			york.showsBut(listed)
			for key := range listed {
				if !slices.Contains([]string{"carried", "carried/put", "stock/bolts", "wagon/4"}, key) {
					t.Errorf("it lists %s, which the cluster has alike", key)
				}
			}
		})
	}
}

// A folder whose fold was not known to be stable must not add its counters to the cluster's again.
func TestAFoldIsNotCountedTwiceByASalvage(t *testing.T) {
	_, members := unpack(t, "1.0-fold")
	_, earlier := unpack(t, "1.0-fold-unstable")
	crewe := members[2]
	crewe.disk = earlier[2].disk
	members[0].start()
	members[1].start()
	crewe.refill()
	converge(t, members...)
	crewe.salvageOwn()
	converge(t, members...)
	crewe.shows(crewe.old.Agreed)
}

// foldPastADisk has so many members add to a counter until release 1.0 has folded it so often. The last member's disk is from before that.
func foldPastADisk(t *testing.T, writers, folds int) []*member {
	c := foundOld(t, cluster.Release10, 3)
	var early string
	generations := map[string]uint64{}
	for range folds {
		for range 3 {
			for _, m := range c.members[:writers] {
				c.write(m, "PATCH", documentPath("stock"), `{"count":{"$inc":7}}`, "")
			}
			must(t, c.Converge(t.Context(), c.members))
			if cluster.KillAll(c.members); early == "" {
				early = filepath.Join(t.TempDir(), "data")
				must(t, os.CopyFS(early, os.DirFS(c.members[2].DataDir())))
			}
			c.run(c.members...)
		}
		for _, m := range c.members {
			before := generations[m.Name]
			await(t, m.Name+" has a stable fold", func() bool {
				c.call(m, "GET", documentPath("stock"), "") // a read has it look at the record
				c.call(m, "GET", "/v1/backup", "")
				plan, err := migrate.Check(t.Context(), vfs.Default, m.DataDir(), nil)
				generations[m.Name] = plan.Generation
				return err == nil && plan.Generation != before
			})
		}
	}
	members := c.kill()
	members[2].disk = disktest.New()
	members[2].load(early)
	return members
}

// A disk from before a fold has the sums that went into it, and takes a write before it meets the others. It must neither add them
// to the fold, nor stop the cluster.
func TestADiskFromBeforeAFoldIsKeptOutAndOnlyListed(t *testing.T) {
	members := foldPastADisk(t, 3, 1)
	old := members[2]
	old.start()
	if answer := old.call("PATCH", documentPath("stock"), `{"count":{"$inc":100}}`); answer.Code != http.StatusOK {
		t.Fatal(answer.Body)
	}
	members[0].start()
	members[1].start()
	await(t, "the old disk knows that it is of an old generation", func() bool { return strings.Contains(text(old.node.Status().Conditions), "old_generation") })
	converge(t, members[:2]...)
	old.stop()
	old.refill()
	converge(t, members...)
	if listed := old.salvageOwn(); listed["stock"] == nil {
		t.Errorf("the salvage listed %v, want the counter", listed)
	}
	converge(t, members...)
	for _, m := range members {
		m.shows(m.old.Agreed)
	}
}
