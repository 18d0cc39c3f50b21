package seed

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/lab/records"
)

const (
	// An aged document has had agedPatches, from agedOrigins that have since retired, in the last agedMillis.
	// After so many, nine fields in ten have been replaced, and more patches hardly make a document larger.
	agedPatches = 15
	agedOrigins = 600
	agedMillis  = int64(7 * time.Hour / time.Millisecond)
	// scatter is a prime above any number of patches, so that multiplying by it shuffles their numbers.
	scatter = 68_719_476_767
)

// An ageing gives a share of a catalog's documents the patches that depots would have made, less the increments.
// The last patch of each is the Founder's, so the load's checks hold as they do for a new document.
type ageing struct {
	records.Catalog
	share float64
}

func (a ageing) origin(n int) causal.Origin { return causal.NewOrigin(1, a.Seed+100+uint64(n)) }

func (a ageing) counters() uint64 { return uint64(a.Records) * agedPatches }

// retirements returns those of the origins of the patches.
func (a ageing) retirements() (list []causal.Retirement) {
	if a.share == 0 {
		return nil
	}
	r := causal.Retirement{By: causal.Dot{Origin: causal.NewOrigin(1, a.Seed+4), Counter: 1}}
	for n := range agedOrigins {
		r.Ends = append(r.Ends, causal.Dropped{Dot: causal.Dot{Origin: a.origin(n), Counter: a.counters()},
			Stamp: writtenAt})
	}
	slices.SortFunc(r.Ends, func(x, y causal.Dropped) int { return x.Dot.Compare(y.Dot) })
	return append(list, r)
}

// versions returns those that are left of a record after its patches, given its first. encode makes an envelope.
func (a ageing) versions(record int, first causal.Version, encode func([]byte) []byte) []causal.Version {
	random := rand.New(rand.NewPCG(a.Seed+5, uint64(record)*scatter))
	if random.Float64() >= a.share {
		return []causal.Version{first}
	}
	var versions []causal.Version
	var replaced [fieldCount]bool
	for n := range agedPatches { // from the last, backwards
		id := records.NewID(records.Founder, record)
		if n > 0 {
			id = records.NewID(random.IntN(agedOrigins), random.IntN(1e6))
		}
		patch := a.Patch(a.Key(record), id)
		if sets, _, increments := bytes.Cut(patch, []byte(`,"`+records.Counter+`"`)); increments {
			patch = append(sets, '}')
		}
		var dead []bool
		for name := range document.Members(patch) {
			field := slices.Index(fieldNames, name)
			dead, replaced[field] = append(dead, replaced[field]), true
		}
		if slices.Contains(dead, false) {
			v := a.version(random.IntN(agedOrigins), uint64(record)*agedPatches+uint64(n))
			v.Value, v.Cut = encode(patch), causal.CutParts(len(dead), func(part int) bool { return dead[part] })
			versions = append(versions, v)
		}
	}
	if slices.Contains(replaced[:], false) {
		first.Cut = causal.CutParts(fieldCount, func(part int) bool { return replaced[part] })
		versions = append(versions, first)
	}
	slices.SortFunc(versions, func(x, y causal.Version) int { return x.Dot.Compare(y.Dot) })
	return versions
}

// version returns an origin's dot and stamp for a patch. They are scattered, or the store would compress them too well.
func (a ageing) version(origin int, patch uint64) causal.Version {
	high, low := bits.Mul64(patch, scatter)
	counter := 1 + bits.Rem64(high, low, a.counters())
	return causal.Version{
		Dot:  causal.Dot{Origin: a.origin(origin), Counter: counter},
		Time: writtenAt - agedMillis + int64(counter)*agedMillis/int64(a.counters()),
	}
}
