package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
)

// A Source is a log, and the store that goes with it if there is one. Nothing writes to either.
type Source struct {
	Name   string // for the operator
	Member causal.MemberID
	// These are paths. Store is empty for a log that was set aside alone, and Log for such a store.
	Store, Log, Dictionaries string
	// Within is the Name of the data folder that such a log lies in. Unless that is an earlier source, it is the replica's.
	Within string
	// Forked are the origins that its member had found forked, or had doubted.
	Forked []causal.Origin
	// Suspect are dots that may have stood for other edits at whoever removed their versions. Only an escrow has any.
	Suspect causal.DotSet
	// Crossed are the writes among those that an escrow keeps beside its store.
	Crossed []engine.CrossedWrite
	// Unsure are keys that may only be listed, since the store was converted from release 1.x and may be wrong about them.
	Unsure []store.Range
	// Beyond are edits that such a store has, and that its clock does not cover.
	Beyond causal.DotSet
	// Converted says that the store was converted for this salvage, so that Unsure allows for its generation.
	Converted bool
	// OldLog, if not nil, visits the batches in the folder's log of release 1.x, whose effects its store has.
	// Only the wanted edits have their values and sums.
	OldLog func(wanted causal.DotSet, visit func(*causal.Batch)) error
}

// storeMemory is for the indexes of one folder's store, which is read once, in order.
const storeMemory = 16 << 20

// A folder is an open Source.
type folder struct {
	Source
	store *store.Store // nil if there is none
	// loose says that the store has lost its manifests. It then has no clock, and all its records are remnants.
	loose  bool
	log    *wal.Quarantined
	roster *roster.Roster

	// clock and watermark are the store's, with the retired origins. last is all that it is known to have held.
	clock, watermark, last causal.Clock
	// stored is the store's frontier, or nil if it has none.
	stored *causal.Frontier
	// tips has each origin's last batch that can be read, and certain the counters up to which no fork can concern it.
	tips    map[causal.Origin]causal.Head
	certain causal.Clock
	// diverged are the dots that are proved to be of another branch here than in the cluster.
	diverged causal.DotSet

	// unreadable are the keys whose records do not reflect the clock: its holes, and those that it has given up and the
	// cluster has not.
	unreadable []store.Range
	// emptied are those that the cluster has given up and it has not.
	emptied []store.Range
	// emptiedIn has those that each other folder has given up and it has not.
	emptiedIn map[*folder][]store.Range
	// forgotten says that the cluster has since given up some retirements, and so has had stable edits that it does not cover.
	forgotten bool

	// sorted has the changes in its log that its store lacks, by key and then in the order in which they were made.
	// They stay apart, since a store would forget each removal that finds no version.
	sorted *scratchTree
	// replayed are the edits that have been sorted, and had is those with all that the clock covers.
	replayed, had causal.DotSet
	// hasTrimmed says that it may have trimmed the tombstone of an edit that the cluster lacks.
	hasTrimmed bool
	receipts   receipts
}

func (r *run) openFolders() error {
	members, err := r.Replica.Roster(r.ctx)
	if err != nil {
		return err
	}
	r.members = members
	for _, source := range r.Sources {
		f := &folder{Source: source, clock: causal.Clock{}, watermark: causal.Clock{}, last: causal.Clock{}, tips: map[causal.Origin]causal.Head{}}
		r.folders = append(r.folders, f)
		if err := r.open(f); err != nil {
			return fmt.Errorf("read %s: %w", f.Name, err)
		} else if f.roster.Epoch().Generation > members.Epoch().Generation {
			r.warn("%s is of a later generation than the cluster: never start a member on a copy of it", f.Name)
		}
		if f.store != nil && (!f.loose || f.store.Entries() > 0) && !f.Converted && MigratedWith(f.roster) != MigratedWith(members) {
			f.Unsure = []store.Range{{}} // it may have any record that release 1.x has since lost or folded
		}
		f.emptied, f.forgotten = givenUp(members, r.rosterAround(f, members))
		r.report.Damaged = store.Union(append(r.report.Damaged, f.unreadable...))
		if f.loose {
			f.unreadable = []store.Range{{}}
		}
		rival, _ := givenUp(f.roster, members)
		f.unreadable, f.emptied = store.Union(slices.Concat(f.unreadable, rival, f.Unsure)), store.Union(append(f.emptied, f.Unsure...))
	}
	for _, f := range r.folders {
		f.emptiedIn = map[*folder][]store.Range{}
		for _, other := range r.folders {
			if keys, _ := givenUp(r.rosterAround(other, members), r.rosterAround(f, members)); len(keys) > 0 {
				f.emptiedIn[other] = keys
			}
		}
	}
	return nil
}

