package replica

import (
	"bytes"
	"context"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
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
	r           *Replica
	sampleBytes int
	cursor      *wal.Cursor

	sample        [][]byte // in their envelopes
	stored, plain int      // the sample's bytes

	inUse  *envelope.Dictionary
	passed int     // samples, since the last training or dictionary
	ratio  float64 // of stored bytes to plain when a training last failed to beat inUse, or 0
}

// NewTrainer returns a trainer that trains on about sampleBytes of values.
func NewTrainer(r *Replica, sampleBytes int) *Trainer {
	return &Trainer{r: r, sampleBytes: sampleBytes, cursor: r.log.From(r.log.Head() + 1)}
}

// Round is called once a round. It returns the dictionary that it has declared, if any.
func (l *Trainer) Round(ctx context.Context) (*envelope.Dictionary, error) {
	dictionaries := &l.r.dictionaries
	if dictionaries.reviewed.Load() != l.r.membership.rosterEdits.Load() || !l.gather() { // a new one may not be in use yet
		return nil, nil
	}
	if d := dictionaries.InUse(); d != l.inUse {
		l.inUse, l.passed, l.ratio = d, 0, 0
	}
	sample, ratio := l.sample, float64(l.stored)/float64(l.plain)
	if l.sample, l.stored, l.plain = nil, 0, 0; !l.due(ratio) {
		l.passed++
		return nil, nil
	}
	next, err := l.train(ctx, sample)
	if l.passed, l.ratio = 0, ratio; next == nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, l.r.opts.Round)
	defer cancel()
	if _, err := dictionaries.declare(ctx, next); err != nil {
		l.ratio /= 2 // so that it tries again after restMin
		return nil, err
	}
	return next, nil
}

// due reports whether a sample that compressed by that ratio is worth training on.
func (l *Trainer) due(ratio float64) bool {
	switch {
	case l.ratio > 0:
		return l.passed >= restMax || l.passed >= restMin && ratio >= l.ratio*(100+driftPercent)/100
	case l.inUse != nil:
		return l.passed >= 1<<min(l.inUse.Generation, doublingsMax)
	}
	return true
}

// gather adds the values that have come since the last call, and reports whether the sample is full.
func (l *Trainer) gather() bool {
	head := l.r.log.Head()
	if from := head - min(head, lookBackMax); from > l.cursor.Position() {
		l.cursor = l.r.log.From(from)
	}
	for l.cursor.Position() <= head && l.plain < l.sampleBytes {
		entries, err := l.cursor.Next()
		if err != nil || len(entries) == 0 {
			break
		}
		for i := 0; i < len(entries) && l.plain < l.sampleBytes; i++ {
			l.add(entries[i].Batch)
		}
	}
	l.cursor = l.r.log.From(max(head+1, l.cursor.Position()))
	return l.plain >= l.sampleBytes
}

func (l *Trainer) add(encoded []byte) {
	b, _ := causal.ParseBatch(encoded) // a hole has no edits
	for _, e := range b.Edits {
		if n := wide.Length(e.Value); n > 0 && n <= envelope.CodedBytesMax && l.plain < l.sampleBytes && !roster.Reserved(e.Key) {
			l.sample, l.stored, l.plain = append(l.sample, bytes.Clone(e.Value)), l.stored+len(e.Value), l.plain+n
		}
	}
}

func (l *Trainer) train(ctx context.Context, sample [][]byte) (*envelope.Dictionary, error) {
	if err := l.r.enter(); err != nil {
		return nil, err
	}
	defer l.r.leave()
	var task budget.Task
	for i, stored := range sample {
		sample[i], _ = l.r.values.Decode(stored) // one that cannot be read teaches nothing
		task.Yield(ctx)
	}
	return l.r.values.codec.Improve(l.inUse, sample, func() { task.Yield(ctx) }), nil
}
