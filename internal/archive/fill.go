package archive

import (
	"bufio"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/archive/folder"
	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
)

const (
	// A member is not asked again for so many rounds: after a call has failed, after an archive has had none of some
	// edits, and after their author has had none. Only an archive can come by them later.
	failedRounds, archiveRounds, authorRounds = 5, 20, 600
	// authorsAtOnce hides the round trips of hundreds of calls.
	authorsAtOnce = 32
	// authorBytesMin is the least that one author is asked for.
	authorBytesMin = 32 << 10
)

// A filler fetches an archive's gaps (H2), the latest first. It then asks the other archives for an older base, whose
// edits become gaps in their turn. So a new archive, or one that has lost its disk, ends with all that the others have.
type filler struct {
	*keeper
	refusals map[source]refusal
	basesAt  time.Time // when it may next ask for an older base
}

// A source is a member's archive, or its log.
type source struct {
	member  causal.MemberID
	archive bool
}

// A refusal has dots for which a source is not to be asked until some time.
type refusal struct {
	dots  causal.DotSet
	until time.Time
}

func (f *filler) run() {
	f.refusals = map[source]refusal{}
	for wait := f.round; signal.Sleep(f.ctx, wait); {
		if wait = f.round; f.step() {
			wait = 0
		}
	}
}

// step fetches one table or base, and reports whether it did.
func (f *filler) step() bool {
	followed := f.followed.Load()
	if followed == nil {
		return false
	}
	clock, err := f.replica.Origins().Whole(followed.clock)
	if err != nil {
		return false
	}
	view := f.folder.View(nil)
	view.Close() // only its headers are read
	eras, gapEdits := view.Eras(clock), uint64(0)
	for _, era := range eras {
		gapEdits += folder.Count(era.Gaps)
	}
	if f.gapEdits.Store(gapEdits); !f.hasRoom() {
		return false
	}
	maps.DeleteFunc(f.refusals, func(_ source, r refusal) bool { return time.Now().After(r.until) })
	fillEra := func(era folder.Era) bool { return f.fromArchives(era) || f.fromAuthors(era, view) }
	return slices.ContainsFunc(eras, fillEra) ||
		f.adoptBase(view)
}

func (f *filler) refuse(from source, dots causal.DotSet, rounds time.Duration) {
	r, known := f.refusals[from]
	if until := time.Now().Add(rounds * f.round); !known || until.Before(r.until) {
		r.until = until
	}
	r.dots = r.dots.Union(dots)
	f.refusals[from] = r
}

func (f *filler) otherArchives() []causal.MemberID {
	return slices.DeleteFunc(f.Declaration().Members, func(m causal.MemberID) bool { return m == f.self })
}

var errNothing = errors.New("it has nothing to give")

// fetchFile asks another archive for a file, and gives that to take.
func (f *filler) fetchFile(from causal.MemberID, req request, take func(io.Reader) error) error {
	return f.call(f.ctx, from, req, func(answer io.Reader) error {
		in := bufio.NewReader(answer)
		if _, err := in.Peek(1); err == io.EOF {
			return errNothing
		}
		return take(in)
	})
}

func (f *filler) fromArchives(era folder.Era) bool {
	for _, member := range f.otherArchives() {
		from := source{member, true}
		wanted := era.Gaps.Without(f.refusals[from].dots)
		if len(wanted) == 0 || !f.host.Reaches(member) {
			continue
		}
		req := request{Kind: kindTable, Dots: wanted, Prefixes: era.Prefixes}
		take := func(in io.Reader) error { return f.folder.TakeEdits(f.ctx, in, wanted) }
		switch err := f.fetchFile(member, req, take); {
		case err == nil:
			return true
		case errors.Is(err, errNothing):
			f.refuse(from, wanted, archiveRounds)
		default:
			f.logger.Debug("cannot fetch edits from another archive", "error", err)
			f.refuse(from, wanted, failedRounds)
		}
	}
	return false
}

func (f *filler) adoptBase(view *folder.View) bool {
	oldest := slices.IndexFunc(view.Bases, (*folder.File).Readable)
	if oldest < 0 || time.Now().Before(f.basesAt) {
		return false
	}
	before, settled := view.Bases[oldest].Base.Time, true
	for _, member := range f.otherArchives() {
		if before <= table.StartOf(f.now().UTC().Add(-f.Declaration().Keep)) { // an older one would be trimmed
			break
		} else if !f.host.Reaches(member) {
			settled = false
			continue
		}
		take := func(in io.Reader) error { return f.folder.TakeBase(f.ctx, in, before) }
		err := f.fetchFile(member, request{Kind: kindBase, Time: before}, take)
		if err == nil {
			f.settled.Store(false)
			return true
		}
		settled = settled && errors.Is(err, errNothing)
	}
	f.basesAt = time.Now().Add(archiveRounds * f.round)
	if !settled {
		f.basesAt = time.Now().Add(failedRounds * f.round)
	}
	f.settled.Store(settled)
	return false
}

