// Package transfer sends state deltas from snapshots of a replica, and stages an incoming one until the engine installs it.
// It knows nothing of the network.
package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/system/dictionary"
	"depotledger.example/depot/internal/system/membership"
)

// The folders of state deltas, inside a replica's own.
const IncomingDir, SnapshotsDir = "stage", "snapshots"

// Folders are those, and the one in which a local delta is staged. Each holds values that the store may not.
var Folders = []string{IncomingDir, SnapshotsDir, localDir}

const (
	// The terms hold three clocks, so they are not written again with each chunk.
	termsFile, progressFile = "stage.json", "progress.json"
	// A chunk is what a restart can lose: a 32nd of the transfer, within these bounds.
	// It takes two syncs in a row to keep, so a small transfer has fewer than 32.
	chunkBytesMin, chunkBytesFair, chunkBytesMax = 8 << 10, 4 << 20, 64 << 20
)

// ErrNoRoom says that a state delta would not fit on the disk.
var ErrNoRoom = errors.New("the transfer would not fit on this disk")

// An IncomingDelta is a state delta on its way in. While it exists the replica delivers none of the edits that it
// brings (R8), and leaves its trimming queue alone. Reads, writes and the delivery of all other edits go on.
// One goroutine at a time may use it.
type IncomingDelta struct {
	IncomingState
	eng       *engine.Engine
	transfers *Transfers
	origins   []causal.Origin          // of the Offer's clock, in order
	sender    causal.Clock             // that clock with its retired origins, once offered has worked it out
	ended     func(causal.Origin) bool // by either clock, once reconcile has worked that out for the chunk
	asking    atomic.Bool              // no offer has been accepted yet

	// The chunk being written. All of it is lost in a crash, and sent again.
	chunk      *disk.Group
	table      *store.Table
	conflicts  *store.Table // nil until the chunk has one
	listed     []string     // the part's Conflicts
	held       *store.Records
	versions   store.Cursor // in the record that held stands at, while that is split
	joining    bool         // versions is set
	queue      []byte       // encoded dots and keys, for the trimming queue
	chunkBytes int
	change     causal.Change // memory to join in
	pace       budget.Pace
}

// IncomingState is what an IncomingDelta keeps on the disk, so that it can be resumed.
type IncomingState struct {
	IncomingTerms
	IncomingProgress
}

// IncomingTerms are what the asker and the sender agreed.
type IncomingTerms struct {
	Sender causal.MemberID
	// Holders, if there are any, are members that pass on another's state delta. The Sender is one of them.
	Holders []causal.MemberID `json:",omitempty"`
	Ask     Ask
	Offer   Offer
	// AcceptedAt is a moment of the store that asked.
	AcceptedAt engine.Session
	// Abandoned says that the replica failed with the incoming delta complete. Only a start can tell whether it was installed.
	Abandoned bool
}

// IncomingProgress is how much has been staged.
type IncomingProgress struct {
	StagedAt   engine.Session // no earlier than any record that the chunks were worked out against
	Through    string         // the last key staged
	Passed     string         // the last key that the sender has finished, after which it resumes; Through may be a later one that it lacks
	Split      store.Queued   // the next key and its last dot staged, if only some have been (R19)
	SplitBytes int            // of that key so far
	Read       uint64         // of Offer.Records
	Bytes      int64          // received, which Offer.Bytes only estimates
	Complete   bool
	Parts      int
	Chunks     int
	// ConflictChunks are the chunks that have a table of conflicts.
	ConflictChunks []int `json:",omitempty"`
	// Unread are this replica's holes. The incoming delta cannot remove what they hide, so they stay holes once it has been installed.
	Unread store.Ranges
}

// Transfers is a replica's part in state deltas: the snapshots that it sends them from, and the one on its way in.
type Transfers struct {
	eng          *engine.Engine
	members      *membership.Membership
	dictionaries *dictionary.Dictionaries
	conflicts    Conflicts
	incoming     atomic.Pointer[IncomingDelta]
	outgrown     atomic.Pointer[outgrown]
	spares       spareList
}

