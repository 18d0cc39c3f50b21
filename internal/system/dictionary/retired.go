package dictionary

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
)

// A dictionary is retired by an edit that replaces its record's value with retiredValue, for good. Values that name it
// may come at any later time, from a member that has been away. So each replica keeps these rules by itself (R18):
//
//   - It takes the retirement only once the dictionary has two files.
//   - It takes a value that names a retired dictionary only while it has those. Otherwise it asks its neighbours for
//     the dictionary. Whoever sent the value still has it, by these same rules.
//   - It removes the files once it has looked, and found that nothing else on its disk names the dictionary.
//
// A dictionary that has been in memory stays there until the process ends, since a reader may hold an old record.
const retiredValue = "retired"

// wantRounds is how long a replica goes on asking for a dictionary, after it last had a use for it.
const wantRounds = 60

// ErrLacked refuses a value whose dictionary is retired, and is not here. It can be taken once a neighbour has sent that.
var ErrLacked = errors.New("a value needs a retired dictionary, which has been asked for")

func isRetirement(v causal.Version) bool { return string(v.Value) == retiredValue }

// retirees is what a replica knows of the retired dictionaries on its disk.
type retirees struct {
	mu sync.Mutex
	// held are those that have files. One is nil if neither file is sound.
	held map[envelope.ID]*envelope.Dictionary
	// uses counts the values that have been let in with one of those, and the changes to the set.
	uses uint64
	// spent is the moment, if there is one, at which no record of the store named any of them.
	spent *Moment

	wanted sync.Map // the time of each one's last use, by envelope.ID
}

// A Moment tells whether a value that names a retired dictionary may have come into the store since it was taken.
type Moment struct{ uses, installs uint64 }

// moment needs mu.
func (d *Dictionaries) moment() Moment { return Moment{d.retirees.uses, d.eng.Installs()} }

// isSpent needs mu.
func (d *Dictionaries) isSpent() bool {
	return d.retirees.spent != nil && *d.retirees.spent == d.moment()
}

// Admit is asked before any value goes into the log or the store, which it may refuse.
func (d *Dictionaries) Admit(key string, value []byte) error {
	if id, needed := envelope.DictionaryOf(value); needed {
		return d.AdmitID(id)
	} else if name, reserved := strings.CutPrefix(key, Prefix); reserved {
		return d.admitRecord(name, value)
	}
	return nil
}

// AdmitID is Admit for a value that names a dictionary.
func (d *Dictionaries) AdmitID(id envelope.ID) error {
	if slices.Contains(*d.unretired.Load(), id) {
		return nil
	}
	d.retirees.mu.Lock()
	defer d.retirees.mu.Unlock()
	if d.retirees.held[id] != nil {
		d.retirees.uses++
		return nil
	}
	if retired, err := d.isRetired(id); !retired && (err == nil || d.eng.Format().Link() < format.Current) {
		d.unretired.Store(new(append(slices.Clip(*d.unretired.Load()), id))) // its record comes with any value
		return nil
	}
	found, err := d.Find(id)
	if err != nil {
		d.retirees.wanted.Store(id, time.Now())
		return fmt.Errorf("%w: %s", ErrLacked, id)
	}
	return d.hold(found)
}

// admitRecord is Admit for the value of a dictionary's own record.
func (d *Dictionaries) admitRecord(name string, value []byte) error {
	id, _ := FileID(name)
	if string(value) != retiredValue {
		// It may be retired before the store has it.
		if found, err := envelope.ParseDictionary(bytes.Clone(value)); err == nil {
			d.parsed.LoadOrStore(found.ID, found)
		}
		return nil
	}
	d.retirees.mu.Lock()
	defer d.retirees.mu.Unlock()
	if retired, _ := d.isRetired(id); retired {
		return nil
	}
	found, err := d.Find(id)
	if errors.Is(err, envelope.ErrNoDictionary) || store.IsHole(err) { // so the retirement takes nothing away
		return nil
	} else if err != nil {
		return err
	}
	return d.hold(found)
}

func (d *Dictionaries) isRetired(id envelope.ID) (bool, error) {
	record, err := d.eng.Store().Get(Key(id))
	return slices.ContainsFunc(record.Versions, isRetirement), err
}

// hold gives a dictionary two files. It needs mu.
func (d *Dictionaries) hold(found *envelope.Dictionary) error {
	if err := d.save(found.Record, true); err != nil {
		return err
	}
	d.retirees.held[found.ID] = found
	d.retirees.uses++
	d.retirees.wanted.Delete(found.ID)
	return nil
}

// reviewRetired mends the files of the retired dictionaries, and publishes a catalog.
func (d *Dictionaries) reviewRetired(c *catalog) error {
	d.retirees.mu.Lock()
	defer d.retirees.mu.Unlock()
	held := d.retirees.held
	for _, id := range slices.AppendSeq(d.files(), maps.Keys(held)) {
		if !c.isRetired(id) {
			continue
		}
		found, err := d.Find(id)
		if err == nil {
			err = d.save(found.Record, true)
		}
		if err != nil && !errors.Is(err, envelope.ErrNoDictionary) {
			return err
		} else if _, known := held[id]; !known || !d.catalog.Load().isRetired(id) {
			d.retirees.uses++
		}
		held[id] = found
	}
	var unretired []envelope.ID
	for _, live := range c.live {
		unretired = append(unretired, live.ID)
	}
	d.unretired.Store(&unretired)
	d.catalog.Store(c)
	return nil
}

