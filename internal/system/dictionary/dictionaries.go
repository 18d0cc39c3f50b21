// Package dictionary encodes and decodes values, and keeps, trains and retires the dictionaries that compress them.
// Each dictionary replicates as a record under a reserved key.
package dictionary

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
)

const (
	// Dir is the folder of their files. It outlives the log and the store, since a log that was set aside may need it.
	Dir = "dictionaries"
	// Prefix starts the reserved keys that follow the roster's.
	Prefix = roster.Prefix + "~dictionary/"
	// recheckEvery is how long a dictionary's file can be damaged before it is written again.
	recheckEvery = 10 * time.Minute
)

// Key returns the key of a dictionary's record.
func Key(id envelope.ID) string { return Prefix + id.String() }

// Dictionaries are those that a replica's values may need (R18). Each is a record, which every edit
// that uses it depends on, and is copied to a file before it is used here. See retired.go for their end.
type Dictionaries struct {
	eng      *engine.Engine
	values   Values
	parsed   sync.Map // by envelope.ID
	saving   sync.Mutex
	catalog  atomic.Pointer[catalog]
	retirees retirees
	// unretired are those for which Admit need do nothing. The retirees' mutex is held to replace it.
	unretired atomic.Pointer[[]envelope.ID]

	unstored   atomic.Bool   // the last review found a dictionary only in its file
	reviewed   atomic.Uint64 // the engine's ReservedEdits, as of the last review
	reviewedAt time.Time     // housekeeping's
}

// A catalog is what the last review found in the dictionaries' records. It never changes.
type catalog struct {
	live    []*envelope.Dictionary    // oldest first
	retired map[envelope.ID]time.Time // and when, by the trainer's clock
	// revived are retired, but a member that had lost the record has also declared them again.
	revived []envelope.ID
}

func (c *catalog) isRetired(id envelope.ID) bool {
	_, retired := c.retired[id]
	return retired
}

// New returns an engine's dictionaries. Values are encoded with none until Review has found one.
func New(eng *engine.Engine) *Dictionaries {
	d := &Dictionaries{eng: eng}
	d.values.codec, d.values.of = envelope.NewCodec(d.Find), d
	d.values.current.Store(&Encoder{codec: d.values.codec})
	d.retirees.held = map[envelope.ID]*envelope.Dictionary{}
	d.catalog.Store(new(catalog))
	d.unretired.Store(new([]envelope.ID))
	return d
}

// Values returns the coder that uses them.
func (d *Dictionaries) Values() *Values { return &d.values }

// Find returns a dictionary from memory, or else from either of its copies.
func (d *Dictionaries) Find(id envelope.ID) (*envelope.Dictionary, error) {
	if found, ok := d.parsed.Load(id); ok {
		return found.(*envelope.Dictionary), nil
	}
	record, unread := d.readFile(id, d.paths(id)...)
	if record == nil {
		stored, retired, err := d.stored(Key(id))
		if err != nil {
			return nil, err
		}
		if record = stored[id].Value; record == nil {
			if len(retired) > 0 {
				d.retirees.wanted.Store(id, time.Now())
			}
			if _, err := d.eng.Store().Get(Key(id)); err != nil {
				return nil, err // it is in a hole, and will be repaired
			} else if unread != nil {
				return nil, unread
			}
		}
	}
	found, err := envelope.ParseDictionary(record)
	if err != nil && slices.ContainsFunc(d.eng.Damage().Ranges(), func(keys store.Range) bool { return keys.Holds(Key(id)) }) {
		return nil, fmt.Errorf("%w: %w %s", engine.ErrDamaged, envelope.ErrNoDictionary, id)
	} else if err != nil {
		return nil, fmt.Errorf("%w %s", envelope.ErrNoDictionary, id)
	}
	d.parsed.Store(id, found)
	return found, nil
}

// stored returns a version of each dictionary whose key has that prefix, and when each that is retired was.
// What damage has left of a record will do, since a dictionary is known by its hash.
func (d *Dictionaries) stored(prefix string) (map[envelope.ID]causal.Version, map[envelope.ID]time.Time, error) {
	versions, retired := map[envelope.ID]causal.Version{}, map[envelope.ID]time.Time{}
	records := d.eng.Store().SoundRecords(prefix)
	for ; records.Valid() && strings.HasPrefix(records.Key(), prefix); records.Next() {
		record := records.Record()
		whole, _ := record.Whole() // damage becomes a hole
		record.Close()
		for _, v := range whole.Siblings() {
			if id, _ := FileID(records.Key()[len(Prefix):]); isRetirement(v) {
				retired[id] = time.UnixMilli(v.Time)
			} else {
				versions[envelope.IDOf(v.Value)] = v
			}
		}
	}
	return versions, retired, records.Close()
}

