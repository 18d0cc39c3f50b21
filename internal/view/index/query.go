package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/view/selector"
)

const (
	// catchUpTime is how long a query waits for its index to reach the end of the log, as after a restart.
	catchUpTime = 5 * time.Second
	// reachTime is how long it keeps the lock at a stretch, meanwhile.
	reachTime = 100 * time.Millisecond
	// catchUpKeys is about how many keys can be checked in catchUpTime. A query waits for those of a state delta or a repair too.
	catchUpKeys = 100_000
)

// A Query chooses documents, and says what to give of them. The caller has checked its paths.
type Query struct {
	Prefix  string     // as clients spell it
	Within  keyset.Set // unless it is nil, the only part of Prefix that is wanted
	Where   selector.Selector
	After   []byte // the Next of the page before
	Limit   int
	Reverse bool
	// Fields, unless it is nil, are the only paths to give. The items then have no contexts.
	Fields     []string
	NoContexts bool
	Count      bool
	Group      string // a path, by whose values to count
	Sum        string // a path, whose numbers to add up beside each count
	// Scan allows a query that no index is ready for to read every document.
	Scan bool
	// Index, unless it is empty, names the only one that may be used.
	Index string
}

func (q *Query) counts() bool { return q.Count || q.Group != "" || q.Sum != "" }

func (q *Query) wantsContexts() bool { return !q.counts() && !q.NoContexts && q.Fields == nil }

// An Answer is one page of a query's. The totals of its pages add up.
type Answer struct {
	Items  []kv.Item
	Total          // of a count that has no groups
	Groups []Group // in the order of their values
	Next   []byte  // nil at the end
	Index  string  // empty if a scan gave the answer
	Memory int     // that it holds, about
}

// A Group counts the documents that have one value.
type Group struct {
	Value selector.Term
	Total
}

// A BuildingError says that the index which a query needs is not complete at this member.
type BuildingError struct {
	Index    string
	Progress float64
}

// ErrBuilding is what a BuildingError wraps.
var ErrBuilding = errors.New("this member is building the index")

func (e BuildingError) Unwrap() error { return ErrBuilding }

func (e BuildingError) Error() string {
	return fmt.Sprintf("this member is building the index %s, and is about %.0f%% through; try again, or ask another member", e.Index, min(100*e.Progress, 99))
}

// Query answers from the documents as they are at one moment, no earlier than the call.
func (s *Set) Query(ctx context.Context, q Query) (Answer, engine.Session, error) {
	after, err := parseCursor(&q)
	if err != nil {
		return Answer{}, engine.Session{}, err
	}
	pace := s.newPace()
	defer pace.endHeadStart()
	wholeDocuments := len(q.Where) == 0 && !q.counts() && q.Index == ""
	if wholeDocuments || after != nil && after.folder == "" {
		return s.scan(ctx, pace, &q, after)
	}
	plans, refusal := s.plan(ctx, pace, &q, after)
	for _, p := range plans {
		answer, session, err := s.search(ctx, pace, &q, &p, after)
		if !errors.As(err, new(BuildingError)) {
			return answer, session, err
		} else if p.ix.replaced.Load() {
			return s.Query(ctx, q)
		}
		refusal = cmp.Or(refusal, err)
	}
	if q.Scan && after == nil && q.Index == "" {
		return s.scan(ctx, pace, &q, nil)
	}
	return Answer{}, engine.Session{}, refusal
}

// plan returns the plans that a page may use, or why there are none.
func (s *Set) plan(ctx context.Context, pace *pace, q *Query, after *cursor) ([]plan, error) {
	indexes, unread := s.declaredByLog(ctx, pace)
	plans := slices.DeleteFunc(plansFor(q, indexes), func(p plan) bool {
		return after != nil && p.ix.folder() != after.folder || q.Index != "" && p.ix.Name != q.Index
	})
	switch {
	case len(plans) > 0:
		return plans, nil
	case unread != nil:
		return nil, unread
	case after != nil:
		return nil, ErrCursorGone
	case q.Index != "" && named(indexes, q.Index) == nil:
		return nil, fmt.Errorf("%w: there is no index %.100q", selector.ErrBad, q.Index)
	case q.Index != "":
		return nil, fmt.Errorf("%w: the index %s serves only a query that is within its prefix, and names its first field with a condition that a missing field cannot meet", selector.ErrBad, q.Index)
	}
	return nil, suggest(q, indexes)
}

