package stories

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

// These stories are about a start on a read-only disk, whose log ends in a write that may not have been synced.

// failToSync makes a write that only the system's memory holds, and restarts the member on its read-only disk.
func failToSync(c *sim.Cluster, m *sim.Member) {
	release, first := m.Disk.HangSyncs(".log"), make(chan error, 1)
	go func() {
		_, err := keyedWrite(c, m, "once", []byte("x"))
		first <- err
	}()
	c.Rounds(2)
	m.Disk.SetReadOnly(true)
	release()
	wantError(c, "the first attempt", <-first, replica.ErrOutcomeUnknown)
	_ = m.Stop()
	m.Start()
}

// retryAfterAPowerCut sends that write again, before any peer has reached the mended member.
func retryAfterAPowerCut(c *sim.Cluster, m *sim.Member) {
	c.Partition(m)
	m.PowerCut()
	m.Disk.Mend()
	m.Start()
	c.Rounds(10)
	_, _ = keyedWrite(c, m, "once", []byte("x")) // which it may refuse
	c.Heal()
	c.Converge()
	made := len(m.Values("job/once"))
	check(c, made <= 1, "the write was made %d times", made)
}

func TestARetryIsMadeOnceThoughAPowerCutTookWhatAReadOnlyStartHadRead(t *testing.T) {
	t.Parallel()
	for _, logLimit := range []int64{0, tinyLog} {
		sim.Run(t, sim.Config{Members: 2, LogLimit: logLimit}, func(c *sim.Cluster) {
			const written = 200
			a, b := c.Members[0], c.Members[1]
			settle(c)
			isolate(c, a)
			fill(a, 0, written)
			failToSync(c, a)
			c.Heal()
			c.Await("the acknowledged writes to leave", sim.ConvergeRounds, func() bool { return len(b.Values(key(written-1))) > 0 })
			c.Sleep(9 * time.Minute)
			check(c, a.Status().UnsentEdits == 1, "it counts %d unsent edits", a.Status().UnsentEdits)
			retryAfterAPowerCut(c, a)
			b.Want("job/once", "x")
		})
	}
}

// Its roster has the removal, and it tells the member that was removed, for good.
func TestARemovalThatAReadOnlyStartActsOnLeavesIt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, removed, other := abc(c)
		settle(c)
		isolate(c, a)
		release, first := a.Disk.HangSyncs(".log"), make(chan error, 1)
		go func() {
			_, err := a.Node().RemoveMember(c.T.Context(), removed.Name, true)
			first <- err
		}()
		c.Rounds(2)
		a.Disk.SetReadOnly(true)
		release()
		check(c, <-first != nil, "the removal was acknowledged")
		_ = a.Stop()
		a.Start()
		c.Heal()
		c.Await("the removal to leave", sim.ConvergeRounds, func() bool { return other.Clock().CoversAll(a.Clock()) && len(a.Clock()) > 0 })
	})
}

func TestAWriteLeavesADiskThatFailsDuringItIfAcknowledgedAndOnlyIfSynced(t *testing.T) {
	t.Parallel()
	for _, refusal := range []error{syscall.EROFS, syscall.EIO} {
		for _, keep := range []int{-1, 0, 100} { // the first is no power cut
			t.Run(fmt.Sprint(refusal, keep), func(t *testing.T) {
				t.Parallel()
				for n, overtaken := int64(1), true; overtaken && !t.Failed(); n++ {
					sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
						a, b := c.Members[0], c.Members[1]
						settle(c)
						isolate(c, a)
						c.Sleep(c.Config.Round / 3)
						var ops atomic.Int64
						a.Disk.RefuseFrom(func(op sim.Op) bool { return sim.On("", "/log/")(op) && ops.Add(1) == n }, refusal)
						_, err := tryWrite(c, a, wagon)
						overtaken = ops.Load() >= n
						if a.Disk.SetReadOnly(true); keep < 0 {
							_ = a.Stop()
						} else {
							a.PowerCutKeeping(keep)
						}
						a.Start()
						c.Heal()
						c.Rounds(sim.ConvergeRounds)
						check(c, err != nil || len(b.Values(wagon)) > 0, "an acknowledged write has not left, if op %d fails", n)
						c.Partition(a)
						a.PowerCut()
						a.Disk.Mend()
						a.Start()
						check(c, a.Clock().CoversAll(b.Clock()), "an edit has left that was not on the disk (R5), if op %d fails", n)
					})
				}
			})
		}
	}
}