// Declared returns the stored versions.
func (d *Dictionaries) Declared(ctx context.Context) (map[envelope.ID]causal.Version, error) {
	versions, _, err := d.read(ctx)
	return versions, err
}

// read is stored for all the records, once every edit so far has been applied.
func (d *Dictionaries) read(ctx context.Context) (
	versions map[envelope.ID]causal.Version, retired map[envelope.ID]time.Time, err error,
) {
	if err := d.eng.Barrier(ctx); err != nil {
		return nil, nil, err
	}
	_, err = d.eng.View(ctx, func() (uint64, error) {
		return 0, store.Rewalk(func() (err error) {
			versions, retired, err = d.stored(Prefix)
			return err
		})
	})
	return versions, retired, err
}

// Review gives each dictionary sound files, and then encodes with the latest that is not retired.
// After an error the last encoder stays in use, and the next round tries again.
func (d *Dictionaries) Review() {
	edits := d.eng.ReservedEdits()
	if edits == d.reviewed.Load() && time.Since(d.reviewedAt) < recheckEvery {
		return
	}
	ctx, cancel := context.WithTimeout(d.eng.Context(), d.eng.Options().Round) // housekeeping must go on while the disk is full
	defer cancel()
	versions, retired, err := d.read(ctx)
	if err != nil {
		return
	}
	maps.Copy(retired, d.catalog.Load().retired) // which a hole may hide
	c, latest := &catalog{retired: retired}, *d.values.Encoder()
	if latest.dictionary != nil && c.isRetired(latest.dictionary.ID) {
		latest = Encoder{codec: latest.codec}
	}
	for id, v := range versions {
		if c.isRetired(id) {
			c.revived = append(c.revived, id)
		} else if d.save(v.Value, false) != nil {
			return
		} else if found, err := d.Find(id); err == nil {
			if c.live = append(c.live, found); latest.dictionary == nil || compare(found, latest.dictionary) > 0 {
				latest.dictionary, latest.Needs = found, v.Dot
			}
		}
	}
	slices.SortFunc(c.live, compare)
	if d.values.current.Store(&latest); d.reviewRetired(c) != nil {
		return
	}
	lost := func(id envelope.ID) bool { return versions[id].Value == nil && !c.isRetired(id) }
	for _, parsed := range d.parsed.Range { // which may be all that is left of one
		if found := parsed.(*envelope.Dictionary); lost(found.ID) && d.save(found.Record, false) != nil {
			return
		}
	}
	d.unstored.Store(slices.ContainsFunc(d.files(), func(id envelope.ID) bool {
		return lost(id) && d.file(id) != nil && !d.eng.Store().Holes().Hold(Key(id)) // a hole would hide a new record too
	}))
	d.reviewed.Store(edits)
	d.reviewedAt = time.Now()
}

// compare orders dictionaries by age, the same way at every member.
func compare(a, b *envelope.Dictionary) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), bytes.Compare(a.ID[:], b.ID[:]))
}

// Declare writes a dictionary's record. The edit has an origin of its own,
// so that whoever depends on it need wait for no other.
func (d *Dictionaries) Declare(ctx context.Context, dictionary *envelope.Dictionary) (causal.Dot, error) {
	return d.eng.Announce(ctx, causal.Edit{Key: Key(dictionary.ID), Value: dictionary.Record})
}

// Restore declares again the dictionaries that the store has lost, so that other members can still get them.
func (d *Dictionaries) Restore(ctx context.Context) error {
	if !d.unstored.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, d.eng.Options().Round)
	defer cancel()
	return d.restate(ctx)
}

// restate declares again each that only a file or memory has.
func (d *Dictionaries) restate(ctx context.Context) error {
	ids := d.files()
	for id := range d.parsed.Range {
		ids = append(ids, id.(envelope.ID))
	}
	for _, id := range ids {
		if d.catalog.Load().isRetired(id) {
			continue
		}
		found, err := d.Find(id)
		if err == nil {
			err = d.Supply(ctx, found)
		}
		if err != nil && !errors.Is(err, envelope.ErrUndecodable) && !store.IsHole(err) {
			return err
		}
	}
	return nil
}

// Supply declares a dictionary unless the replica has its record. One that is retired only gets its files.
func (d *Dictionaries) Supply(ctx context.Context, dictionary *envelope.Dictionary) error {
	versions, retired, err := d.read(ctx)
	if _, stored := versions[dictionary.ID]; stored || err != nil {
		return err
	} else if _, is := retired[dictionary.ID]; !is {
		_, err = d.Declare(ctx, dictionary)
		return err
	}
	d.retirees.mu.Lock()
	defer d.retirees.mu.Unlock()
	return d.hold(dictionary)
}

// InUse returns the dictionary that writes are encoded with, or nil.
func (d *Dictionaries) InUse() *envelope.Dictionary { return d.values.Encoder().dictionary }
