package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/history"
	"depotledger.example/depot/internal/remaking"
	"depotledger.example/depot/internal/undo"
)

var errNotReady = errors.New("it is catching up")

// ErrUnreachable says that no archive has answered.
var ErrUnreachable = errors.New("no archive can answer now")

const (
	// catchUpMax is how long an archive waits for edits that the asker has, and then for its own log.
	catchUpMax = time.Second
	// undoCatchUpMax is the second of those waits for an undo, which cannot go on without the whole log.
	undoCatchUpMax = 5 * time.Second
	// answerMax is how long one archive has to answer, if there is another to ask.
	answerMax = 10 * time.Second
)

// An Answer is what an archive says of the past.
type Answer struct {
	Archive causal.MemberID
	// One of these is set, by the kind of question.
	Page *history.Page `json:",omitempty"`
	Past *history.Past `json:",omitempty"`
	Undo *undo.Page    `json:",omitempty"`
	// Awaited are the members whose edits of that time may have yet to reach the archive.
	Awaited []causal.MemberID `json:",omitempty"`
	// Behind says that the archive is cut off or catching up, so that anyone's may.
	Behind bool `json:",omitempty"`
	// Filling says that another archive may go back further.
	Filling bool `json:",omitempty"`
	// Refusal is the text of one of the refusals.
	Refusal string `json:",omitempty"`
}

// refusals are the errors that cross from an archive as they are. The first is the least final.
var refusals = []error{history.ErrNoBaseYet, history.ErrTooLarge, history.ErrTooEarly, history.ErrNotArchived}

// Limits returns what the answer may lack.
func (a *Answer) Limits() history.Limits {
	if a.Page != nil {
		return a.Page.Limits
	} else if a.Past != nil {
		return a.Past.Limits
	} else if a.Undo != nil {
		return a.Undo.Limits
	}
	return history.Limits{}
}

func (a *Answer) answers(kind string) bool {
	return (a.Page != nil) == (kind == kindList) && (a.Past != nil) == (kind == kindPast) &&
		(a.Undo != nil) == (kind == kindUndo)
}

func (a *Answer) refusal() (rank int, err error) {
	for i, known := range refusals {
		if detail, is := strings.CutPrefix(a.Refusal, known.Error()); is {
			return i + 1, fmt.Errorf("%w%s", known, detail)
		}
	}
	return 0, nil
}

// compare puts the better of two answers first.
func (a *Answer) compare(other *Answer) int {
	rank, _ := a.refusal()
	otherRank, _ := other.refusal()
	mine, theirs := a.Limits(), other.Limits()
	count := func(behind bool) int { return map[bool]int{true: 1}[behind] }
	order := cmp.Or(cmp.Compare(rank, otherRank), cmp.Compare(count(a.Behind), count(other.Behind)))
	if a.Filling || other.Filling {
		order = cmp.Or(order, cmp.Compare(mine.Begins, theirs.Begins))
	}
	return cmp.Or(order, cmp.Compare(mine.GapEdits, theirs.GapEdits), cmp.Compare(len(a.Awaited), len(other.Awaited)))
}

// List returns a page of edits. Archives may give an edit slightly different times, so a later page must come from the
// archive of the first, which is then named.
func (s *Service) List(ctx context.Context, q history.Query, from causal.MemberID) (Answer, error) {
	return s.best(ctx, request{Kind: kindList, Query: &q}, from)
}

// At returns the record of a stored key as it was at a time.
func (s *Service) At(ctx context.Context, key string, at time.Time) (Answer, error) {
	return s.best(ctx, request{Kind: kindPast, Key: key, Time: table.EndOf(at)}, 0)
}

// PlanUndo returns a page of an undo's plans.
func (s *Service) PlanUndo(ctx context.Context, q undo.Query) (Answer, error) {
	return s.best(ctx, request{Kind: kindUndo, Undo: &q}, 0)
}

// best asks the archives in turn, or only one, until an answer could not be bettered.
func (s *Service) best(ctx context.Context, req request, only causal.MemberID) (Answer, error) {
	if _, err := s.replica.Declarations().Current(ctx); err != nil && ctx.Err() != nil {
		return Answer{}, err
	}
	archives := s.Declaration().Members
	if len(archives) == 0 {
		return Answer{}, fmt.Errorf("%w: the cluster has none; see depot archive set", history.ErrNotArchived)
	} else if slices.Contains(archives, only) {
		archives = []causal.MemberID{only}
	}
	first := slices.Index(archives, s.self)
	if first < 0 {
		first = int(s.self) % len(archives) // which shares the members out
	}
	req.Seen = s.replica.Clock()
	var answers []*Answer
	var failures []string
	for i, member := range slices.Concat(archives[first:], archives[:first]) {
		a, err := s.askArchive(ctx, member, req, i == len(archives)-1)
		if err != nil {
			failures = append(failures, s.replica.Roster().Name(member)+": "+s.explain(err))
		} else if answers = append(answers, a); a.Refusal == "" && !a.Behind && !a.Filling && a.Limits().GapEdits == 0 {
			break
		}
	}
	if len(answers) > 0 {
		a := slices.MinFunc(answers, (*Answer).compare)
		if _, err := a.refusal(); err == nil || len(failures) == 0 || !a.Filling {
			return *a, err
		}
	}
	return Answer{}, fmt.Errorf("%w (%s)", ErrUnreachable, strings.Join(failures, "; "))
}

