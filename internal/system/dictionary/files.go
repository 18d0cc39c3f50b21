package dictionary

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/envelope"
)

// spareSuffix ends the name of a retired dictionary's second file, which stands in for the record that it has lost.
const spareSuffix = ".spare"

// FileID returns the ID of the dictionary that a file in Dir is named for.
func FileID(name string) (_ envelope.ID, named bool) {
	id, err := hex.DecodeString(strings.TrimSuffix(name, spareSuffix))
	if err != nil || len(id) != len(envelope.ID{}) {
		return envelope.ID{}, false
	}
	return envelope.ID(id), true
}

// paths returns those of a dictionary's file and of its spare.
func (d *Dictionaries) paths(id envelope.ID) []string {
	return []string{d.eng.Path(Dir, id.String()), d.eng.Path(Dir, id.String()+spareSuffix)}
}

// files returns the dictionaries that have one, sound or not.
func (d *Dictionaries) files() (ids []envelope.ID) {
	names, _ := d.eng.Volume().List(d.eng.Path(Dir)) // there may be no such folder yet
	for _, name := range names {
		if id, named := FileID(name); named && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// file returns a dictionary's record from either of its files, or nil if neither is sound.
func (d *Dictionaries) file(id envelope.ID) []byte {
	record, _ := d.readFile(id, d.paths(id)...)
	return record
}

// readFile returns a dictionary's record from the first of some files that is sound, or nil.
// It fails if the disk is failing its reads, which says nothing of the files.
func (d *Dictionaries) readFile(id envelope.ID, paths ...string) (record []byte, unread error) {
	for _, path := range paths {
		err := disk.Insist(d.eng.Volume(), path, func() (err error) {
			record, err = disk.ReadFile(d.eng.Volume(), path)
			return err
		})
		if errors.Is(err, disk.ErrReadsFail) {
			unread = err
		} else if err == nil && envelope.IDOf(record) == id {
			return record, nil
		}
	}
	return nil, unread
}

// save makes a dictionary's file sound and durable, and its spare too if that is asked for. It does not wait for space.
func (d *Dictionaries) save(record []byte, spare bool) error {
	d.saving.Lock()
	defer d.saving.Unlock()
	id, files, dir := envelope.IDOf(record), disk.Impatient(d.eng.Volume()), d.eng.Path(Dir)
	if err := disk.MakeDir(files, dir); err != nil {
		return err
	}
	paths := d.paths(id)
	if !spare {
		paths = paths[:1]
	}
	for _, path := range paths {
		if sound, _ := d.readFile(id, path); sound != nil {
			continue
		} else if err := disk.WriteFile(files, path, bytes.Clone(record)); err != nil {
			return err
		}
	}
	return disk.SyncDir(files, dir) // an earlier incarnation may have stopped short of that
}

// remove durably removes a dictionary's files, and what a crash has left of an attempt to write one.
func (d *Dictionaries) remove(id envelope.ID) (err error) {
	d.saving.Lock()
	defer d.saving.Unlock()
	for _, path := range d.paths(id) {
		err = errors.Join(err, disk.RemoveAll(d.eng.Volume(), path+disk.TempSuffix), disk.RemoveAll(d.eng.Volume(), path))
	}
	return err
}
