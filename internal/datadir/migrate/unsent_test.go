package migrate_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/salvage"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/sstable"
)

// convert has the member convert its folder, with no peer running.
func (m *member) convert() {
	m.start()
	m.stop()
}

// The cluster has some of the folder's own edits that are not stable, and the converted store has no hash of those.
func TestASalvageEntersTheUnsentEditsOfRelease1(t *testing.T) {
	for _, name := range []string{"1.0-killed", "1.1-killed", "1.1-format-1"} {
		for _, form := range []string{"old", "converted", "backup"} {
			t.Run(name+"/"+form, func(t *testing.T) {
				t.Parallel()
				f, members := unpack(t, name)
				york := members[0]
				if form == "backup" {
					york.disk = disktest.New()
					must(t, datadir.Restore(york.disk, dataDir, york.id, bytes.NewReader(read(t, f.Backup(york.name))), nil))
				}
				if form != "old" {
					york.convert()
				}
				members[1].start()
				members[2].start()
				york.refill()
				converge(t, members...)
				// The cluster has replaced all that it had from york's last runs. With no hashes, those may have been another life's writes.
				undecidable := func(line salvage.Line) bool {
					return (name != "1.1-killed" || form == "backup") && (line.Key == "wagon/4" && line.MayBeDeleted || line.Key == "stock/bolts" && line.Value == nil)
				}
				if listed := york.salvageOwnBut(undecidable); len(listed) > 0 {
					t.Errorf("it only lists %q", listed)
				}
				converge(t, members...)
				york.showsBut(nil)
			})
		}
	}
}

// Only the old log can show that the cluster's running sum is an earlier one of the folder's.
func TestASalvageGoesOnFromTheClustersLastEditOfFormat1(t *testing.T) {
	c := foundOld(t, cluster.Release10, 3)
	var seen string
	for _, running := range [][]*cluster.Member{c.members[:2], c.members[:1]} {
		c.run(running...)
		seen = c.write(running[0], "PUT", valuePath("wagon/7"), fmt.Sprint("seen by ", len(running)), seen)
		c.write(running[0], "PATCH", documentPath("stock"), `{"count":{"$inc":7}}`, "")
		must(t, c.Converge(t.Context(), running))
	}
	members := c.kill()
	york := members[0]
	members[1].start()
	members[2].start()
	york.refill()
	converge(t, members...)
	if listed := york.salvageOwn(); len(listed) > 0 {
		t.Errorf("it only lists %q", listed)
	}
	york.showsBut(nil)
}

// The counter is set and then goes on, so that its origin has a second series.
func TestASalvageOfRelease1FeedsRemovalsAndIncrementsWithTheirAuthor(t *testing.T) {
	c := foundOld(t, cluster.Release10, 3)
	c.run(c.members...)
	seen := c.write(c.members[1], "PATCH", documentPath("stock"), `{"shelf":1,"kept":2}`, "")
	must(t, c.Converge(t.Context(), c.members))
	c.run(c.members[0])
	for _, patch := range []string{`{"shelf":null}`, `{"a":{"$inc":7},"b":{"$inc":1}}`, `{"b":null}`, `{"b":{"$inc":2}}`} {
		seen = c.write(c.members[0], "PATCH", documentPath("stock"), patch, seen)
	}
	members := c.kill()
	york := members[0]
	members[1].start()
	members[2].start()
	york.refill()
	converge(t, members...)
	var page struct {
		Next    string
		Changes []struct {
			Author string
			Value  json.RawMessage
		}
	}
	must(t, json.Unmarshal(york.call("GET", "/v1/changes?after=now", "").Body.Bytes(), &page))
	york.salvageOwn()
	must(t, json.Unmarshal(york.call("GET", "/v1/changes?after="+page.Next, "").Body.Bytes(), &page))
	fed := ""
	for _, change := range page.Changes {
		if fed += string(change.Value); change.Author == "" {
			t.Errorf("%s has no author", change.Value)
		}
	}
	if !strings.Contains(fed, `"shelf":null`) || !strings.Contains(fed, `{"a":{"$inc":7},"b":{"$inc":2}}`) {
		t.Errorf("the feed has %s", fed)
	}
}

// lines gathers all that a salvage lists.
type lines []salvage.Line

func (*lines) Progress(salvage.Progress) error { return nil }

func (l *lines) List(line salvage.Line) error {
	*l = append(*l, line)
	return nil
}

// The folder's own member has written nothing, so no doubt about a fork hides the mistake.
func TestAConvertedFolderFromBeforeAFoldBringsNothingBack(t *testing.T) {
	members := foldPastADisk(t, 2, 2) // the second fold drops the offsets of the first sums
	old := members[2]
	old.convert()
	members[0].start()
	members[1].start()
	old.refill()
	converge(t, members...)
	var listed lines
	_, err := old.node.Salvage(t.Context(), node.SalvageRequest{Folders: []string{setAside}}, &listed)
	if must(t, err); len(listed) != 1 || !listed[0].MayBeDeleted || strings.Contains(listed[0].Note, "given up") {
		t.Errorf("it lists %+v, want the counter, as one that an import refuses", listed)
	}
	old.shows(old.old.Agreed)
}

