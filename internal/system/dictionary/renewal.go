package dictionary

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wide"
)

// A dictionary is made of pieces of its sample, and so would keep them after they had been deleted. A renewal trains
// one dictionary on what is live, and then retires all the others. Each member's purger does the rest.

const (
	// lookRounds is how often the trainer asks whether a renewal is due.
	lookRounds = 20
	// surveyRecords are read in each round of a renewal's walk, which takes about as long as a training.
	surveyRecords = 200_000
	// In a store that one round cannot walk, it reads only placeRecords at each of up to surveyPlaces.
	surveyPlaces, placeRecords = 1024, 128
	// firstClientKey is the least key that is not reserved.
	firstClientKey = document.Prefix
)

// A renewal is one in progress. It keeps every stride-th value that it reads, and doubles that as the sample fills.
type renewal struct {
	replaces []envelope.ID // the newest first, so that a crash leaves the oldest to ask for another renewal
	next     string        // the key from which its walk goes on, or "" once that has ended
	// places, unless it is nil, has the keys at which the walk has yet to read, since the store is too large to read whole.
	places         []string
	stride, passed int
	sample         []sampled
	bytes          int
	declared       bool // its dictionary has been, or else it has none
}

// beginRenewal returns a renewal if one is due.
func (t *Trainer) beginRenewal() *renewal {
	c := t.dictionaries.catalog.Load()
	month, every := t.eng.Options().Month(), cmp.Or(t.eng.Options().MonthRounds/4, lookRounds)
	if t.sinceLook++; t.sinceLook < every || t.eng.Format().Level() < format.Current || t.eng.Damage().Any() {
		return nil
	}
	if t.sinceLook = 0; len(c.revived) > 0 {
		return &renewal{replaces: c.revived, declared: true}
	}
	mayBeEarly := c.restedFor(PassRest(t.eng, 0), month)
	due := func(d *envelope.Dictionary) bool {
		return len(d.Keys) == 0 || t.dictionaries.age(d.ID) >= month || mayBeEarly && t.halfDeleted(d.Keys)
	}
	if !slices.ContainsFunc(c.live, due) {
		return nil
	}
	return c.newRenewal()
}

// Renew has the next rounds replace every dictionary, whether or not that is due. The level must be 4.
func (t *Trainer) Renew() { t.renewal = t.dictionaries.catalog.Load().newRenewal() }

// Renewing reports whether a renewal is in progress.
func (t *Trainer) Renewing() bool { return t.renewal != nil }

func (c *catalog) newRenewal() *renewal {
	r := &renewal{next: firstClientKey, stride: 1}
	for _, d := range slices.Backward(c.live) {
		r.replaces = append(r.replaces, d.ID)
	}
	return r
}

// restedFor reports whether the last retirement is long enough ago for an early renewal. The wait doubles with each
// recent one, since in a queue half of every sample is soon deleted, and each renewal costs every member a pass.
func (c *catalog) restedFor(rest, month time.Duration) bool {
	recent, sinceLast := 0, month
	for _, at := range c.retired {
		if since := time.Since(at).Abs(); since < month {
			recent, sinceLast = recent+1, min(sinceLast, since)
		}
	}
	return sinceLast>>max(recent-1, 0) >= rest
}

// age returns how long a dictionary has had its file here. No other member's clock can make that too short or too long.
func (d *Dictionaries) age(id envelope.ID) time.Duration {
	info, err := d.eng.Volume().Stat(d.paths(id)[0])
	if err != nil {
		return 0
	}
	return time.Since(info.ModTime()).Abs()
}

func (t *Trainer) halfDeleted(keys []string) bool {
	deleted := 0
	for _, key := range keys {
		record, err := t.eng.Store().Read(key)
		if whole, narrow := record.Narrow(); err == nil && narrow && len(whole.Siblings()) == 0 && !counts(whole.Header) {
			deleted++
		}
		record.Close()
	}
	return 2*deleted >= len(keys)
}

// counts reports whether a record has an increment that no write has replaced.
func counts(h causal.Header) bool {
	return slices.ContainsFunc(h.Sums, func(sum causal.Count) bool { return !h.Offsets.Covers(sum) })
}