// Incoming returns the state delta on its way in, if there is one.
func (t *Transfers) Incoming() *IncomingDelta { return t.incoming.Load() }

// New returns an engine's part in state deltas. Recover must follow.
func New(
	eng *engine.Engine, members *membership.Membership, dictionaries *dictionary.Dictionaries, conflicts Conflicts,
) *Transfers {
	return &Transfers{eng: eng, members: members, dictionaries: dictionaries, conflicts: conflicts}
}

// Close lets go of the chunk that is being written. It is engine.Hooks.Closing.
func (t *Transfers) Close() {
	if s := t.Incoming(); s != nil {
		s.release()
	}
}

// BeginIncoming notes what to ask sender for. The incoming delta must
// then be installed or discarded.
func (t *Transfers) BeginIncoming(ctx context.Context, sender causal.MemberID, full bool) (*IncomingDelta, error) {
	clock, err := t.eng.BeginStaging(ctx)
	if err != nil {
		return nil, err
	}
	s := &IncomingDelta{eng: t.eng, transfers: t}
	s.Sender, s.Ask = sender, Ask{Clock: clock, Full: full}
	s.asking.Store(true)
	t.incoming.Store(s)
	return s, nil
}

func (t *Transfers) endIncoming() {
	t.incoming.Store(nil)
	t.eng.EndStaging()
}

// HoldBack stops the delivery of all that the sender has, before its offer is known.
func (s *IncomingDelta) HoldBack(ctx context.Context, senderHas causal.Clock) error {
	_, err := s.eng.HoldBack(ctx, senderHas)
	return err
}

// CheckRoom returns ErrNoRoom if what is offered would not fit.
func (s *IncomingDelta) CheckRoom(offer Offer) error {
	if bytes, room := max(offer.Bytes, s.transfers.bytesAtLeast()), s.eng.Volume().Room(); bytes >= room {
		return fmt.Errorf("%w: it needs %d bytes, and %d are free", ErrNoRoom, bytes, room)
	}
	return nil
}

// Accept takes the sender's offer. From here on the incoming delta outlives a restart.
// The Ask then has the replica's present clock, which stays as it is wherever the offer's is ahead.
func (s *IncomingDelta) Accept(ctx context.Context, offer Offer) (err error) {
	s.Offer = offer
	if s.Ask.Clock, err = s.eng.HoldBack(ctx, s.offered()); err != nil {
		return err
	}
	if _, enough, err := s.Named(); err != nil {
		return err
	} else if !enough {
		offer.Full = true
	}
	offer.Bytes = max(offer.Bytes, s.transfers.bytesAtLeast())
	if err := s.CheckRoom(offer); err != nil {
		return err
	}
	// After a crash the clock must still be the one that was asked with.
	if _, err := s.eng.DurableClock(ctx); err != nil {
		return err
	}
	if err := s.transfers.dictionaries.BeforeDelta(ctx, offer.Dictionaries); err != nil {
		return err
	}
	offer.Dictionaries = nil
	s.asking.Store(false)
	s.Offer, s.AcceptedAt = offer, s.eng.Session()
	if err := s.eng.Volume().MkdirAll(s.eng.Path(IncomingDir), 0o700); err != nil {
		return err
	}
	terms := disk.NewGroup(s.eng.Volume())
	terms.Write(s.eng.Path(IncomingDir, termsFile), s.IncomingTerms) // a start drops an incoming delta whose terms are torn
	terms.AddDir(s.eng.Path(IncomingDir))
	terms.AddDir(s.eng.Path())
	return terms.Commit()
}