// MigratedWith returns the generation that the migration from release 1.x began, or zero.
func MigratedWith(members *roster.Roster) (generation uint64) {
	for _, s := range members.Salvages() {
		if s.Salvage == 0 { // so a migration declared it
			generation = s.Generation
		}
	}
	return generation
}

// rosterAround returns the roster that says what generation a folder is of.
// A log has only its latest facts, so it goes by its data folder, which must have been opened.
func (r *run) rosterAround(f *folder, members *roster.Roster) *roster.Roster {
	if f.Within == "" {
		return f.roster
	} else if i := slices.IndexFunc(r.folders, func(around *folder) bool { return around.Name == f.Within }); i >= 0 {
		return r.folders[i].roster
	}
	return members
}

func (r *run) open(f *folder) (err error) {
	for _, dir := range []string{f.Store, f.Log} {
		if _, err := r.FS.Stat(dir); disk.BadInode(err) {
			r.warn("%s has a bad inode, so none of it was read: keep %s, check the file system, and salvage it again", dir, f.Name)
		}
	}
	var facts [][]byte
	if f.Store != "" {
		if err := r.openStore(f); err != nil {
			return err
		} else if facts, err = r.readStore(f); err != nil {
			return err
		}
	}
	if f.log, err = wal.OpenQuarantined(r.FS, cmp.Or(f.Log, r.FS.PathJoin(f.Store, "no-log")), f.Member); err != nil {
		return err
	} else if f.log.EndUnknown && f.Log != "" {
		r.warn("the end of the log of %s is lost, and nothing says what it held", f.Name)
	}
	f.certain = f.watermark.Clone()
	f.last.Join(f.clock)
	f.last.Join(f.log.Last)
	for _, dots := range f.Beyond {
		f.last.Raise(dots.Last())
	}
	for b, err := range r.batches(f, causal.Cover{Clock: f.clock}) {
		if err != nil {
			return err
		}
		if _, seen := f.tips[b.First.Origin]; !seen && (f.store == nil || f.loose) {
			f.certain[b.First.Origin] = b.First.Counter - 1
		}
		f.tips[b.First.Origin] = causal.Head{Dot: b.Last(), Digest: b.Hash}
		for _, e := range b.Edits {
			if roster.Reserved(e.Key) {
				facts = r.noteReserved(facts, e.Key, e.Value)
			}
		}
	}
	f.roster = roster.New(nil, facts)
	r.readDictionaries(f)
	return nil
}

func (r *run) openStore(f *folder) (err error) {
	opts := store.Options{FS: r.FS, Dir: f.Store, Memory: storeMemory, MustExist: true, ReadOnly: true}
	if f.store, err = store.Open(opts); errors.Is(err, disk.ErrDamaged) {
		r.warn("the store of %s cannot be opened, so its tables were read one by one, and what only they have is listed", f.Name)
		f.loose, opts.Loose = true, true
		f.store, err = store.Open(opts)
	}
	return err
}