// renew does a round's part of the renewal. It returns the dictionary that it has declared, if any.
func (t *Trainer) renew(ctx context.Context) (*envelope.Dictionary, error) {
	r := t.renewal
	switch {
	case r.next != "":
		return nil, t.survey(ctx, r)
	case !r.declared:
		return t.declareSuccessor(ctx, r)
	}
	// A Review has found the successor, so each of these edits depends on it.
	ctx, cancel := context.WithTimeout(ctx, lookRounds*t.eng.Options().Round)
	defer cancel()
	for ; len(r.replaces) > 0; r.replaces = r.replaces[1:] {
		if err := t.overwrite(ctx, Key(r.replaces[0]), []byte(retiredValue)); err != nil {
			return nil, err
		}
	}
	t.renewal, t.passed, t.ratio = nil, 0, 0
	return nil, nil
}

// survey goes on through the store for a quarter of a round. It takes seconds however large that is, so a restart,
// which begins it again, costs little.
func (t *Trainer) survey(ctx context.Context, r *renewal) error {
	if r.next == firstClientKey && t.eng.Store().Entries() > surveyRecords {
		now := t.eng.Store().Moment()
		r.places = now.Landmarks(store.Range{From: firstClientKey}, surveyPlaces)
		if _ = now.Close(); len(r.places) < surveyPlaces/4 { // they are few, or are mostly in memory
			r.places = nil
		}
	}
	task := budget.Task{Budget: t.eng.Options().Budget, Priority: budget.Compaction}
	until := time.Now().Add(t.eng.Options().Round / 4)
	if r.places == nil {
		return t.surveyFrom(ctx, r, &task, surveyRecords, until)
	}
	for ; len(r.places) > 0 && time.Now().Before(until); r.places = r.places[1:] {
		r.next = max(r.next, r.places[0])
		if err := t.surveyFrom(ctx, r, &task, placeRecords, until); err != nil || r.next == "" {
			return err
		}
	}
	if len(r.places) == 0 {
		r.next = ""
	}
	return nil
}

// surveyFrom reads up to so many records from r.next on, and moves that past them.
// A wide record is left out, as its values are too many to be typical.
func (t *Trainer) surveyFrom(ctx context.Context, r *renewal, task *budget.Task, most int, until time.Time) error {
	records := t.eng.Store().SoundRecords(r.next)
	for read := 0; records.Valid() && read < most && (read < placeRecords || time.Now().Before(until)); read++ {
		if record := records.PeekNarrow(); record != nil {
			for _, v := range record.Versions {
				if n := wide.Length(v.Value); teaches(n) {
					r.consider(records.PeekKey(), v.Dot, n, t.sampleBytes)
				}
			}
		}
		records.Next()
		task.Yield(ctx)
	}
	next := ""
	if records.Valid() {
		next = records.Key()
	}
	if err := records.Close(); err != nil {
		return err
	}
	r.next = next
	return nil
}

// consider keeps the sample between one and two times sampleBytes, once the store has had that much.
func (r *renewal) consider(key []byte, dot causal.Dot, length, sampleBytes int) {
	if r.passed++; r.passed < r.stride {
		return
	}
	r.passed, r.sample, r.bytes = 0, append(r.sample, sampled{key: string(key), dot: dot, length: length}), r.bytes+length
	if r.bytes < 2*sampleBytes {
		return
	}
	kept := r.sample[:0]
	r.stride, r.bytes = 2*r.stride, 0
	for i := 1; i < len(r.sample); i += 2 {
		kept, r.bytes = append(kept, r.sample[i]), r.bytes+r.sample[i].length
	}
	r.sample = kept
}

// declareSuccessor trains on the store's sample, and on up to half as much of what has lately been written.
// A store with less than a sample is better off with no dictionary.
func (t *Trainer) declareSuccessor(ctx context.Context, r *renewal) (next *envelope.Dictionary, err error) {
	if r.stride > 1 || r.bytes >= t.sampleBytes || r.places != nil && r.bytes >= t.sampleBytes/8 {
		sample := slices.Concat(r.sample, t.lastSample[:min(len(t.lastSample), len(r.sample)/2)])
		// A dictionary is judged by the end of its sample, which in key order would be all of one kind.
		rand.New(rand.NewPCG(0, 0)).Shuffle(len(sample), func(i, j int) { sample[i], sample[j] = sample[j], sample[i] })
		next, _ = t.train(ctx, nil, sample)
	}
	if next != nil {
		if err := t.declare(ctx, next); err != nil {
			t.renewal = nil // the next look begins another
			return nil, err
		}
	}
	r.declared = true
	return next, nil
}
