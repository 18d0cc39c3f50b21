package edges_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// export describes each write in the quarry's outbox, and joins the errors of those that cannot be read.
func (y yard) export() (writes []string, unreadable error) { return y.exportFrom(y.quarry.Disk.FS()) }

func (y yard) exportFrom(files vfs.FS) (writes []string, unreadable error) {
	y.T.Helper()
	outbox, err := edge.ReadOutbox(files, sim.DataDir)
	y.Must(err)
	defer outbox.Close()
	for entry, err := range outbox.Entries() {
		for i := 0; i < len(entry.Writes) && err == nil; i++ {
			writes = append(writes, fmt.Sprintln(entry.Label, entry.Home, entry.Pending, entry.Writes[i].Key, string(entry.Writes[i].Value)))
		}
		unreadable = errors.Join(unreadable, err)
	}
	return writes, unreadable
}

func (y yard) wantExport(want []string, when string) {
	y.T.Helper()
	if got, err := y.export(); err != nil || !slices.Equal(got, want) {
		y.T.Fatalf("%s, the export has %d of %d writes: %v", when, len(got), len(want), err)
	}
}

// flipText damages some text wherever it is in the quarry's files under a folder, and returns how many files had it.
func (y yard) flipText(folder string, text []byte) (files int) {
	for _, file := range y.quarry.Disk.Files(folder) {
		data, err := disk.ReadFile(y.quarry.Disk.FS(), file.Path)
		if y.Must(err); bytes.Contains(data, text) {
			files++
		}
		for at := bytes.LastIndex(data, text); at >= 0; at = bytes.LastIndex(data[:at], text) {
			y.quarry.Disk.Flip(file.Path, int64(at))
			y.quarry.Disk.Flip(file.Path, int64(at+1)) // one bit would be mended
		}
	}
	return files
}

func (y yard) remove(name string) {
	y.Must(disk.RemoveAll(y.quarry.Disk.FS(), path.Join(sim.DataDir, name)))
}

func (c crew) addOnce(key string) (client.Result, error) {
	return c.Patch(c.ctx, stock, json.RawMessage(`{"n":{"$inc":1}}`), "", client.IdempotencyKey(key))
}

var harms = map[string]func(*sim.Disk, sim.File) error{
	"flip its first byte": func(d *sim.Disk, f sim.File) error { d.Flip(f.Path, 0); return nil },
	"flip its middle":     func(d *sim.Disk, f sim.File) error { d.Flip(f.Path, f.Size/2); return nil },
	"flip its last byte":  func(d *sim.Disk, f sim.File) error { d.Flip(f.Path, f.Size-1); return nil },
	"remove":              func(d *sim.Disk, f sim.File) error { return disk.RemoveAll(d.FS(), f.Path) },
	"truncate": func(d *sim.Disk, f sim.File) error {
		data, err := disk.ReadFile(d.FS(), f.Path)
		return errors.Join(err, disk.WriteFile(d.FS(), f.Path, data[:len(data)/2]))
	},
}

// An outage has a quarry that has been stopped offline, with writes from two runs in its tables and in its log.
type outage struct {
	yard
	q       crew // has a session
	image   sim.Image
	writes  []string
	shown   []string
	first   client.Result // of the increment with the key "job"
	context client.Context
}

func (y yard) stopOffline() outage {
	s := outage{yard: y, q: y.atQuarry()}
	y.at(y.a).fill(0, 100)
	s.q.put(wagon, "released", "")
	y.settle()
	y.c.PowerCut()
	s.q.add(1)
	y.Rounds(3)
	y.quarry.Reach()
	y.c.Start()
	var err error
	s.first, err = s.q.addOnce("job")
	y.Must(err)
	s.q.put("wagon/empty", "", "")
	s.q.fill(50, 300)
	y.quarry.Restart()
	s.q.add(1)
	s.context = s.q.put(wagon, "pending", s.q.get(wagon).Context)
	s.shown = s.q.contents(held...)
	y.quarry.PowerCut(100)
	s.image = y.quarry.Disk.Image()
	s.writes, err = y.export()
	y.Must(err)
	return s
}

