package engine_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/replica"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/envelope"
)

var absenceGoneMax = flag.Int("gone-max", 0, "the cap on gone in the tests of a long absence; zero is the product's")

const manyDepots = 600

// An absence is one replica that makes the edits of 600 depots, a second apart, to records like the brief's.
// It replaces writeAs, so its tests must not be parallel.
type absence struct {
	*Depot
	catalog records.Catalog
	random  *rand.Rand
	wall    time.Time
	writer  causal.Origin
	written int
	// overhead is the dictionary and the baseline, which would hide the records of so small a store.
	overhead int64
	// silent is how many of the depots make no more edits, and present says that no member is away.
	silent  int
	present bool
}

func newAbsence(t testing.TB, count int, present bool) *absence {
	a := &absence{
		catalog: records.Catalog{Seed: 1, Records: count, Values: records.Generated},
		random:  rand.New(rand.NewPCG(1, 1)), wall: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), present: true,
	}
	a.Depot = NewDepot(t, 1, func(o *replica.Options) {
		o.Round, o.Memory, o.LogLimit, o.GoneMax = time.Hour, 16<<20, 4<<20, *absenceGoneMax
		o.WallClock = func() time.Time { return a.wall }
	})
	a.Heads().KeepHistoryOf(nil) // a member of 600 keeps the hashes of three
	engine.WriteAs(t, func() causal.Origin { return a.writer })

	var sample [][]byte
	for bytes := 0; bytes < envelope.SampleBytes; bytes += len(sample[len(sample)-1]) {
		sample = append(sample, a.value(a.random.IntN(count)))
	}
	_, err := a.Dictionaries().Declare(a.Context(), envelope.NewCodec(nil).Improve(nil, sample, func() {}))
	Must(t, err)
	a.Dictionaries().Review()
	a.Compact()
	a.overhead = a.Store().Size()
	for i := range max(count, manyDepots) {
		a.editAs(i%manyDepots, i%count)
	}
	a.declareBaseline()
	a.overhead += int64(len(a.Baselines().Named().Edit().Value))
	a.present = present
	return a
}

func (a *absence) declareBaseline() {
	Must(a.T, a.Baselines().Declare(a.Context()))
	a.Stabilise()
	Must(a.T, a.Baselines().Load())
}

func (a *absence) value(record int) []byte {
	a.written++
	return a.catalog.AppendValue(nil, a.catalog.Key(record), records.NewID(a.random.IntN(manyDepots), a.written))
}

func (a *absence) key(record int) string { return a.catalog.Key(record).String() }

func (a *absence) editAs(depot, record int) {
	a.writer, a.wall = causal.NewOrigin(causal.MemberID(100+depot), uint64(depot+1)*0x9e3779b97f4a7c15), a.wall.Add(time.Second)
	a.Put(a.key(record), string(a.value(record)), a.MustGet(a.key(record)).Context)
	if a.present && a.written%100 == 0 {
		a.Stabilise()
	}
}

// edit makes so many edits for each record, at random, and then has each depot that is not silent tick.
func (a *absence) edit(each int) {
	for range each * a.catalog.Records {
		a.editAs(a.silent+a.random.IntN(manyDepots-a.silent), a.random.IntN(a.catalog.Records))
	}
	for depot := a.silent; depot < manyDepots; depot++ {
		a.editAs(depot, a.random.IntN(a.catalog.Records))
	}
	if a.present {
		a.Stabilise()
	}
	a.Compact()
}

func (a *absence) bytesARecord() float64 {
	return float64(a.Store().Size()-a.overhead) / float64(a.catalog.Records)
}

func (a *absence) meanContextBytes() (mean float64) {
	for i := range a.catalog.Records {
		mean += float64(len(a.MustGet(a.key(i)).Context.Append(nil))) / float64(a.catalog.Records)
	}
	return mean
}

func TestALongAbsenceCostsTheStoreLittle(t *testing.T) {
	const ratioMax = 1.6
	for _, size := range []struct{ records, edits int }{{4000, 30}, {600, 400}} {
		var bytes [2]float64
		for i, present := range []bool{true, false} {
			t.Run(fmt.Sprintf("%d edits a record, all present: %t", size.edits, present), func(t *testing.T) {
				a := newAbsence(t, size.records, present)
				a.edit(size.edits)
				bytes[i] = a.bytesARecord()
				t.Logf("a record takes %.1f bytes, and its context %.0f", bytes[i], a.meanContextBytes())
			})
		}
		if ratio := bytes[1] / bytes[0]; ratio > ratioMax {
			t.Errorf("after %d edits a record, an absence has made the store %.2f times its size", size.edits, ratio)
		}
	}
}

func TestAContextGrowsOnlyWithTheMembersThatAreSilent(t *testing.T) {
	for silent, bytesMax := range map[int]float64{1: 150, 12: 300, manyDepots / 2: 4000} {
		t.Run(fmt.Sprint(silent, " silent"), func(t *testing.T) {
			a := newAbsence(t, 1000, false)
			a.silent = silent
			a.edit(30)
			mean := a.meanContextBytes()
			if t.Logf("a context takes %.0f bytes", mean); mean > bytesMax {
				t.Errorf("want at most %.0f", bytesMax)
			}
		})
	}
}