// readStore goes through all the records, so that every hole is known before a key is judged. It returns the roster's values.
func (r *run) readStore(f *folder) (facts [][]byte, err error) {
	progress, retirements := f.store.Progress(), f.store.Retirements()
	f.clock, f.watermark, f.stored = retirements.Expand(progress.Clock), progress.Watermark, f.store.Frontier()
	for origin := range f.clock {
		f.watermark.Raise(retirements.End(origin).Dot) // only stable origins are retired
	}
	for _, d := range f.clock.Entries() {
		f.tips[d.Origin] = causal.Head{Dot: d, Digest: progress.Hashes[d.Origin]}
		if progress.Clock[d.Origin] == 0 {
			f.tips[d.Origin] = retirements.Head(d.Origin)
		}
	}
	kept, err := f.store.Roster() // which stands in for damaged records
	for copied := codec.NewReader(kept); copied.More(); {
		facts = append(facts, copied.Bytes())
	}
	records := f.store.SoundRecords("")
	for ; err == nil && records.Valid(); records.Next() {
		key := records.Key()
		for c := records.Peek().Cursor(); c.Valid(); {
			v, _ := c.Take(true)
			if roster.Reserved(key) {
				facts = r.noteReserved(facts, key, v.Value)
			}
			if f.loose {
				f.last.Raise(v.Dot)
			}
		}
		err = r.pause()
	}
	f.unreadable = slices.Concat(records.Holes(), f.store.Holes()).Ranges()
	return facts, errors.Join(err, records.Close())
}

// noteReserved takes in the value of a reserved key, which may be a fact of the roster or a dictionary.
func (r *run) noteReserved(facts [][]byte, key string, value []byte) [][]byte {
	if of, isFact := roster.KeyOf(value); isFact && of == key {
		return append(facts, slices.Clone(value))
	}
	r.noteDictionary(value)
	return facts
}

// batches yields those in a folder's log that can be read, and that skip does not cover. Each lasts until the next.
func (r *run) batches(f *folder, skip causal.Cover) iter.Seq2[*causal.Batch, error] {
	return func(yield func(*causal.Batch, error) bool) {
		var b causal.Batch
		for e, err := range f.log.EntriesBeyond(skip) {
			if err == nil {
				err = r.pause()
			}
			if b.Reset(); err != nil {
				yield(nil, err)
				return
			} else if b.Parse(e.Batch) == nil && !yield(&b, nil) {
				return
			}
		}
	}
}

// oldBatches yields those of a folder's OldLog.
func (r *run) oldBatches(f *folder, wanted causal.DotSet) iter.Seq2[*causal.Batch, error] {
	return func(yield func(*causal.Batch, error) bool) {
		if f.OldLog == nil {
			return
		}
		more := true
		if err := f.OldLog(wanted, func(b *causal.Batch) { more = more && yield(b, r.pause()) }); err != nil && more {
			yield(nil, err)
		}
	}
}

// outlines is batches, and then those of the OldLog, of which only the dots and the keys may be used.
func (r *run) outlines(f *folder, skip causal.Cover) iter.Seq2[*causal.Batch, error] {
	return func(yield func(*causal.Batch, error) bool) {
		for _, log := range []iter.Seq2[*causal.Batch, error]{r.batches(f, skip), r.oldBatches(f, nil)} {
			for b, err := range log {
				if !yield(b, err) {
					return
				}
			}
		}
	}
}

// givenUp returns the keys that one roster has emptied, in generations that another knows nothing of,
// and whether it has given up retirements in those.
func givenUp(by, unknownTo *roster.Roster) (keys []store.Range, retirements bool) {
	for _, s := range by.Salvages() {
		var emptied store.Ranges
		same := func(other *roster.Salvage) bool { return other.Generation == s.Generation }
		known := slices.ContainsFunc(unknownTo.Salvages(), same)
		if !known && s.Emptied != "" && emptied.UnmarshalText([]byte(s.Emptied)) == nil {
			keys, retirements = append(keys, emptied...), retirements || s.Forgot
		}
	}
	return store.Union(keys), retirements
}

// within reports whether a key is in any of some ranges, which are in order.
func within(ranges []store.Range, key string) bool {
	_, found := slices.BinarySearchFunc(ranges, key, func(r store.Range, key string) int {
		if r.Holds(key) {
			return 0
		} else if r.From > key {
			return 1
		}
		return -1
	})
	return found
}

func (f *folder) close() {
	if f.sorted != nil {
		f.sorted.tree.Close()
	}
	if f.store != nil {
		_ = f.store.Close() // nothing was written
	}
}
