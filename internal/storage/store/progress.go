package store

import (
	"maps"
	"math"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// Progress says how far a store has come. Each part only rises, but for the retired origins that are swept out.
type Progress struct {
	Position  uint64 // in the edit log
	Clock     causal.Clock
	Watermark causal.Clock
	// Retiring has the retirements that are recent, are not known to be stable, or whose origins have yet to leave the clock.
	// It is never changed in place.
	Retiring []causal.Retirement
	Lives    causal.Lives
	Hashes   Hashes
	Mark     causal.Head // as in Batch.SetMark, or zero
	// RosterDigest tells a file that has the whole roster from an old one, even if every table is lost. Zero matches none.
	RosterDigest uint64

	retirements causal.Sum // the checksum of all that the clock covers
	swept       uint64     // edits that have left the clock
}

func (p *Progress) raise(position uint64, watermark []causal.Dot) {
	p.Position = max(p.Position, position)
	for _, d := range watermark {
		p.Watermark.Raise(d)
	}
}

// append appends the checkpoint metadata that the tree keeps with a flush.
func (p *Progress) append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, layout), p.Position), p.RosterDigest)
	b = p.Hashes.Append(p.Watermark.Append(p.Clock.Append(b)), p.Clock)
	b = causal.AppendRetirements(p.Lives.Append(b, p.Clock), p.Retiring)
	b = p.Mark.AppendOptional(b)
	return p.retirements.Append(codec.AppendUint(b, p.swept))
}

func parseProgress(metadata []byte) (Progress, error) {
	if len(metadata) == 0 {
		return Progress{Clock: causal.Clock{}, Watermark: causal.Clock{}, Lives: causal.Lives{}, Hashes: Hashes{}}, nil
	}
	r := codec.NewReader(metadata)
	found := r.Uint()
	if found != layout {
		return Progress{}, wrongFormat(found)
	}
	p := Progress{Position: r.Uint(), RosterDigest: r.Uint(), Clock: causal.ReadClock(r), Watermark: causal.ReadClock(r)}
	p.Hashes, p.Lives = ReadHashes(r, p.Clock), causal.ReadLives(r, p.Clock)
	p.Retiring, p.Mark = causal.ReadRetirements(r), causal.ReadOptionalHead(r)
	p.swept, p.retirements = r.Uint(), causal.ReadSum(r)
	return p, damaged("clock", r.Done())
}

func progressOf(metadata []byte) Progress {
	p, _ := parseProgress(metadata) // Open reports a bad one
	return p
}

// A headQueue holds each origin's latest head, until the clock, its hashes and its lives take that in. Those are maps,
// and are seldom read, so a frame's few edits would find them all gone from the processor's cache.
// It needs the store's mu.
type headQueue struct {
	s       *Store
	latest  causal.Table[waitingHead]
	origins []causal.Origin // that have one waiting
}

// A waitingHead is zero once it has been taken in.
type waitingHead struct {
	counter uint64
	hash    causal.Hash
	life    causal.Life
}

func (q *headQueue) add(heads []batchEnd) {
	for i := range heads {
		h := &heads[i]
		w := q.latest.At(h.Origin)
		if w.counter == 0 {
			q.origins = append(q.origins, h.Origin)
		}
		w.counter, w.hash = max(w.counter, h.Counter), h.Digest
		w.life = causal.Life{First: max(w.life.First, h.life.First), Last: max(w.life.Last, h.life.Last)}
		q.s.HashHistory.add(h)
	}
}

// drain must come before any use of the clock, its hashes or its lives.
func (q *headQueue) drain() {
	p := &q.s.progress
	for _, origin := range q.origins {
		w := q.latest.At(origin)
		p.Clock.Raise(causal.Dot{Origin: origin, Counter: w.counter})
		p.Lives.Extend(origin, w.life)
		p.Hashes[origin], *w = w.hash, waitingHead{}
	}
	q.origins = q.origins[:0]
}

// head returns an origin's entry in the clock, and its hash. It needs no drain.
func (q *headQueue) head(o causal.Origin) (uint64, causal.Hash) {
	if w := q.latest.Get(o); w.counter > 0 {
		return max(w.counter, q.s.progress.Clock[o]), w.hash
	}
	return q.s.progress.Clock[o], q.s.progress.Hashes[o]
}

