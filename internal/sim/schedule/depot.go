package schedule

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/oracle"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
)

// reopenRounds is the wait for the next round, and the time that an opening takes.
const reopenRounds = 2

// A depot is a member, and what its clients are entitled to expect of it.
type depot struct {
	*sim.Member
	play *play

	downUntil    time.Time
	mayFail      bool // an error has been planted in its disk
	rots         int  // how often its disk has broken its word, or is about to
	doubtful     bool // that may have reached the file that says whether its disk is trusted
	dismissed    bool
	blank        bool // it started with no edits, and has not answered since, so it may wait for its peers'
	startedBlank bool // it may ever have been syncing for that reason
	saved        map[time.Duration]saved
	spoiltTables atomic.Int32 // how many of its rots have struck a table

	// faltersUntil is when its reads stop failing and it has descriptors again, or nil if neither has ever been amiss.
	faltersUntil   atomic.Pointer[time.Time]
	mayMistakeLoss atomic.Bool // its disk was rolled back in place, or it was told to answer before it had caught up (W24)

	disks   int             // how many times its disk has been replaced
	origins []causal.Origin // of its runs on this disk
	kept    causal.Clock    // what it has acknowledged or shown, on this disk
	acked   causal.Clock
	pinned  pinned
	writing bool
	awaited *oracle.Batch // the write in flight, which has been given the next dots
	retries []*write
	// mayRefuse are the keys that a state delta has had cause to make holes of here.
	mayRefuse []store.Range
}

// pinned is a client that always sends its latest session.
type pinned struct {
	session replica.Session
	seen    causal.Clock
	disks   int // as of the session
}

func (p *play) adopt(m *sim.Member) *depot {
	p.mu.Lock()
	defer p.mu.Unlock()
	d := &depot{Member: m, play: p, kept: causal.Clock{}, acked: causal.Clock{}, saved: map[time.Duration]saved{}}
	p.depots = append(p.depots, d)
	return d
}

func (d *depot) founder() bool { return int(d.ID) <= d.play.Config.Members }

func (d *depot) admitted() bool {
	if first := d.play.Members[0]; !d.founder() && d.origins == nil {
		if !first.Up() {
			return false
		}
		_, known := first.Node().Replica().Roster().Member(d.ID)
		return known
	}
	return true
}

// tend does what an operator would: it starts a member that is down, and
// restarts one whose disk has failed. It reports whether it did anything.
func (d *depot) tend() bool {
	p := d.play
	switch {
	case d.Up() && d.Node().Replica().Failure() != nil && p.rand.IntN(20) == 0:
		if p.count(DiskFailure); p.rand.IntN(2) == 0 {
			d.cutPower(50, 0)
		} else {
			d.stop(0)
		}
	case !d.Up() && !time.Now().Before(d.downUntil) && d.admitted() && p.rand.IntN(4) == 0:
		d.Disk.SetCapacity(sim.Roomy) // a start waits for room
		d.mustStart(false)
	default:
		return false
	}
	return true
}

// mustStart allows only a planted error, or a plain refusal on a disk that is full.
func (d *depot) mustStart(full bool) {
	began := time.Now()
	if err := d.start(); err != nil && !d.planted(err, began) && !(full && disk.NoSpace(err)) {
		d.play.fail("%v", err)
	}
}

// planted reports whether a fault explains the error of something that began at a given time.
func (d *depot) planted(err error, began time.Time) bool {
	if d.blamesFaltering(err) {
		return !began.After(*d.faltersUntil.Load())
	}
	return d.mayFail && (errors.Is(err, syscall.EIO) || disk.ReadOnly(err))
}

// blamesFaltering reports whether an error is of the kind that only such a fault excuses, if there has been one.
func (d *depot) blamesFaltering(err error) bool {
	return d.faltersUntil.Load() != nil && (errors.Is(err, disk.ErrReadsFail) || errors.Is(err, syscall.EMFILE))
}

// mayHaveFailed reports whether a fault explains a failed disk at a given time. A replica that a read has stopped is opened again in the next round.
func (d *depot) mayHaveFailed(err error, at time.Time) bool {
	return d.planted(err, at.Add(-reopenRounds*d.play.Config.Round)) || d.mayFail && !d.blamesFaltering(err)
}