// Retired returns every dictionary that has been retired, as of the last Review.
func (d *Dictionaries) Retired() []envelope.ID {
	return slices.Collect(maps.Keys(d.catalog.Load().retired))
}

// Census returns the dictionaries whose records the store has now.
func (d *Dictionaries) Census() (live, retired []envelope.ID, _ error) {
	if err := d.eng.Enter(); err != nil {
		return nil, nil, err
	}
	defer d.eng.Leave()
	declared, ended, err := d.stored(Prefix)
	return slices.Collect(maps.Keys(declared)), slices.Collect(maps.Keys(ended)), err
}

// Held returns the retired dictionaries that have files, and whether the store is known to have no use for any.
// From the moment on, a value that names one is counted before it is applied, and no value is coded with one here.
func (d *Dictionaries) Held() (ids []envelope.ID, at Moment, spent bool) {
	d.retirees.mu.Lock()
	defer d.retirees.mu.Unlock()
	return d.heldIDs(), d.moment(), d.isSpent()
}

// heldIDs needs mu.
func (d *Dictionaries) heldIDs() []envelope.ID {
	c := d.catalog.Load()
	return slices.DeleteFunc(slices.Collect(maps.Keys(d.retirees.held)), func(id envelope.ID) bool { return !c.isRetired(id) })
}

// Spend notes that the store durably had no record that named one of Held's dictionaries, some time after its moment,
// and that it has no older snapshot. Until the next use, backups and state deltas leave those dictionaries out.
func (d *Dictionaries) Spend(at Moment) {
	d.retirees.mu.Lock()
	defer d.retirees.mu.Unlock()
	d.retirees.spent = &at
}

// Drop removes the files of Held's dictionaries, if they are spent and there has been no use since its moment.
// The caller has found, after that moment, that nothing else on the disk needs them.
func (d *Dictionaries) Drop(at Moment) error {
	d.retirees.mu.Lock()
	defer d.retirees.mu.Unlock()
	if !d.isSpent() || at != d.moment() {
		return nil
	}
	for _, id := range d.heldIDs() {
		delete(d.retirees.held, id)
		d.retirees.wanted.Delete(id)
		if err := d.remove(id); err != nil {
			return err
		}
	}
	return nil
}

// Beside returns the records of the dictionaries that must go with a snapshot's values, since it has retired them.
// get reads one of the snapshot's records.
func (d *Dictionaries) Beside(get func(key string) (causal.Record, error)) (records [][]byte, _ error) {
	d.retirees.mu.Lock()
	ids := d.files()
	if d.isSpent() {
		spent := d.heldIDs()
		ids = slices.DeleteFunc(ids, func(id envelope.ID) bool { return slices.Contains(spent, id) })
	}
	d.retirees.mu.Unlock()
	for _, id := range ids {
		if record, err := get(Key(id)); err != nil && !store.IsHole(err) {
			return nil, err
		} else if err == nil && !slices.ContainsFunc(record.Versions, isRetirement) {
			continue
		}
		if found, err := d.Find(id); err == nil {
			records = append(records, found.Record)
		} else if !errors.Is(err, envelope.ErrNoDictionary) && !store.IsHole(err) {
			return nil, err
		}
	}
	return records, nil
}

// BeforeDelta gives a file to each dictionary that a peer has sent beside a state delta, and to each of the store's,
// which the delta may retire.
func (d *Dictionaries) BeforeDelta(ctx context.Context, sent [][]byte) error {
	versions, err := d.Declared(ctx)
	for _, v := range versions {
		sent = append(slices.Clip(sent), v.Value)
	}
	for i := 0; i < len(sent) && err == nil; i++ {
		err = d.save(sent[i], false)
	}
	return err
}

// Wanted returns the dictionaries that the replica should ask its neighbours for.
func (d *Dictionaries) Wanted() (ids []envelope.ID) {
	for id, used := range d.retirees.wanted.Range {
		if time.Since(used.(time.Time)) < wantRounds*d.eng.Options().Round {
			ids = append(ids, id.(envelope.ID))
		} else {
			d.retirees.wanted.Delete(id)
		}
	}
	return ids
}

// Lend returns a dictionary's record for a neighbour that wants it, or nil unless it has a sound file.
func (d *Dictionaries) Lend(id envelope.ID) []byte { return d.file(id) }

// Borrow takes a neighbour's answer, if that is a dictionary which is wanted.
func (d *Dictionaries) Borrow(record []byte) error {
	if _, wanted := d.retirees.wanted.Load(envelope.IDOf(record)); !wanted {
		return nil
	}
	found, err := envelope.ParseDictionary(bytes.Clone(record))
	if err != nil {
		return err
	}
	d.parsed.Store(found.ID, found)
	d.retirees.mu.Lock()
	defer d.retirees.mu.Unlock()
	return d.hold(found)
}