// restartWeekly has each of 600 members write in a run of its own each week, and retire its last four.
func restartWeekly(d *Depot, weeks int) (first causal.Dot) {
	run := func(member, week int) causal.Origin {
		return causal.NewOrigin(causal.MemberID(100+member), uint64(1+week*manyDepots+member)*0x9e3779b97f4a7c15)
	}
	for week := range weeks {
		var batches [][]byte
		for member := range manyDepots {
			b := causal.Batch{First: causal.Dot{Origin: run(member, week), Counter: 1}, Time: int64(1 + week)}
			if week == weeks-1 { // these are in use, and have ticked
				b.Time = time.Now().Add(time.Hour).UnixMilli()
			}
			b.Edits = []causal.Edit{{Key: causal.TickKey, Versionless: true}}
			if week == 0 && member == 0 {
				b.Edits[0], first = causal.Edit{Key: Wagon, Value: []byte("from the first week")}, b.First
			} else if week > 0 && week%4 == 0 {
				ended := causal.Clock{run(member, week-1): 1, run(member, week-2): 1, run(member, week-3): 1, run(member, week-4): 1}
				var ends []causal.Dropped
				for _, last := range ended.Dots() {
					ends = append(ends, causal.Dropped{Dot: last, Stamp: int64(week)})
				}
				b.Edits[0] = causal.RetireEdit(ends, nil)
			}
			batches = append(batches, b.Append(nil))
		}
		d.MustDeliver(batches...)
		d.Stabilise()
		d.SweepRetiring()
	}
	return first
}

func TestAYearOfWeeklyRestartsStaysCheap(t *testing.T) {
	const weeks, retired = 53, 52 * manyDepots
	floors := func(o *replica.Options) { o.GoneMax = 1 }
	d, away := NewDepot(t, 1, Restful, floors), NewDepot(t, 2, Restful, floors)
	first := restartWeekly(d, weeks)
	Must(t, d.Baselines().Declare(d.Context()))
	d.Stabilise()
	Must(t, d.Baselines().Load())
	away.Transfer(d)
	if len(d.Clock()) > manyDepots+1 || d.Store().Retirements().Len() != retired || away.Whole().Digest() != d.Whole().Digest() {
		t.Fatalf("the clock has %d entries, and %d have retired", len(d.Clock()), d.Store().Retirements().Len())
	}

	for range 3 {
		d.Renew()
		d.Replace("later")
	}
	seen := d.MustGet(Wagon).Context
	away.Put(Wagon, "carried", seen)
	away.Want(Wagon, "carried")

	incoming, _ := away.Ask(d)
	ask, offer := incoming.Ask, incoming.Offer
	t.Logf("all the retirements take %d bytes on the wire, a context %d, and an ask %d",
		len(causal.AppendRetirements(nil, d.Origins().All())), len(seen.Append(nil)), len(ask.Clock.Append(nil)))
	if len(ask.Clock) > manyDepots+2 || len(offer.Retirements) > 0 || offer.Full {
		t.Errorf("the ask has %d entries, and the offer %d retirements", len(ask.Clock), len(offer.Retirements))
	}
	if seen.Horizon.Floor == 0 || seen.Seen.Has(first) || len(seen.Seen) > 4 {
		t.Errorf("a context has the floor %d, and %d ranges", seen.Horizon.Floor, len(seen.Seen))
	}
}

// BenchmarkInALongAbsence times what a context's horizon adds to reads, pages, watches and writes.
func BenchmarkInALongAbsence(b *testing.B) {
	for _, state := range []struct {
		name    string
		present bool
		silent  int
	}{{"all present", true, 0}, {"12 away", false, 12}, {"300 away", false, manyDepots / 2}} {
		b.Run(state.name, func(b *testing.B) {
			a := newAbsence(b, 4000, state.present)
			a.silent = state.silent
			a.edit(30)
			anyKey := func() int { return a.random.IntN(a.catalog.Records) }
			edit := func() { a.editAs(a.silent+a.random.IntN(manyDepots-a.silent), anyKey()) }
			b.Run("read", func(b *testing.B) {
				for b.Loop() {
					a.MustGet(a.key(anyKey()))
				}
			})
			for _, none := range []bool{false, true} {
				b.Run(fmt.Sprint("page of 100, no contexts: ", none), func(b *testing.B) {
					for b.Loop() {
						_, _, err := a.Scan(a.Context(), kv.Query{After: a.key(a.random.IntN(a.catalog.Records - 100)), Limit: 100, NoContexts: none})
						Must(b, err)
					}
				})
			}
			b.Run("read and write", func(b *testing.B) {
				for b.Loop() {
					edit()
				}
			})
			for _, none := range []bool{false, true} {
				b.Run(fmt.Sprint("read, write and its event, no contexts: ", none), func(b *testing.B) {
					watcher, _, err := a.Watch(a.Context(), "", engine.Session{})
					Must(b, err)
					for watcher.NoContexts = none; b.Loop(); {
						edit()
						_, err := watcher.Next(a.Context())
						Must(b, err)
					}
				})
			}
		})
	}
}
