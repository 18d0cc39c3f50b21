package store_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"
	"unsafe"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/prefetch"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
)

const (
	fleetOrigins, fleetRate = 600, 25_000
	// fleetValues are encoded beforehand, since that would take longer than storing them.
	fleetValues    = 1 << 13
	documentFields = 10
)

// A fleet makes the merge operands of the lab's standard workload, less its deletes, and knows what each record must hold.
type fleet struct {
	catalog         records.Catalog
	fields          int      // of a record; a value is one
	writers         []serial // of each field of each record
	seeded, next    serial
	origins         []causal.Origin
	authors         [][]byte
	values, patches [][]byte
	random          *rand.Rand
	change          causal.Change
	key             []byte
	picked          []int
}

// A serial numbers an edit among all the fleet's. All else about the edit follows from it.
type serial uint32

func (n serial) hash() int { return int(uint64(n) * 0x9e3779b97f4a7c15 >> 33) }

func newFleet(count int, documents bool) *fleet {
	f := &fleet{catalog: records.Catalog{Seed: 1, Records: count}, fields: 1, random: rand.New(rand.NewPCG(1, 1))}
	if documents {
		f.fields = documentFields
	}
	f.writers = make([]serial, count*f.fields)
	for m := range fleetOrigins {
		f.origins = append(f.origins, causal.NewOrigin(causal.MemberID(m+1), f.random.Uint64()))
		f.authors = append(f.authors, fmt.Appendf(nil, "crew-%03d", m))
	}
	var plain [][]byte
	for i := range 2 * fleetValues {
		plain = append(plain, f.catalog.AppendValue(nil, records.Key(i), records.NewID(i%fleetOrigins, i*1000)))
	}
	codec := envelope.NewCodec(nil)
	dictionary := codec.Improve(nil, plain[fleetValues:][:fleetValues/2], func() {})
	for i := range fleetValues {
		f.values = append(f.values, codec.Append(nil, plain[i], dictionary))
		f.patches = append(f.patches, codec.Append(nil, f.catalog.Patch(records.Key(i), records.NewID(i%fleetOrigins, i*1000)), dictionary))
		f.values[i], f.patches[i] = slices.Clone(f.values[i]), slices.Clone(f.patches[i])
	}
	return f
}

func (f *fleet) memory() int { return len(f.writers) * int(unsafe.Sizeof(f.next)) }

func (f *fleet) version(n serial) causal.Version {
	const began = 1_798_761_600_000 // 2027, in Unix milliseconds
	o, values := n%fleetOrigins, f.values
	if f.fields > 1 && n >= f.seeded {
		values = f.patches
	}
	// Time passes as if there were 40 million records, so that the differences between stamps take as many bytes.
	millis := int64(n) * 40_000_000 / int64(f.catalog.Records) * 1000 / fleetRate
	return causal.Version{
		Dot:  causal.Dot{Origin: f.origins[o], Counter: 100_000 + uint64(n/fleetOrigins)},
		Time: began + millis, Author: f.authors[o], Value: values[n.hash()%fleetValues],
	}
}

// seed gives every record a version, a full Gone and a floor, as in a long absence.
func (f *fleet) seed(t *testing.T, s *store.Store, dir string) {
	const rounds, tables = store.GoneStoredMax + 2, 128
	count, paths := f.catalog.Records, []string{}
	f.seeded = serial(rounds * count)
	f.next = f.seeded
	for part := range tables {
		paths = append(paths, fmt.Sprint(dir, "/", part, ".sst"))
		table, err := s.NewTable(paths[part])
		check(t, err)
		for i := part * count / tables; i < (part+1)*count/tables; i++ {
			var c causal.Change
			var last serial
			for round := range rounds {
				last = serial(round*count + f.random.IntN(count))
				if v := f.version(last); round == rounds-1 {
					c.Adds = append(c.Adds, v)
				} else if !*steadyPresent {
					c = c.Then(causal.Change{Header: causal.Header{Gone: []causal.Dropped{{Dot: v.Dot, Stamp: v.Time}}}})
				}
			}
			for field := range f.fields {
				f.writers[i*f.fields+field] = last
			}
			c.CapGone(store.GoneStoredMax)
			check(t, table.Change(f.catalog.Key(i).String(), c))
		}
		check(t, table.Close())
	}
	check(t, s.Ingest(t.Context(), paths, dir+"/progress", store.Progress{}))
	for _, path := range paths {
		check(t, os.Remove(path))
	}
}

