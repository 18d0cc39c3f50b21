package dictionary

import (
	"bytes"
	"context"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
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
	// Each dictionary doubles the samples that are passed over before the next, so that they
	// stay few whatever is written. That stops at about a day of full load.
	doublingsMax = 16
)

// A Trainer samples the values that a replica delivers, at most one sample a round, and declares a
// dictionary when that is a clear gain. One member of a cluster should have one, and one goroutine may use it.
type Trainer struct {
	eng          *engine.Engine
	dictionaries *Dictionaries
	sampleBytes  int
	cursor       *wal.Cursor

	sample        [][]byte // in their envelopes
	stored, plain int      // the sample's bytes

	inUse  *envelope.Dictionary
	passed int     // samples, since the last training or dictionary
	ratio  float64 // of stored bytes to plain when a training last failed to beat inUse, or 0
}

// NewTrainer returns a trainer that trains on about sampleBytes of values.
func (d *Dictionaries) NewTrainer(sampleBytes int) *Trainer {
	eng := d.eng
	return &Trainer{eng: eng, dictionaries: d, sampleBytes: sampleBytes, cursor: eng.Log().From(eng.Log().Head() + 1)}
}

// Round is called once a round. It returns the dictionary that it has declared, if any.
func (t *Trainer) Round(ctx context.Context) (*envelope.Dictionary, error) {
	dictionaries := t.dictionaries
	if dictionaries.reviewed.Load() != t.eng.ReservedEdits() || !t.gather() { // a new one may not be in use yet
		return nil, nil
	}
	if d := dictionaries.InUse(); d != t.inUse {
		t.inUse, t.passed, t.ratio = d, 0, 0
	}
	sample, ratio := t.sample, float64(t.stored)/float64(t.plain)
	if t.sample, t.stored, t.plain = nil, 0, 0; !t.due(ratio) {
		t.passed++
		return nil, nil
	}
	next, err := t.train(ctx, sample)
	if t.passed, t.ratio = 0, ratio; next == nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, t.eng.Options().Round)
	defer cancel()
	if _, err := dictionaries.Declare(ctx, next); err != nil {
		t.ratio /= 2 // so that it tries again after restMin
		return nil, err
	}
	return next, nil
}

// due reports whether a sample that compressed by that ratio is worth training on.
func (t *Trainer) due(ratio float64) bool {
	switch {
	case t.ratio > 0:
		return t.passed >= restMax || t.passed >= restMin && ratio >= t.ratio*(100+driftPercent)/100
	case t.inUse != nil:
		return t.passed >= 1<<min(t.inUse.Generation, doublingsMax)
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
	for _, e := range b.Edits {
		if n := wide.Length(e.Value); n > 0 && n <= envelope.CodedBytesMax && t.plain < t.sampleBytes && !roster.Reserved(e.Key) {
			t.sample, t.stored, t.plain = append(t.sample, bytes.Clone(e.Value)), t.stored+len(e.Value), t.plain+n
		}
	}
}

func (t *Trainer) train(ctx context.Context, sample [][]byte) (*envelope.Dictionary, error) {
	if err := t.eng.Enter(); err != nil {
		return nil, err
	}
	defer t.eng.Leave()
	var task budget.Task
	for i, stored := range sample {
		sample[i], _ = t.dictionaries.values.Decode(stored) // one that cannot be read teaches nothing
		task.Yield(ctx)
	}
	return t.dictionaries.values.codec.Improve(t.inUse, sample, func() { task.Yield(ctx) }), nil
}
