package dictionary

import (
	"bytes"
	"context"
	"slices"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/wal"
	"depotledger.example/depot/internal/storage/wide"
)

const (
	// lookBackMax is how many of a round's log entries are looked at: more than fill a sample.
	lookBackMax = 16 << 10
	// After a training that gained nothing, restMin samples are passed over. The next
	// comes when values compress driftPercent worse than they did then, or else after restMax.
	restMin, restMax, driftPercent = 10, 600, 15
	// Each live dictionary doubles the samples that are passed over before the next, so that they
	// stay few whatever is written. That stops at about a day of full load.
	doublingsMax = 16
)

// A Trainer samples the values that a replica delivers, at most one sample a round, and declares a
// dictionary when that is a clear gain. It also renews them.
// One member of a cluster should have one, and one goroutine may use it.
type Trainer struct {
	eng          *engine.Engine
	dictionaries *Dictionaries
	sampleBytes  int
	overwrite    Overwrite
	cursor       *wal.Cursor

	sample, lastSample []sampled
	stored, plain      int // the sample's bytes

	renewal   *renewal
	sinceLook int // rounds, since it last asked whether one was due

	inUse  *envelope.Dictionary
	passed int     // samples, since the last training or dictionary
	ratio  float64 // of stored bytes to plain when a training last failed to beat inUse, or 0
}

// Overwrite durably gives a key one value, in place of all that it has.
type Overwrite func(ctx context.Context, key string, value []byte) error

// A sampled value is one that a dictionary may learn from, if it is still live by then.
type sampled struct {
	key    string
	dot    causal.Dot
	length int    // once it is decoded
	stored []byte // its envelope, if that came from the log
}

// NewTrainer returns a trainer that trains on about sampleBytes of values.
func (d *Dictionaries) NewTrainer(sampleBytes int, overwrite Overwrite) *Trainer {
	cursor := d.eng.Log().From(d.eng.Log().Head() + 1)
	return &Trainer{eng: d.eng, dictionaries: d, sampleBytes: sampleBytes, overwrite: overwrite, cursor: cursor}
}

// Round is called once a round. It returns the dictionary that it has declared, if any.
func (t *Trainer) Round(ctx context.Context) (*envelope.Dictionary, error) {
	dictionaries := t.dictionaries
	if dictionaries.reviewed.Load() != t.eng.ReservedEdits() { // a new one may not be in use yet
		return nil, nil
	} else if err := t.eng.Enter(); err != nil {
		return nil, err
	}
	defer t.eng.Leave()
	if t.renewal == nil {
		t.renewal = t.beginRenewal()
	}
	if t.renewal != nil {
		return t.renew(ctx)
	} else if !t.gather() {
		return nil, nil
	}
	if d := dictionaries.InUse(); d != t.inUse {
		t.inUse, t.passed, t.ratio = d, 0, 0
	}
	ratio := float64(t.stored) / float64(t.plain)
	if t.lastSample, t.sample, t.stored, t.plain = t.sample, nil, 0, 0; !t.due(ratio) {
		t.passed++
		return nil, nil
	}
	next, live := t.train(ctx, t.inUse, t.lastSample)
	var err error
	if next != nil {
		err = t.declare(ctx, next)
	}
	if t.passed, t.ratio = 0, ratio; err != nil || next == nil && 2*live < len(t.lastSample) {
		t.ratio /= 2 // so that it tries again after restMin
		return nil, err
	}
	return next, nil
}

func (t *Trainer) declare(ctx context.Context, next *envelope.Dictionary) error {
	ctx, cancel := context.WithTimeout(ctx, t.eng.Options().Round)
	defer cancel()
	_, err := t.dictionaries.Declare(ctx, next)
	return err
}

// due reports whether a sample that compressed by that ratio is worth training on.
func (t *Trainer) due(ratio float64) bool {
	switch {
	case t.ratio > 0:
		return t.passed >= restMax || t.passed >= restMin && ratio >= t.ratio*(100+driftPercent)/100
	case t.inUse != nil:
		return t.passed >= 1<<min(len(t.dictionaries.catalog.Load().live), doublingsMax)
	}
	return true
}

// gather adds the values that have come since the last call, and reports whether the sample is full.
func (t *Trainer) gather() bool {
	head := t.eng.Log().Head()
	if from := head - min(head, lookBackMax); from > t.cursor.Position() {
		t.cursor = t.eng.Log().From(from)
	}
	for t.cursor.Position() <= head && t.plain < t.sampleBytes {
		entries, err := t.cursor.Next()
		if err != nil || len(entries) == 0 {
			break
		}
		for i := 0; i < len(entries) && t.plain < t.sampleBytes; i++ {
			t.add(entries[i].Batch)
		}
	}
	t.cursor = t.eng.Log().From(max(head+1, t.cursor.Position()))
	return t.plain >= t.sampleBytes
}

func (t *Trainer) add(encoded []byte) {
	b, _ := causal.ParseBatch(encoded) // a hole has no edits
	for i, e := range b.Edits {
		if n := wide.Length(e.Value); teaches(n) && t.plain < t.sampleBytes && !roster.Reserved(e.Key) {
			t.sample = append(t.sample, sampled{e.Key, b.Dot(i), n, bytes.Clone(e.Value)})
			t.stored, t.plain = t.stored+len(e.Value), t.plain+n
		}
	}
}

// teaches reports whether a value of some length would be coded with a dictionary.
func teaches(length int) bool { return length > 0 && length <= envelope.CodedBytesMax }

// train returns a dictionary for what is left of a sample, if that beats the current one, and how many values were left.
func (t *Trainer) train(ctx context.Context, current *envelope.Dictionary, sample []sampled) (_ *envelope.Dictionary, live int) {
	var task budget.Task
	var values [][]byte
	var keys []string
	for _, s := range sample {
		if value := t.liveValue(s); value != nil {
			values, keys = append(values, value), append(keys, s.key)
		}
		task.Yield(ctx)
	}
	next := t.dictionaries.values.codec.Improve(current, values, func() { task.Yield(ctx) })
	if next == nil || t.eng.Format().Level() < format.Current {
		return next, len(values)
	}
	// The same sample must not give the ID of one that has been retired.
	generation := max(next.Generation, uint64(len(t.dictionaries.catalog.Load().retired))+1)
	if inUse := t.dictionaries.InUse(); inUse != nil {
		generation = max(generation, inUse.Generation+1)
	}
	return next.Keyed(generation, keys), len(values)
}

// liveValue returns as much of a sampled value as a reader can still see, or nil.
// One that cannot be read teaches nothing, and one in a wide record would take too long to find.
func (t *Trainer) liveValue(s sampled) []byte {
	stored, _ := t.eng.Store().Read(s.key)
	defer stored.Close()
	record, _ := stored.Narrow()
	i := slices.IndexFunc(record.Versions, func(v causal.Version) bool { return v.Dot == s.dot && !v.Tombstone })
	if i < 0 {
		if value, _ := t.dictionaries.values.Decode(s.stored); counts(record.Header) && document.OnlyIncrements(value) {
			return value // which leaves no version
		}
		return nil
	}
	v := record.Versions[i]
	var err error
	v.Value, err = t.dictionaries.values.Decode(v.Value)
	// A patch that names nothing dead keeps its increments, since links carry it so.
	if dead := v.Cut != "" || len(record.Bans) > 0 || bytes.Contains(v.Value, []byte("null")); dead && document.IsKey(s.key) {
		v, err = document.Collapse(v, record.Bans)
	}
	if err != nil {
		return nil
	}
	return v.Value
}
