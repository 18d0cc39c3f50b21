//go:build unported

package stories

import (
	"bytes"
	"slices"
	"testing"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// The trainer's disk is gone, and the only other copy of the dictionary's edit is in a damaged log.
func TestARecoveredEditBringsItsDictionaryFromTheFile(t *testing.T) {
	t.Parallel()
	for _, fileToo := range []bool{false, true} {
		sim.Run(t, learning(sim.Config{Members: 4}), func(c *sim.Cluster) {
			trainer, b, other := abc(c)
			c.Partition(trainer, b)
			c.Rounds(10)
			teach(c, b, 1)
			trainer.Wipe()
			trainer.Options.SampleBytes = 0 // or the same values would teach it the same dictionary
			speak(b, 1, 40)
			record, file := inUse(b).Record, dictionaryFiles(b)[0]
			b.PowerCut()
			for _, f := range b.Disk.Files(replica.LogDir + "/") {
				data, err := disk.ReadFile(b.Disk.FS(), f.Path)
				if c.Must(err); bytes.Contains(data, record) {
					b.Disk.Flip(f.Path, int64(bytes.Index(data, record)))
				}
			}
			if damageStore(c, b); fileToo {
				b.Disk.Flip(file.Path, 0)
			}
			c.Heal()
			trainer.Start()
			b.Start()
			c.Rounds(2 * sim.ConvergeRounds)
			if !fileToo {
				wantProse(1, 40, b, other)
				return
			}
			other.Items() // nothing that it shows is unreadable
			kept := slices.ContainsFunc(b.Disk.Files("salvage-"), func(f sim.File) bool { return f.Size > 0 })
			check(c, kept, "the edits that cannot be read yet are gone")
		})
	}
}