// The system may write the word that a write is pending to the disk at any time, and a power cut take the word that it has been synced.
func TestAnAcknowledgedWriteLeavesAReadOnlyDiskThatCallsItPending(t *testing.T) {
	t.Parallel()
	const witness = sim.DataDir + "/" + replica.LogDir + "/synced"
	for name, scene := range map[string]struct {
		writtenBack bool
		then        func(*sim.Member)
		held        time.Duration
	}{
		"its sync was only slow":    {false, func(*sim.Member) {}, 0},
		"another write follows":     {true, func(m *sim.Member) { m.Put(key(0), "x", causal.Context{}) }, 0},
		"the store has it":          {true, func(m *sim.Member) { m.Backup() }, 0},
		"nothing shows it to be so": {true, func(*sim.Member) {}, 10 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
				a, b := c.Members[0], c.Members[1]
				settle(c)
				isolate(c, a)
				release, answer := a.Disk.HangSyncs(".log"), make(chan error, 1)
				go func() {
					_, err := tryWrite(c, a, wagon)
					answer <- err
				}()
				c.Rounds(10)
				pending, err := disk.ReadFile(a.Disk.FS(), witness)
				c.Must(err)
				release()
				c.Must(<-answer)
				scene.then(a)
				if a.PowerCut(); scene.writtenBack {
					disktest.Rewrite(t, a.Disk.FS(), witness, func([]byte) []byte { return pending })
				}
				a.Disk.SetReadOnly(true)
				a.Start()
				c.Heal()
				if scene.held > 0 {
					c.Sleep(scene.held - c.Config.Round)
					check(c, a.Status().UnsentEdits == 1, "it counts %d unsent edits", a.Status().UnsentEdits)
				}
				c.Await("the write to leave", sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
			})
		})
	}
}

// The note that a's last sync had ended is lost, so its start holds back what b has had, and has shown.
func TestARefilledMemberWaitsForWhatAReadOnlyStartHoldsBack(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		a.Put("earlier", "x", causal.Context{})
		settle(c)
		startWithAnOldNote(c, a, b)
		b.Start()
		c.Rounds(sim.ConvergeRounds)
		check(c, a.Node().Replica().Log().Synced() < a.Node().Replica().Log().Head(), "nothing is held back")
		c.Await("b to answer", int(10*time.Minute/c.Config.Round)+sim.ConvergeRounds, b.Node().Ready)
		check(c, len(b.Values(wagon)) > 0, "b answers without a write that it has shown")
	})
}

// startWithAnOldNote starts a read-only, with a note that calls its last write pending. b has shown that write, and is left wiped.
func startWithAnOldNote(c *sim.Cluster, a, b *sim.Member) {
	const witness = sim.DataDir + "/" + replica.LogDir + "/synced"
	release, answer := a.Disk.HangSyncs(".log"), make(chan error, 1)
	go func() {
		_, err := tryWrite(c, a, wagon)
		answer <- err
	}()
	c.Sleep(c.Config.Round / 10)
	pending, err := disk.ReadFile(a.Disk.FS(), witness)
	c.Must(err)
	release()
	c.Must(<-answer)
	c.Await("b to show the write", 1, func() bool { return len(b.Values(wagon)) > 0 })
	b.Wipe()
	a.PowerCut()
	disktest.Rewrite(c.T, a.Disk.FS(), witness, func([]byte) []byte { return pending })
	a.Disk.SetReadOnly(true)
	a.Start()
}