// checkpoint readies the memtable for a flush, and returns that flush's metadata.
func (q *headQueue) checkpoint() []byte {
	q.drain()
	q.s.HashHistory.saveAll()
	return q.s.progress.append(nil)
}

// Progress returns a copy of how far the store has come.
func (s *Store) Progress() Progress {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.progressLocked()
}

func (s *Store) progressLocked() Progress {
	s.heads.drain()
	p := s.progress
	p.Clock, p.Watermark, p.Lives = p.Clock.Clone(), p.Watermark.Clone(), maps.Clone(p.Lives)
	p.Hashes = maps.Clone(p.Hashes)
	return p
}

// Stored returns the log position up to which the store would survive a crash.
func (s *Store) Stored() uint64 {
	r := codec.NewReader(s.tree.Metadata())
	r.Uint() // the format
	return r.Uint()
}

// LastIncarnation returns the one that began last in a store that is not open, or zero if none has. It writes nothing.
func LastIncarnation(opts Options) (causal.Origin, error) {
	opts.MustExist, opts.ReadOnly = true, true
	s, err := Open(opts)
	if err != nil {
		return 0, err
	}
	defer s.Close()
	return Incarnation(s)
}

// Incarnation returns the one that began last, or zero if none has.
func Incarnation(s *Store) (causal.Origin, error) {
	number, err := s.getNumber([]byte{tableOrigin})
	return causal.Origin(number), err
}

// BeginIncarnation notes that the previous incarnation ended at position, and that origin's begins.
// That is durable after a Flush.
func (s *Store) BeginIncarnation(origin causal.Origin, position uint64) (previous causal.Origin, _ error) {
	number, err := s.getNumber([]byte{tableOrigin})
	if previous = causal.Origin(number); err != nil {
		return 0, err
	}
	forgotten, err := s.Forgotten()
	if err != nil {
		return 0, err
	}
	b := s.NewBatch()
	if forgotten == untilNextIncarnation {
		b.set([]byte{tableForgotten}, codec.AppendUint(nil, position))
	}
	if previous != 0 {
		b.set(numberKey(tableIncarnations, number), codec.AppendUint(nil, position))
	}
	b.set([]byte{tableOrigin}, codec.AppendUint(nil, origin))
	b.Commit(position)
	return previous, nil
}

const untilNextIncarnation uint64 = math.MaxUint64

// Forgotten returns the position up to which IncarnationEnd may have lost some incarnations to damage. It is usually zero.
func (s *Store) Forgotten() (uint64, error) { return s.getNumber([]byte{tableForgotten}) }

// IncarnationEnd returns the position at which an earlier incarnation ended, if this disk has
// been through that incarnation.
func (s *Store) IncarnationEnd(origin causal.Origin) (position uint64, found bool, err error) {
	value, err := s.mirrored.get(numberKey(tableIncarnations, uint64(origin)))
	return codec.NewReader(value).Uint(), value != nil, err
}

// SaveRoster keeps a copy of the roster's values, for when their records are damaged.
func (b *Batch) SaveRoster(values []byte) { b.set([]byte{tableRoster}, values) }

// SetRosterDigest sets Progress.RosterDigest. A batch that may change the roster must set it to zero.
func (b *Batch) SetRosterDigest(digest uint64) { b.rosterDigest = &digest }

// RosterRestored says that what SaveRoster keeps is whole again.
func (b *Batch) RosterRestored() { b.set([]byte{tableRosterLost}, nil) }

// RosterLost reports whether Roster may lack some values, after damage to both its copies.
func (s *Store) RosterLost() (bool, error) {
	lost, err := s.getNumber([]byte{tableRosterLost})
	return lost > 0, err
}

// Roster returns what SaveRoster last kept.
func (s *Store) Roster() ([]byte, error) { return s.mirrored.get([]byte{tableRoster}) }

// expired lets compactions drop the idempotency records that have been forgotten.
func (s *Store) expired(key []byte) bool {
	return len(key) > 1 && key[1] == tableIdempotency && slices.Contains(sides[:], key[0]) && codec.NewReader(key[2:]).Fixed()+1 < s.Idempotency.Era()
}
