package index

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sort"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/wal"
)

// unsyncedMax and unsyncedBytesMax bound the lists of an unsynced, which have a second's edits if nobody asks for a sync.
const unsyncedMax, unsyncedBytesMax = 1 << 16, 2 << 20

// unsynced lists what the edits that may not be durable have changed.
//
// An answer may show only what is durable (R5), and under load the moment of a query never is. But if none of the
// later edits has changed an entry that the query walked or a document that it read, its answer is also that of the last
// sync, and need not wait for another. See journal/queries-without-a-sync.md.
//
// The set's lock guards it. Its lists only grow at one end and shrink at the other, so a copy may be read without the lock.
type unsynced struct {
	durable uint64 // no later than the log's last sync
	// Changes up to the position unlisted may be missing from the lists, so every answer waits for that.
	unlisted    uint64
	documents   []changedDocument // in the order of the log
	documentsTo uint64            // the position up to which those have been listed
	entries     []changedEntry    // the same
	keys        []byte            // holds those of the latest entries
	keyBytes    int               // of all the entries
}

type changedDocument struct{ position, hash uint64 }

type changedEntry struct {
	position uint64
	ix       *index
	key      []byte
}

var documentSeed = maphash.MakeSeed()

// forgetUpTo drops the changes that have become durable.
func (u *unsynced) forgetUpTo(durable uint64) {
	u.durable = durable
	u.documents = u.documents[sort.Search(len(u.documents), func(i int) bool { return u.documents[i].position > durable }):]
	for len(u.entries) > 0 && u.entries[0].position <= durable {
		u.entries, u.keyBytes = u.entries[1:], u.keyBytes-len(u.entries[0].key)
	}
}

// noteAll says that anything may have changed up to a position.
func (u *unsynced) noteAll(position uint64) {
	u.unlisted = max(u.unlisted, position)
	if n := len(u.entries); n > 0 {
		u.unlisted = max(u.unlisted, u.entries[n-1].position)
	}
	u.documents, u.documentsTo, u.entries, u.keyBytes = nil, 0, nil, 0
}

func (u *unsynced) lists(position uint64) bool { return position > max(u.durable, u.unlisted) }

// listDocuments brings the list of documents up to a log position. Only a query needs it, so only a query does that.
func (u *unsynced) listDocuments(log *wal.Log, until uint64) {
	var keys codec.Texts
	cursor := log.From(max(u.durable, u.unlisted, u.documentsTo) + 1)
	for cursor.Position() <= until {
		entries, err := cursor.Next()
		if err != nil || len(entries) == 0 || until-entries[0].Position > unsyncedMax {
			u.noteAll(until)
			return
		}
		for i := range entries[:min(uint64(len(entries)), until+1-entries[0].Position)] {
			e := &entries[i]
			if e.Hole() || len(u.documents)+e.Edits > unsyncedMax {
				u.noteAll(until)
				return
			}
			for key := range causal.BatchKeys(e.Batch, &keys) {
				u.documents = append(u.documents, changedDocument{e.Position, maphash.String(documentSeed, key)})
			}
		}
	}
	u.documentsTo = max(u.documentsTo, until)
}

func (u *unsynced) noteEntry(position uint64, ix *index, key []byte) {
	const chunkBytes = 8 << 10
	if len(u.entries) == unsyncedMax || u.keyBytes > unsyncedBytesMax {
		u.noteAll(position)
	} else if u.lists(position) {
		if len(key) > cap(u.keys)-len(u.keys) {
			u.keys = make([]byte, 0, max(len(key), chunkBytes))
		}
		u.keys, u.keyBytes = append(u.keys, key...), u.keyBytes+len(key)
		u.entries = append(u.entries, changedEntry{position, ix, u.keys[len(u.keys)-len(key):]})
	}
}

// A footprint is all that an answer from an index depends on.
type footprint struct {
	ix        *index
	entries   []lsm.Range // in order
	documents []uint64    // the hashes of their keys
}

func (f *footprint) addDocument(key string) {
	if len(f.documents) <= unsyncedMax {
		f.documents = append(f.documents, maphash.String(documentSeed, key))
	}
}

func (f *footprint) holds(e *changedEntry) bool {
	i := sort.Search(len(f.entries), func(i int) bool { return bytes.Compare(e.key, f.entries[i].To) < 0 })
	return e.ix == f.ix && i < len(f.entries) && bytes.Compare(f.entries[i].From, e.key) <= 0
}

// lastChange returns the position up to which the log must be durable for an answer to be shown.
func (u *unsynced) lastChange(f *footprint) (position uint64) {
	position = u.unlisted
	for i := range u.entries {
		if f.holds(&u.entries[i]) {
			position = max(position, u.entries[i].position)
		}
	}
	slices.Sort(f.documents)
	for _, d := range u.documents {
		if _, read := slices.BinarySearch(f.documents, d.hash); read || len(f.documents) > unsyncedMax {
			position = max(position, d.position)
		}
	}
	return position
}
