package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/view/selector"
)

// bounds say where a page ends, whatever it has found. Only tests use others than pageBounds.
type bounds struct {
	// work is counted in entries. A count from an index is bounded by time alone, so that nearly every one is whole.
	work  int
	time  time.Duration
	bytes int // of the items, or of the groups
}

var pageBounds = bounds{work: 50_000 * documentWork, time: 10 * time.Second, bytes: 4 << 20}

const (
	// documentWork is about how many entries can be walked in the time that it takes to read a document.
	documentWork = 64
	// lookWork is how much is done between two looks at the clock.
	lookWork = 1024
	// groupBytes is about what a group takes in an answer, beside its value.
	groupBytes = 32
)

// errPageFull ends a walk at the page's bounds.
var errPageFull = errors.New("the page is full")

// A page gathers one answer, from an index or from a scan.
type page struct {
	ctx    context.Context
	set    *Set
	q      *Query
	now    *kv.Moment
	cursor cursor // as far as the page has come
	answer Answer
	groups map[selector.Term]*Total
	// footprint is left empty by a scan.
	footprint footprint

	began                 time.Time
	pace                  *pace
	work, lookedAt, bytes int
}

func (s *Set) newPage(ctx context.Context, pace *pace, q *Query, now *kv.Moment, from cursor) *page {
	from.last, from.shifted = slices.Clone(from.last), slices.Clone(from.shifted)
	return &page{
		ctx: ctx, set: s, q: q, now: now, cursor: from, groups: map[selector.Term]*Total{},
		began: time.Now(), pace: pace,
	}
}

// pass notes that the page is done with an entry or a document. It returns errPageFull if it should not begin another.
func (p *page) pass(key []byte) error {
	p.cursor.last = append(p.cursor.last[:0], key...)
	if p.work++; p.isFull() || p.work >= p.set.bounds.work && (!p.q.counts() || p.answer.Index == "") {
		return errPageFull
	} else if p.work-p.lookedAt < lookWork {
		return nil
	}
	if p.lookedAt = p.work; time.Since(p.began) > p.set.bounds.time {
		return errPageFull
	}
	return p.rest()
}

// rest gives way to crews, if the page has taken long enough for that.
func (p *page) rest() error {
	p.pace.yield()
	return cmp.Or(context.Cause(p.ctx), p.set.ctx.Err()) // the replica cannot close until the page lets go of its moment
}

func (p *page) isFull() bool { return p.bytes >= p.set.bounds.bytes }

func (p *page) hasAllItems() bool { return p.itemsLacked() <= 0 }

func (p *page) itemsLacked() int {
	if p.q.counts() {
		return math.MaxInt
	}
	return max(p.q.Limit, 1) - len(p.answer.Items)
}

// merge calls use with a document. It fails if the query has asked for a field that cannot be read at once.
func (p *page) merge(key string, record store.Record, use func(*document.Document)) error {
	var unsure error
	err := p.now.Merge(p.ctx, key, record, func(doc *document.Document) {
		if use(doc); doc.Unsure() {
			unsure = fmt.Errorf("%w: a field of %q has too many concurrent values to be queried; overwrite or remove that field",
				engine.ErrOverloaded, key[len(document.Prefix):])
		}
	})
	return cmp.Or(err, unsure)
}

// matches reports whether the query chooses a document, and counts the work of that.
func (p *page) matches(doc *document.Document) bool {
	const bytesPerWork = 128
	p.work += max(doc.Memory()/bytesPerWork-documentWork, 0) // its read has counted for that
	return p.q.Where.Matches(doc)
}

// addItem puts a match in the answer of a query that has no groups.
func (p *page) addItem(key string, doc *document.Document) {
	item := kv.Item{Key: key}
	switch {
	case p.q.counts():
		p.answer.add(p.q.summandOf(doc))
		return
	case p.q.Fields == nil:
		item = p.now.Item(key, doc)
	default:
		item.Document = doc.ViewOf(p.q.Fields)
	}
	p.answer.Items, p.bytes = append(p.answer.Items, item), p.bytes+item.Memory()
}

func (q *Query) groupsOf(doc *document.Document) []selector.Term { return q.admitted(doc, q.Group) }

// admitted returns the terms that a document now has in a field, if they meet the query's condition on it.
func (q *Query) admitted(doc *document.Document, path string) []selector.Term {
	condition := q.Where.At(path)
	return slices.DeleteFunc(selector.Terms(doc.Field(path)), func(t selector.Term) bool { return condition != nil && !condition.Admits(t) })
}

func (p *page) addToGroups(terms []selector.Term, doc *document.Document) {
	summand := p.q.summandOf(doc)
	for _, t := range terms {
		p.group(t).add(summand)
	}
}

// addScanned puts a document in the answer if it matches.
func (p *page) addScanned(key string, doc *document.Document) {
	switch {
	case !p.matches(doc):
	case p.q.Group == "":
		p.addItem(key, doc)
	default:
		p.addToGroups(p.q.groupsOf(doc), doc)
	}
}

// group returns the total of a term's group. An element, and a field with no term, are in none, and get a total that is thrown away.
func (p *page) group(t selector.Term) *Total {
	total := p.groups[t]
	if total == nil {
		if total = new(Total); t.IsValue() {
			p.groups[t], p.bytes = total, p.bytes+groupBytes+len(t)
		}
	}
	return total
}

// scan fills the page from the documents of a range.
func (p *page) scan(keys store.Range) error {
	if keys.From >= keys.To {
		return nil
	}
	records := p.now.Records(keys, p.q.Reverse)
	defer records.Close()
	for ; records.Valid(); records.Next() {
		if p.hasAllItems() {
			return errPageFull
		}
		key := records.Key()
		p.work += documentWork
		err := p.merge(key, records.Peek(), func(doc *document.Document) { p.addScanned(key, doc) })
		if err = cmp.Or(records.Err(), err); err != nil {
			return err
		} else if err := p.pass([]byte(key)); err != nil {
			return err
		}
	}
	return records.Err()
}

// finish returns the page's answer once that is durable, given the last position that has a part in it, and how its walk ended.
func (p *page) finish(position uint64, err error) (Answer, engine.Session, error) {
	switch {
	case err == errPageFull:
		p.answer.Next = p.cursor.encode(p.q)
	case errors.As(err, new(BuildingError)) || errors.Is(err, ErrCursorGone):
		return Answer{}, engine.Session{}, err
	case err != nil:
		return Answer{}, engine.Session{}, p.set.eng.Explain(err)
	}
	for _, t := range slices.Sorted(maps.Keys(p.groups)) {
		p.answer.Groups = append(p.answer.Groups, Group{t, *p.groups[t]})
	}
	if p.q.Reverse {
		slices.Reverse(p.answer.Groups)
	}
	p.pace.endHeadStart() // the wait for the disk is not work
	session, err := p.now.Sync(p.ctx, position, p.answer.Items)
	if err != nil {
		return Answer{}, engine.Session{}, err
	}
	p.answer.Memory = p.bytes + len(p.groups)*totalBytes
	return p.answer, session, nil
}