// A delivery is what one author has been asked for, and what it has sent.
type delivery struct {
	author  causal.MemberID
	wanted  causal.DotSet
	batches []causal.Batch
	err     error
}

// fromAuthors makes one table of edits from their authors' logs. Each is asked for a like share of what it owes, so
// that the table's edits are of about one time.
func (f *filler) fromAuthors(era folder.Era, view *folder.View) bool {
	var deliveries []*delivery
	var total uint64
	for gaps := era.Gaps; len(gaps) > 0; {
		author, n := gaps[0].Origin.Member(), 1
		for n < len(gaps) && gaps[n].Origin.Member() == author {
			n++
		}
		wanted := gaps[:n].Without(f.refusals[source{author, false}].dots)
		if gaps = gaps[n:]; len(wanted) > 0 && (author == f.self || f.host.Reaches(author)) {
			deliveries = append(deliveries, &delivery{author: author, wanted: wanted})
			total += folder.Count(wanted)
		}
	}
	var calls errgroup.Group
	calls.SetLimit(authorsAtOnce)
	for _, d := range deliveries {
		share := float64(folder.Count(d.wanted)) / float64(total)
		req := request{Kind: kindLog, Dots: d.wanted, Prefixes: era.Prefixes,
			Bytes: max(authorBytesMin, int(share*float64(f.memtableBytes)/4))}
		calls.Go(func() error {
			d.err = f.call(f.ctx, d.author, req, func(answer io.Reader) (err error) {
				d.batches, err = readBatches(answer, d.wanted)
				return err
			})
			return nil
		})
	}
	_ = calls.Wait() // each has its own error
	for _, d := range deliveries {
		if d.err != nil {
			f.logger.Debug("cannot fetch edits from their author", "error", d.err)
			f.refuse(source{d.author, false}, d.wanted, failedRounds)
		} else if len(d.batches) == 0 {
			f.refuse(source{d.author, false}, d.wanted, authorRounds)
		}
	}
	return f.save(era, view, deliveries)
}

func (f *filler) save(era folder.Era, view *folder.View, deliveries []*delivery) bool {
	queues := make([][]causal.Batch, len(deliveries))
	for i, d := range deliveries {
		queues[i] = d.batches
	}
	batches, now := inCausalOrder(queues), f.now()
	bounds := make(table.Runs, len(era.Gaps))
	for i, gap := range era.Gaps {
		_, before := view.Bounds(gap, view.Runs)
		bounds[i] = table.Run{Range: gap, Latest: min(before, now)}
	}
	m := folder.NewMemtable(era.Prefixes)
	for _, b := range batches {
		gap, _ := bounds.Find(b.First)
		f.folder.Fill(m, b, gap.Latest)
	}
	return len(batches) > 0 && f.folder.Save(f.ctx, m) == nil // or the next round fetches them again
}

// inCausalOrder interleaves some logs' batches, so that each comes after those among them that it awaits.
func inCausalOrder(queues [][]causal.Batch) (ordered []*causal.Batch) {
	var ranges []causal.Range
	for _, queue := range queues {
		for i := range queue {
			ranges = append(ranges, rangeOf(&queue[i]))
		}
	}
	all, taken := causal.NewDotSet(slices.Clone(ranges)...), causal.Clock{}
	waits := func(e causal.Edit) bool {
		return slices.ContainsFunc(e.Awaits, func(a causal.Awaited) bool {
			return !taken.Covers(a.Dot) && all.Has(a.Dot)
		})
	}
	for stuck := false; len(ordered) < len(ranges); {
		before := len(ordered)
		for i, queue := range queues {
			for ; len(queue) > 0 && (stuck || !slices.ContainsFunc(queue[0].Edits, waits)); queue = queue[1:] {
				ordered, stuck = append(ordered, &queue[0]), false
				taken.Raise(queue[0].Last())
			}
			queues[i] = queue
		}
		stuck = len(ordered) == before // only the edits of a fork can wait in a circle
	}
	return ordered
}

func rangeOf(b *causal.Batch) causal.Range {
	return causal.Range{Origin: b.First.Origin, After: b.First.Counter - 1, Through: b.Last().Counter}
}