// Base returns what the parts leave out. They will do for any replica that has as much, and no key to name.
func (s *IncomingDelta) Base() causal.Clock {
	base, own := causal.Clock{}, s.eng.Origins().With(s.Ask.Clock)
	for origin, offered := range s.Offer.Clock {
		base.Raise(causal.Dot{Origin: origin, Counter: min(offered, own.Last(origin))})
	}
	for _, r := range s.Offer.Retirements { // whose origins the offer's clock may leave out
		for _, end := range r.Ends {
			base.Raise(end.Dot)
		}
	}
	return base
}

// Asking reports whether it has yet to accept an offer. Any goroutine may call it.
func (s *IncomingDelta) Asking() bool { return s.asking.Load() }

func (s *IncomingDelta) chunkPath(chunk int, suffix string) string {
	return s.eng.Path(IncomingDir, fmt.Sprintf("%06d.%s", chunk, suffix))
}

// tables returns the files that have been staged.
func (s *IncomingDelta) tables() []string { return s.chunkPaths("sst") }

func (s *IncomingDelta) chunkPaths(suffix string) (paths []string) {
	for chunk := range s.Chunks {
		paths = append(paths, s.chunkPath(chunk, suffix))
	}
	return paths
}

// Add stages the next part. After ErrClosed the incoming delta may be paused, and after
// any other error it must be discarded.
func (s *IncomingDelta) Add(part Part) error {
	if err := s.eng.Enter(); err != nil {
		return err
	}
	defer s.eng.Leave()
	// An interrupted call may have lost its chunk, and no later one may be saved.
	if err := cmp.Or(context.Cause(s.eng.Context()), s.eng.Origins().Check()); err != nil {
		return err
	}
	if s.eng.Volume().Full() {
		s.noteOutgrown()
		return ErrNoRoom
	}
	if err := s.openChunk(); err != nil {
		return err
	}
	own := s.eng.Origins().With(s.eng.Clock())
	staged := 0
	s.listed = part.Conflicts
	s.pace.Yield()
	err := part.Deltas.Each(s.origins, func(d *causal.Delta) error {
		if staged++; staged%stepRecords == 0 {
			s.pace.Yield()
		}
		if d.Key <= s.Through || s.Split.Key != "" && d.Key != s.Split.Key {
			return codec.ErrMalformed
		}
		if err := s.passOver(func(key []byte) bool { return string(key) < d.Key }, own); err != nil {
			return err
		}
		return s.join(d, own)
	})
	if err != nil {
		return err
	}
	if s.Split.Key != "" && (part.Last || part.Through >= s.Split.Key) {
		return codec.ErrMalformed
	}
	if err := s.passOver(func(key []byte) bool { return part.Last || string(key) <= part.Through }, own); err != nil {
		return err
	}
	s.Passed = max(s.Passed, part.Through)
	s.Through, s.Complete = max(s.Through, part.Through), part.Last
	s.Parts, s.Read, s.Bytes = s.Parts+1, s.Read+uint64(part.Read), s.Bytes+int64(part.Deltas.Size())
	s.chunkBytes += part.Deltas.Size()
	if s.SplitBytes += part.Deltas.Size(); s.Split.Key == "" {
		s.SplitBytes = 0
	} else if s.chunkBytes < s.SplitBytes/2 {
		return nil // its chunks grow, since each is one more table that every read of it must visit
	}
	if whole := max(s.Offer.Bytes, s.Bytes); part.Last || s.chunkBytes >= int(min(max(whole/32, min(whole/3, chunkBytesFair), chunkBytesMin), chunkBytesMax)) {
		return s.closeChunk()
	}
	return nil
}

// passOver handles the keys that the sender skipped. In a full resync it has
// none of them, and each counts as sent empty. Those before a split record were handled with its first piece.
// One that has appeared since is an own write, or a tombstone whose trimming a restart undid, and may stay.
func (s *IncomingDelta) passOver(skipped func(key []byte) bool, own causal.Cover) error {
	for s.Offer.Full && s.Split.Key == "" && s.held.Valid() && skipped(s.held.PeekKey()) {
		if err := s.join(&causal.Delta{Key: s.held.Key()}, own); err != nil {
			return err
		}
	}
	return s.held.Err()
}

