package document

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// tallyBytesMax keeps a context within an HTTP header. It leaves room for the summary of a thousand members.
// Only the slow model changes it.
var tallyBytesMax = 496 << 10

// countBytes is about what a count takes in a context, apart from its path.
const countBytes = 22

// A summary stands for the counts that a read saw, and its context has no room to name. They are the least likely to change,
// so a write can find them in the record again. Wall clocks only help it to: the digest says whether it has.
type summary struct {
	latest map[causal.MemberID]int64 // the latest time among each member's
	digest uint64
	// lasting is the digest of those that no replica can have dropped as spent (R36). It is zero if that is all of them.
	lasting uint64
	paths   pathFilter
}

// lastingID stands before a summary's second digest. No member has it, so release 3.0 reads it as a time that it never needs.
const lastingID = causal.MaxMemberID + 1

// summarize returns as many of d's counts as a context has room for, and the encoded summary of any others.
func (d *Document) summarize(f *causal.Frontier) (named causal.Counts, encoded string) {
	counts := d.counts()
	if len(counts)*(countBytes+PathBytesMax) <= tallyBytesMax {
		return counts, ""
	}
	room, paths, left := tallyBytesMax, map[string]bool{}, make([]bool, len(counts))
	for _, i := range likeliestToChange(counts) {
		if room -= countBytes; !paths[counts[i].Path] {
			paths[counts[i].Path], room = true, room-len(counts[i].Path)
		}
		left[i] = room < 0
	}
	if room >= 0 {
		return counts, ""
	}
	var rest causal.Counts
	s := summary{latest: map[causal.MemberID]int64{}, paths: newPathFilter()}
	for i, c := range counts {
		if left[i] {
			member := c.Dot.Origin.Member()
			rest, s.latest[member] = append(rest, c), max(s.latest[member], c.Time)
		} else {
			named = append(named, c)
		}
	}
	s.digest = digest(rest)
	// A replica that lacks a stable sum has dropped it. One that lacks another may yet get it without its offset.
	if lasting := rest.Keep(func(c causal.Count) bool { return !d.record.Offsets.Covers(c) || !f.Stable(c.Dot) }); len(lasting) < len(rest) {
		s.lasting = digest(lasting)
	}
	s.paths.add(rest)
	return named, s.encode()
}

// Bounded returns the context of a write's answer with no more counts than a request can carry. Each write may add thousands.
// The others go into a summary that no record matches, so a write must read again before it replaces one of those.
func Bounded(c causal.Context) causal.Context {
	room := tallyBytesMax + tallyBytesMax/16 // so that a full read's context outlasts some increments
	if lists := len(c.Markers) + len(c.Mixed) + len(c.Counts); lists*(countBytes+PathBytesMax) <= room {
		return c
	}
	var rest causal.Counts
	for _, counts := range []*causal.Counts{&c.Markers, &c.Mixed, &c.Counts} {
		for i, count := range *counts {
			if room -= countBytes; i == 0 || count.Path != (*counts)[i-1].Path {
				room -= len(count.Path)
			}
			if room < 0 {
				*counts, rest = (*counts)[:i:i], append(rest, (*counts)[i:]...)
				break
			}
		}
	}
	if len(rest) == 0 {
		return c
	}
	s := summary{digest: ^digest(nil), paths: newPathFilter()}
	if c.Summary != "" {
		s.paths = parseSummary(c.Summary).paths
	}
	s.paths.add(rest)
	c.Summary = s.encode()
	return c
}

// likeliestToChange returns the places of some counts. First come the offsets whose sums have yet to arrive, which have
// no time. Then come the sums of each member's latest run, which may go on with them, and then the rest, the latest first.
func likeliestToChange(counts causal.Counts) []int {
	latest := map[causal.MemberID]causal.Count{}
	for _, c := range counts {
		if member := c.Dot.Origin.Member(); c.Time >= latest[member].Time {
			latest[member] = c
		}
	}
	places, ranks := make([]int, len(counts)), make([]int, len(counts))
	for i, c := range counts {
		switch places[i] = i; {
		case c.Time == 0:
		case latest[c.Dot.Origin.Member()].Dot.Origin == c.Dot.Origin:
			ranks[i] = 1
		default:
			ranks[i] = 2
		}
	}
	slices.SortFunc(places, func(i, j int) int {
		return cmp.Or(ranks[i]-ranks[j], cmp.Compare(counts[j].Time, counts[i].Time), i-j)
	})
	return places
}

func digest(counts causal.Counts) uint64 { return xxhash.Sum64(counts.Bare().Append(nil)) }

func (s summary) encode() string {
	b := codec.AppendFixed(nil, s.digest)
	for _, m := range slices.Sorted(maps.Keys(s.latest)) {
		b = codec.AppendInt(codec.AppendUint(b, m), s.latest[m])
	}
	if s.lasting != 0 {
		b = codec.AppendInt(codec.AppendUint(b, lastingID), int64(s.lasting))
	}
	return string(append(append(b, 0), s.paths...)) // no member has the ID 0
}

func parseSummary(encoded string) summary {
	r := codec.NewReader([]byte(encoded))
	s := summary{latest: map[causal.MemberID]int64{}, digest: r.Fixed()}
	for r.More() {
		member := causal.MemberID(r.Uint())
		if member == 0 {
			s.paths = r.Rest()
			break
		}
		s.latest[member] = r.Int()
	}
	s.lasting = uint64(s.latest[lastingID])
	return s
}

// expand returns all the counts that a context has seen. If it has a summary, and the record
// does not hold the rest just as they were, spent sums apart, it returns only those that are named, and false.
func (d *Document) expand(seen causal.Tally) (_ causal.Counts, whole bool) {
	if seen.Summary == "" {
		return seen.Counts, true
	}
	s := parseSummary(seen.Summary)
	rest := d.counts().Keep(func(c causal.Count) bool {
		latest, summed := s.latest[c.Dot.Origin.Member()]
		return summed && c.Time <= latest && seen.Counts.Find(c.Path, c.Dot.Origin).Dot.Counter == 0
	})
	if digest(rest) != s.digest {
		rest = rest.Keep(func(c causal.Count) bool { return !d.record.Offsets.Covers(c) })
		if digest(rest) != cmp.Or(s.lasting, s.digest) {
			return seen.Counts, false
		}
	}
	return seen.Counts.Join(rest.Bare()), true
}
