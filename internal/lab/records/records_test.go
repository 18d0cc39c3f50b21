package records

import (
	"bytes"
	"encoding/json"
	"math"
	"strings"
	"testing"
)

func TestValuesAreAbout250BytesOfJSONThatDoesNotShrinkTooWell(t *testing.T) {
	c := Catalog{Seed: 1, Records: 40_000_000}
	if value := c.AppendValue(nil, c.Key(7), NewID(3, 9)); !json.Valid(value) {
		t.Errorf("not JSON: %s", value)
	}
	for _, sorted := range []bool{true, false} {
		plain, compressed := c.Sizes(sorted)
		t.Logf("sorted=%v: %.0f bytes, %.0f compressed", sorted, plain, compressed)
		if value := plain - float64(len(c.Key(0).String())); value < 240 || value > 260 {
			t.Errorf("values average %.0f bytes, want about 250", value)
		}
		if ratio := plain / compressed; ratio > 3.8 {
			t.Errorf("zstd shrinks records %.2f:1, want at most 3.8:1", ratio)
		}
	}
}

func TestAValueProvesItsWriteItsKeyAndItsSeed(t *testing.T) {
	c := Catalog{Seed: 1, Records: 100}
	for _, id := range []ID{NewID(Founder, 5), NewID(599, 1<<30)} {
		value := c.AppendValue(nil, c.Key(5), id)
		if got, err := c.Identify(c.Key(5), value); got != id || err != nil {
			t.Errorf("identified %s as %s, %v", id, got, err)
		}
		if _, err := c.Identify(c.Key(6), value); err == nil {
			t.Error("accepted under another key")
		}
		if _, err := (Catalog{Seed: 2, Records: 100}).Identify(c.Key(5), value); err == nil {
			t.Error("accepted from another run")
		}
		for i := range value {
			damaged := bytes.Clone(value)
			damaged[i] ^= 1
			if _, err := c.Identify(c.Key(5), damaged); err == nil {
				t.Errorf("accepted with byte %d changed", i)
			}
		}
	}
}

func TestKeysRiseAndNewKeysAreNew(t *testing.T) {
	c := Catalog{Records: 4321}
	taken, last := map[Key]bool{}, ""
	for i := range c.Records {
		key := c.Key(i)
		if parsed, err := ParseKey(key.String()); parsed != key || err != nil || key.String() <= last {
			t.Fatalf("key %d is %s after %s, and parses as %s, %v", i, key, last, parsed, err)
		}
		taken[key], last = true, key.String()
	}
	for i := range c.Records {
		if key := c.NewKey(i, uint64(i)*7); taken[key] {
			t.Fatalf("new key %s is in the catalog", key)
		}
	}
}

func TestASampleHoldsItsShareOfRecordsAndOfHotOnes(t *testing.T) {
	c := Catalog{Records: 40_000_000}
	for sample := range Sample(MaxSampleDigits + 1) {
		const step = 397
		var all, hot float64
		for i := 0; i < c.Records; i += step {
			key := c.Key(i)
			if sample.Holds(key) != strings.HasPrefix(key.String(), sample.Prefix()) {
				t.Fatalf("%s and the prefix %s disagree", key, sample.Prefix())
			}
			if sample.Holds(key) {
				all += float64(step) / float64(c.Records)
			}
		}
		for h := range uint64(HotRecords) {
			if sample.Holds(c.Key(c.Hot(h))) {
				hot += 1.0 / HotRecords
			}
		}
		if want := sample.Share(); math.Abs(all/want-1) > 0.03 || math.Abs(hot/want-1) > 0.03 {
			t.Errorf("%s holds %.5f of records and %.5f of hot ones, want %.5f", sample.Prefix(), all, hot, want)
		}
	}
}

func BenchmarkAppendValue(b *testing.B) {
	c, value := Catalog{Records: 40_000_000}, []byte(nil)
	for i := 0; b.Loop(); i++ {
		value = c.AppendValue(value[:0], c.Key(i%c.Records), NewID(Founder, i))
	}
}
