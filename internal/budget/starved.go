package budget

import "time"

const (
	// An edit that is delivered lateAge after it was made is late. It is well over what two hops take, and the
	// difference of two sound clocks.
	lateAge = 300 * time.Millisecond
	// lateEdits is about how many of the latest deliveries are judged together, and lateLife how long that holds.
	lateEdits, lateLife = 1024, 250 * time.Millisecond
	// A member with starvedIdle of its cores to spare is late for some other reason than the processor.
	starvedIdle = 0.1
	// While it is starved, a task that can wait has starvedShare of a core, and rests for up to starvedRest at a time.
	starvedShare, starvedRest = 0.001, time.Second
	// Its syncs then come starvedGather apart, which is little beside lateAge. Each costs as much as fifty edits.
	starvedGather = 40 * time.Millisecond
)

// lateness follows how many of the latest delivered edits were late.
type lateness struct {
	share float64
	until time.Time // most count as late
}

// Delivered is told of each frame of other members' edits: how many it let the member apply, and when the oldest was made.
// b may be nil.
func (b *Budget) Delivered(edits int, made time.Time) {
	if s := b.Scheduler(); s != nil {
		s.frames.Add(1)
	}
	if b == nil || edits == 0 {
		return
	}
	now, late := time.Now(), 0.0
	if now.Sub(made) > lateAge {
		late = 1
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	l := &b.lateness
	if l.share += (late - l.share) * min(float64(edits)/lateEdits, 1); l.share > 0.5 {
		l.until = now.Add(lateLife)
	}
}

// Starved reports whether most edits are being shown late, and the cores have no time to spare. All work but repairs
// then waits, unless it has a deadline of its own. Neither sign is enough alone: an idle member takes old edits from
// one that returns, and another program may fill a core that this one hardly needs. b may be nil.
// See journal/a-starved-member.md.
func (b *Budget) Starved() bool {
	if b == nil {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.starved()
}

// starved needs mu.
func (b *Budget) starved() bool { return b.full && time.Now().Before(b.lateness.until) }
