package salvage

import (
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
)

// A range that was given up may have held the record of a dictionary, which values in any range need. If a folder
// still has it, it is declared again. Otherwise those values are listed and removed, since every scan would stop at them.

// readDictionaries adds a folder's files to the dictionaries in its records. What is damaged is left out.
func (r *run) readDictionaries(f *folder) {
	names, _ := r.FS.List(f.Dictionaries) // there may be no such folder
	for _, name := range names {
		record, err := disk.ReadFile(r.FS, r.FS.PathJoin(f.Dictionaries, name))
		if err == nil && strings.HasPrefix(name, envelope.IDOf(record).String()) {
			r.noteDictionary(record)
		}
	}
}

// noteDictionary takes in a value that may be a dictionary's record. Any folder's will do, since it is known by its hash.
func (r *run) noteDictionary(record []byte) {
	if r.dictionaries[envelope.IDOf(record)] != nil {
		return
	} else if d, err := envelope.ParseDictionary(slices.Clone(record)); err == nil {
		r.dictionaries[d.ID] = d
	}
}

func (r *run) findDictionary(id envelope.ID) (*envelope.Dictionary, error) {
	if d := r.dictionaries[id]; d != nil {
		return d, nil
	}
	return r.Replica.Dictionary(id)
}

// mayLackDictionaries reports whether the cluster has given up any keys since some folder was in use.
func (r *run) mayLackDictionaries() bool {
	return slices.ContainsFunc(r.folders, func(f *folder) bool { return len(f.emptied) > 0 })
}

func (r *run) supplyDictionaries() error {
	if r.DryRun || !r.mayLackDictionaries() {
		return nil
	}
	for _, d := range r.dictionaries {
		if err := r.Replica.SupplyDictionary(r.ctx, d); err != nil {
			return fmt.Errorf("declare dictionary %s: %w", d.ID, err)
		}
	}
	return nil
}

// withoutDictionary returns the dots of a record's versions whose dictionary is lost for good.
func (r *run) withoutDictionary(stored store.Record) (lost []causal.Dot, _ error) {
	if !r.mayLackDictionaries() {
		return nil, nil
	}
	c := stored.Cursor()
	for c.Valid() {
		v, _ := c.Take(true)
		if id, needed := envelope.DictionaryOf(v.Value); !needed {
			continue
		} else if _, err := r.findDictionary(id); undecodable(err) {
			lost = append(lost, v.Dot)
		} else if err != nil {
			return nil, err
		}
	}
	return lost, c.Err()
}

// dropUndecodable emits the edit that removes those of the replica's versions, if there are any.
func (k *record) dropUndecodable(mine *held, emit func(causal.Edit) error) error {
	lost, err := k.withoutDictionary(mine.stored)
	if len(lost) == 0 {
		return err
	}
	cuts := map[causal.Dot]causal.Cut{}
	for _, d := range lost {
		cuts[d] = causal.CutAll
	}
	e := causal.Edit{Tombstone: true}
	if document.IsKey(k.key) && k.stays(mine, cuts) {
		e.Value = emptyPatch
	}
	return k.finish(e, cuts, mine, emit)
}
