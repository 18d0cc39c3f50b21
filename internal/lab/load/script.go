package load

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/records"
)

// spreadTime is about how long an edit takes to be readable elsewhere. A wrong value only makes results larger.
const spreadTime = 150 * time.Millisecond

// Keys returns the key of each write that a member's schedule makes, by serial. The plan must have no storm.
func (p Plan) Keys(member int) (keys []records.Key) {
	for j := range newSchedule(p, member).jobs() {
		keys = append(keys, j.key)
	}
	return keys
}

// A Script is what the schedules foretell of some members' results. Every schedule follows from the seed, so anybody
// can work out which write each edit will probably replace. A result that is stored as its differences from that is
// a third of the size, and loses nothing. The plan must have no storm.
type Script struct {
	members  int
	followed []records.ID // the edits of the sample, in the order in which they fall due
	place    map[records.ID]int
	foretold map[int][]forecast // by member and serial
}

// A forecast is what will probably become of one write.
type forecast struct {
	fate     Fate       // zero for a delete
	replaces records.ID // or zero, if that is none of the load's
}

// A scripted edit is small, since a run has tens of millions.
type scripted struct {
	key    records.Key
	millis uint32 // when it falls due
	serial uint32
	writer uint16
	delete bool
}

func (e scripted) id() records.ID { return records.NewID(int(e.writer), int(e.serial)) }

func (e scripted) compare(other scripted) int {
	if e.millis != other.millis {
		return cmp.Compare(e.millis, other.millis)
	}
	return cmp.Compare(e.id(), other.id())
}

// NewScript plays every schedule of a plan, which takes some seconds at full size.
func NewScript(plan Plan, members []int) *Script {
	s := &Script{members: plan.Members, place: map[records.ID]int{}, foretold: map[int][]forecast{}}
	// Only the edits of keys that the members edit are kept. The filter passes some others, which does no harm.
	const filterBits = 24
	filter := make([]bool, 1<<filterBits)
	slot := func(key records.Key) *bool { return &filter[uint64(key)*stride*stride>>(64-filterBits)] }
	for _, member := range members {
		keys := plan.Keys(member)
		s.foretold[member] = make([]forecast, len(keys))
		for _, key := range keys {
			*slot(key) = true
		}
	}
	var followed []scripted
	var parts [1021][]scripted // by key, since small sorts are quicker
	for writer := range plan.Members {
		var serial uint32
		for j := range newSchedule(plan, writer).jobs() {
			e := scripted{j.key, uint32(j.due.Milliseconds()), serial, uint16(writer), j.delete}
			if serial++; plan.Sample.Holds(j.key) {
				followed = append(followed, e)
			}
			if part := &parts[int(j.key)%len(parts)]; *slot(j.key) {
				*part = append(*part, e)
			}
		}
	}
	slices.SortFunc(followed, scripted.compare)
	for i, e := range followed {
		s.followed, s.place[e.id()] = append(s.followed, e.id()), i
	}
	for _, part := range parts {
		s.foretell(part)
	}
	return s
}

// foretell enters all the edits of some keys. Each replaces the one before it, and the last stays.
func (s *Script) foretell(edits []scripted) {
	slices.SortFunc(edits, func(a, b scripted) int {
		if a.key != b.key {
			return cmp.Compare(a.key, b.key)
		}
		return a.compare(b)
	})
	for i, e := range edits {
		if s.foretold[int(e.writer)] == nil {
			continue
		}
		f := &s.foretold[int(e.writer)][e.serial]
		if last := i+1 == len(edits) || edits[i+1].key != e.key; last && !e.delete {
			f.fate = Acknowledged | Present
		} else if !e.delete {
			f.fate = Acknowledged
		}
		if before := edits[max(i-1, 0)]; before.key == e.key && !before.delete &&
			time.Duration(e.millis-before.millis)*time.Millisecond > spreadTime {
			f.replaces = before.id()
		}
	}
}

// Abridge turns one of the script's members' results into its differences from the script, and Restore turns it back.
func (s *Script) Abridge(r *Result) {
	r.Abridged = s.checksum(r.Member)
	defer s.toggleFates(r) // last, and first in Restore, since toggle reads them
	s.toggle(r, func(id records.ID) records.ID {
		if place, ok := s.place[id]; ok {
			return records.NewID(s.members, place) // no member has that number
		}
		return id
	})
}

// Restore reports false if the result was abridged by another script. It does nothing to one that is not abridged.
func (s *Script) Restore(r *Result) bool {
	if r.Abridged == 0 || r.Abridged != s.checksum(r.Member) {
		return r.Abridged == 0
	}
	r.Abridged = 0
	s.toggleFates(r)
	s.toggle(r, func(id records.ID) records.ID {
		if id.Writer() == s.members && id.Serial() < len(s.followed) {
			return s.followed[id.Serial()]
		}
		return id
	})
	return true
}

// toggle renames the sighted writes, and takes the exclusive or of the replaced ones with those that were foretold.
func (s *Script) toggle(r *Result, rename func(records.ID) records.ID) {
	for _, sighting := range r.Sightings {
		for i, id := range sighting.Values {
			sighting.Values[i] = rename(id)
		}
	}
	var foretold []records.ID
	for serial, f := range s.foretold[r.Member][:min(len(r.Ledger.Fates), len(s.foretold[r.Member]))] {
		// A write that failed has replaced nothing, and under an overload most of a busy depot's do.
		if failed := f.fate != 0 && r.Ledger.Fates[serial] == 0; f.replaces != 0 && !failed {
			foretold = append(foretold, f.replaces)
		}
	}
	both := append(slices.Compact(slices.Sorted(slices.Values(r.Ledger.Replaced))), foretold...)
	slices.Sort(both)
	r.Ledger.Replaced = nil
	for i, id := range both {
		if (i == 0 || both[i-1] != id) && (i+1 == len(both) || both[i+1] != id) {
			r.Ledger.Replaced = append(r.Ledger.Replaced, id)
		}
	}
}

func (s *Script) toggleFates(r *Result) {
	for serial, f := range s.foretold[r.Member][:min(len(r.Ledger.Fates), len(s.foretold[r.Member]))] {
		r.Ledger.Fates[serial] ^= f.fate
	}
}

// checksum is never zero.
func (s *Script) checksum(member int) uint64 {
	var text []byte
	for _, id := range s.followed {
		text = binary.AppendUvarint(text, uint64(id))
	}
	for _, f := range s.foretold[member] {
		text = binary.AppendUvarint(append(text, byte(f.fate)), uint64(f.replaces))
	}
	return uint64(crc32.ChecksumIEEE(text)) + 1
}
