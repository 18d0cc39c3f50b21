package index

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/view/selector"
)

// layout numbers the encodings of terms, entries, rows and checkpoints. An index of any other is built again.
const layout = 2

// A checkpoint says what an index's tree holds. Each flush carries one.
type checkpoint struct {
	Layout  int
	Opening uint64 // that saved it
	// Position is that of the last entry of the log which the index has followed.
	Position uint64
	// Begun is the last position whose edits the rows may have. It is past Position only if the index was saved in the midst of a run.
	Begun uint64
	// Seen is the latest moment of which it may hold anything. A replica that has not been through that must build it again.
	Seen engine.Session
	// Unchecked are the keys whose rows may be wrong, in order. Their edits are not followed.
	Unchecked store.Ranges
	// Stale are more of those, which state deltas have changed, oldest first.
	Stale []staleKeys `json:",omitempty"`
	// Previewed is the position of a state delta whose tables were worked into the index before their install.
	Previewed uint64 `json:",omitempty"`
	// Built says that every key has been checked once. What is left to check was changed by a state delta or a repair.
	Built     bool
	Documents uint64 // read since the index was last complete
	Version   version
	// Digest sums the hashes of the live entries' keys. Indexes with equal entries have equal digests, at any member.
	Digest uint64
	// AnyDigest is Digest for only the entries that have termAny.
	AnyDigest uint64
	// Decoded says that no row is of a document that could not be decoded here. Another member may have another row for one.
	Decoded bool
	// Removed counts the entries that have gone since a scrub last had the whole index rewritten.
	Removed uint64
	Rewind  *rewind     `json:",omitempty"`
	Ahead   *savedAhead `json:",omitempty"`
}

// An index is this member's copy of one, from its opening until it is dropped or fails.
type index struct {
	shape
	tree *lsm.Tree // nil if it could not be opened
	// opening tells its versions from those of another member, or of an earlier start.
	opening uint64
	opened  time.Time
	leases  leases
	purger  purger
	status  atomic.Pointer[Status]
	// unproven says that an earlier opening has failed, and this one has saved nothing yet.
	unproven atomic.Bool
	// replaced says that a copy has taken its place, which a query that it has failed should try.
	replaced atomic.Bool

	ctx     context.Context // ends when it fails or closes
	fail    context.CancelCauseFunc
	queries sync.WaitGroup
	closing sync.Once

	// The set's lock guards the rest.
	checkpoint
	unsynced *unsynced // the set's
	follower *follower // the set's
	// leased says that a query has Version, so the next change must begin another.
	leased bool
	// A document that has no row may have been read as late as emptiedAt. See row.readAt.
	emptiedAt uint64
	// A row may have the edits up to rereadTo already, from before this opening.
	rereadTo uint64
	// No row's key is above lastRow, so a build that has come further has no rows to compare with.
	lastRow []byte
	// unreadable are those of the Unchecked keys that the store could not give. They are tried again each round.
	unreadable    []store.Range
	triedAt       time.Time
	metDamage     bool    // at that try, and not a disk that was failing its reads
	progress      float64 // of the build, as of measuredAt
	measuredAt    time.Time
	memtableBytes int64
	memtableLimit func() int64
	lastFlush     lsm.Flush
	flushedAt     time.Time
	redo          time.Duration // spent on following since then, as it would be again after a restart
	flushedTo     uint64        // the Position of the last flush that was begun
	writes        []sstable.Entry
	buf           []byte // holds the keys and values of writes
}

// openIndex returns an index that follows the log from its checkpoint, or else is empty as of a moment. It has failed if neither can be had.
func (s *Set) openIndex(d Declaration, now *kv.Moment) *index {
	return s.openIndexIn(s.path(d.folder()), d, now)
}

func (s *Set) openIndexIn(dir string, d Declaration, now *kv.Moment) *index {
	ix := &index{shape: shapeOf(d), opening: rand.Uint64(), opened: time.Now(), flushedAt: time.Now()}
	ix.ctx, ix.fail = context.WithCancelCause(s.ctx)
	ix.unsynced, ix.follower, ix.leases.held = &s.unsynced, &s.follower, map[version]lease{}
	ix.memtableLimit = func() int64 { return s.memtableBytes(len(s.all())) }
	err := s.load(ix, dir, now)
	if isDamage(err) {
		s.logger.Warn("an index cannot be used, and is built again", "index", d.Name, "because", err)
		if err = disk.RemoveAll(s.files, dir); err == nil {
			err = s.load(ix, dir, now)
		}
	}
	if err != nil {
		ix.fail(err)
	}
	ix.flushedTo, ix.purger.purged = ix.Position, ix.Removed
	ix.publish()
	return ix
}