// survives checks that damage to the quarry's disk costs nothing, wherever its recovery is cut short if cuts is set.
func (s outage) survives(what string, cuts bool) {
	s.wantExport(s.writes, "after "+what)
	damaged := s.quarry.Disk.Image()
	for step, ended := 1, false; !ended; step++ {
		s.quarry.PowerCut(0)
		if s.quarry.Disk.Load(damaged); cuts {
			s.quarry.Disk.CutPowerAt(sim.Nth(step, sim.On("", "")), step%3*50)
		}
		s.quarry.Start()
		s.Sleep(500 * time.Millisecond)
		ended = s.quarry.Up()
		s.quarry.Disk.Mend()
		s.quarry.Restart()
		s.Sleep(500 * time.Millisecond)
		s.wantExport(s.writes, fmt.Sprintf("after %s and a cut at step %d", what, step))
	}
	s.quarry.PowerCut(100)
	repaired := s.quarry.Disk.Image()
	s.remove("store")
	s.remove("log/window")
	s.wantExport(s.writes, "with only the second copy left, once it has been repaired after "+what)
	s.quarry.Restore(repaired)
}

// wantUnchanged checks the records, a session and an idempotency key.
func (s outage) wantUnchanged(what string) {
	again, err := s.q.addOnce("job")
	if s.Must(err); again.Dot != s.first.Dot || !slices.Equal(s.q.contents(held...), s.shown) || s.quarry.Says("outbox_damaged") {
		s.T.Fatalf("after %s, the edge shows other records, or a retry got %s for %s, under %+v", what, again.Dot, s.first.Dot, s.quarry.Status().Conditions)
	}
}

func (s outage) wantDelivery(what string) {
	s.quarry.Reach(s.a)
	s.settle()
	s.wantUnchanged(what)
	s.q.wantSameAs(s.at(s.b), held...)
	s.q.put(wagon, "last", s.context)
	s.q.want(wagon, "last")
}

// eachHarm tells a story once for each harm to each file of some disk. The story calls harm, which says what it has done.
func eachHarm(t *testing.T, tell func(y yard, harm func(*sim.Disk) string)) {
	const filesMax = 28
	t.Parallel()
	for name, do := range harms {
		for i := range filesMax {
			t.Run(fmt.Sprint(name, "/", i), func(t *testing.T) {
				story(t, func(y yard) {
					tell(y, func(d *sim.Disk) string {
						files := d.Files("")
						if slices.SortFunc(files, func(a, b sim.File) int { return strings.Compare(a.Path, b.Path) }); len(files) > filesMax {
							y.T.Fatalf("the disk has %d files", len(files))
						} else if i >= len(files) {
							y.T.Skip("the disk has no more files")
						}
						y.Must(do(d, files[i]))
						return name + " of " + files[i].Path
					})
				})
			})
		}
	}
}

func TestNoDamageToOneFileOfAnEdgeCostsAWriteThoughItsRecoveryIsCutAtEveryStep(t *testing.T) {
	eachHarm(t, func(y yard, harm func(*sim.Disk) string) {
		s := y.stopOffline()
		what := harm(y.quarry.Disk)
		s.survives(what, !strings.Contains(what, "byte")) // one flip of each file is enough for the cuts
		s.wantDelivery(what)
	})
}

func TestAnEdgeThatLosesAWholeFolderLosesNoWrite(t *testing.T) {
	for _, names := range []string{"store", "log/window", "log/own", "store/MANIFEST store/MANIFEST.copy"} {
		t.Run(names, func(t *testing.T) {
			story(t, func(y yard) {
				s := y.stopOffline()
				for name := range strings.FieldsSeq(names) {
					y.remove(name)
				}
				s.survives("losing "+names, !testing.Short())
				s.wantDelivery("losing " + names)
			})
		})
	}
}

func TestAnEdgeWithOneDamagedCopyOfItsOutboxOrItsLogGoesOnOffline(t *testing.T) {
	for _, folder := range []string{"store", "log/window", "log/own"} {
		for _, running := range []bool{false, true} {
			t.Run(fmt.Sprint(folder, "/", running), func(t *testing.T) {
				story(t, func(y yard) {
					s := y.stopOffline()
					y.quarry.Start()
					value := s.q.get(numbered(120)).Siblings[0].Value
					if y.Rounds(1); !running {
						y.quarry.PowerCut(100)
					}
					if y.flipText(folder, value) == 0 {
						y.T.Fatal("no file has the value")
					} else if y.flipText(folder, []byte("i\x00\x00\x00\x00\x00\x00\x00\x00")); !running { // the idempotency records
						y.quarry.Start()
					}
					s.wantUnchanged("the damage")
					y.quarry.Restart()
					s.wantUnchanged("a restart")
					s.wantDelivery("the link has returned")
				})
			})
		}
	}
}

