package table

import (
	"cmp"
	"slices"
	"sort"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/keyset"
)

// A Header says what a table has.
type Header struct {
	// Prefixes are the clients' keys whose rows it has.
	Prefixes keyset.Set
	// Runs are the edits that it answers for. Those that have no row were of other keys.
	Runs Runs
	// Base is nil unless it is one.
	Base *Base
}

// A Base is a moment at which an archive took a snapshot of its records.
type Base struct {
	// Time is no earlier than that of any edit which the clock covers.
	Time  Time
	Clock causal.Clock // with the retired origins
	// Whole says that the table has the records. Otherwise it is empty, and only marks the moment.
	Whole bool
}

// A Run is consecutive edits of one origin, and the least and greatest of their times.
type Run struct {
	causal.Range
	Earliest, Latest Time
}

// Runs are in dot order, and none touches another.
type Runs []Run

// NewRuns joins runs that may touch, and be in any order. It reuses their memory.
func NewRuns(runs ...Run) Runs {
	slices.SortFunc(runs, func(a, b Run) int {
		return cmp.Or(cmp.Compare(a.Origin, b.Origin), cmp.Compare(a.After, b.After))
	})
	joined := runs[:0]
	for _, r := range runs {
		if n := len(joined) - 1; n >= 0 && joined[n].Origin == r.Origin && r.After <= joined[n].Through {
			last := &joined[n]
			last.Through = max(last.Through, r.Through)
			last.Earliest, last.Latest = min(last.Earliest, r.Earliest), max(last.Latest, r.Latest)
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

// Dots returns the edits of the runs.
func (runs Runs) Dots() causal.DotSet {
	dots := make(causal.DotSet, len(runs))
	for i := range runs {
		dots[i] = runs[i].Range
	}
	return dots
}

// Find returns the run that has a dot.
func (runs Runs) Find(d causal.Dot) (_ Run, found bool) {
	i := sort.Search(len(runs), func(i int) bool { return runs[i].Last().Compare(d) >= 0 })
	if i == len(runs) || runs[i].Origin != d.Origin || runs[i].After >= d.Counter {
		return Run{}, false
	}
	return runs[i], true
}

// Within returns the part of the runs that is among some dots. Each part keeps the times of its whole.
func (runs Runs) Within(dots causal.DotSet) (parts Runs) {
	all := runs.Dots()
	for _, r := range all.Without(all.Without(dots)) {
		whole, _ := runs.Find(r.Last())
		parts = append(parts, Run{r, whole.Earliest, whole.Latest})
	}
	return parts
}

// Span returns the least and the greatest time of the runs.
func (runs Runs) Span() (earliest, latest Time) {
	earliest = Never
	for i := range runs {
		earliest, latest = min(earliest, runs[i].Earliest), max(latest, runs[i].Latest)
	}
	return earliest, latest
}

func (r Run) append(b []byte) []byte {
	b = codec.AppendUint(r.Last().Append(b), r.Through-r.After)
	return codec.AppendUint(codec.AppendUint(b, r.Earliest), r.Latest-r.Earliest)
}

func readRun(r *codec.Reader) Run {
	last, edits, earliest := causal.ReadDot(r), r.Uint(), Time(r.Uint())
	dots := causal.Range{Origin: last.Origin, After: last.Counter - edits, Through: last.Counter}
	run := Run{dots, earliest, earliest + Time(r.Uint())}
	if edits == 0 || edits > last.Counter || run.Earliest < 0 || run.Latest < run.Earliest {
		r.Fail()
	}
	return run
}

func (h *Header) append(b []byte) []byte {
	b = codec.AppendList(b, h.Prefixes, func(prefix string, b []byte) []byte { return codec.AppendBytes(b, prefix) })
	if b = codec.AppendBool(codec.AppendList(b, h.Runs, Run.append), h.Base != nil); h.Base != nil {
		b = codec.AppendBool(h.Base.Clock.Append(codec.AppendUint(b, h.Base.Time)), h.Base.Whole)
	}
	return b
}

func readHeader(r *codec.Reader) (h Header) {
	h.Prefixes = keyset.Of(codec.ReadList(r, 1, func(r *codec.Reader) string { return string(r.Bytes()) })...)
	if h.Runs = NewRuns(codec.ReadList(r, 12, readRun)...); r.Bool() {
		h.Base = &Base{Time(r.Uint()), causal.ReadClock(r), r.Bool()}
	}
	return h
}

// firsts returns the first dot of each origin. A block names those origins by their numbers, and counts from there.
func (runs Runs) firsts() (firsts []causal.Dot) {
	for i, r := range runs {
		if i == 0 || r.Origin != runs[i-1].Origin {
			firsts = append(firsts, causal.Dot{Origin: r.Origin, Counter: r.After + 1})
		}
	}
	return firsts
}
