package replica

import (
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
)

const (
	// A replica is calm, and reads the record of every edit, while a round brings
	// no more than one for each calmEditBytes of its memory, up to calmEditsMax.
	calmEditBytes, calmEditsMax = 1 << 20, 256
	// Two edits of a key that were made within concurrentWithin may not have seen each other.
	concurrentWithin = 4 * time.Second
	// An edit that arrives lateAfter it was made may be concurrent with any other.
	lateAfter = 5 * time.Second

	// The waiting keys, and the table of recent edits, take these shares of the memory budget.
	suspectsMemoryShare, recentEditsMemoryShare = 128, 2048
	// suspectBytes is about what a waiting key takes, apart from its text.
	suspectBytes = 48
)

// suspects chooses, as edits are applied, the keys that may have gained or lost a conflict.
// It is only a guess, and goes by wall clocks. A sweep makes up for every edit that it passes over (R26).
type suspects struct {
	calm    int
	roomMax int64
	wake    signal.Nudge
	// passedOver says that some edit's key has not been kept since the last take.
	passedOver atomic.Bool

	// These need the write lock.
	recent    recentEdits
	now       int64 // Unix milliseconds, read every so many edits
	edits     int   // since the last take, as are the next three
	allowance int   // of edits that are kept whatever they are
	room      int64
	late      int
	flooded   bool // late edits have found no room, and none is kept until a take has passed with none
	takenAt   time.Time

	mu      sync.Mutex
	waiting map[string]struct{}
	taken   []string // until they have been checked
}

func (s *suspects) init(memory int64) {
	s.wake, s.waiting, s.takenAt = signal.NewNudge(), map[string]struct{}{}, time.Now()
	s.calm, s.roomMax = int(min(memory/calmEditBytes, calmEditsMax)), memory/suspectsMemoryShare
	s.room, s.allowance = s.roomMax, s.calm
	s.recent = recentEdits{maphash.MakeSeed(), make([]recentBucket, max(memory/recentEditsMemoryShare/recentBucketBytes, 64))}
}

// notice is told of every edit, and of its origin's time for it. It needs the write lock.
func (s *suspects) notice(e *causal.Edit, made int64) {
	if s.edits%64 == 0 {
		s.now = time.Now().UnixMilli()
		s.wake.Send()
	}
	s.edits++
	late := s.now-made > lateAfter.Milliseconds()
	if late {
		s.late++
		s.flooded = s.flooded || s.room < s.roomMax/2 // the other half is for live edits
	}
	concurrent := s.recent.add(e.Key, made)
	if s.room > 0 && (concurrent || e.Contested || late && !s.flooded || s.edits <= s.allowance) {
		s.keep(e.Key)
	} else if !s.passedOver.Load() {
		s.passedOver.Store(true)
	}
}

func (s *suspects) keep(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := len(s.waiting)
	if s.waiting[key] = struct{}{}; len(s.waiting) > before {
		s.room -= int64(suspectBytes + len(key))
	}
}

// A haul is the suspects of some time, and what the edits of that time were like.
type haul struct {
	keys       []string
	passedOver bool
	busy       bool // there were too many edits to read every record
	late       bool // some of the keys are those of late edits
	ebbed      bool // a flood of late edits has ended
}

// take returns the waiting keys. It needs the write lock, and checked must follow.
func (s *suspects) take(round time.Duration) haul {
	s.mu.Lock()
	defer s.mu.Unlock()
	calm := s.calm * int(max(1, time.Since(s.takenAt)/round))
	h := haul{keys: slices.Collect(maps.Keys(s.waiting)), passedOver: s.passedOver.Swap(false), busy: s.edits > calm}
	h.late, h.ebbed = s.late > 0 && !s.flooded, s.flooded && s.late <= calm
	if s.allowance = s.calm; h.busy {
		s.allowance = 0
	}
	s.flooded = s.flooded && !h.ebbed
	s.waiting, s.taken, s.takenAt = map[string]struct{}{}, h.keys, time.Now()
	s.edits, s.late, s.room = 0, 0, s.roomMax
	return h
}

func (s *suspects) checked() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken = nil
}

// unchecked returns the keys that have yet to be checked, unless there are more than limit.
func (s *suspects) unchecked(limit int) (keys []string, all bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waiting)+len(s.taken) > limit {
		return nil, false
	}
	return slices.AppendSeq(slices.Clone(s.taken), maps.Keys(s.waiting)), !s.passedOver.Load()
}

// recentEdits remembers when the last edits were made, in one cache line for each look.
type recentEdits struct {
	seed    maphash.Seed
	buckets []recentBucket
}

// A recentBucket holds the last edits of the keys that hash to it, newest first.
type recentBucket [8]struct {
	fingerprint uint16
	tick        int16 // the origin's time, which wraps
}

const recentBucketBytes, tickMillis = 32, 256

func (r *recentEdits) bucket(key string) (_ *recentBucket, fingerprint uint16) {
	hash := maphash.String(r.seed, key)
	return &r.buckets[hash>>32*uint64(len(r.buckets))>>32], uint16(hash)
}

// add notes an edit, and reports whether the key's last one was made at nearly the same time.
func (r *recentEdits) add(key string, made int64) (concurrent bool) {
	const within = int16(concurrentWithin / time.Millisecond / tickMillis)
	bucket, fingerprint := r.bucket(key)
	tick := int16(made / tickMillis)
	for i := range bucket {
		if last := &bucket[i]; last.fingerprint == fingerprint {
			apart := tick - last.tick
			last.tick = tick
			return -within <= apart && apart <= within
		}
	}
	copy(bucket[1:], bucket[:])
	bucket[0].fingerprint, bucket[0].tick = fingerprint, tick
	return false
}