func TestAWriteWithNoGoodCopyIsNamedAndHoldsUpNoOther(t *testing.T) {
	for _, flushed := range []bool{false, true} {
		for _, lost := range [][]int{{0}, {3}, {3, 4, 5}} {
			t.Run(fmt.Sprint(flushed, lost), func(t *testing.T) { story(t, func(y yard) { y.loseEveryCopy(lost, flushed) }) })
		}
	}
}

func (y yard) loseEveryCopy(lost []int, flushed bool) {
	const writes = 9
	q := y.atQuarry()
	y.quarry.Reach()
	var labels []string
	value := func(i int) []byte { return fmt.Appendf(nil, "<value %d>%5000s", i, "") } // which fills a table's block
	for i := range writes {
		result, err := q.Put(q.ctx, numbered(i), value(i), "")
		y.Must(err)
		labels = append(labels, result.Dot)
	}
	if flushed {
		q.put("wagon/large", strings.Repeat("x", 70_000), "")
	}
	y.Rounds(1)
	y.quarry.PowerCut(100)
	for _, i := range lost {
		y.flipText("", value(i)[:9])
	}
	wantNamed := func() {
		y.T.Helper()
		_, err := y.export()
		for _, i := range lost {
			if err == nil || !strings.Contains(err.Error(), labels[i]) {
				y.T.Fatalf("the export does not name %s: %v", labels[i], err)
			}
		}
	}
	wantNamed()
	y.quarry.Start()
	y.quarry.Reach(y.a)
	y.settle()
	kept, _ := y.export()
	for i := range writes {
		// The first value's block has the operations themselves too, but the log still has those.
		if sent := len(y.b.Values(numbered(i))) > 0; sent == slices.Contains(lost, i) {
			y.T.Errorf("write %d was sent: %t; the export has %.60q", i, sent, kept)
		}
	}
	if wantNamed(); !y.quarry.Says("outbox_damaged") {
		y.T.Error("the status does not tell of the loss")
	}
	outbox, err := edge.ReadOutbox(y.quarry.Disk.FS(), sim.DataDir)
	y.Must(err)
	defer outbox.Close()
	y.Must(outbox.SetAside())
	y.Rounds(10)
	if _, err := y.export(); err != nil || y.quarry.Says("outbox_damaged") {
		y.T.Errorf("the loss is still reported after it was accepted: %v", err)
	}
}

func TestAnEdgeRefusesAnothersFolderThoughItsOwnerFileIsGone(t *testing.T) {
	story(t, func(y yard) {
		y.quarry.PowerCut(100)
		y.remove("edge.json")
		for _, image := range []sim.Image{y.quarry.Disk.Image(), y.a.Disk.Image()} {
			siding := y.NewEdge("siding", held, y.a)
			if siding.Disk.Load(image); !errors.Is(siding.TryStart(), edge.ErrForeignFolder) {
				y.T.Error("it was not refused")
			}
		}
	})
}

func TestAnEdgeThatHasLostItsViewKeepsItsWritesInDoubt(t *testing.T) {
	loneStory(t, func(y yard) {
		y.unheard(func(c crew) { c.put(wagon, "deleted", "") })
		y.a.Delete(wagon, y.a.Get(wagon).Context)
		y.giveUpReceipts()
		y.quarry.PowerCut(100)
		y.remove("store")
		y.quarry.Start()
		y.quarry.Reach(y.a)
		y.Await("the edge to say why it waits", 200, y.inDoubt)
		y.at(y.a).want(wagon)
	})
}

func TestRecordsThatAnEdgeHasRepairedStaySoThroughARestart(t *testing.T) {
	story(t, func(y yard) {
		y.at(y.a).fill(0, 1000)
		y.settle()
		value := y.atQuarry().get(numbered(5)).Siblings[0].Value
		y.quarry.PowerCut(100)
		if y.flipText("store", value) == 0 {
			y.T.Fatal("no table has the value")
		}
		y.quarry.Start()
		y.atQuarry().want(numbered(5), string(value))
		y.settle()
		y.quarry.Reach()
		y.quarry.Restart()
		y.atQuarry().want(numbered(5), string(value))
	})
}

