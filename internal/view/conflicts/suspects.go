package conflicts

import (
	"hash/maphash"
	"maps"
	"slices"
	"strings"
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
	// An edit reaches every member that is not behind within spreadWithin of reaching this one.
	spreadWithin = 4 * time.Second
	// An edit that arrives lateAfter it was made may be concurrent with any other, and may take lateSpreadWithin.
	lateAfter, lateSpreadWithin = 5 * time.Second, time.Minute
	// A key that has been suspected again while it waited is restless, until restlessRounds pass without that.
	restlessRounds = 2

	// The waiting keys, and the table of recent edits, take these shares of the memory budget.
	suspectsMemoryShare, recentEditsMemoryShare = 128, 512
	// suspectBytes is about what a waiting key takes, apart from its text.
	suspectBytes = 56
)

// suspects chooses, as edits are applied, the keys that may have gained or lost a conflict. Of two edits
// that conflict, take the one that comes here second. Its origin had the first, and then flagged it; or was
// behind, and flagged it; or it is late; or it was made while the first was still spreading, and does not await that.
// That goes by wall clocks, and so is only a guess. A sweep makes up for every edit that it passes over (R26).
type suspects struct {
	calm    int
	roomMax int64
	wake    signal.Nudge
	// passedOver says that some edit's key has not been kept since the last take.
	passedOver atomic.Bool
	lagging    atomic.Bool // at the last take, most edits had been late

	// These need the write lock.
	recent    recentEdits
	now       int64 // Unix milliseconds, read every so many edits
	edits     int   // since the last take, as are the next five
	allowance int   // of edits that are kept whatever they are
	room      int64
	late      int
	lateBytes int64
	dropped   bool // a suspect was not kept
	flooded   bool // late edits would take over half of the room, and none is kept until a take finds that they would not
	takenAt   time.Time

	mu      sync.Mutex
	waiting map[string]*int64 // when each was last suspected again, or zero
	taken   []string          // until they have been checked
}

func (s *suspects) init(memory int64) {
	s.wake, s.waiting, s.takenAt = signal.NewNudge(), map[string]*int64{}, time.Now()
	s.calm, s.roomMax = int(min(memory/calmEditBytes, calmEditsMax)), memory/suspectsMemoryShare
	s.room, s.allowance = s.roomMax, s.calm
	s.recent = recentEdits{maphash.MakeSeed(), make([]recentBucket, max(memory/recentEditsMemoryShare/recentBucketBytes, 64))}
}

// notice is told of every edit, and of its origin's time for it. It needs the write lock.
func (s *suspects) notice(e *causal.Edit, dot causal.Dot, made int64) {
	if s.edits%64 == 0 || s.edits < s.calm {
		s.now = time.Now().UnixMilli()
		s.wake.Send()
	}
	s.edits++
	late, spread := s.now-made > lateAfter.Milliseconds(), spreadWithin
	if late {
		s.late, s.lateBytes = s.late+1, s.lateBytes+int64(suspectBytes+len(e.Key))
		s.flooded, spread = s.flooded || s.lateBytes > s.roomMax/2, lateSpreadWithin
	}
	// A flood is left to the sweep that follows it, and would only push the prompt edits out of the table.
	suspect := late && s.flooded || s.recent.add(e, dot, min(made, s.now), s.now, spread) || e.Contested || late
	if s.room > 0 && (suspect && !(late && s.flooded) || s.edits <= s.allowance) {
		s.keep(e.Key)
	} else if s.dropped = s.dropped || suspect; !s.passedOver.Load() {
		s.passedOver.Store(true)
	}
}

func (s *suspects) keep(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if again := s.waiting[key]; again != nil {
		*again = s.now
	} else {
		s.waiting[strings.Clone(key)], s.room = new(int64), s.room-int64(suspectBytes+len(key))
	}
}

// A haul is the suspects of some time, and what the edits of that time were like.
type haul struct {
	keys       []string
	partial    bool // restless keys are still waiting
	passedOver bool
	dropped    bool
	flooded    bool // and more will be dropped
	busy       bool // there were too many edits to read every record
}

