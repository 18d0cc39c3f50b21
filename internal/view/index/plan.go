package index

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"

	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/view/selector"
)

// rangesMax bounds the seeks of one query. Past it, later fields only filter the entries that the earlier ones choose.
const rangesMax = 4096

// A NoIndexError refuses a query that would have to read every document.
type NoIndexError struct {
	Declare *Declaration // an index that would serve it, unless none could
	// conditional says that the query has conditions.
	conditional bool
}

// ErrNoIndex is what a NoIndexError wraps.
var ErrNoIndex = errors.New("no index serves this query")

func (e NoIndexError) Unwrap() error { return ErrNoIndex }

func (e NoIndexError) Error() string {
	if e.Declare == nil && e.conditional {
		return `an index lists no document that lacks its first field, so none serves only $ne and $exists; ` +
			`add a condition of another kind, or send "scan": true to read every document`
	} else if e.Declare == nil {
		return `no index counts every document; send "scan": true to count them a part at a time`
	}
	return fmt.Sprintf(`no index serves this query; declare %s, with the prefix %q and the fields %s, or send "scan": true to read every document`,
		e.Declare.Name, e.Declare.Prefix, strings.Join(e.Declare.Fields, " "))
}

// suggest returns the error for a query that none of some indexes serves. Equalities go first, since only they let a later field narrow the walk.
func suggest(q *Query, indexes []*index) NoIndexError {
	var equal, ranged, mayLack []string
	for _, c := range q.Where {
		switch {
		case c.Admits(termNone):
			mayLack = append(mayLack, c.Path)
		case c.IsPoints():
			equal = append(equal, c.Path)
		default:
			ranged = append(ranged, c.Path)
		}
	}
	var fields []string
	for _, path := range slices.Concat(equal, ranged, []string{q.Group}, mayLack, []string{q.Sum}) {
		if path != "" && !slices.Contains(fields, path) && len(fields) < FieldsMax {
			fields = append(fields, path)
		}
	}
	// With no condition that could lead it, an index serves only groups by its first field, and must cover them.
	uncovered := slices.ContainsFunc(mayLack, func(path string) bool { return !slices.Contains(fields, path) })
	if len(equal)+len(ranged) == 0 && (q.Group == "" || uncovered) {
		return NoIndexError{conditional: len(q.Where) > 0}
	}
	return NoIndexError{Declare: &Declaration{nameFor(fields, indexes), q.Prefix, fields}}
}

// A plan is how one index answers one query.
type plan struct {
	ix *index
	// conditions has the query's condition on each of the index's fields, or nil.
	conditions []*selector.Condition
	group      int // which field the query groups by, or -1
	sum        int // which field's terms give the query's sums, or -1
	// covers says that the entries show all that the query's conditions ask about.
	covers bool

	// entries are those that the page reads, once it has its lease. current says that it reads their latest version.
	entries *lsm.Snapshot
	current bool
}

// plansFor returns a plan for each of some indexes that has every match of a query, the most promising first.
func plansFor(q *Query, indexes []*index) (plans []plan) {
	for _, ix := range indexes {
		p := plan{ix: ix, group: slices.Index(ix.Fields, q.Group), sum: summedField(q, ix)}
		for _, path := range ix.Fields {
			p.conditions = append(p.conditions, q.Where.At(path))
		}
		p.covers = !slices.ContainsFunc(q.Where, func(c selector.Condition) bool { return !slices.Contains(ix.Fields, c.Path) })
		if strings.HasPrefix(q.Prefix, ix.Prefix) && p.hasEveryMatch() {
			plans = append(plans, p)
		}
	}
	slices.SortStableFunc(plans, func(a, b plan) int { return slices.Compare(b.merit(q), a.merit(q)) })
	return plans
}

// hasEveryMatch reports whether the query can do without the documents that have no term in the first field, and so no entry.
func (p *plan) hasEveryMatch() bool {
	if first := p.conditions[0]; first != nil && !first.Admits(termNone) {
		return true
	}
	// Such a document is in no group. If the index does not cover the query, though, every other one is read, as in a scan.
	return p.group == 0 && p.covers
}