// edit makes so many edits. One in eleven is of a hot record. Each key and change lasts until apply returns.
func (f *fleet) edit(edits int, apply func(key string, c *causal.Change)) {
	f.picked = f.picked[:0]
	for range edits {
		i := f.random.IntN(f.catalog.Records)
		if hot := max(1, f.catalog.Records/40_000); f.random.IntN(11) == 0 {
			i = f.random.IntN(hot) * (f.catalog.Records / hot)
		}
		f.picked = append(f.picked, i)
		prefetch.Of(&f.writers[i*f.fields])
	}
	for _, i := range f.picked {
		f.write(f.writers[i*f.fields:][:f.fields])
		f.key = f.catalog.Key(i).Append(f.key[:0])
		apply(unsafe.String(&f.key[0], len(f.key)), &f.change)
	}
}

// write sets f.change to the next edit of a record. A patch sets the first field and one or two others, and one in ten increments.
func (f *fleet) write(writers []serial) {
	c, n := &f.change, f.next
	f.next++
	c.Adds, c.Removes, c.Cuts, c.Gone, c.Sums = append(c.Adds[:0], f.version(n)), c.Removes[:0], c.Cuts[:0], c.Gone[:0], c.Sums[:0]
	replaced := append(make([]serial, 0, 3), writers[0])
	if writers[0] = n; len(writers) > 1 {
		for range 1 + f.random.IntN(2) {
			field := 1 + f.random.IntN(len(writers)-1)
			if old := writers[field]; old != n && !slices.Contains(replaced, old) {
				replaced = append(replaced, old)
			}
			writers[field] = n
		}
		slices.SortFunc(replaced, func(a, b serial) int { return int(a%fleetOrigins)<<32 + int(a) - int(b%fleetOrigins)<<32 - int(b) })
		if v := &c.Adds[0]; f.random.IntN(10) == 0 {
			c.Sums = append(c.Sums, causal.Count{Path: "/uses", Dot: v.Dot, Amount: causal.Amount{Low: 1}, Time: v.Time, Author: string(v.Author)})
		}
	}
	for _, old := range replaced {
		v := f.version(old)
		if slices.Contains(writers, old) {
			c.Cuts = append(c.Cuts, causal.VersionCut{Dot: v.Dot, Cut: "\x06"})
			continue
		} else if last := len(c.Gone) - 1; last >= 0 && c.Gone[last].Dot.Origin == v.Dot.Origin {
			c.Gone = c.Gone[:last]
		}
		c.Removes, c.Gone = append(c.Removes, v.Dot), append(c.Gone, causal.Dropped{Dot: v.Dot, Stamp: v.Time})
	}
}

// want fails the test unless a record has just the versions that wrote its fields.
func (f *fleet) want(t *testing.T, i int, got []causal.Version) {
	writers := slices.Compact(slices.Sorted(slices.Values(f.writers[i*f.fields:][:f.fields])))
	lacked := func(n serial) bool {
		want := f.version(n)
		return !slices.ContainsFunc(got, func(v causal.Version) bool {
			return v.Dot == want.Dot && v.Time == want.Time && bytes.Equal(v.Author, want.Author) && bytes.Equal(v.Value, want.Value)
		})
	}
	if len(got) != len(writers) || slices.ContainsFunc(writers, lacked) {
		t.Fatalf("record %d has %v, want the edits %d", i, got, writers)
	}
}

// timeReads returns what reading some records takes, and then reads them again to check them.
func (f *fleet) timeReads(t *testing.T, s *store.Store, random *rand.Rand, reads int) time.Duration {
	return f.timeThenCheck(random, reads, f.catalog.Records, func(i int, checked bool) {
		r, err := s.Get(f.catalog.Key(i).String())
		if check(t, err); checked {
			f.want(t, i, r.Versions)
		}
	})
}

// timePages is timeReads for pages of so many records.
func (f *fleet) timePages(t *testing.T, s *store.Store, random *rand.Rand, pages, each int) time.Duration {
	return f.timeThenCheck(random, pages, f.catalog.Records-each, func(first int, checked bool) {
		w := s.Records(f.catalog.Key(first).String())
		for i := first; i < first+each; i++ {
			r, _ := w.Peek().Narrow()
			if checked {
				f.want(t, i, r.Versions)
			}
			w.Next()
		}
		check(t, w.Close())
	})
}

func (f *fleet) timeThenCheck(random *rand.Rand, count, below int, read func(i int, checked bool)) time.Duration {
	picked := make([]int, count)
	for n := range picked {
		picked[n] = random.IntN(below)
	}
	took := cpuTime(func() {
		for _, i := range picked {
			read(i, false)
		}
	})
	for _, i := range picked {
		read(i, true)
	}
	return took
}
