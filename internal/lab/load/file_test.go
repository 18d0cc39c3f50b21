package load

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/lab/records"
)

// typicalResult is what an average one of 600 depots records in the standard run.
func typicalResult() *Result {
	const members, seconds, sampled, own = 600, 270, 24, 42
	random, serials := rand.New(rand.NewPCG(1, 2)), make([]int, members)
	r := &Result{Name: "d017", Read: NewHistogram().Export(), Save: NewHistogram().Export()}
	var at time.Duration
	for range seconds * sampled {
		at += time.Duration(random.ExpFloat64()*1000/sampled) * time.Millisecond
		s, writer := Sighting{At: at}, random.IntN(members)
		if serials[writer] += int(random.ExpFloat64() * 1024); random.IntN(20) == 0 {
			s.Key = records.Key(random.IntN(10_000_000))
		} else {
			s.Values = []records.ID{records.NewID(writer, serials[writer])}
		}
		r.Sightings = append(r.Sightings, s)
	}
	for range seconds * own {
		r.Ledger.Fates = append(r.Ledger.Fates, Acknowledged|Present*Fate(min(1, random.IntN(5))))
		if random.IntN(4) == 0 {
			r.Ledger.Replaced = append(r.Ledger.Replaced, records.NewID(random.IntN(members), random.IntN(seconds*own)))
		}
	}
	r.Ledger.Replaced = slices.Compact(slices.Sorted(slices.Values(r.Ledger.Replaced)))
	for i := range seconds + 100 {
		r.Readings = append(r.Readings, Reading{At: time.Duration(i) * time.Second, Edits: random.Int64N(1 << 26), Cost: Cost{
			random.Int64N(1000), random.Int64N(50_000), random.Int64N(3e6), random.Int64N(3e6), random.Int64N(30_000), random.Int64N(100),
			random.Int64N(2), random.Int64N(200), random.Int64N(4000), random.Int64N(1000), random.Int64N(50),
			random.Int64N(1000), random.Int64N(50),
		}})
		r.Saved = append(r.Saved, random.Int64N(2*own))
	}
	r.Placement = &Placement{Pauses: []Timing{{-time.Second, 9 * time.Millisecond},
		{time.Minute, 80 * time.Millisecond}}}
	return r
}

func TestAResultSurvivesItsFileAndIsSmall(t *testing.T) {
	path, want := filepath.Join(t.TempDir(), "a"+FileSuffix), typicalResult()
	if err := want.WriteFile(path); err != nil {
		t.Fatal(err)
	}
	got, err := ReadFile(path)
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("the result changed in its file: %v", err)
	}
	encoded, _ := os.ReadFile(path)
	if len(encoded) > 50_000 {
		t.Errorf("the file has %d bytes, want at most 50,000", len(encoded))
	}
	t.Log(len(encoded), "bytes")
	os.WriteFile(path, encoded[:len(encoded)/2], 0o644)
	if _, err := ReadFile(path); err == nil {
		t.Error("half a file was read")
	}
}