// load opens an index's tree. If the error wraps disk.ErrDamaged, the folder is of no use.
func (s *Set) load(ix *index, dir string, now *kv.Moment) error {
	ix.checkpoint = checkpoint{Layout: layout, Position: now.Position, Seen: now.Session(), Unchecked: store.Ranges{ix.keys}}
	tree, err := lsm.Open(lsm.Options{
		FS: s.files, Dir: dir, MemtableBytes: s.memtableBytes(1), Budget: s.eng.Options().Budget,
		Fences: [][]byte{{tableEntries}, {tableRows}}, StyleOf: styleOf, TierTables: tierTables,
		// Compaction then gives every entry to the merge operator, which forgets its past.
		Replicated: lsm.Range{From: []byte{tableEntries}, To: []byte{tableRows}},
		MergeOperator: func(b []byte, histories [][]byte, whole bool) ([]byte, error) {
			return foldHistories(b, histories, whole, ix.leases.leased.get())
		},
		OperatorUnder: func([]byte) lsm.MergeOperator {
			return func(b []byte, histories [][]byte, whole bool) ([]byte, error) {
				return foldHistories(b, histories, whole, ix.leases.inTree.get())
			}
		},
		Check:         func(metadata []byte) error { return s.resume(ix, metadata) },
		BeforeFlushed: func() error { return s.eng.Log().Sync(ix.ctx, s.eng.Log().Head()) }, // or a crash could take back what the index has
		OnFailure:     ix.fail,
	})
	if err != nil {
		return err
	} else if len(tree.Holes()) > 0 {
		tree.Close()
		return disk.ErrDamaged
	}
	if ix.tree = tree; tree.Entries() > 0 {
		ix.lastRow = appendRowKey(nil, ix.keys.To)
	}
	return nil
}

// tierTables keeps a tree shallow, while compaction has time. A flush is a 400th of a full index, so the tree's own bound of 112 would be met long
// before a rewrite of the base was worth its cost. Each table costs a query a read, and a row's lookup a cache miss.
const tierTables = 12

// styleOf fits each table to its use. A row is looked up at every edit of its field, which reads, checks and searches one block.
// Entries are walked, and hardly ever looked up, so filters of them would only take memory.
func styleOf(key []byte, style sstable.Style) sstable.Style {
	if key[0] == tableRows {
		style.BlockBytes = 1 << 10
	} else {
		style.Filtered = false
	}
	return style
}

// resume takes a saved checkpoint, if the replica's history still leads through it.
func (s *Set) resume(ix *index, metadata []byte) error {
	if metadata == nil {
		return nil
	}
	var saved checkpoint
	if err := json.Unmarshal(metadata, &saved); err != nil || saved.Layout != layout {
		return fmt.Errorf("it has another layout: %w", disk.ErrDamaged)
	} else if held, _ := s.eng.Holds(saved.Seen); !held { // in doubt too
		return fmt.Errorf("it is of a history that this disk lacks: %w", disk.ErrDamaged)
	}
	ix.checkpoint, ix.emptiedAt, ix.rereadTo = saved, saved.Seen.Position, saved.Begun
	return nil
}

// close waits for the queries, which it makes give up. It drops what has not been flushed.
func (ix *index) close() {
	ix.fail(context.Canceled)
	ix.queries.Wait()
	ix.leases.expire(0)
	if ix.tree != nil {
		ix.closing.Do(ix.tree.Close)
	}
}

func (ix *index) failed() bool { return ix.ctx.Err() != nil }

// flush begins to save the index, as it is between two documents.
func (ix *index) flush() {
	if len(ix.writes) > 0 {
		panic("flush an index whose checkpoint is ahead of its tree")
	}
	ix.Opening, ix.Ahead = ix.opening, ix.follower.aheadOf(ix)
	metadata, _ := json.Marshal(ix.checkpoint) // it has only numbers and text
	ix.lastFlush = ix.tree.Freeze(metadata)
	ix.memtableBytes, ix.flushedAt, ix.redo, ix.flushedTo = 0, time.Now(), 0, ix.Position
}

// saved returns the checkpoint that a restart would go on from.
func (ix *index) saved() *checkpoint {
	saved := checkpoint{Position: ix.flushedTo}
	if ix.tree != nil {
		_ = json.Unmarshal(ix.tree.Metadata(), &saved) // there is none before the first flush
	}
	return &saved
}

