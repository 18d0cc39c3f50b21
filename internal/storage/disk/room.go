package disk

import (
	"context"
	"errors"
	"fmt"
	"math"
	"syscall"
	"time"

	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	// reserveBytesMax is kept for the work that frees room. A small disk keeps an eighth of itself.
	reserveBytesMax = 256 << 20
	spentBytes      = 64 << 10
	// blindRetry is how soon work is tried again though the disk shows no more room, as under a quota it never does.
	blindRetry = time.Second
)

// ErrNoRoom says that some work ran out of room, changed nothing, and has given back all that it took.
var ErrNoRoom = fmt.Errorf("the work does not fit: %w", syscall.ENOSPC)

// A Class says how much of the disk some work may use. See journal/one-reserve.md.
type Class int

const (
	// Adds is work that adds data, such as a write, a transfer or the build of an index. It stops at the reserve.
	Adds Class = iota
	// Frees is work that takes room in order to give more back: a flush, a checkpoint, a compaction or a repair.
	// It may use the reserve, so it never asks whether the volume is Full. It leaves only enough to sync the log.
	Frees
)

func reserve(usage vfs.DiskUsage) int64 { return int64(min(reserveBytesMax, usage.TotalBytes/8)) }

// ReserveFor keeps the reserve at no less than what needed returns, which is told the room that work of class Frees has.
// The log can be dropped only after a flush, and garbage only by a compaction, so a disk that had no room for those would stay full for good.
func (v *Volume) ReserveFor(needed func(room int64) int64) { v.needed.Store(&needed) }

// Size returns the bytes of the disk. Like RoomFor, it may know no bound.
func Size(files vfs.FS) int64 {
	if v, ok := files.(*Volume); ok {
		if usage, err := v.GetDiskUsage(v.dir); err == nil {
			return int64(min(usage.TotalBytes, math.MaxInt64))
		}
	}
	return math.MaxInt64
}

// RoomFor returns how many bytes work of a class may take, which is negative if it has taken too many.
// It knows no bound unless files is a Volume whose disk says how full it is: a write that fails will still say so.
func RoomFor(files vfs.FS, class Class) int64 {
	v, ok := files.(*Volume)
	if !ok {
		return math.MaxInt64
	}
	usage, err := v.GetDiskUsage(v.dir)
	if err != nil {
		return math.MaxInt64
	}
	forSyncs := min(reserve(usage), ballastBytes) / 2
	forFreeing := int64(usage.AvailBytes) - forSyncs
	if class == Frees {
		return forFreeing
	}
	kept := reserve(usage)
	if needed := v.needed.Load(); needed != nil {
		kept = max(kept, kept/2+forSyncs+(*needed)(forFreeing)) // the half is for the last write, and for the tables' indexes
	}
	return int64(usage.AvailBytes) - kept
}

// Room returns how many bytes may be added before the volume is Full.
func (v *Volume) Room() int64 {
	if v.Waiting() {
		return 0
	}
	room := RoomFor(v, Adds)
	if room <= v.claimed.Load() {
		return 0
	}
	return room
}

// Full reports whether work that adds data should be refused. It is also the sign that work which frees room is due.
func (v *Volume) Full() bool {
	full := v.Room() == 0
	v.wasFull.Store(full)
	return full
}

// Claim reports whether so many bytes can be added without touching the reserve. It is for data that will
// be offered again, such as peers' edits: after a refusal the volume is Full until they fit.
func (v *Volume) Claim(bytes int64) bool {
	if !v.Waiting() && RoomFor(v, Adds) > bytes {
		bytes = 0
	}
	v.claimed.Store(bytes)
	v.wasFull.Store(bytes > 0)
	return bytes == 0
}

// CanLend reports whether so many bytes can be added for the sake of work that frees room. They may take a quarter of the reserve.
func (v *Volume) CanLend(bytes int64) bool {
	usage, err := v.GetDiskUsage(v.dir)
	return err == nil && !v.Waiting() && RoomFor(v, Adds)+reserve(usage)/4 > max(bytes, v.claimed.Load())
}

// WasFull reports whether the volume is known to be Full, without asking the kernel.
func (v *Volume) WasFull() bool { return v.wasFull.Load() || v.Waiting() }

// Spent reports whether even the reserve is gone, so that a small write might wait for ever.
func (v *Volume) Spent() bool {
	usage, err := v.GetDiskUsage(v.dir)
	return err != nil || usage.AvailBytes < spentBytes
}

// UntilItFits repeats work for as long as it returns ErrNoRoom, if files is a Volume. That counts as Waiting
// meanwhile, so nothing is added, and what room there is stays free for the other work that frees room.
func UntilItFits(ctx context.Context, files vfs.FS, work func() error) error {
	began, err := time.Now(), work()
	v, ok := files.(*Volume)
	if !ok || !errors.Is(err, ErrNoRoom) {
		return err
	}
	v.waiting.Add(1)
	defer v.waiting.Add(-1)
	for ; errors.Is(err, ErrNoRoom); began, err = time.Now(), work() {
		const restsPerAttempt = 4
		room, retry := RoomFor(v, Frees), time.Now().Add(max(blindRetry, restsPerAttempt*time.Since(began)))
		for v.DropBallast(); RoomFor(v, Frees) <= room && time.Now().Before(retry); {
			if !signal.Sleep(ctx, roomRetry) || v.ctx.Err() != nil {
				return err
			}
		}
	}
	return err
}
