package overdue

import (
	"context"
	"errors"
	"hash/maphash"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/engine"
)

// The table of touched keys takes one part in touchedMemoryShare of the member's memory, up to touchedBytesMax.
// By default that is 67 million bits, so a million edits put off one delete in 67.
const touchedMemoryShare, touchedBytesMax = 128, 16 << 20

var errGap = errors.New("records have changed with no edit to say which, as by a state delta or a repair")

// touched knows which keys have been edited since it began, by following the log.
//
// It has a bit for each hash, so a sweep can wait for days in fixed memory. A key that shares its bit with an edited
// one is left to the next sweep, whose hashes differ.
type touched struct {
	eng      *engine.Engine
	log      *engine.Subscription
	installs uint64
	seed     maphash.Seed
	bits     []uint64
	keys     codec.Texts
}

// followEdits returns a table that must be closed.
func followEdits(ctx context.Context, eng *engine.Engine) (_ *touched, err error) {
	t := &touched{eng: eng, installs: eng.Installs(), seed: maphash.MakeSeed()}
	if t.log, err = eng.Subscribe(ctx, engine.Position{}); err != nil {
		return nil, err
	}
	t.log.Retain(t.log.Passed())
	t.bits = make([]uint64, max(1, min(eng.Options().Memory/touchedMemoryShare, touchedBytesMax)/8))
	return t, nil
}

func (t *touched) close() { t.log.Release() }

// catchUp takes in every edit that a read may have shown so far. It calls yield now and then.
func (t *touched) catchUp(ctx context.Context, yield func()) error {
	if err := t.eng.Barrier(ctx); err != nil {
		return err
	}
	var events []engine.Event
	for until := t.eng.Applied(); t.log.Passed() < until; yield() {
		var err error
		if events, err = t.log.NextUntil(until, events); err != nil {
			return err
		} else if len(events) == 0 {
			return errGap
		}
		for _, e := range events {
			if e.Batch == nil {
				return errGap
			}
			for key := range causal.BatchKeys(e.Batch, &t.keys) {
				word, bit := t.place(key)
				*word |= bit
			}
		}
	}
	if t.log.Retain(t.log.Passed()); t.eng.Installs() != t.installs || t.eng.Damage().Any() {
		return errGap
	}
	return nil
}

// has reports whether a key may have been edited.
func (t *touched) has(key string) bool {
	word, bit := t.place(key)
	return *word&bit != 0
}

func (t *touched) place(key string) (word *uint64, bit uint64) {
	hash := maphash.String(t.seed, key)
	return &t.bits[hash/64%uint64(len(t.bits))], 1 << (hash % 64)
}