// join stages what one key's delta does to the record held here (R7), a page of that at a time.
func (s *IncomingDelta) join(d *causal.Delta, own causal.Cover) error {
	found := s.held.SkipTo(d.Key)
	split := d.Through != causal.Dot{}
	if !s.joining {
		held := &causal.Record{}
		if found {
			held = s.held.PeekNarrow()
		}
		if held != nil && !split && s.Split.Key == "" { // nearly always, and it needs no pages
			s.reconcile(d, held.Sums, own)
			err := cmp.Or(s.held.Err(), s.stage(d, held.Versions, own, false))
			if err == nil {
				err = s.listConflict(d.Key, held)
				s.endRecord(d.Key, found)
			}
			return err
		}
		s.versions = s.held.PeekAfter(held).Cursor()
		if s.versions.SkipThrough(s.Split.Dot); s.Split.Key == "" { // only the first piece has the whole header
			s.reconcile(d, s.versions.Header.Sums, own)
		}
	}
	if split && d.Through.Compare(s.Split.Dot) <= 0 {
		return nil // it is being sent again
	}
	if s.Split.Key != "" {
		_, *d = d.SplitAfter(s.Split.Dot)
	}
	for d := *d; ; {
		held, piece := s.versions.Page(store.Limit{Through: d.Through, Bytes: PartBytesMax}), d
		more := s.versions.Before(d.Last())
		if more {
			piece, d = d.SplitAfter(held.Last())
		}
		if err := cmp.Or(s.held.Err(), s.stage(&piece, held.Versions, own, more || split)); err != nil {
			return err
		} else if !more {
			break
		}
	}
	if s.Split, s.joining = (store.Queued{Key: d.Key, Dot: d.Through}), split; !split {
		s.endRecord(d.Key, found)
	}
	return nil
}

// reconcile allows for the spent sums that either side has dropped (R36).
func (s *IncomingDelta) reconcile(d *causal.Delta, held causal.Counts, own causal.Cover) {
	if len(d.Sums)+len(held) == 0 {
		return
	}
	if s.ended == nil { // no earlier than the chunk's records, which may have dropped the sums of any end before then
		mine := s.eng.Frontier()
		theirs := causal.Frontier{Lives: s.Offer.Lives, Retirements: mine.Retirements.With(s.Offer.Retirements...)}
		s.ended = func(o causal.Origin) bool { return mine.HasEnded(o) || theirs.HasEnded(o) }
	}
	d.Header = d.Header.Reconciled(held, own, causal.Cover{Clock: s.offered()}, s.ended)
}

// endRecord moves past a key that has been staged whole. held says that this replica has it.
func (s *IncomingDelta) endRecord(key string, held bool) {
	if s.Through, s.Split = key, (store.Queued{}); held && s.Offer.Full { // or the next key is sought
		s.held.Next()
	}
}

// stage joins a delta with the versions held here that it speaks of.
func (s *IncomingDelta) stage(d *causal.Delta, held []causal.Version, own causal.Cover, more bool) error {
	d.JoinInto(&s.change, held, own, causal.Cover{Clock: s.offered()})
	for i := range s.change.Adds {
		if err := s.eng.HeedCitations(s.eng.Context(), d.Key, &s.change.Adds[i]); err != nil {
			return err
		}
		if id, needed := envelope.DictionaryOf(s.change.Adds[i].Value); needed {
			if err := s.transfers.dictionaries.AdmitID(id); err != nil {
				return err
			}
		}
		// No watermark would come for a retired origin's tombstone, which is stable already.
		if v := &s.change.Adds[i]; v.Tombstone && s.Offer.Clock[v.Dot.Origin] > 0 {
			s.enqueue(v.Dot, d.Key)
		}
	}
	return s.table.ChangeSome(d.Key, &s.change, more)
}