// take returns the waiting keys. A busy replica leaves the restless ones unless it is asked for all,
// since a look at those is out of date at once. It needs the write lock, and checked must follow.
func (s *suspects) take(round time.Duration, all bool) haul {
	s.mu.Lock()
	defer s.mu.Unlock()
	calm := s.calm * int(max(1, time.Since(s.takenAt)/round))
	h := haul{passedOver: s.passedOver.Swap(false), dropped: s.dropped, flooded: s.lateBytes > s.roomMax/2, busy: s.edits > calm}
	restless, since := map[string]*int64{}, time.Now().Add(-restlessRounds*round).UnixMilli()
	s.room = s.roomMax
	for key, again := range s.waiting {
		if h.busy && !all && *again > since && s.room > s.roomMax/2 {
			restless[key], s.room, h.partial = again, s.room-int64(suspectBytes+len(key)), true
		} else {
			h.keys = append(h.keys, key)
		}
	}
	if s.allowance = s.calm; h.busy {
		s.allowance = 0
	}
	s.flooded = h.flooded
	s.lagging.Store(h.busy && 2*s.late > s.edits)
	s.waiting, s.taken, s.takenAt = restless, h.keys, time.Now()
	s.edits, s.late, s.lateBytes, s.dropped = 0, 0, 0, false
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

// recentEdits remembers which keys have an edit that may still be spreading, in one cache line for each look.
type recentEdits struct {
	seed    maphash.Seed
	buckets []recentBucket
}

// A recentBucket holds, of the keys that hash to it, those whose edits will have spread last.
type recentBucket [8]struct {
	fingerprint uint16
	spreadBy    uint16 // in ticks, which wrap
	// writer and dot are hashes of the origin and the dot of the key's last edit.
	// They are zero unless that edit's origin had all the others that are spreading.
	writer, dot uint16
}

const recentBucketBytes, tickMillis = 64, 256

func (r *recentEdits) bucket(key string) (_ *recentBucket, fingerprint uint16) {
	hash := maphash.String(r.seed, key)
	return &r.buckets[hash>>32*uint64(len(r.buckets))>>32], uint16(hash)
}

// shortHash is never zero.
func shortHash(n uint64, fingerprint uint16) uint16 {
	return max(1, uint16((n^uint64(fingerprint))*0x9e3779b97f4a7c15>>48))
}

func dotHash(d causal.Dot, fingerprint uint16) uint16 {
	return shortHash(uint64(d.Origin)+d.Counter<<16, fingerprint)
}

// add notes an edit that has just arrived, and will take some time to spread. It reports whether the edit was made
// before its key's earlier ones had, unless its origin is known to have had them all: it made or awaits the last.
func (r *recentEdits) add(e *causal.Edit, dot causal.Dot, made, now int64, spread time.Duration) (concurrent bool) {
	bucket, fingerprint := r.bucket(e.Key)
	// Ages are counted back from the latest time that an entry can have, so one that has wrapped is soon the oldest.
	latest := now + lateSpreadWithin.Milliseconds()
	age := func(i int) uint16 { return uint16(latest/tickMillis) - bucket[i].spreadBy }
	spreadBy, oldest := now+spread.Milliseconds(), uint32(0) // the greatest age, above its place
	writer := shortHash(uint64(dot.Origin), fingerprint)
	for i := range bucket {
		if known := &bucket[i]; known.fingerprint == fingerprint {
			earlier := latest - int64(age(i))*tickMillis
			isLast := func(a causal.Awaited) bool { return dotHash(a.Dot, fingerprint) == known.dot }
			concurrent = made <= earlier && known.writer != writer && !slices.ContainsFunc(e.Awaits, isLast)
			known.spreadBy, known.writer, known.dot = uint16(max(earlier, spreadBy)/tickMillis), 0, 0
			if !concurrent {
				known.writer, known.dot = writer, dotHash(dot, fingerprint)
			}
			return concurrent
		}
		oldest = max(oldest, uint32(age(i))<<16|uint32(i))
	}
	place := &bucket[uint16(oldest)]
	place.fingerprint, place.spreadBy = fingerprint, uint16(spreadBy/tickMillis)
	place.writer, place.dot = writer, dotHash(dot, fingerprint)
	return false
}
