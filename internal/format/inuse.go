package format

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/vfs"
)

// ErrUpgradeRequired refuses a call that would make an edit which release 3.0 cannot read.
var ErrUpgradeRequired = errors.New("install release 4.0 at every member, and run depot cluster upgrade")

// InUse holds one member's numbers. They rise once, from Previous to Current, and may do so while it runs, so code
// that makes one thing asks once. It is safe for concurrent use. A nil InUse is at Current in everything.
type InUse struct {
	mark func() error
	// The link rises first, in memory. The level and the disk number rise together, once the marker is durable.
	adopted, stored context.Context
	adopt, store    context.CancelFunc
	marking         signal.Mutex
	// raised is set just before stored ends. Every edit asks, and a context that has ended takes a lock to say so.
	raised atomic.Bool
}

// At returns numbers that all start at one format, and are kept in no folder.
func At(format int) *InUse {
	u := &InUse{mark: func() error { return nil }, marking: signal.NewMutex()}
	u.adopted, u.adopt = context.WithCancel(context.Background())
	stored, store := context.WithCancel(context.Background())
	u.stored, u.store = stored, func() {
		u.raised.Store(true)
		store()
	}
	if format >= Current {
		u.adopt()
		u.store()
	}
	return u
}

// Load returns the numbers of a data folder. One with no marker is at Previous, so that an empty disk raises nobody.
func Load(files vfs.FS, dir string) (*InUse, error) {
	names, err := files.List(dir)
	if err != nil {
		return nil, err
	}
	u := At(Marked(names))
	u.mark = func() error { return Mark(files, dir, Current) }
	return u, nil
}

// Level says what edits may be made. It costs one atomic load.
func (u *InUse) Level() int {
	if u == nil || u.raised.Load() {
		return Current
	}
	return Previous
}

// Disk says in what form the log and the store may be written. It costs one atomic load.
func (u *InUse) Disk() int { return u.Level() }

// Link returns the lowest link number that the member takes. It is ahead of the level only on a disk that fails writes.
func (u *InUse) Link() int {
	if u == nil || u.adopted.Err() != nil {
		return Current
	}
	return Previous
}

// Require returns an error that wraps ErrUpgradeRequired and names a feature, unless the level is Current.
func (u *InUse) Require(feature string) error {
	if level := u.Level(); level < Current {
		return fmt.Errorf("%s needs level %d, and this member is at level %d: %w", feature, Current, level, ErrUpgradeRequired)
	}
	return nil
}

// Raised returns a channel that is closed once the level and the disk number are Current.
func (u *InUse) Raised() <-chan struct{} {
	if u == nil {
		return At(Current).Raised()
	}
	return u.stored.Done()
}

// Raise stores the marker, and then takes all three numbers to Current. If it fails, none has risen.
func (u *InUse) Raise() error { return u.raise(context.Background()) }

// Adopt is Raise for a member that has met a peer at Current. If the disk refuses the marker, Adopt calls failed, which
// must keep the member from storing any edit, and then raises the link alone, so that the member's own edits still leave.
// It fails only if ctx ends while another call waits for the disk.
func (u *InUse) Adopt(ctx context.Context, failed func(error)) error {
	err := u.raise(ctx)
	if err == nil || ctx.Err() != nil {
		return err
	}
	failed(err)
	u.adopt()
	return nil
}

func (u *InUse) raise(ctx context.Context) error {
	if u.Level() == Current {
		return nil
	} else if err := u.marking.LockContext(ctx); err != nil {
		return err
	}
	defer u.marking.Unlock()
	if u.Level() == Current {
		return nil
	} else if err := u.mark(); err != nil {
		return fmt.Errorf("mark the data folder with format %d: %w", Current, err)
	}
	u.adopt()
	u.store()
	return nil
}

// OnLinkRaised calls f, in a goroutine of its own, once the link number is Current. stop cancels that.
func (u *InUse) OnLinkRaised(f func()) (stop func() bool) { return context.AfterFunc(u.adopted, f) }
