package feeder

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"sync"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/seed"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/envelope"
)

// A model is a part of the one replica that all the played members share. It holds only the records that have been edited,
// and in place of a plain value the ID of its write.
type model struct {
	sync.Mutex
	catalog  records.Catalog
	seeded   *seed.Contents
	terms    *annotator
	codec    *envelope.Codec
	frontier *causal.Frontier
	edited   map[records.Key]string // encoded changes
	parser   causal.Parser
	change   causal.Change
	buffer   []byte
}

// models share out the keys, so that several cores can draft.
type models [4]*model

func (ms *models) of(key records.Key) *model {
	return ms[uint64(key)*0x9e3779b97f4a7c15>>32%uint64(len(ms))]
}

func newModel(catalog records.Catalog, seeded *seed.Contents, terms *annotator) *model {
	return &model{
		catalog: catalog, seeded: seeded, terms: terms, edited: map[records.Key]string{},
		codec:    envelope.NewCodec(func(envelope.ID) (*envelope.Dictionary, error) { return seeded.Dictionary, nil }),
		frontier: &causal.Frontier{Cover: causal.Cover{Clock: seeded.Clock.Clone()}, Watermark: seeded.Watermark},
	}
}

func (m *model) documents() bool { return m.catalog.Values == records.Documents }

// read returns a record, which lasts until the next call.
func (m *model) read(key records.Key) causal.Change {
	m.parser.Reset()
	if encoded, found := m.edited[key]; found {
		record, err := m.parser.Change([]byte(encoded))
		if err != nil {
			panic("the model cannot read what it wrote: " + err.Error())
		}
		return record
	}
	i, found := m.catalog.Index(key)
	if !found {
		return causal.Change{}
	}
	first, id := m.seeded.Version(i), records.NewID(records.Founder, i)
	value := binary.BigEndian.AppendUint64(nil, uint64(id))
	if m.documents() {
		value = m.codec.Append(nil, m.catalog.AppendValue(nil, key, id), m.seeded.Dictionary)
	}
	return causal.Change{Adds: []causal.Version{{Dot: first.Dot, Time: first.Stamp, Value: value}}}
}

func (m *model) merge(record causal.Change) (*document.Document, error) {
	return document.Merge(record.Record(), func(v causal.Version) ([]byte, error) { return m.codec.Decode(v.Value) })
}

// draft returns the edit of a crew that has just read the record.
func (m *model) draft(origin causal.Origin, key records.Key, id records.ID, delete bool) (causal.Edit, error) {
	record := m.read(key)
	exists := len(record.Record().Siblings()) > 0
	var value []byte
	if m.documents() && exists && !delete {
		value = m.catalog.Patch(key, id)
	} else if !delete || !exists {
		m.buffer = m.catalog.AppendValue(m.buffer[:0], key, id)
		value = m.buffer
	}
	e := causal.Edit{Key: key.String(), Tombstone: value == nil}
	if m.documents() {
		doc, err := m.merge(record)
		if err != nil {
			return e, err
		}
		drafted, err := m.terms.product.Draft(document.Prefix+e.Key, doc, document.Write{
			Patch: value, Context: doc.Context(m.frontier), ValuesMax: math.MaxInt32, Origin: origin, Frontier: m.frontier,
		})
		if err != nil {
			return e, err
		}
		e = drafted.Edit
		e.Key = document.Prefix + key.String()
	} else {
		for _, v := range record.Adds {
			a := causal.Awaited{Dot: v.Dot, Effect: causal.Drops, Stamp: v.Time}
			if v.Tombstone {
				a.Effect = causal.DropsTombstone
			}
			e.Awaits = append(e.Awaits, a)
		}
		e.Contested = len(record.Record().Siblings()) > 1
	}
	if value != nil {
		e.Value = m.codec.Append(make([]byte, 0, 128), value, m.seeded.Dictionary)
	}
	return e, nil
}