// vanishing files are those of a running edge, which removes some just before they are opened.
type vanishing struct {
	vfs.FS
	suffix string
	left   *int
}

func (v vanishing) Open(name string) (vfs.File, error) {
	if strings.HasSuffix(name, v.suffix) && *v.left > 0 {
		*v.left--
		return nil, fs.ErrNotExist
	}
	return v.FS.Open(name)
}

func TestAnExportIsWholeThoughFilesAreReplacedUnderIt(t *testing.T) {
	story(t, func(y yard) {
		s := y.stopOffline()
		for _, suffix := range []string{disk.TableSuffix, ".log"} {
			files := vanishing{y.quarry.Disk.FS(), suffix, new(len(y.quarry.Disk.Files(suffix)))}
			if writes, err := y.exportFrom(files); err != nil || !slices.Equal(writes, s.writes) {
				y.T.Errorf("%s: the export has %d of %d writes: %v", suffix, len(writes), len(s.writes), err)
			}
		}
	})
}

func TestNoDamageToOneFileOfAMemberCostsItsUnsentEdits(t *testing.T) { harmAMember(t, false) }

func TestNoDamageToOneFileOfAMemberCostsAnEditThoughItsRecoveryIsCutAgainAndAgain(t *testing.T) {
	harmAMember(t, true)
}

func harmAMember(t *testing.T, cuts bool) {
	eachHarm(t, func(y yard, harm func(*sim.Disk) string) {
		y.quarry.PowerCut(0)
		y.Partition(y.a)
		a := y.at(y.a)
		a.put(wagon, "flushed", "")
		y.Must(y.a.Stop())
		y.a.Start()
		a.put("wagon/8", "logged", "")
		a.add(1)
		y.a.PowerCut()
		y.Net.Reset(y.a, y.b) // or the edits that the cut has held up could still arrive
		y.Net.Reset(y.a, y.c)
		what := harm(y.a.Disk)
		y.T.Log(what)
		// Each cut falls on what the one before has left. One flip of each file is enough for the cuts.
		for step, ended := 1, !cuts || strings.Contains(what, "byte"); !ended; step++ {
			y.T.Log("a cut at step", step)
			y.a.Disk.CutPowerAt(sim.Nth(step, sim.On("", "")), step%3*50)
			_ = y.a.TryStart() // which the cut may end
			y.Sleep(500 * time.Millisecond)
			ended = y.a.Up()
			y.a.Disk.Mend()
			y.a.PowerCut()
		}
		y.Heal()
		y.a.Start()
		y.Converge()
		b := y.at(y.b)
		b.want(wagon, "flushed")
		b.want("wagon/8", "logged")
		b.wantCount(1)
	})
}

func TestAnEdgeStartsThoughItsMarkerOrItsOwnerFileHasABadInode(t *testing.T) {
	for _, name := range []string{"marker-", "edge.json"} {
		t.Run(name, func(t *testing.T) {
			story(t, func(y yard) {
				s := y.stopOffline()
				names, err := y.quarry.Disk.FS().List(sim.DataDir)
				y.Must(err)
				i := slices.IndexFunc(names, func(found string) bool { return strings.HasPrefix(found, name) })
				y.quarry.Disk.SpoilInode(path.Join(sim.DataDir, names[i]))
				y.quarry.Start()
				y.quarry.Restart()
				s.wantDelivery("a bad inode")
			})
		})
	}
}

func TestAnEdgeStartsThoughItsLogsWitnessHasABadInodeOrIsEmpty(t *testing.T) {
	const witness = sim.DataDir + "/log/synced"
	for name, lose := range map[string]func(*sim.Disk) error{
		"a bad inode": func(d *sim.Disk) error { d.SpoilInode(witness); return nil },
		"empty":       func(d *sim.Disk) error { return disk.WriteFile(d.FS(), witness, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(y yard) {
				s := y.stopOffline()
				y.Must(lose(y.quarry.Disk))
				y.quarry.Start()
				y.quarry.Restart()
				s.wantDelivery(name)
			})
		})
	}
}
