package stories

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// Both lives write one key under one dot. Then one of the tables that were made since is damaged, or none.
func TestDamageToARenamesTableUncoversNoValueUnderItsOldName(t *testing.T) {
	t.Parallel()
	for _, second := range []string{"put", "delete"} {
		for nth := -1; nth < 10; nth++ {
			t.Run(fmt.Sprint(second, nth), func(t *testing.T) {
				sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
					a, b, _ := abc(c)
					seen := a.Put(wagon, "zero", nil)
					for i := range 300 { // so that a small table is not worth a compaction
						a.Put(fmt.Sprint("a/", i), rand.Text()+rand.Text()+rand.Text()+rand.Text(), nil)
					}
					settle(c)
					a.Backup()
					c.Rounds(20)
					snapshot := a.Snapshot()
					a.Put(wagon, "first life", seen)
					c.Converge()
					c.Partition(a)
					a.Revert(snapshot)
					want := []string{"first life"}
					if second == "put" {
						a.Put(wagon, "second life", seen)
						want = append(want, "second life")
					} else {
						a.Delete(wagon, seen)
					}
					a.Backup() // which flushes
					old := a.Disk.Files(disk.TableSuffix)
					mend(c)
					a.Want(wagon, want...)
					a.Backup()
					n := 0
					for _, f := range a.Disk.Files(disk.TableSuffix) {
						if !slices.Contains(old, f) {
							if n == nth {
								a.Disk.Flip(f.Path, 3)
							}
							n++
						}
					}
					scrub(c, a)
					c.Await("the damage to be repaired", 2*sim.ConvergeRounds, func() bool { return sound(a) })
					c.Rounds(sim.ConvergeRounds)
					if !slices.Equal(a.Values(wagon), want) {
						t.Errorf("after the repair a has %q, b has %q", a.Values(wagon), b.Values(wagon))
					}
				})
			})
		}
	}
}

// renameBesideAnotherLife has a rename its second life's write of the wagon, and then take its first life's write of a key,
// which has the same dot. Each of the three is in a table of its own, and a compacts nothing until resume. It returns the values, which have so many bytes.
func renameBesideAnotherLife(c *sim.Cluster, key string, bytes int) (first, second string, resume func()) {
	a := c.Members[0]
	resume = holdCompactions(c, a)
	for range 8 { // so that the later tables are not worth a compaction
		a.Put("a/"+rand.Text(), noiseOf(bytes*4+16<<10), nil)
	}
	settle(c)
	a.Backup() // which flushes
	c.Rounds(20)
	snapshot, first, second := a.Snapshot(), noiseOf(bytes), noiseOf(bytes)
	a.Put(key, first, nil)
	a.Put("z", "x", nil) // so that the block which has it at a peer might have the wagon
	c.Converge()
	c.Partition(a)
	a.Revert(snapshot)
	a.Put(wagon, second, nil)
	a.Backup()
	mend(c)
	a.Backup()
	return first, second, resume
}

// holdCompactions puts off a member's compactions, from its next start until resume.
func holdCompactions(c *sim.Cluster, m *sim.Member) (resume func()) {
	held, resume := context.WithCancel(c.T.Context())
	m.Options.BeforeCompaction = func(open context.Context) {
		select {
		case <-held.Done():
		case <-open.Done():
		}
	}
	return resume
}

// noiseOf returns a value that is stored as it is.
func noiseOf(bytes int) string {
	value := make([]byte, bytes)
	_, _ = rand.Read(value)
	return string(value)
}

func TestARepairPrefersTheOtherLifesWriteToAnOldName(t *testing.T) {
	t.Parallel()
	for _, bytes := range []int{100, 40 << 10} {
		for _, lost := range []string{"the rename", "the rename and the write"} {
			for _, trailEra := range []uint64{0, 1} {
				t.Run(fmt.Sprintf("%d bytes, without %s, with eras of %d", bytes, lost, trailEra), func(t *testing.T) {
					sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
						a := c.Members[0]
						first, second, resume := renameBesideAnotherLife(c, wagon, bytes)
						forgetTrails(c, c.Members...)
						c.Rounds(7) // for the compactions of the start
						if flipInNewestTable(c, a, []byte(second[:32])); lost != "the rename" {
							flipInNewestTable(c, a, []byte(first[:32]))
						}
						resume()
						scrub(c, a)
						c.Await("the damage to be repaired", sim.ConvergeRounds, func() bool { return sound(a) })
						check(c, a.Status().Damage.RepairedParts > 0, "nothing was damaged")
						a.Want(wagon, first, second)
					})
				})
			}
		}
	}
}

// The set keeps its dot, and the rename changes the offset in its value.
func TestARenameChangesTheOffsetsInAWideDocument(t *testing.T) {
	t.Parallel()
	for _, notes := range []int{1, 2000} {
		t.Run(fmt.Sprint(notes, " notes"), func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
				a, b, other := abc(c)
				var text strings.Builder
				for range notes {
					text.WriteString(rand.Text())
				}
				a.Patch(wagon, fmt.Sprintf(`{"notes":%q}`, text.String()), nil)
				settle(c)
				snapshot := a.Snapshot()
				isolate(c, b)
				a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
				c.Rounds(5)
				c.Heal()
				c.Partition(a, b)
				a.Revert(snapshot)
				a.Patch(wagon, `{"km":{"$inc":20}}`, nil)
				c.Await("b to have the second life", sim.ConvergeRounds, func() bool { return strings.Contains(string(b.Doc(wagon).Document.JSON), `"km":20`) })
				b.Patch(wagon, `{"km":5}`, b.Doc(wagon).Context)
				c.Rounds(7)
				mend(c)
				for _, m := range []*sim.Member{a, b, other} {
					m.WantDoc(wagon, fmt.Sprintf(`{"km":105,"notes":%q}`, text.String()))
				}
			})
		})
	}
}