// makeRoom flushes a memtable that has reached some size. It first waits for flushes and compactions that have fallen behind.
func (ix *index) makeRoom(ctx context.Context, memtableBytes int64) error {
	if ix.memtableBytes < memtableBytes || ix.failed() {
		return nil
	}
	_ = ix.tree.Await(ctx, max(ix.lastFlush, 1)-1) // it fails only as one of the contexts below ends
	for !ix.failed() && ctx.Err() == nil {
		eased, stalled := ix.tree.WriteStall()
		if !stalled {
			ix.flush()
			break
		}
		select {
		case <-eased:
		case <-ix.ctx.Done():
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// complete reports whether every row has been checked.
func (c *checkpoint) complete() bool { return len(c.Unchecked) == 0 && len(c.Stale) == 0 }

// beginCheck comes before keys are added to those that need checking.
func (ix *index) beginCheck() {
	if ix.complete() {
		ix.Documents, ix.progress = 0, 0
	}
}

// uncheck notes that the rows of some ranges, which are in order, may be wrong.
func (ix *index) uncheck(ranges ...store.Range) {
	// rangesMax bounds a checkpoint. Past it, the keys between the ranges are read again too.
	const rangesMax = 4096
	if ranges = store.Intersect(ranges, []store.Range{ix.keys}); len(ranges) == 0 {
		return
	} else if ix.beginCheck(); ranges[0] == ix.keys {
		ix.Documents, ix.progress, ix.Stale, ix.Built = 0, 0, nil, false
	}
	if ix.Unchecked = store.Union(append(ix.Unchecked, ranges...)); len(ix.Unchecked) > rangesMax {
		ix.Unchecked = store.Ranges{{From: ix.Unchecked[0].From, To: ix.Unchecked[len(ix.Unchecked)-1].To}}
	}
	ix.publish()
}

func appendRowKey(b []byte, key string) []byte {
	return append(append(b, tableRows), key[len(document.Prefix):]...)
}

// readRow does not see what has yet to be committed. Several calls may run at once.
func (ix *index) readRow(key string) (row, error) {
	value, err := ix.tree.Get(appendRowKey(make([]byte, 0, len(key)), key))
	if err != nil {
		return row{}, err
	}
	return parseRow(value, len(ix.Fields))
}

// replace gives a document its next row, and the entries of that. They reach the tree together, by the next commit.
// The position is that of the edit which has changed the document, or zero in a build.
//
// One batch can make millions of entries, so a memtable that reaches twice its limit is flushed here, without waiting for the step to end.
func (ix *index) replace(key string, old, next *row, position uint64) {
	fields := len(ix.Fields)
	ix.Begun, ix.Decoded = max(ix.Begun, position), ix.Decoded && !next.undecoded
	for terms := range old.entries(fields) {
		if _, stays := next.find(&terms, fields); !stays {
			ix.addToDigests(&terms, -ix.writeEntry(key, &terms, nil, position))
			ix.Removed++
		}
	}
	for terms, below := range next.entries(fields) {
		if before, had := old.find(&terms, fields); !had {
			ix.addToDigests(&terms, ix.writeEntry(key, &terms, below[:fields], position))
		} else if before != below {
			ix.writeEntry(key, &terms, below[:fields], position)
		}
	}
	// writesMax is enough for the memtable's cache misses to overlap.
	const writesMax = 128
	if ix.writeRow(key, old, next); len(ix.writes) >= writesMax {
		ix.commit()
		_ = ix.makeRoom(ix.ctx, 2*ix.memtableLimit()) // it fails only as the index does
	}
}

func (ix *index) addToDigests(terms *tuple, hash uint64) {
	if ix.Digest += hash; slices.Contains(terms[:], termAny) {
		ix.AnyDigest += hash
	}
}

// commit must come before the set's lock is let go, and before a flush.
func (ix *index) commit() {
	if len(ix.writes) > 0 {
		ix.memtableBytes = ix.tree.Apply(ix.writes)
		ix.writes, ix.buf = ix.writes[:0], ix.buf[:0]
	}
}

// writeEntry gives an entry its links, or removes it if there are none. It returns the hash of its key.
func (ix *index) writeEntry(key string, terms *tuple, below []selector.Term, position uint64) uint64 {
	if ix.leased {
		ix.Version, ix.leased = ix.Version+1, false
	}
	state := make([]byte, 0, FieldsMax)
	for _, t := range below {
		state = codec.AppendBytes(state, t)
	}
	keyAt := len(ix.buf)
	ix.buf = appendEntryKey(ix.buf, terms, key[len(document.Prefix):])
	valueAt := len(ix.buf)
	ix.buf = appendEvent(ix.buf, ix.Version, state)
	ix.writes = append(ix.writes, sstable.Entry{Key: ix.buf[keyAt:valueAt], Value: ix.buf[valueAt:]})
	ix.unsynced.noteEntry(position, ix, ix.buf[keyAt:valueAt])
	return xxhash.Sum64(ix.buf[keyAt:valueAt])
}

func (ix *index) writeRow(key string, old, next *row) {
	empty := next.sameCells(&row{})
	if empty {
		ix.emptiedAt = max(ix.emptiedAt, next.readAt)
	}
	if next.sameCells(old) && (empty || next.readAt == 0) {
		return
	}
	keyAt := len(ix.buf)
	ix.buf = appendRowKey(ix.buf, key)
	valueAt := len(ix.buf)
	if rowKey := ix.buf[keyAt:]; bytes.Compare(rowKey, ix.lastRow) > 0 {
		ix.lastRow = append(ix.lastRow[:0], rowKey...)
	}
	if !empty {
		ix.buf = next.append(ix.buf, len(ix.Fields))
	}
	ix.writes = append(ix.writes, sstable.Entry{Key: ix.buf[keyAt:valueAt], Value: ix.buf[valueAt:], Whole: true})
}
