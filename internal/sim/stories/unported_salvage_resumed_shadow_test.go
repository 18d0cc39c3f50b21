//go:build unported

package stories

import (
	"context"
	"fmt"
	"testing"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

func TestWritesLeaveAShadowThoughItsLogCannotShowWhichLifeItIsOf(t *testing.T) {
	t.Parallel()
	for _, scene := range []resumedScene{{allLost: true}, {allLost: true, storeLost: true}, {allLost: true, shorter: 4}, {endsLost: true}} {
		scene.spread = true
		t.Run(fmt.Sprintf("%+v", scene), func(t *testing.T) { sendFromAResumedMachine(t, scene) })
	}
}

// The shadow knows its branch by the first batch that the log has kept, which no peer has. The mended disk must come to the same name.
func TestAMendedDiskRecognisesTheCopiesThatItsShadowMadeUnderANewName(t *testing.T) {
	t.Parallel()
	sendFromAResumedMachine(t, resumedScene{spread: true, allLost: true, nextKept: true})
}

func TestIncrementsOfBothLivesCountThoughTheLogHasLostAllThatOverlaps(t *testing.T) {
	for name, scene := range map[string]resumedScene{"on the disk": {writable: true}, "in a shadow": {spread: true}} {
		scene.allLost, scene.shorter = true, 5
		t.Run(name, func(t *testing.T) { sendFromAResumedMachine(t, scene) })
	}
}

// The log stays for the sake of its unreadable edits, so each start goes through it again. Its next batch has the dot after the first life's last.
func TestASecondLifeIsNotRecoveredAgainOnceTheFirstHasBeenRetired(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Memory: unflushed, RetireAfter: 1}, func(c *sim.Cluster) {
		a, b, lost, lostToo := c.Members[0], c.Members[1], noise(), noise()
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		origin := a.Put("first life", "x", nil)[0].Dot.Origin
		c.Converge()
		isolate(c, a)
		a.Revert(snapshot)
		a.Write(replica.Op{Key: "lost", Value: lost})
		a.Put("second life", "x", nil)
		a.Write(replica.Op{Key: "lost too", Value: lostToo})
		a.Put(wagon, "x", nil)
		a.PowerCut()
		flipEntryWith(c, a, lost[:32])
		flipEntryWith(c, a, lostToo[:32])
		c.Heal()
		a.Start()
		c.Await("the write to leave", 3*sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
		c.Converge()
		a.PowerCut()
		a.Start()
		c.Await("the first life to be retired", 10*sim.ConvergeRounds, func() bool { return a.Node().Replica().Clock()[origin] == 0 })
		c.Converge()
		c.Must(a.Node().Replica().Damage().Save(context.Background())) // or the log would bring the origin back for a round
		a.PowerCut()
		a.Start()
		c.Rounds(2 * sim.ConvergeRounds)
		c.Converge()
		for _, key := range []string{"first life", "second life", wagon} {
			b.Want(key, "x")
		}
	})
}
