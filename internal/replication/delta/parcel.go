package delta

import (
	"context"
	"errors"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	// parcelRounds is how long a whole parcel is kept once nobody reads it.
	parcelRounds = 30
	// parcelRoom is how many times a state delta's size must be free, so that its parcel takes no room that it needs.
	parcelRoom = 4
	// readersMax leaves room for the followers of one member that has dropped out.
	readersMax = 2 * followers
)

var errParcelLost = errors.New("the parcel has been given up")

// A label says what a parcel has, and who can use it.
type label struct {
	offer replica.Offer
	// author took the snapshot.
	author causal.MemberID
	// base is what its asker had. The parts leave that out, so a follower must have it too.
	base causal.Clock
}

func (l label) append(b []byte) []byte {
	return appendOffer(l.base.Append(codec.AppendUint(b, uint64(l.author))), l.offer, format.Current)
}

func parseLabel(payload []byte) (l label, err error) {
	r := codec.NewReader(payload)
	l.author, l.base = causal.ReadMember(r), causal.ReadClock(r)
	if l.offer, err = parseOffer(r.Rest(), format.Current); r.Failed() || l.offer.Full || len(l.offer.Holes) > 0 {
		err = codec.ErrMalformed
	}
	return l, err
}

// A parcel is the frames of a state delta as they arrived, kept for the members that need the same. Its file has no
// name, so it ends with the process. It is safe for concurrent use, but only one goroutine may add to it.
type parcel struct {
	label
	file vfs.File

	mu    sync.Mutex
	parts []parcelPart
	// grown is closed and replaced at every change to parts, whole or lost.
	grown       chan struct{}
	whole, lost bool
	// users keep the file open, and readers are the followers among them.
	users, readers int
	readAt         time.Time
	// staging says that this member's own transfer still reads it, and staged counts the parts that that has taken.
	staging bool
	staged  int
}

// A parcelPart is where a part's two frames are in the file.
type parcelPart struct {
	offset       int64
	values, rest int
	sum          uint32
}

func (p parcelPart) end() int64 { return p.offset + int64(p.values+p.rest) }

// keepParcel begins one in the place of the last, unless the disk is short of room. The caller must end it.
func (r *Receiver) keepParcel(ctx context.Context, l label) {
	volume := r.Replica.Volume()
	file := disk.Scratch(disk.Impatient(volume), volume.Dir(), int(min(l.offer.Bytes, 1<<50))*parcelRoom)
	if file == nil {
		return
	}
	p := &parcel{label: l, file: file, grown: make(chan struct{}), users: 1, staging: true}
	r.parcel.Store(p)
	r.filling = p
	r.Go(func() {
		for signal.Sleep(ctx, r.Round) && !volume.Full() && p.worthKeeping(volume.Room(), parcelRounds*r.Round) {
		}
		r.parcel.CompareAndSwap(p, nil)
		p.change(func() { p.lost = true })
		p.release()
	})
}

func (p *parcel) worthKeeping(room int64, idle time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.lost && p.size() < room && (p.staging || p.readers > 0 || time.Since(p.readAt) < idle)
}

// size needs mu.
func (p *parcel) size() int64 {
	if len(p.parts) == 0 {
		return 0
	}
	return p.parts[len(p.parts)-1].end()
}

func (p *parcel) change(do func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	do()
	close(p.grown)
	p.grown = make(chan struct{})
}

// use keeps the file open until release. It reports false if the parcel is lost.
func (p *parcel) use() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.lost {
		p.users++
	}
	return !p.lost
}

func (p *parcel) release() {
	p.mu.Lock()
	p.users--
	last := p.users == 0
	p.mu.Unlock()
	if last {
		_ = p.file.Close()
	}
}

// add keeps the next part. A parcel that cannot be written is lost, which costs only time.
func (p *parcel) add(f partFrames) {
	if !p.use() {
		return
	}
	defer p.release()
	p.mu.Lock()
	offset := p.size()
	p.mu.Unlock()
	b := slices.Concat(f.values, f.rest)
	part := parcelPart{offset, len(f.values), len(f.rest), crc32.ChecksumIEEE(b)}
	_, err := p.file.WriteAt(b, offset)
	p.change(func() {
		if p.lost = p.lost || err != nil; !p.lost {
			p.parts, p.whole = append(p.parts, part), f.last()
		}
	})
}

// end says that no more parts will come, and that this member has done with them.
func (p *parcel) end() {
	if p != nil {
		p.change(func() { p.lost, p.staging, p.readAt = p.lost || !p.whole, false, time.Now() })
	}
}

// admit makes a follower one of the readers, if there is room for it. leave must then be called.
func (p *parcel) admit() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	admitted := p.readers < readersMax
	if admitted {
		p.readers++
	}
	return admitted
}

func (p *parcel) leave() { p.change(func() { p.readers, p.readAt = p.readers-1, time.Now() }) }

// read waits for the part with a number, and reports whether that is the last.
func (p *parcel) read(ctx context.Context, number int) (_ partFrames, last bool, _ error) {
	for {
		p.mu.Lock()
		parts, whole, lost, grown := p.parts, p.whole, p.lost, p.grown
		p.mu.Unlock()
		if number < len(parts) {
			f, err := p.load(parts[number])
			return f, whole && number == len(parts)-1, err
		} else if whole || lost {
			return partFrames{}, false, errParcelLost
		}
		select {
		case <-grown:
		case <-ctx.Done():
			return partFrames{}, false, ctx.Err()
		}
	}
}

func (p *parcel) load(part parcelPart) (partFrames, error) {
	if !p.use() {
		return partFrames{}, errParcelLost
	}
	defer p.release()
	b := make([]byte, part.values+part.rest)
	if n, _ := p.file.ReadAt(b, part.offset); n < len(b) || crc32.ChecksumIEEE(b) != part.sum {
		p.change(func() { p.lost = true })
		return partFrames{}, errParcelLost
	}
	return partFrames{b[:part.values], b[part.values:]}, nil
}