// apply takes in a batch's i-th edit, which is the write id of a key.
func (m *model) apply(b *causal.Batch, i int, key records.Key, id records.ID) {
	m.frontier.Clock.Raise(b.Dot(i))
	if b.ChangeInto(&m.change, i); !m.documents() && !b.Edits[i].Tombstone {
		m.change.Adds[0].Value = binary.BigEndian.AppendUint64(nil, uint64(id))
	}
	record := m.read(key).Then(m.change)
	record.ForgetGone()
	m.buffer = record.Record().Change().Append(m.buffer[:0])
	m.edited[key] = string(m.buffer)
}

// hear takes in a batch of the real member's.
func (ms *models) hear(b *causal.Batch) error {
	for i, e := range b.Edits {
		if roster.Reserved(e.Key) {
			continue
		}
		key, err := records.ParseKey(strings.TrimPrefix(e.Key, document.Prefix))
		if err != nil {
			return err
		}
		m := ms.of(key)
		var id records.ID
		if !m.documents() && !e.Tombstone {
			value, err := m.codec.Decode(e.Value)
			if err != nil {
				return err
			} else if id, err = m.catalog.Identify(key, value); err != nil {
				return err
			}
		}
		m.Lock()
		m.apply(b, i, key, id)
		m.Unlock()
	}
	return nil
}

// gained returns how many more records of a sample exist than were seeded.
func (m *model) gained(sample records.Sample) (want int, _ error) {
	for key := range m.edited {
		if !sample.Holds(key) {
			continue
		} else if _, seeded := m.catalog.Index(key); seeded {
			want--
		}
		exists := len(m.read(key).Record().Siblings()) > 0
		if m.documents() {
			doc, err := m.merge(m.read(key))
			if err != nil {
				return 0, err
			}
			exists = doc.Exists()
		}
		if exists {
			want++
		}
	}
	return want, nil
}

// audit compares a sample of a member's records with the models'.
func (ms *models) audit(ctx context.Context, c *client.Client, sample records.Sample) error {
	catalog := ms[0].catalog
	want, found := sort.Search(catalog.Records, func(i int) bool { return !sample.Holds(catalog.Key(i)) }), 0
	for _, m := range ms {
		gained, err := m.gained(sample)
		if want += gained; err != nil {
			return err
		}
	}
	query := client.Query{Prefix: sample.Prefix(), PageSize: 2000}
	for item, err := range c.Scan(ctx, query) {
		if found++; err != nil {
			return err
		} else if err := ms.checkItem(item); err != nil {
			return err
		}
	}
	for doc, err := range c.ScanDocs(ctx, query) {
		if found++; err != nil {
			return err
		} else if err := ms.checkDocument(doc); err != nil {
			return err
		}
	}
	if found != want {
		return fmt.Errorf("the member has %d records, and should have %d", found, want)
	}
	return nil
}

func (ms *models) checkItem(item client.Item) error {
	key, err := records.ParseKey(item.Key)
	if err != nil {
		return err
	}
	m := ms.of(key)
	got, err := load.Identify(m.catalog, key, item)
	var want []records.ID
	for _, v := range m.read(key).Record().Siblings() {
		want = append(want, records.ID(binary.BigEndian.Uint64(v.Value)))
	}
	slices.Sort(got)
	slices.Sort(want)
	if err == nil && (len(want) == 0 || !slices.Equal(got, want)) {
		return fmt.Errorf("%s holds the writes %v, and should hold %v", key, got, want)
	}
	return err
}

func (ms *models) checkDocument(got client.Document) error {
	key, err := records.ParseKey(got.Key)
	if err != nil {
		return err
	}
	m := ms.of(key)
	doc, err := m.merge(m.read(key))
	if err != nil {
		return err
	}
	same := func(a client.Conflict, b document.Conflict) bool {
		return a.Path == b.Path && len(a.Values) == len(b.Values)
	}
	if want := doc.View(); !bytes.Equal(got.Doc, want.JSON) || !slices.EqualFunc(got.Conflicts, want.Conflicts, same) {
		return fmt.Errorf("%s is %s with %d conflicts, and should be %s with %d", key, got.Doc, len(got.Conflicts), want.JSON, len(want.Conflicts))
	}
	return nil
}
