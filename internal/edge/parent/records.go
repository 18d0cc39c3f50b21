package parent

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
)

// withRecord lends a key's record to use. It may hold edits that are not yet synced.
func (p *Parent) withRecord(key string, use func(store.Record) error) error {
	if err := p.r.Enter(); err != nil {
		return err
	}
	defer p.r.Leave()
	record, err := p.r.Store().Read(key)
	if err == nil {
		defer record.Close()
		err = use(record)
	}
	return p.explain(err)
}

// read returns the record of a reserved key.
func (p *Parent) read(key string) (whole causal.Record, err error) {
	err = p.withRecord(key, func(record store.Record) (err error) {
		whole, err = record.Whole()
		return err
	})
	return whole, err
}

// eachRecord visits the sound records under a reserved prefix.
func (p *Parent) eachRecord(prefix string, visit func(key string, record causal.Record)) error {
	if err := p.r.Enter(); err != nil {
		return err
	}
	defer p.r.Leave()
	records := p.r.Store().SoundRecords(prefix)
	for ; records.Valid() && strings.HasPrefix(records.Key(), prefix); records.Next() {
		if record, err := records.Peek().Whole(); err == nil {
			visit(records.Key(), record)
		}
	}
	return p.explain(records.Close())
}

// beyondRecords returns those of some names that are later than every version and sum of their origin in an operation's records.
func (p *Parent) beyondRecords(op wire.Op, names causal.Clock) (causal.Clock, error) {
	if len(names) == 0 {
		return nil, nil
	}
	held, err := p.namesIn(op)
	return names.Beyond(held), err
}

// namesIn returns each origin's and each stream's latest name, among the versions and sums of an operation's records.
func (p *Parent) namesIn(op wire.Op) (causal.Clock, error) {
	held, _, err := p.namesAndAncestorsIn(op)
	return held, err
}

// namesAndAncestorsIn is namesIn, and also returns the latest among those versions' ancestors.
func (p *Parent) namesAndAncestorsIn(op wire.Op) (held, ancestors causal.Clock, _ error) {
	held, ancestors = causal.Clock{}, causal.Clock{}
	for _, w := range op.Writes {
		err := p.withRecord(w.Key, func(record store.Record) error {
			versions := record.Cursor()
			for _, sum := range versions.Header.Sums {
				held.Raise(sum.Dot)
			}
			for v := range versions.All() {
				held.Raise(v.Name())
				for _, r := range v.Ancestry().Known {
					ancestors.Raise(r.Last())
				}
			}
			return versions.Err()
		})
		if err != nil {
			return nil, nil, err
		}
	}
	return held, ancestors, nil
}

// decode returns the value in an envelope. One whose dictionary is lost counts as damaged, so that a patch which must
// cut it waits until a salvage has restored or removed it. ErrUndecodable is left for an envelope that never held a value.
func (p *Parent) decode(stored []byte) ([]byte, error) {
	value, err := p.r.KV().Decode(stored)
	if errors.Is(err, envelope.ErrNoDictionary) {
		return nil, replica.ErrDamaged
	}
	return value, err
}

// decoded returns copies of the live versions, with their values out of their envelopes, since an edge gets no dictionary.
// It leaves out one that never held a value, and marks one whose dictionary is lost, so that one bad key does not stop all of an edge's.
func (p *Parent) decoded(versions []causal.Version) (live []causal.Version, _ error) {
	for _, v := range versions {
		if v.Tombstone {
			continue
		}
		value, err := p.r.KV().Decode(v.Value)
		if errors.Is(err, envelope.ErrNoDictionary) {
			p.lost.note(v.Value, err)
			live = append(live, wire.Marker(v))
			continue
		} else if errors.Is(err, envelope.ErrUndecodable) {
			continue
		} else if err != nil {
			return nil, err
		}
		if bytes.HasSuffix(v.Value, value) { // it was not compressed, and so shares the envelope's memory
			value = bytes.Clone(value)
		}
		v.Value, v.Author = value, bytes.Clone(v.Author)
		document.Shrink(&v)
		live = append(live, v)
	}
	return live, nil
}

// forEdge returns what an edge needs of a change. It shares no memory that a parser or a walk uses again.
func (p *Parent) forEdge(key string, c causal.Change) (_ wire.Change, err error) {
	gone := c.Gone
	c.Gone, c.Floor, c.Removes, c.Cuts = nil, 0, slices.Clone(c.Removes), slices.Clone(c.Cuts)
	c.Offsets = c.Offsets.Keep(func(c causal.Count) bool { return utf8.ValidString(c.Path) }) // release 2.0 stored others, which hide nothing
	c.Adds, err = p.decoded(c.Adds)
	p.listReplaced(c, gone)
	return wire.Change{Key: key, Change: c}, err
}

// memoryOf estimates what a change holds.
func memoryOf(c *wire.Change) int {
	const changeBytes, versionBytes = 320, 112
	size := changeBytes + len(c.Key) + c.Header.Memory() + causal.AwaitedBytes*(len(c.Removes)+len(c.Cuts))
	for i := range c.Adds {
		size += versionBytes + len(c.Adds[i].Author) + len(c.Adds[i].Value)
	}
	return size
}

// explain returns what an edge is told of an error from the store.
func (p *Parent) explain(err error) error {
	if err == nil || errors.As(err, new(wait)) {
		return err
	}
	return p.r.Explain(err)
}