var errNoRoute = errors.New("there is no route to it")

// explain says why an archive has not answered, in words that any client may be given. An error may name files.
func (s *Service) explain(err error) string {
	for _, known := range []error{errNoRoute, errNotAnArchive, errNotReady} {
		if err.Error() == known.Error() { // it may have crossed from another member
			return known.Error()
		}
	}
	s.logger.Debug("an archive has not answered", "error", err)
	return "it has not answered"
}

func (s *Service) askArchive(ctx context.Context, member causal.MemberID, req request, last bool) (*Answer, error) {
	if !s.reaches(member) {
		return nil, errNoRoute
	} else if !last {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, answerMax)
		defer cancel()
	}
	a := &Answer{}
	if err := s.ask(ctx, member, req, a); err != nil {
		return nil, err
	} else if rank, _ := a.refusal(); rank == 0 && !a.answers(req.Kind) {
		return nil, errors.New("its answer is malformed")
	}
	return a, nil
}

// awaitClock waits a moment for the replica to have some edits, and returns those that it still lacks.
func (s *Service) awaitClock(ctx context.Context, seen causal.Clock, most time.Duration) (lacking causal.Clock) {
	ctx, cancel := context.WithTimeout(ctx, most)
	defer cancel()
	for {
		applied := s.replica.Applied()
		s.replica.Inspect(func(c causal.Clock) { lacking = s.replica.Origins().With(c).Lacking(seen) })
		if seen = lacking; len(lacking) == 0 || s.replica.AwaitApplied(ctx, applied+1) != nil {
			return lacking
		}
	}
}

// catchUp returns the clock by which to name gaps. The folder has had all that the log has of it, unless the follower
// is held up, and what that has yet to read is then a gap too.
// An undo is refused across a gap, so it is told to try again instead.
func (k *keeper) catchUp(ctx context.Context, kind string) (causal.Clock, error) {
	clock, head := k.replica.Clock(), k.replica.Log().Head()
	patience := catchUpMax
	if kind == kindUndo {
		patience = undoCatchUpMax
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := k.progressed.Until(ctx, func() (bool, error) {
		followed := k.followed.Load()
		done := followed != nil && followed.position >= head
		if !done {
			k.toFollow.Send()
		}
		return done, nil
	})
	if err != nil && kind == kindUndo {
		return nil, errNotReady
	}
	return k.replica.Origins().Whole(clock)
}

func (req *request) malformed() bool {
	unusable := func(q *history.Query) bool { return q == nil || len(q.Keys) == 0 || q.Limit < 1 }
	return req.Kind == kindList && unusable(req.Query) ||
		req.Kind == kindUndo && (req.Undo == nil || unusable(&req.Undo.Edits) || req.Undo.Edits.Author == nil)
}

// read answers a question about the past.
func (k *keeper) read(ctx context.Context, req request) (a Answer, err error) {
	if k.host.CanRead() != nil {
		return a, errNotReady
	} else if len(k.folder.Bases()) == 0 {
		return a, errNotAnArchive
	} else if req.malformed() {
		return a, errors.New("its query is malformed")
	}
	lacking := k.awaitClock(ctx, req.Seen, catchUpMax)
	followed, err := k.catchUp(ctx, req.Kind)
	if err != nil {
		return a, err
	}
	select {
	case k.readers <- struct{}{}:
		defer func() { <-k.readers }()
	case <-ctx.Done():
		return a, ctx.Err()
	}
	if err := k.replica.Enter(); err != nil {
		return a, err
	}
	defer k.replica.Leave()
	// The present is read after a view is taken, so that it covers all of that which has not been lost.
	present := func() history.Present {
		cover := k.replica.Origins().With(k.replica.Clock())
		return history.Present{Cover: cover, Followed: followed, Makings: k.makings}
	}
	until := table.Never
	switch req.Kind {
	case kindList:
		view := k.folder.View(req.Query.Chooses)
		defer view.Close()
		a.Page, until = &history.Page{}, req.Query.Until
		*a.Page, err = history.List(view, present(), *req.Query)
	case kindPast:
		view := k.folder.View(func(key string) bool { return key == req.Key })
		defer view.Close()
		a.Past, until = &history.Past{}, req.Time
		*a.Past, err = history.At(view, present(), req.Key, req.Time)
	case kindUndo:
		a.Undo = &undo.Page{}
		*a.Undo, err = undo.PlanPage(ctx, k.folder, present, *req.Undo)
	}
	if slices.ContainsFunc(refusals, func(known error) bool { return errors.Is(err, known) }) {
		a, err = Answer{Refusal: err.Error()}, nil
	}
	a.Archive, a.Behind, a.Filling = k.self, k.host.Behind(), !k.settled.Load()
	a.Awaited = k.host.Awaited(min(until, k.now()).UTC())
	for origin := range lacking {
		a.Awaited = append(a.Awaited, origin.Member())
	}
	slices.Sort(a.Awaited)
	a.Awaited = slices.Compact(a.Awaited)
	return a, err
}

func (k *keeper) makings(stream causal.Origin) remaking.Makings {
	receipt, _ := k.replica.Store().Get(remaking.ReceiptKey(stream)) // one that is damaged says nothing
	return remaking.MakingsIn(receipt.Versions)
}
