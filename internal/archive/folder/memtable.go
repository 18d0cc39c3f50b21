package folder

import (
	"context"
	"io"
	"slices"
	"sort"
	"time"

	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/seal"
)

// ClientKey returns a stored key as its client spells it, if it is in a key space that archives keep.
// They keep no seals. Every member has them all until they are erased, and a document's history has the patch
// that sealed it.
func ClientKey(stored string) (key string, kept bool) {
	if document.IsKey(stored) {
		return stored[len(document.Prefix):], true
	} else if seal.IsKey(stored) {
		return stored[len(seal.Prefix):], false
	}
	return stored, stored >= " "
}

// Keeps reports whether an archive of some prefixes keeps the edits of a stored key.
func Keeps(prefixes keyset.Set, stored string) bool {
	key, kept := ClientKey(stored)
	return kept && prefixes.Has(key)
}

// A Memtable has edits that are in no file yet. Each origin's must come in order.
type Memtable struct {
	prefixes keyset.Set
	began    time.Time
	rows     []table.Row // only grows, so a reader needs the lock only to take the slice
	origins  map[causal.Origin]*originTimes
	bytes    int
}

// originTimes has the time of each of one origin's batches.
type originTimes struct {
	runs    []table.Run
	batches []timedBatch
}

type timedBatch struct {
	after, through uint64
	at             table.Time
}

// NewMemtable returns one for the edits of some prefixes.
func NewMemtable(prefixes keyset.Set) *Memtable {
	return &Memtable{prefixes: prefixes, began: time.Now(), origins: map[causal.Origin]*originTimes{}}
}

func (m *Memtable) add(b *causal.Batch, at table.Time, arrival table.Arrival) {
	const batchBytes = 32
	for i := range b.Edits {
		if Keeps(m.prefixes, b.Edits[i].Key) {
			row := table.RowOf(b, i, at)
			row.Arrival = arrival
			m.rows, m.bytes = append(m.rows, row), m.bytes+row.Memory()
		}
	}
	o, after, through := m.origins[b.First.Origin], b.First.Counter-1, b.Last().Counter
	if o == nil {
		o = &originTimes{}
		m.origins[b.First.Origin] = o
	}
	if n := len(o.runs) - 1; n >= 0 && o.runs[n].Through == after {
		o.runs[n].Through, o.runs[n].Latest = through, max(o.runs[n].Latest, at)
	} else {
		run := table.Run{Range: causal.Range{Origin: b.First.Origin, After: after, Through: through},
			Earliest: at, Latest: at}
		o.runs = append(o.runs, run)
	}
	o.batches, m.bytes = append(o.batches, timedBatch{after, through, at}), m.bytes+batchBytes
}

// timeOf returns the time of an edit, if m has that. m may be nil.
func (m *Memtable) timeOf(d causal.Dot) (_ table.Time, found bool) {
	if m == nil || m.origins[d.Origin] == nil {
		return 0, false
	}
	batches := m.origins[d.Origin].batches
	i := len(batches) - 1
	if batches[i].through < d.Counter {
		return 0, false
	} else if batches[i].after >= d.Counter {
		i = sort.Search(i, func(i int) bool { return batches[i].through >= d.Counter })
	}
	return batches[i].at, batches[i].after < d.Counter
}

func (m *Memtable) header() table.Header {
	var runs []table.Run
	for _, o := range m.origins {
		runs = append(runs, o.runs...)
	}
	return table.Header{Prefixes: m.prefixes, Runs: table.NewRuns(runs...)}
}

// memtables returns the frozen ones and the live one. It needs mu.
func (f *Folder) memtables() []*Memtable {
	if f.live == nil {
		return f.frozen
	}
	return append(slices.Clip(f.frozen), f.live)
}

// Wants reports whether an edit belongs in the archive, and is not there.
func (f *Folder) Wants(d causal.Dot) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, inMemory := f.timeInMemory(d)
	return !inMemory && !f.contents.floor.Covers(d) && !f.contents.dots.Has(d)
}

// Append adds a batch that is wanted to the live memtable, under the newest base's prefixes. The values of those keys
// must have been decoded, and the folder keeps the batch's memory. One goroutine at a time may call it, with
// batches in the order of their delivery.
func (f *Folder) Append(b *causal.Batch, arrived table.Time) {
	at := f.timeFor(b, arrived, nil)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.live == nil {
		f.live = NewMemtable(f.contents.bases[len(f.contents.bases)-1].Prefixes)
	}
	f.live.add(b, at, f.pass.Next(at))
}

// BeginPass says that the next batches to be appended may have been delivered before some that already have been.
func (f *Folder) BeginPass() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.pass = table.Pass{}
}

// Fill is Append to a memtable of the caller's, for a batch that was in a gap. It was surely made by some time.
func (f *Folder) Fill(m *Memtable, b *causal.Batch, madeBy table.Time) {
	m.add(b, f.timeFor(b, madeBy, m), table.Arrival{})
}

// Unflushed returns the size and the age of the live memtable, and how many frozen ones await Flush.
func (f *Folder) Unflushed() (bytes int, age time.Duration, frozen int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.live == nil {
		return 0, 0, len(f.frozen)
	}
	return f.live.bytes, time.Since(f.live.began), len(f.frozen)
}

// Freeze ends the live memtable.
func (f *Folder) Freeze() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.frozen, f.live = f.memtables(), nil
}

// Flush makes tables of the frozen memtables.
func (f *Folder) Flush(ctx context.Context) error {
	if err := f.flushing.LockContext(ctx); err != nil {
		return err
	}
	defer f.flushing.Unlock()
	f.mu.Lock()
	frozen := f.frozen
	f.mu.Unlock()
	for _, m := range frozen {
		if err := f.Save(ctx, m); err != nil {
			return err
		}
	}
	return nil
}

// Save makes a table of a memtable that has stopped changing.
func (f *Folder) Save(ctx context.Context, m *Memtable) error {
	if len(m.origins) == 0 {
		return nil
	}
	rows := make([]*table.Row, len(m.rows))
	for i := range rows {
		rows[i] = &m.rows[i]
	}
	slices.SortFunc(rows, func(a, b *table.Row) int { return a.Compare(&b.Position) })
	file, err := f.create(ctx, func(out io.Writer) error {
		w := table.NewWriter(out, m.header())
		for _, row := range rows {
			if err := w.Add(row); err != nil {
				return err
			}
		}
		return w.Finish()
	}, nil)
	if err == nil {
		f.replace(nil, file, m)
	}
	return err
}