// search answers a page from an index.
func (s *Set) search(ctx context.Context, pace *pace, q *Query, p *plan, after *cursor) (Answer, engine.Session, error) {
	var from cursor
	var changes unsynced
	now, err := s.caughtUp(ctx, pace, p.ix, q.wantsContexts(), func() (err error) {
		if err = p.ix.checkComplete(keysWith(q.Prefix)); err != nil {
			return err
		} else if from, err = p.lease(after); err == nil {
			p.ix.queries.Add(1)
			s.unsynced.listDocuments(s.eng.Log(), s.follower.reached)
			changes = s.unsynced
		}
		return err
	})
	if err != nil {
		return Answer{}, engine.Session{}, err
	}
	defer now.Close()
	pg := s.newPage(ctx, pace, q, now, from)
	pg.answer.Index, pg.footprint.ix = p.ix.Name, p.ix
	if err = p.walk(pg); after == nil && err != errPageFull {
		p.ix.leases.end(from.version)
	}
	return pg.finish(changes.lastChange(&pg.footprint), err)
}

// caughtUp brings the indexes up to the present, calls use with the lock, and returns that moment as at does.
func (s *Set) caughtUp(ctx context.Context, pace *pace, ix *index, contexts bool, use func() error) (*kv.Moment, error) {
	errBehind := BuildingError{ix.Name, 0.99}
	for began := time.Now(); ; pace.yield() {
		behind := true
		now, err := s.atPace(ctx, pace, contexts, func(now *kv.Moment) error {
			if reached, err := s.reach(ctx, now, pace); !reached || ix.nearlyComplete(now, s.awaitedKeys) && s.build(now) && !ix.complete() {
				return cmp.Or(err, error(errBehind))
			}
			behind = false
			return use()
		})
		if !behind || err != errBehind || time.Since(began) > catchUpTime {
			return now, err
		}
	}
}

// reach follows the log up to one moment, unless that takes too long. A query that took a new
// moment after each step would not be answered until a burst of edits had ended.
func (s *Set) reach(ctx context.Context, now *kv.Moment, pace *pace) (reached bool, err error) {
	for began := time.Now(); ; pace.yieldFollowing() {
		waited := s.follower.queue.waited
		reached, err = s.follower.advance(ctx, now)
		if pace.waited(s.follower.queue.waited - waited); reached || err != nil || time.Since(began) > reachTime {
			return reached, err
		}
	}
}

// nearlyComplete reports whether there are keys left to check, and so few that a query should wait for that.
func (ix *index) nearlyComplete(now *kv.Moment, keysMax int64) bool {
	return ix.Built && !ix.complete() && !ix.failed() && len(ix.unreadable) == 0 && ix.keysToCheck(now) <= keysMax
}

// checkComplete passes an index that has every entry of some keys. It needs the set's lock.
func (ix *index) checkComplete(keys store.Range) error {
	wanted := []store.Range{keys}
	switch {
	case ix.failed():
		return BuildingError{Index: ix.Name}
	case ix.metDamage && len(store.Intersect(ix.unreadable, wanted)) > 0:
		return engine.ErrDamaged
	case len(store.Intersect(ix.Unchecked, wanted)) > 0 || ix.staleWithin(keys):
		return BuildingError{ix.Name, ix.progress}
	}
	return nil
}

// scan answers a page by reading the documents in the order of their keys.
func (s *Set) scan(ctx context.Context, pace *pace, q *Query, after *cursor) (Answer, engine.Session, error) {
	now, err := s.db.Moment(ctx, q.wantsContexts())
	if err != nil {
		return Answer{}, engine.Session{}, err
	}
	defer now.Close()
	pg := s.newPage(ctx, pace, q, now, *cmp.Or(after, new(cursor)))
	for _, prefix := range q.Within.InOrder(q.Prefix, q.Reverse) {
		keys := keysWith(prefix)
		if after != nil && q.Reverse {
			keys.To = min(keys.To, string(after.last))
		} else if after != nil {
			keys.From = max(keys.From, string(after.last)+"\x00")
		}
		if err = pg.scan(keys); err != nil {
			break
		}
	}
	return pg.finish(now.Position, err)
}