// closedByReads reports whether a replica has stopped until its disk reads again. It then cannot say which origins it has retired.
func (d *depot) closedByReads(r *replica.Replica) bool {
	return errors.Is(r.Failure(), disk.ErrReadsFail) && d.blamesFaltering(r.Failure())
}

func (d *depot) stop(lasting time.Duration) {
	d.checkFailure()
	d.downUntil = time.Now().Add(lasting)
	if err := d.Stop(); err != nil {
		d.play.Note("%s stopped with: %v", d, err)
	}
}

func (d *depot) cutPower(keepPercent int, lasting time.Duration) {
	d.checkFailure()
	d.downUntil = time.Now().Add(lasting)
	d.PowerCutKeeping(keepPercent)
}

// checkFailure holds a replica to failing only where an error was planted.
func (d *depot) checkFailure() {
	if !d.Up() {
		return
	}
	err := d.Node().Replica().Failure()
	if err != nil && (!d.mayHaveFailed(err, time.Now()) || errors.Is(err, disk.ErrDamaged)) {
		d.play.fail("%s has failed for no reason: %v", d, err)
	}
}

func (d *depot) start() error {
	if err := d.TryStart(); err != nil || !d.Up() {
		return err
	}
	d.began()
	return nil
}

// override restarts the member once with --accept-stale-data.
func (d *depot) override() {
	d.cutPower(0, 0)
	d.mayMistakeLoss.Store(true)
	d.Options.AcceptStaleData = true
	d.play.Must(d.start())
	d.Options.AcceptStaleData = false
}

// began checks that a start has lost nothing that anyone saw (R5).
func (d *depot) began() {
	p := d.play
	n, up := d.Running()
	if !up {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	r := n.Replica()
	defer d.Disk.Look()()
	clock, _ := r.Origins().Whole(r.Clock())
	d.blank = d.blank || len(clock) == 0
	d.startedBlank = d.startedBlank || d.blank && len(d.origins) > 0
	if lost := d.kept.Beyond(clock); len(lost) > 0 {
		p.fail("%s has lost %v, which it had acknowledged or shown", d, lost.Dots())
	}
	for _, peer := range p.depots {
		if other, up := peer.Running(); up {
			for origin, counter := range other.Replica().Clock().Beyond(clock) {
				if slices.Contains(d.origins, origin) {
					p.fail("%s has %s-%d, which left %s before it was on the disk", peer, origin, counter, d)
				}
			}
		}
	}
	if r.Transfers().Incoming() != nil {
		p.reached[IncomingAcrossRestart]++
	}
	d.origins, p.nodes = append(d.origins, r.Origin()), append(p.nodes, n)
}

// The ways in which a disk goes back in time.
const (
	byBlocks = "a snapshot"
	byCopy   = "a copy"
	byBackup = "a backup"
)

type saved struct {
	restore func()
	kept    causal.Clock
	inPlace bool // the disk may have no trace of being put back
}

func (d *depot) save(name time.Duration, how string) {
	d.play.mu.Lock()
	kept := d.kept.Clone()
	d.play.mu.Unlock()
	image := d.Disk.Image()
	switch how {
	case byCopy:
		image = image.Copied()
	case byBackup:
		ctx, cancel := context.WithTimeout(context.Background(), d.play.Config.Round)
		defer cancel()
		var backup bytes.Buffer
		if n, up := d.Running(); up && n.Backup(ctx, &backup) == nil && d.Up() {
			d.saved[name] = saved{func() { d.Restore(backup.Bytes()) }, kept, false}
		}
		return
	}
	d.saved[name] = saved{func() { d.RollBack(image) }, kept, how == byBlocks}
}

func (d *depot) rollBack(name time.Duration) {
	if s, ok := d.saved[name]; ok {
		d.replaceDisk(s)
	}
}

func (d *depot) wipe() { d.replaceDisk(saved{d.Wipe, causal.Clock{}, false}) }

func (d *depot) replaceDisk(s saved) {
	d.checkFailure()
	s.restore()
	d.mayMistakeLoss.Store(s.inPlace)
	d.play.mu.Lock()
	defer d.play.mu.Unlock()
	d.disks, d.kept, d.origins, d.retries = d.disks+1, s.kept.Clone(), d.origins[:0], nil
}

// raise sets a flag of a depot's, which the calls in flight read when they end.
func (p *play) raise(flag *bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	*flag = true
}
