package bulk

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/datafile"
)

// Options tunes an import.
type Options struct {
	Parallel int // chunks in flight, at least 1
	// SkipExisting leaves alone a key that had any value before this run.
	// Without it, the input's value joins any other as a sibling.
	// The flag in cli/records/import.go says why it is off, and when to use it; see journal/import.md.
	SkipExisting bool
	// Progress, unless nil, has a missing record reported, and not written, if an earlier run may have saved it.
	Progress *Progress
	// RestoreDeleted writes such records. SkipDeleted only counts those that surely were saved.
	RestoreDeleted, SkipDeleted bool
	// BehindFor is how long to wait for a replica that is behind, or lacks increments. The import then stops with [ErrBehind] or [ErrLacksIncrements].
	BehindFor time.Duration
	// AllowBehind imports there all the same.
	AllowBehind bool

	// Key makes a document of each row of a CSV, or of each JSON object. If it is nil, the input has the form of an export.
	Key          *KeyTemplate
	Delimiter    rune     // between a CSV's cells. If it is set, the input is a CSV however it begins
	Numbers      []string // the CSV's columns that hold numbers
	DecimalPoint bool     // a point in those marks decimals, though semicolons are between the cells
	KeepTotals   bool     // a row of the CSV that looks like its totals is a record
	KeepHeaders  bool     // and so is one that looks like another file's header

	// Rejects, unless nil, receives each record that cannot be imported, and that is then no error.
	Rejects io.Writer
	// DryRun writes nothing to the replica, and goes on past bad records. The tally says what a real run would do.
	DryRun bool
	// Refused, unless nil, is told of every record that is left out and is not in Rejects. The error then only counts them.
	Refused func(why error)
}

// A Tally says what an import did.
type Tally struct {
	Imported  int64  `json:"imported"`                      // values written
	Skipped   int64  `json:"skipped"`                       // values that were not
	Conflicts int64  `json:"conflicts"`                     // keys that were given a sibling of a value they already had
	Counters  int64  `json:"counters"`                      // counters that were left alone, though the input has another count
	Extremes  int64  `json:"extremes,omitempty"`            // likewise, fields that have a $max or $min
	Deleted   int64  `json:"deleted,omitempty"`             // of the skipped, those whose keys were deleted after an earlier run
	InDoubt   int64  `json:"in_doubt,omitempty"`            // values that were reported, since their keys may have been deleted
	Rejected  int64  `json:"rejected"`                      // records that went to Options.Rejects
	Nulls     int64  `json:"nulls"`                         // fields that were left out for being null, which a document cannot hold
	FirstNull string `json:"-"`                             // the path and place of the first of them
	FirstLost int64  `json:"lost_character_line,omitempty"` // the first line of an export that has U+FFFD
	CutAt     int64  `json:"unended_line,omitempty"`        // a CSV's last line, if the file may have been cut in it
}

// An importer is one import in progress. Several chunks use it at once.
type importer struct {
	depot *client.Client
	opts  Options
	// waiting is nil unless keys with other values are to be left alone.
	waiting *waitingList
	refused omissions
	rejects *rejectsFile // if not nil, it takes the place of refused
	// wasEmpty spares a first load from looking up every key, unless crews' values are to be left alone.
	// With a template it speaks of the documents under that, and otherwise of values.
	wasEmpty bool
	// inDoubt says that a batch went unanswered, though something else may be why the import stops.
	inDoubt atomic.Bool
	// What the lookups of documents have shown so far.
	docsMissing atomic.Int64
	docFound    atomic.Bool

	confirming sync.Mutex
	confirmed  atomic.Bool // awaitInTouch has returned

	mu    sync.Mutex
	tally Tally
}