// damageRecords flips a bit in each block of records.
func (m *member) damageRecords() {
	for name := range contents(m.t, m.disk, dataDir+"/store") {
		if path := dataDir + "/store/" + name; strings.HasSuffix(name, disk.TableSuffix) {
			table, err := sstable.Open(m.disk, path)
			must(m.t, err)
			for b := range table.Blocks(0) {
				if b.From[0] == 'r' {
					disktest.Flip(m.t, m.disk, path, int(b.Offset)+3)
				}
			}
			must(m.t, table.Close())
		}
	}
}

// Every block of every table of records is damaged, whether or not it has an unsent edit.
func TestAMigratedMemberRepairsItsUnsentEditsFromItsOldFolder(t *testing.T) {
	for _, name := range []string{"1.0-killed", "1.1-killed", "1.1-format-1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, members := unpack(t, name)
			york := members[0]
			york.convert()
			york.damageRecords()
			for _, m := range members {
				m.start()
			}
			york.node.Scrub()
			await(t, "york has repaired its store", func() bool {
				listed := york.call("GET", "/v1/kv?limit=1000", "").Code == http.StatusOK && york.call("GET", "/v1/docs?limit=1000", "").Code == http.StatusOK
				return listed && york.node.Status().Damage.RepairedParts > 0 && len(york.node.Damaged()) == 0
			})
			converge(t, members...)
			for _, m := range members {
				m.shows(m.old.Agreed)
			}
		})
	}
}

func TestARestoredMemberRepairsTheUnsentEditsOfItsBackup(t *testing.T) {
	for _, converted := range []bool{false, true} {
		t.Run(fmt.Sprint("converted=", converted), func(t *testing.T) {
			t.Parallel()
			f, members := unpack(t, "1.1-killed")
			york := members[0]
			backup := read(t, f.Backup(york.name))
			restore := func() {
				york.disk = disktest.New()
				must(t, datadir.Restore(york.disk, dataDir, york.id, bytes.NewReader(backup), nil))
				must(t, york.tryStart(true))
			}
			if restore(); converted {
				backup = york.call("GET", "/v1/backup", "").Body.Bytes()
				york.stop()
				restore()
			}
			restored := york.node.Replica().Clock()
			york.stop()
			york.damageRecords()
			members[1].start()
			members[2].start()
			converge(t, members[1:]...)
			if members[1].node.Replica().Clock().CoversAll(restored) {
				t.Fatal("the backup has no unsent edit")
			}
			york.start()
			york.node.Scrub()
			converge(t, members...)
			for _, m := range members {
				await(t, m.name+" can read every record", func() bool {
					return m.call("GET", "/v1/kv?limit=1000", "").Code == http.StatusOK && m.call("GET", "/v1/docs?limit=1000", "").Code == http.StatusOK
				})
			}
			await(t, "the second copy has gone", func() bool { return !disk.Exists(york.disk, dataDir+"/restored") })
		})
	}
}

// Leeds has replaced york's last edits that left, so nothing shows that those were york's. Its next batch never left, whoever's they were.
func TestASalvageOfFormat1EntersAnUnsentBatchBesideValuesInDoubt(t *testing.T) {
	c := foundOld(t, cluster.Release10, 3)
	c.run(c.members...)
	shelf := c.write(c.members[1], "PUT", valuePath("shelf"), "empty", "")
	must(t, c.Converge(t.Context(), c.members))
	c.run(c.members[:2]...)
	c.write(c.members[0], "POST", "/v1/batch", `{"ops":[{"op":"put","key":"note","value":"old"},{"op":"patch","key":"wagon","patch":{"state":"old"}},{"op":"put","key":"tag","value":"old"}]}`, "")
	must(t, c.Converge(t.Context(), c.members[:2]))
	c.run(c.members[1])
	for path, body := range map[string]string{valuePath("note"): "new", valuePath("tag"): "new", documentPath("wagon"): `{"state":"new"}`} {
		method := map[bool]string{true: "PUT", false: "PATCH"}[body == "new"]
		c.write(c.members[1], method, path, body, c.call(c.members[1], "GET", path, "").context)
	}
	c.run(c.members[0])
	c.write(c.members[0], "POST", "/v1/batch", `{"ops":[{"op":"put","key":"note","value":"unsent"},{"op":"patch","key":"wagon","patch":{"pads":{"$inc":2},"crew":"unsent"}},`+
		`{"op":"delete","key":"shelf","context":"`+shelf+`"},{"op":"patch","key":"stock","patch":{"pads":{"$inc":-2}}}]}`, "")
	c.answers.Values["note"], c.answers.Values["tag"], c.answers.Values["shelf"] = nil, nil, nil
	c.answers.Documents["wagon"], c.answers.Documents["stock"] = nil, nil
	members := c.kill()
	york := members[0]
	members[1].start()
	members[2].start()
	york.refill()
	converge(t, members...)
	replaced := func(line salvage.Line) bool {
		return line.MayBeDeleted && slices.Contains([]string{"old", `{"state":"old"}`}, string(line.Value))
	}
	if listed := york.salvageOwnBut(replaced); len(listed) > 0 {
		t.Errorf("it only lists %q", listed)
	}
	converge(t, members...)
	york.showsBut(nil)
}
