// Package dictionary encodes and decodes values, and keeps and trains the dictionaries that compress them.
// Each dictionary replicates as a record under a reserved key.
package dictionary

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/disk"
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

// Dictionaries are those that a replica's values may need (R18). Each is a permanent record,
// which every edit that uses it depends on, and is copied to a file before it is used here.
type Dictionaries struct {
	eng    *engine.Engine
	values Values
	parsed sync.Map // by envelope.ID

	unstored   atomic.Bool   // the last review found a dictionary only in its file
	reviewed   atomic.Uint64 // the engine's ReservedEdits, as of the last review
	reviewedAt time.Time     // housekeeping's
}

// New returns an engine's dictionaries. Values are encoded with none until Review has found one.
func New(eng *engine.Engine) *Dictionaries {
	d := &Dictionaries{eng: eng}
	d.values.codec, d.values.find = envelope.NewCodec(d.Find), d.Find
	d.values.current.Store(&Encoder{codec: d.values.codec})
	return d
}

// Values returns the coder that uses them.
func (d *Dictionaries) Values() *Values { return &d.values }

func (d *Dictionaries) path(id envelope.ID) string { return d.eng.Path(Dir, id.String()) }

// Find returns a dictionary from memory, or else from either of its copies.
func (d *Dictionaries) Find(id envelope.ID) (*envelope.Dictionary, error) {
	if found, ok := d.parsed.Load(id); ok {
		return found.(*envelope.Dictionary), nil
	}
	record, unread := d.readFile(id)
	if record == nil {
		stored, err := d.stored(Key(id))
		if err != nil {
			return nil, err
		}
		if record = stored[id].Value; record == nil {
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

// file returns a dictionary's record from its file, or nil if that is not sound.
func (d *Dictionaries) file(id envelope.ID) []byte {
	record, _ := d.readFile(id)
	return record
}

// readFile is file, and fails if the disk is failing its reads, which says nothing of the file.
func (d *Dictionaries) readFile(id envelope.ID) (record []byte, err error) {
	err = disk.Insist(d.eng.Volume(), d.path(id), func() (err error) {
		record, err = disk.ReadFile(d.eng.Volume(), d.path(id))
		return err
	})
	if errors.Is(err, disk.ErrReadsFail) {
		return nil, err
	} else if err != nil || envelope.IDOf(record) != id {
		return nil, nil
	}
	return record, nil
}

// stored returns a version of each dictionary whose key has that prefix. What damage
// has left of a record will do, since a dictionary is known by its hash.
func (d *Dictionaries) stored(prefix string) (map[envelope.ID]causal.Version, error) {
	versions, records := map[envelope.ID]causal.Version{}, d.eng.Store().SoundRecords(prefix)
	for ; records.Valid() && strings.HasPrefix(records.Key(), prefix); records.Next() {
		record := records.Record()
		whole, _ := record.Whole() // damage becomes a hole
		record.Close()
		for _, v := range whole.Siblings() {
			versions[envelope.IDOf(v.Value)] = v
		}
	}
	return versions, records.Close()
}

// Declared returns the stored versions.
func (d *Dictionaries) Declared(ctx context.Context) (versions map[envelope.ID]causal.Version, err error) {
	if err := d.eng.Barrier(ctx); err != nil {
		return nil, err
	}
	_, err = d.eng.View(ctx, func() (uint64, error) {
		return 0, store.Rewalk(func() (err error) {
			versions, err = d.stored(Prefix)
			return err
		})
	})
	return versions, err
}

// Review gives each dictionary a sound file, and then encodes with the latest.
// After an error the last encoder stays in use, and the next round tries again.
func (d *Dictionaries) Review() {
	edits := d.eng.ReservedEdits()
	if edits == d.reviewed.Load() && time.Since(d.reviewedAt) < recheckEvery {
		return
	}
	ctx, cancel := context.WithTimeout(d.eng.Context(), d.eng.Options().Round) // housekeeping must go on while the disk is full
	defer cancel()
	versions, err := d.Declared(ctx)
	if err != nil {
		return
	}
	latest := *d.values.Encoder()
	for id, v := range versions {
		if d.save(id, v.Value) != nil {
			return
		}
		if found, err := d.Find(id); err == nil && (latest.dictionary == nil || later(found, latest.dictionary)) {
			latest.dictionary, latest.Needs = found, v.Dot
		}
	}
	d.values.current.Store(&latest)
	for _, parsed := range d.parsed.Range { // which may be all that is left of one
		if found := parsed.(*envelope.Dictionary); versions[found.ID].Value == nil && d.save(found.ID, found.Record) != nil {
			return
		}
	}
	d.unstored.Store(slices.ContainsFunc(d.files(), func(id envelope.ID) bool {
		return versions[id].Value == nil && d.file(id) != nil && !d.eng.Store().Holes().Hold(Key(id)) // a hole would hide a new record too
	}))
	d.reviewed.Store(edits)
	d.reviewedAt = time.Now()
}

// files returns the dictionaries that have one.
func (d *Dictionaries) files() (ids []envelope.ID) {
	names, _ := d.eng.Volume().List(d.eng.Path(Dir)) // there may be no such folder yet
	for _, name := range names {
		if id, err := hex.DecodeString(name); err == nil && len(id) == len(envelope.ID{}) {
			ids = append(ids, envelope.ID(id))
		}
	}
	return ids
}

// Filed returns the records of those that have a sound file, for a peer that cannot be sent them from the store.
func (d *Dictionaries) Filed() (records [][]byte) {
	for _, id := range d.files() {
		if record := d.file(id); record != nil {
			records = append(records, record)
		}
	}
	return records
}

// Keep gives a file to each of a peer's Filed records.
func (d *Dictionaries) Keep(records [][]byte) error {
	for _, record := range records {
		if err := d.save(envelope.IDOf(record), record); err != nil {
			return err
		}
	}
	return nil
}

// later orders dictionaries the same way at every member.
func later(a, b *envelope.Dictionary) bool {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), bytes.Compare(a.ID[:], b.ID[:])) > 0
}

// save makes a dictionary's file sound and durable. It does not wait for space.
func (d *Dictionaries) save(id envelope.ID, record []byte) error {
	files, dir := disk.Impatient(d.eng.Volume()), d.eng.Path(Dir)
	if err := disk.MakeDir(files, dir); err != nil {
		return err
	}
	if d.file(id) != nil {
		return disk.SyncDir(files, dir) // an earlier incarnation may have stopped short of that
	}
	return disk.WriteFile(files, d.path(id), bytes.Clone(record))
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
		if _, err := d.supply(ctx, id); err != nil && !errors.Is(err, envelope.ErrUndecodable) && !store.IsHole(err) {
			return err
		}
	}
	return nil
}

func (d *Dictionaries) supply(ctx context.Context, id envelope.ID) (causal.Dot, error) {
	versions, err := d.Declared(ctx)
	if v, stored := versions[id]; stored || err != nil {
		return v.Dot, err
	}
	dictionary, err := d.Find(id)
	if err != nil {
		return causal.Dot{}, err
	}
	return d.Declare(ctx, dictionary)
}

// InUse returns the dictionary that writes are encoded with, or nil.
func (d *Dictionaries) InUse() *envelope.Dictionary { return d.values.Encoder().dictionary }