// Import writes the values in r that the replica lacks. It stops at the first
// bad line, having written all those before it. It goes on past a line that the
// replica has no room for, and names it at the end. The tally is good even then.
func Import(ctx context.Context, depot *client.Client, r io.Reader, opts Options) (Tally, error) {
	wasEmpty, err := isEmpty(ctx, depot, opts.Key)
	if err != nil {
		return Tally{}, err
	}
	im := &importer{depot: depot, opts: opts}
	im.wasEmpty = wasEmpty && !opts.SkipExisting && !im.behind()
	if err := im.awaitCurrent(ctx); err != nil {
		return Tally{}, err
	}
	mayHaveLanded := func(f flight) (bool, error) { return im.mayHaveLanded(ctx, f) }
	if err := opts.Progress.settle(opts.DryRun, mayHaveLanded); err != nil {
		return Tally{}, err
	}
	im.refused.tell = opts.Refused
	if opts.Rejects != nil {
		im.rejects = newRejectsFile(opts.Rejects)
	}
	if opts.SkipExisting {
		if im.waiting, err = newWaitingList(); err != nil {
			return Tally{}, err
		}
		defer im.waiting.close()
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(opts.Parallel)
	inFlight := newWindow()
	input := source{opts: opts, reject: im.rejectBad}
	readErr := input.readChunks(r, func(chunk []line) bool {
		leave := inFlight.enter(bytesIn(chunk))
		group.Go(func() error {
			defer func(began time.Time) { leave(time.Since(began)) }(time.Now())
			im.identify(chunk)
			if err := im.importChunk(groupCtx, chunk); err != nil {
				return fmt.Errorf("lines %d to %d: %w", chunk[0].place.Line, chunk[len(chunk)-1].place.Line, err)
			}
			return nil
		})
		return groupCtx.Err() == nil
	})
	if err = group.Wait(); err == nil && im.waiting != nil {
		err = im.importWaiting(ctx)
	}
	err = errors.Join(readErr, err, im.refused.err("lines"))
	if ctx.Err() != nil {
		err = ctx.Err()
	}
	if im.inDoubt.Load() && !errors.Is(err, client.ErrOutcomeUnknown) {
		err = fmt.Errorf("%w, and a batch that was under way may have been saved (%w)", err, client.ErrOutcomeUnknown)
	}
	im.tally.Nulls, im.tally.FirstNull = input.nulls, input.firstNull
	im.tally.FirstLost, im.tally.CutAt = input.firstLost, input.cutAt
	return im.tally, err
}

func isEmpty(ctx context.Context, depot *client.Client, template *KeyTemplate) (bool, error) {
	if template != nil {
		first, err := depot.ScanDocsPage(ctx, client.Query{Prefix: template.prefix(), PageSize: 1})
		return len(first.Items) == 0 && first.Next == "", err
	}
	first, err := depot.ScanPage(ctx, client.Query{PageSize: 1})
	return len(first.Items) == 0 && first.Next == "", err
}

var errPartlyThere = errors.New("the key has only some of its lines: a crew has removed this one, or an earlier import was interrupted. " +
	"If it should be there, import it without --skip-existing")

// importWaiting imports the lines that waited, if this run has written all that their keys had.
func (im *importer) importWaiting(ctx context.Context) error {
	waiting, conflicts := im.waiting, im.tally.Conflicts
	im.waiting = nil
	defer func() { im.tally.Conflicts = conflicts }() // those values are the input's own
	return waiting.settle(func(lines []line, v verdict) (err error) {
		switch v {
		case fromThisRun:
			im.identify(lines)
			return im.importChunk(ctx, lines)
		case fromEither:
			for _, l := range lines {
				err = cmp.Or(err, im.rejectRefused(l, errPartlyThere))
			}
			return err
		}
		im.add(Tally{Skipped: int64(len(lines))})
		return nil
	})
}

func (im *importer) importChunk(ctx context.Context, chunk []line) error {
	if err := im.awaitCurrent(ctx); err != nil {
		return err
	} else if err := im.awaitIncrements(ctx, chunk); err != nil {
		return err
	}
	var values, documents []line
	for _, l := range chunk {
		if !l.isDoc {
			values = append(values, l)
		} else {
			documents = append(documents, l)
		}
	}
	err := errors.Join(im.importValues(ctx, values), im.importDocuments(ctx, documents))
	if errors.Is(err, client.ErrOutcomeUnknown) {
		im.inDoubt.Store(true)
	}
	return err
}

// importValues copes with a batch that an interrupted run left in flight. If
// that lands before the lookup, its values are skipped. If it lands after, this
// run sends the same batch under the same idempotency key. If it lands during
// a lookup that takes several reads, some values are found and some not, and a second lookup finds all.
func (im *importer) importValues(ctx context.Context, chunk []line) (err error) {
	if len(chunk) == 0 {
		return nil
	}
	if im.waiting != nil {
		im.waiting.note(chunk)
	}
	p := plan{lacking: chunk}
	if !im.wasEmpty || repeatsAny(chunk) {
		p, err = im.plan(ctx, chunk, false)
	} else {
		for i := range chunk {
			chunk[i].makesKey = i == 0 || chunk[i].key != chunk[i-1].key
		}
	}
	if err == nil && len(p.lacking) > 0 && len(p.lacking) < len(chunk) {
		p, err = im.plan(ctx, chunk, false)
	}
	if err != nil {
		return err
	}
	return im.carryOut(ctx, p, chunk, len(chunk), 0)
}

// carryOut does what is planned for so many of a chunk's lines.
func (im *importer) carryOut(ctx context.Context, p plan, chunk []line, lines, turn int) error {
	if im.waiting != nil {
		im.waiting.noteWritten(p.lacking)
		if err := im.waiting.add(p.waiting, p.others.marks); err != nil {
			return err
		}
	}
	if err := errors.Join(im.noteFound(p.found), im.leaveDeleted(p.deleted)); err != nil {
		return err
	}
	im.add(Tally{Skipped: int64(lines - len(p.lacking) - len(p.waiting) - len(p.deleted)), Conflicts: p.conflicts})
	upset := false // a crew has written one of the keys, so no later batch can go by this plan
	return im.writeAll(batches(p.lacking), func(batch []line) (err error) {
		if !upset {
			err = im.write(ctx, chunk, batch, turn)
			upset = unmet(err)
		}
		if upset {
			return im.planAgain(ctx, chunk, batch, turn)
		}
		return err
	})
}

// errCounted says that a batch has been dealt with in another way, and is in the tally.
var errCounted = errors.New("the batch has been counted")

// writeAll writes batches. It halves one that is refused by a schema, a seal or an expiry, or for want of room or of a quiet moment, until it has found the lines that are.
func (im *importer) writeAll(batches [][]line, write func([]line) error) error {
	for _, batch := range batches {
		var err error
		if !im.opts.DryRun {
			err = write(batch)
		}
		forSomeLine := errors.Is(err, client.ErrTooLarge) || errors.Is(err, client.ErrTooManySiblings) || err == errBusy || invalid(err) || sealed(err) || overdue(err)
		switch half := len(batch) / 2; {
		case err == nil:
			im.add(Tally{Imported: int64(len(batch))})
		case err == errCounted:
		case !forSomeLine || errors.Is(err, client.ErrOutcomeUnknown):
			return err
		case half == 0:
			if err := im.rejectRefused(batch[0], err); err != nil {
				return err
			}
		default:
			if err := im.writeAll([][]line{batch[:half], batch[half:]}, write); err != nil {
				return err
			}
		}
	}
	return nil
}

// write names a batch of a chunk by its contents, so that two runs make it once. If the name is taken, the replica would
// repeat its answer to an earlier run, whose values may have been deleted since. Those that are lacking then take the next name.
//
// The name only guards against a batch that is still in flight, since the lookup has found any that landed. So it
// does not matter if the replica has lost older names, as after a refill, and each write goes as a first attempt.
func (im *importer) write(ctx context.Context, chunk, batch []line, turn int) error {
	name := nameOf(batch, turn)
	taken, err := im.taken(ctx, name, batch[0])
	if err != nil {
		return err
	} else if !taken {
		err := im.sendBatch(ctx, batch, puts(batch), name, client.FirstAttempt())
		if !errors.Is(err, client.ErrIdempotencyMismatch) { // or an earlier run's has just landed, with other conditions
			return err
		}
	}
	return im.planAgain(ctx, chunk, batch, turn+1)
}

// planAgain deals with a batch as if its keys had not been looked up before. It returns errCounted if all goes well.
func (im *importer) planAgain(ctx context.Context, chunk, batch []line, turn int) error {
	p, err := im.plan(ctx, chunk, true) // or a key's other lines would be taken for this one, or for a crew's
	if err != nil {
		return err
	}
	places := map[datafile.Place]bool{}
	for _, l := range batch {
		places[l.place] = true
	}
	elsewhere := func(l line) bool { return !places[l.place] }
	p.lacking, p.waiting, p.conflicts = slices.DeleteFunc(p.lacking, elsewhere), slices.DeleteFunc(p.waiting, elsewhere), 0
	p.deleted = slices.DeleteFunc(p.deleted, elsewhere)
	return cmp.Or(im.carryOut(ctx, p, chunk, len(batch), turn), errCounted)
}

func nameOf(batch []line, turn int) client.WriteOption {
	hash := sha256.New()
	for _, l := range batch {
		fmt.Fprintf(hash, "%d %s\n%d %s", l.place.Line, l.key, len(l.value), l.value)
		if l.place.Before > 0 {
			fmt.Fprintf(hash, "\nafter %d", l.place.Before)
		}
	}
	if turn > 0 { // the first name is the one that release 1.0 gives
		fmt.Fprintf(hash, "\nturn %d", turn)
	}
	return client.IdempotencyKey(fmt.Sprintf("import-%x", hash.Sum(nil)))
}

// taken reports whether the replica has made a write under name. It asks with a put whose condition is never met,
// since a retry is looked for first. To read back afterwards could not tell a repeated answer from a crew's quick delete.
func (im *importer) taken(ctx context.Context, name client.WriteOption, l line) (bool, error) {
	_, err := im.depot.Put(ctx, l.key, l.value, "", name, client.FirstAttempt(), client.IfMatch(""))
	switch {
	case errors.Is(err, client.ErrPreconditionFailed):
		return false, nil
	case err == nil, errors.Is(err, client.ErrIdempotencyMismatch): // it is made only if a proxy drops the condition
		return true, nil
	}
	return false, cmp.Or(ctx.Err(), err)
}

func (im *importer) add(t Tally) {
	im.mu.Lock()
	defer im.mu.Unlock()
	im.tally.Imported += t.Imported
	im.tally.Skipped += t.Skipped
	im.tally.Conflicts += t.Conflicts
	im.tally.Counters += t.Counters
	im.tally.Extremes += t.Extremes
	im.tally.Deleted += t.Deleted
	im.tally.InDoubt += t.InDoubt
	im.tally.Rejected += t.Rejected
}

func puts(batch []line) []client.Op {
	ops := make([]client.Op, len(batch))
	for i, l := range batch {
		ops[i] = client.Op{Key: l.key, Value: l.value, Doc: l.isDoc}
		if l.ifAbsent {
			ops[i] = ops[i].IfAbsent()
		}
	}
	return ops
}

// batches packs lines into batches within the API's limits. A batch may not
// repeat a key, so a key's nth sibling goes in the nth round of batches.
func batches(lines []line) (all [][]line) {
	var rounds [][]line
	seen := map[string]int{}
	for _, l := range lines {
		round := seen[l.key]
		seen[l.key]++
		if round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], l)
	}
	for _, round := range rounds {
		start, held := 0, 0
		for i, l := range round {
			if i-start == client.MaxBatchOps || (held+l.bytes())*escapeFactor > client.MaxBatchBytes {
				all, start, held = append(all, round[start:i]), i, 0
			}
			held += l.bytes()
		}
		all = append(all, round[start:])
	}
	return all
}