// offered returns all that the sender covers. This replica has the retirements that the offer leaves out.
func (s *IncomingDelta) offered() causal.Clock {
	if s.sender == nil {
		s.sender = s.eng.Store().Retirements().With(s.Offer.Retirements...).Expand(s.Offer.Clock)
	}
	return s.sender
}

func (s *IncomingDelta) enqueue(d causal.Dot, key string) {
	s.queue = appendQueued(s.queue, d, key)
	s.chunkBytes += len(key)
}

func appendQueued(queue []byte, d causal.Dot, key string) []byte {
	return codec.AppendBytes(d.Append(queue), key)
}

func (s *IncomingDelta) openChunk() (err error) {
	if s.table != nil {
		return nil
	}
	s.held, s.joining, s.origins = s.eng.Store().SoundRecords(keyAfter(s.Through)), false, s.Offer.Clock.Origins()
	s.pace, s.ended = s.eng.Options().Budget.Scheduler().Copy(), nil
	// The chunk removes only what these records hold, so a crash must not undo a write in them.
	if err := s.eng.Log().Sync(s.eng.Context(), s.eng.Log().Head()); err != nil {
		return s.eng.Explain(err)
	}
	s.chunk = disk.NewGroup(s.eng.Volume())
	s.table, err = store.NewTableOn(s.chunk, s.chunkPath(s.Chunks, "sst"))
	return err
}

func (s *IncomingDelta) closeChunk() error {
	s.Unread = store.Union(append(s.Unread, s.held.Holes().Records()...))
	defer s.chunk.Abandon()
	err := errors.Join(s.table.Close(), s.closeConflicts(), s.held.Close())
	s.chunk.Write(s.chunkPath(s.Chunks, "queue"), s.queue)
	if s.table, s.held, s.queue, s.chunkBytes = nil, nil, s.queue[:0], 0; err != nil {
		return err
	}
	s.Chunks, s.StagedAt = s.Chunks+1, s.eng.Session()
	s.chunk.AddDir(s.eng.Path(IncomingDir))
	s.chunk.Save(s.eng.Path(IncomingDir, progressFile), s.IncomingProgress)
	if err := s.chunk.Commit(); err != nil {
		return err
	}
	s.eng.Preview(s.tables())
	return nil
}

// Pause keeps what has been staged so far, for when the sender is back.
func (s *IncomingDelta) Pause() error {
	if s.table == nil {
		return nil
	}
	if err := s.eng.Enter(); err != nil {
		return err
	}
	defer s.eng.Leave()
	return s.closeChunk()
}

// release drops the chunk being written.
func (s *IncomingDelta) release() {
	if s.held != nil {
		_ = s.held.Close()
	}
	if s.table != nil {
		_, _ = s.table.Close(), s.closeConflicts()
		s.chunk.Abandon()
	}
	s.table, s.held = nil, nil
}

// Discard throws the incoming delta away, and lets its edits be delivered.
func (s *IncomingDelta) Discard() error {
	eng := s.eng
	if err := eng.Enter(); err != nil {
		return err
	}
	defer eng.Leave()
	s.release()
	if s.Complete && eng.Context().Err() != nil {
		s.transfers.endIncoming()
		s.Abandoned = true
		return disk.Save(eng.Volume(), eng.Path(IncomingDir, termsFile), s.IncomingTerms)
	}
	// Delivery must not resume while a restart could still find the incoming delta.
	if err := s.transfers.dropStaged(); err != nil {
		return err
	}
	s.transfers.endIncoming()
	return nil
}

// dropStaged removes an incoming delta's files, or else stops the replica. Once its terms have durably gone, a start removes whatever is left.
func (t *Transfers) dropStaged() error {
	eng := t.eng
	err := errors.Join(disk.RemoveAll(eng.Volume(), eng.Path(IncomingDir, termsFile)), eng.Volume().RemoveAll(eng.Path(IncomingDir)))
	if err != nil {
		eng.Fail(err)
	}
	return err
}
