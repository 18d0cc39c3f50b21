package local

import "depotledger.example/depot/internal/storage/disk"

// An operation leaves the outbox only once its records are in the view, however full the disk is: until then,
// nothing else can show it to a reader. So a pull that lacks room waits, and the edge answers from what it has.

// CopiesOnDisk is how often a change is stored at first: in both streams of the log, and in the tree.
const CopiesOnDisk = 3

// RoomForWrites returns what clients may add. It keeps back the room to fetch the records of the pending writes.
func (s *Store) RoomForWrites() int64 {
	return max(0, s.DB.Volume.Room()-CopiesOnDisk*min(s.pendingBytes.Load(), s.DB.CountedBytes()))
}

// Full reports whether writes are refused.
func (s *Store) Full() bool { return s.DB.Volume.Full() || s.RoomForWrites() == 0 }

// RoomForRecords returns what a pull may take. It has half of the reserve, and leaves the rest for giving room back.
func (s *Store) RoomForRecords() int64 {
	return disk.RoomFor(s.DB.Volume, disk.Adds)/2 + disk.RoomFor(s.DB.Volume, disk.Frees)/2
}

// OutboxIsInTheWay reports whether the two copies of the outbox take more of the disk than is free.
func (s *Store) OutboxIsInTheWay() bool {
	return len(s.State().Outbox.Streams) > 0 && 2*s.DB.KeptBytes() > disk.RoomFor(s.DB.Volume, disk.Frees)
}
