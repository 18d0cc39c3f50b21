package edge

import (
	"context"
	"errors"
	"fmt"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/storage/disk"
)

// An operation usually leaves the outbox only once its records are in the view. If the outbox has filled the disk, those
// cannot come. So the edge then lets the operations go on its parent's word, and refuses records until it has compared.

const (
	// copiesOnDisk is how often a change is stored at first: in both streams of the log, and in the tree.
	copiesOnDisk = 3
	// largeBytes is from where one write could take much of the reserve, and so must fit without it.
	largeBytes = 64 << 10
)

// roomForRecords returns what a pull may take. It has half of the reserve, and leaves the rest for giving room back.
func (e *Edge) roomForRecords() int64 {
	return disk.RoomFor(e.db.Volume, disk.Adds)/2 + disk.RoomFor(e.db.Volume, disk.Frees)/2
}

// outboxIsInTheWay reports whether the two copies of the outbox take more of the disk than is free.
func (e *Edge) outboxIsInTheWay() bool {
	return len(e.state.Load().outbox) > 0 && 2*e.db.KeptBytes() > max(disk.RoomFor(e.db.Volume, disk.Frees), e.opts.LogLimit/8)
}

// hasRoomFor reports whether some more changes would leave the room that is needed to empty the outbox.
func (p *pull) hasRoomFor(changes wire.Changes) bool {
	if len(p.changes) == 0 {
		p.changesBytes = 0
	}
	for _, change := range changes {
		p.changesBytes += int64(row{change.Key, causal.Record{Header: change.Header, Versions: change.Adds}}.bytes())
	}
	e := p.e
	cramped := e.db.Volume.Spent() || e.outboxIsInTheWay() && e.roomForRecords() <= copiesOnDisk*p.changesBytes
	e.cramped.Store(cramped)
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

var errMakingRoom = errors.New("the writes that every member has are being dropped, to make room for the parent's records")

// makeRoom releases the operations that a hello calls stable, if the last pull lacked room and they are most of the outbox.
func (e *Edge) makeRoom(ctx context.Context, receipts []wire.Receipt) error {
	if !e.cramped.Swap(false) || !e.outboxIsInTheWay() {
		return nil
	}
	st, c := e.state.Load(), wire.Commit{Receipts: causal.Clock{}, Hashes: map[causal.Origin]uint64{}}
	var held, stable uint64
	for _, s := range st.outbox {
		held += s.last - s.released
	}
	for _, r := range receipts {
		if r.Stable && st.outbox.holds(causal.Dot{Origin: r.Stream, Counter: r.Made}) {
			c.Receipts[r.Stream], c.Hashes[r.Stream] = r.Made, r.Hash
			stable += r.Made - st.outbox[r.Stream].released
		}
	}
	if 2*stable <= held {
		return nil
	}
	err := e.update(ctx, func() error {
		if err := e.leaveForks(ctx, c); err != nil {
			return err
		}
		b, next := new(db.Batch), *e.state.Load()
		if err := e.noteCommit(b, &next, c); err != nil {
			return err
		}
		next.cursor, next.Stale = st.cursor, true
		next.cursor.save(b)
		next.meta.save(b)
		return e.commit(ctx, b, next)
	})
	if err == nil {
		err = e.release(ctx, c.Receipts)
	}
	return errors.Join(errMakingRoom, err)
}
