package document

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

const (
	// namedMax is as many versions as a context can name and still have room for a few thousand amounts.
	namedMax = contextBytesMax * 3 / 4 / seenBytes
	// summaryBytesMax is enough for the horizons of a thousand members.
	summaryBytesMax = 16 << 10
)

// A summary stands for the versions that a read saw, and its context has no room to name (R23). They are the least likely
// to change, so a write can find them in the record again. Wall clocks only help it to: the digest says whether it has.
type summary struct {
	horizons map[causal.MemberID]int64 // the latest time among each member's
	digest   uint64
}

// summarized returns a context that names as many of the versions in a whole one as fit with their notes. One of the rest carries their summary.
func (d *Document) summarized(whole causal.Context) (ctx causal.Context) {
	places, named := likeliestToChange(d.record.Versions[:len(whole)]), 0
	for room := contextBytesMax - summaryBytesMax; ; named++ {
		if room -= seenBytes + len(whole[places[named]].Note); room < 0 {
			break
		}
	}
	rest := slices.Sorted(slices.Values(places[named:]))
	s := summary{map[causal.MemberID]int64{}, d.digest(rest)}
	for _, i := range rest {
		v := d.record.Versions[i]
		if horizon, known := s.horizons[v.Dot.Origin.Member()]; !known || v.Time > horizon {
			s.horizons[v.Dot.Origin.Member()] = v.Time
		}
	}
	whole[places[named]].Note = s.note()
	for _, i := range slices.Sorted(slices.Values(places[:named+1])) {
		ctx = append(ctx, whole[i])
	}
	return ctx
}

// likeliestToChange returns the places of some versions: first those of each member's latest run, which may
// go on with its sums, and otherwise the latest first. An origin's later versions always precede its earlier ones.
func likeliestToChange(versions []causal.Version) []int {
	places, times := make([]int, len(versions)), make([]int64, len(versions))
	latest := map[causal.MemberID]int{}
	for i, v := range versions {
		if places[i], times[i] = i, v.Time; i > 0 && versions[i-1].Dot.Origin == v.Dot.Origin {
			times[i] = max(v.Time, times[i-1])
		}
		if j, known := latest[v.Dot.Origin.Member()]; !known || times[i] >= times[j] {
			latest[v.Dot.Origin.Member()] = i
		}
	}
	ended := make([]int, len(versions))
	for i, v := range versions {
		if o := v.Dot.Origin; versions[latest[o.Member()]].Dot.Origin != o {
			ended[i] = 1
		}
	}
	slices.SortFunc(places, func(i, j int) int { return cmp.Or(ended[i]-ended[j], cmp.Compare(times[j], times[i]), j-i) })
	return places
}

// digest tells whether two reads have seen the same at some places of their records.
func (d *Document) digest(places []int) uint64 {
	var b []byte
	for _, i := range places {
		v := d.record.Versions[i]
		b = codec.AppendBytes(codec.AppendUint(v.Dot.Append(b), uint64(v.Time)^uint64(v.Hash)), v.Cut)
	}
	return xxhash.Sum64(b)
}

func (s summary) note() string {
	b := codec.AppendUint([]byte(noteShort), s.digest)
	for _, m := range slices.Sorted(maps.Keys(s.horizons)) {
		b = codec.AppendInt(codec.AppendUint(b, m), s.horizons[m])
	}
	return string(b)
}

func hasSummary(s causal.Seen) bool {
	return strings.HasPrefix(s.Note, noteShort) && s.Note != noteShort
}

func summaryOf(s causal.Seen) summary {
	r := codec.NewReader([]byte(s.Note[len(noteShort):]))
	read := summary{map[causal.MemberID]int64{}, r.Uint()}
	for r.More() {
		read.horizons[causal.MemberID(r.Uint())] = r.Int()
	}
	return read
}

// expand returns a context with the versions that its summary stands for, if it has one and the record has them all as they were.
func (d *Document) expand(ctx causal.Context) causal.Context {
	at := slices.IndexFunc(ctx, hasSummary)
	if at < 0 {
		return ctx
	}
	s, named := summaryOf(ctx[at]), slices.Delete(slices.Clone(ctx), at, at+1)
	firsts := map[causal.Origin]uint64{} // an origin's versions from its first named one on are named, or came after the read
	for _, seen := range named {
		if first, known := firsts[seen.Dot.Origin]; !known || seen.Dot.Counter < first {
			firsts[seen.Dot.Origin] = seen.Dot.Counter
		}
	}
	whole, _ := d.wholeContext(nil)
	var rest []int
	for i, v := range d.record.Versions[:len(whole)] {
		horizon, summed := s.horizons[v.Dot.Origin.Member()]
		if first, known := firsts[v.Dot.Origin]; summed && v.Time <= horizon && (!known || v.Dot.Counter < first) {
			rest, named = append(rest, i), append(named, whole[i])
		}
	}
	if d.digest(rest) != s.digest {
		return ctx
	}
	return named
}
