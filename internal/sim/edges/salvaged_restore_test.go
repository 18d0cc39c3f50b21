package edges_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// trim has the members go on until they have dropped the tombstones and the bans of all that they have had.
func (y yard) trim() {
	y.settle()
	y.at(y.b).fill(0, 300)
	y.settle()
	y.Rounds(2 * sim.ConvergeRounds)
	y.a.Backup() // which flushes
}

// setAsideAndRestoreAll returns the first member's folder. The edge is out of reach.
func (y yard) setAsideAndRestoreAll(backup []byte) sim.Folder {
	y.quarry.Reach()
	y.Partition(y.a)
	folder := y.a.SetAside()
	y.restoreAll(backup)
	y.Heal()
	y.Converge()
	return folder
}

func TestASalvageMakesTheTrimmedRemovalsOfWritesThatAnEdgeHasSentAgain(t *testing.T) {
	story(t, func(y yard) {
		backup, q := y.a.Backup(), y.atQuarry()
		for _, key := range []string{"wagon/deleted", "wagon/replaced", "wagon/kept"} {
			q.put(key, "worn", "")
		}
		q.patch(stock, `{"removed":1}`, "")
		q.patch(stock, `{"kept":1}`, "")
		y.settle()
		y.at(y.a).remove("wagon/deleted")
		y.at(y.a).replace("wagon/replaced", "mended")
		y.a.Patch(stock, `{"removed":null}`, y.a.Doc(stock).Context)
		y.trim()
		folder := y.setAsideAndRestoreAll(backup)
		if early := y.a.Salvage(folder); !strings.Contains(strings.Join(early.Warnings, ""), "salvage once more") {
			t.Errorf("before the edge has linked, the warnings are %q", early.Warnings)
		}
		y.relink(y.quarry)
		y.a.Put("wagon/deleted", "later", causal.Context{})
		if got := y.a.Salvage(folder); got.Listed > 0 || len(got.Warnings) > 0 {
			t.Errorf("it lists %+v, and warns %q", got.Lines, got.Warnings)
		}
		y.settle()
		y.everywhere(func(c crew) {
			c.want("wagon/deleted", "later")
			c.want("wagon/replaced", "mended")
			c.want("wagon/kept", "worn")
			c.wantDoc(stock, `{"kept":1}`)
		})
	})
}

func TestASalvageListsTheWritesThatAnEdgeNoLongerHadToSendAgain(t *testing.T) {
	for name, inBackup := range map[string]int{"a new counter": 0, "a counter in the backup": 100} {
		t.Run(name, func(t *testing.T) {
			story(t, func(y yard) {
				q := y.atQuarry()
				if inBackup > 0 {
					q.add(inBackup)
				}
				y.settle()
				backup := y.a.Backup()
				q.put("wagon/early", "worn", "")
				q.add(10)
				for range 30 { // more than the edge's log limit
					q.putPhoto("wagon/photo")
				}
				q.add(1)
				q.put("wagon/late", "fit", "")
				y.settle()
				y.Rounds(sim.ConvergeRounds)
				folder := y.setAsideAndRestoreAll(backup)
				y.relink(y.quarry)
				y.at(y.a).want("wagon/early")
				y.at(y.a).want("wagon/late", "fit")
				got := y.a.Salvage(folder)
				if !slices.Equal(got.Values("wagon/early"), []string{"worn"}) || got.Lists("wagon/late") {
					t.Errorf("it lists %q of the write that was passed over, and %q of one that was not", got.Values("wagon/early"), got.Values("wagon/late"))
				}
				if want := fmt.Sprintf(`{"n":%d}`, inBackup+11); string(y.at(y.a).doc(stock).Doc) != want && !slices.Equal(got.Values(stock), []string{want}) {
					t.Errorf("the counter is %s, and it lists %q, want %s", y.at(y.a).doc(stock).Doc, got.Values(stock), want)
				}
			})
		})
	}
}
