package stories

import (
	"fmt"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// These stories are about edits that can leave only after a write which their disk will not take.

// leaveFree fills a disk, and takes its ballast's room too.
func leaveFree(c *sim.Cluster, m *sim.Member, bytes int64) {
	for _, f := range m.Disk.Files("ballast") {
		c.Must(m.Disk.FS().Remove(f.Path))
	}
	m.Disk.SetCapacity(m.Disk.Used() + bytes)
}

const readOnly = "read-only"

func unwritableDisks() map[string]func(*sim.Cluster, *sim.Member) {
	disks := map[string]func(*sim.Cluster, *sim.Member){
		readOnly:        func(_ *sim.Cluster, m *sim.Member) { m.Disk.SetReadOnly(true) },
		"out of inodes": func(_ *sim.Cluster, m *sim.Member) { m.Disk.UseUpInodes() },
	}
	for _, free := range []int64{0, 500, 1000, 2000} {
		disks[fmt.Sprint(free, " bytes free")] = func(c *sim.Cluster, m *sim.Member) { leaveFree(c, m, free) }
	}
	return disks
}

// mendDisk gives a member its disk back. Only room is noticed without a restart.
func mendDisk(c *sim.Cluster, m *sim.Member, was string) {
	if m.Disk.Mend(); was == readOnly {
		m.PowerCut()
		m.Start()
	}
	c.Await("it to answer", 2*sim.ConvergeRounds, m.Node().Ready)
}

// overfill writes twice as much as tinyMemory, and returns the number of records.
func overfill(m *sim.Member, prefix string) (written int) {
	for bytes := 0; bytes < 2*tinyMemory; {
		ops := make([]replica.Op, 16)
		for i := range ops {
			ops[i] = replica.Op{Key: fmt.Sprint(prefix, written), Value: noise()}
			written, bytes = written+1, bytes+len(ops[i].Value)
		}
		m.Write(ops...)
	}
	return written
}