// needsNoDocuments reports whether the entries have every field that the query's totals need.
func (p *plan) needsNoDocuments(q *Query) bool {
	return p.covers && (q.Group == "" || p.group >= 0) && (q.Sum == "" || p.sum >= 0)
}

// merit lists what makes a plan cheap, the weightiest first. It goes by the query's form alone, so every member chooses alike.
func (p *plan) merit(q *Query) []int {
	narrowing, filtering, unread := 0, 0, 0
	for i, c := range p.conditions {
		if c != nil {
			filtering++
		}
		if c != nil && narrowing == 2*i { // an equality counts twice, and lets the next field narrow the walk too
			if narrowing++; c.IsPoints() {
				narrowing++
			}
		}
	}
	if p.needsNoDocuments(q) {
		unread = 1
	}
	return []int{narrowing, unread, filtering, len(p.ix.Prefix), -len(p.ix.Fields)}
}

// inKeyOrder reports whether the query gives every field one value. An edit can then move a match only to or from termAny.
func (p *plan) inKeyOrder() bool {
	return !slices.ContainsFunc(p.conditions, func(c *selector.Condition) bool { return c == nil || len(c.Intervals) != 1 || !c.IsPoints() })
}

// ranges returns the entries' keys that the query must walk, in order.
func (p *plan) ranges(prefix string) []lsm.Range {
	var ranges []lsm.Range
	under := func(stem []byte) { ranges = append(ranges, lsm.Range{From: stem, To: append(slices.Clip(stem), 0xff)}) }
	stems, field := [][]byte{{tableEntries}}, 0
	for ; field < len(p.conditions) && p.conditions[field] != nil && len(stems)*len(p.conditions[field].Intervals) <= rangesMax; field++ {
		var longer [][]byte
		points := p.conditions[field].IsPoints()
		for _, stem := range stems {
			stem = slices.Clip(stem)
			under(appendTerm(stem, termAny))
			for _, i := range p.conditions[field].Intervals {
				if points {
					longer = append(longer, appendTerm(stem, clip(i.From)))
				} else {
					ranges = append(ranges, lsm.Range{From: appendEscaped(stem, clip(i.From)), To: appendEscaped(stem, i.To)})
				}
			}
		}
		stems = longer
	}
	for _, stem := range stems {
		if field == len(p.conditions) {
			stem = append(stem, prefix...)
		}
		under(stem)
	}
	slices.SortFunc(ranges, func(a, b lsm.Range) int { return bytes.Compare(a.From, b.From) })
	return joinOverlaps(ranges)
}

// joinOverlaps takes ranges in order. They overlap where long values, or the two sides of a long $ne, are clipped alike.
func joinOverlaps(ranges []lsm.Range) []lsm.Range {
	joined := ranges[:0]
	for _, r := range ranges {
		if n := len(joined); n == 0 || bytes.Compare(r.From, joined[n-1].To) >= 0 {
			joined = append(joined, r)
		} else if bytes.Compare(r.To, joined[n-1].To) > 0 {
			joined[n-1].To = r.To
		}
	}
	return joined
}

// mayAdmit reports whether an entry's term, or one that it may stand for, meets a condition. No condition admits any.
func mayAdmit(c *selector.Condition, t selector.Term) bool {
	if c == nil || t == termAny {
		return true
	}
	i := sort.Search(len(c.Intervals), func(i int) bool { return t < c.Intervals[i].To })
	return i < len(c.Intervals) && clip(c.Intervals[i].From) <= t
}

// mustAdmit is mayAdmit, but passes a clipped term only if every term that it may stand for meets the condition.
func mustAdmit(c *selector.Condition, t selector.Term) bool {
	if c == nil || len(t) < termBytesMax {
		return mayAdmit(c, t)
	}
	i := sort.Search(len(c.Intervals), func(i int) bool { return t < c.Intervals[i].To })
	return i < len(c.Intervals) && c.Intervals[i].From <= t && clip(c.Intervals[i].To) != t
}
