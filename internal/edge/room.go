package edge

import (
	"fmt"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/storage/disk"
)

// An operation leaves the outbox only once its records are in the view, however full the disk is: until then,
// nothing else can show it to a reader. So a pull that lacks room waits, and the edge answers from what it has.

const (
	// copiesOnDisk is how often a change is stored at first: in both streams of the log, and in the tree.
	copiesOnDisk = 3
	// largeBytes is from where one write could take much of the reserve, and so must fit without it.
	largeBytes = 64 << 10
)

// roomForWrites returns what clients may add. It keeps back the room to fetch the records of the pending writes.
func (e *Edge) roomForWrites() int64 {
	return max(0, e.db.Volume.Room()-copiesOnDisk*min(e.pendingBytes.Load(), e.db.CountedBytes()))
}

// full reports whether writes are refused.
func (e *Edge) full() bool { return e.db.Volume.Full() || e.roomForWrites() == 0 }

// roomForRecords returns what a pull may take. It has half of the reserve, and leaves the rest for giving room back.
func (e *Edge) roomForRecords() int64 {
	return disk.RoomFor(e.db.Volume, disk.Adds)/2 + disk.RoomFor(e.db.Volume, disk.Frees)/2
}

// outboxIsInTheWay reports whether the two copies of the outbox take more of the disk than is free.
func (e *Edge) outboxIsInTheWay() bool {
	return len(e.state.Load().outbox) > 0 && 2*e.db.KeptBytes() > disk.RoomFor(e.db.Volume, disk.Frees)
}

// hasRoomFor reports whether some more changes would leave the room that is needed to drop the log and the outbox.
func (p *pull) hasRoomFor(changes wire.Changes) bool {
	if len(p.changes) == 0 {
		p.changesBytes = 0
	}
	for _, change := range changes {
		p.changesBytes += int64(row{change.Key, causal.Record{Header: change.Header, Versions: change.Adds}}.bytes())
	}
	// No room comes back while the outbox has it. So the reserve is then for a comparison, which needs none for replaced values.
	e, room := p.e, p.e.roomForRecords()
	wasteful := p.comparison == nil && e.outboxIsInTheWay()
	if wasteful {
		room = disk.RoomFor(e.db.Volume, disk.Adds)
	}
	cramped := e.db.Volume.Spent() || room <= copiesOnDisk*p.changesBytes
	e.cramped.Store(cramped)
	e.skipReplay.Store(cramped && wasteful)
	return !cramped
}

// checkRoom passes a comparison whose install, which writes what is staged once more, would fit.
func (c *comparison) checkRoom() error {
	staged := c.staged.Size() + 2*c.staged.Unflushed()
	if c.e.roomForRecords() > staged {
		return nil
	}
	c.e.cramped.Store(true)
	return fmt.Errorf("the disk has no room to install the parent's records, of which %d bytes have come", staged)
}

// weighPending returns about what the pending operations take.
func (e *Edge) weighPending(st *state) (bytes int64) {
	pending := streams{}
	for id, s := range st.outbox {
		pending[id] = stream{released: s.made, last: s.last}
	}
	for op, err := range operations(e.db.Tree, pending) {
		if err == nil {
			bytes += op.bytes()
		}
	}
	return bytes
}
