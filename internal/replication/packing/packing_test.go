package packing

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/storage/wal"
)

// A writer makes the batches of some origins, each of which follows its origin's last.
type writer struct {
	random *rand.Rand
	last   []causal.Batch
	keys   string // a format
}

func newWriter(origins int) *writer {
	w := &writer{random: rand.New(rand.NewPCG(1, 2)), last: make([]causal.Batch, origins), keys: "wagon/%08d"}
	for i := range w.last {
		origin := causal.NewOrigin(causal.MemberID(1+i%1000), uint64(i))
		w.last[i] = causal.Batch{First: causal.Dot{Origin: origin}, Hash: causal.FirstLink(origin), Author: []byte("crew")}
	}
	return w
}

func (w *writer) next(valueBytes int) packed.Batch {
	b := &w.last[w.random.IntN(len(w.last))]
	b.First.Counter, b.Follows, b.Time = b.First.Counter+1, b.Hash, 1<<40+int64(b.First.Counter)
	b.Edits = []causal.Edit{{Key: fmt.Sprintf(w.keys, w.random.IntN(1e8)), Value: make([]byte, valueBytes)}}
	b.Seal()
	return packed.Batch{Plain: b.Append(nil)}
}

func (w *writer) some(n int) (batches []packed.Batch) {
	for range n {
		batches = append(batches, w.next(20))
	}
	return batches
}

// entryOf returns a batch as a log has it.
func entryOf(b packed.Batch) *wal.Entry {
	parsed, _ := causal.ParseBatch(b.Plain)
	e := &wal.Entry{First: parsed.First, Edits: len(parsed.Edits), Batch: b.Plain, Hash: b.Hash}
	if b.Bytes != nil {
		e.Packed, e.Book, e.Follows = b.Bytes, b.Book, parsed.Follows
	}
	return e
}

type testLink struct {
	*Encoder
	*Decoder
	bytes int
}

func newLink(from, to *Codebooks) *testLink {
	return &testLink{Encoder: NewEncoder(from), Decoder: NewDecoder(to)}
}

// carry sends batches, and fails unless they all come back in both their forms.
func (l *testLink) carry(t rapid.TB, sent []packed.Batch) (got []packed.Batch) {
	t.Helper()
	var frame []byte
	for i, b := range sent {
		if frame = l.Append(frame, entryOf(b)); l.Lending() || i == len(sent)-1 {
			whole := slices.Concat(l.Pieces(frame)...)
			batches, err := l.Batches(whole)
			if err != nil {
				t.Fatal(err)
			}
			got, frame, l.bytes = append(got, batches...), nil, l.bytes+len(whole)
		}
	}
	if !slices.EqualFunc(sent, got, func(a, b packed.Batch) bool { return bytes.Equal(a.Plain, b.Plain) }) {
		t.Fatalf("%d batches came back changed, as %d", len(sent), len(got))
	}
	for _, b := range got {
		if parsed, _ := causal.ParseBatch(b.Plain); b.Bytes != nil {
			plain, _ := b.Book.Unpack(nil, b.Bytes, parsed.Follows)
			if !bytes.Equal(plain, b.Plain) || b.Hash != causal.HashOf(plain) {
				t.Fatalf("the forms of %s differ", parsed.First)
			}
		}
	}
	return got
}

func TestBatchesCrossARelayUnchangedWhateverCodebooksItsEndsHave(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		members := []*Codebooks{NewCodebooks(), NewCodebooks(), NewCodebooks()}
		in, out := newLink(members[0], members[1]), newLink(members[1], members[2])
		w, now := newWriter(rapid.SampledFrom([]int{1, 7}).Draw(t, "origins")), time.Unix(1e9, 0)
		var log []packed.Batch
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				log = append(log, in.carry(t, w.some(rapid.IntRange(1, 100).Draw(t, "batches")))...)
			},
			"write much": func(t *rapid.T) { log = append(log, in.carry(t, []packed.Batch{w.next(plainBytesMin)})...) },
			"skip":       func(*rapid.T) { w.next(1) },
			"new keys":   func(t *rapid.T) { w.keys = rapid.StringMatching(`[g-z]{20}/%08d`).Draw(t, "keys") },
			"review": func(t *rapid.T) {
				now = now.Add(rapid.SampledFrom([]time.Duration{time.Second, renewEvery}).Draw(t, "later"))
				rapid.SampledFrom(members).Draw(t, "member").Review(now, 1, 1)
			},
			"relay": func(t *rapid.T) {
				from := rapid.IntRange(0, len(log)).Draw(t, "from")
				out.carry(t, log[from:min(len(log), from+100)])
			},
			"call again": func(*rapid.T) { out = newLink(members[1], members[2]) },
		})
	})
}

func TestBothEndsForgetOriginsTogether(t *testing.T) {
	l := newLink(NewCodebooks(), NewCodebooks())
	if l.carry(t, newWriter(2*originsMax).some(5*originsMax)); l.Decoder.origins > originsMax {
		t.Errorf("it remembers %d", l.Decoder.origins)
	}
}

// Each member of a ring writes, and relays the edits of the one before.
func TestMembersComeToShareOneCodebookAndThenRelaysCopy(t *testing.T) {
	const size = 8
	var members [size]*Codebooks
	var links [size]*testLink
	for i := range members {
		members[i] = NewCodebooks()
	}
	for i := range links {
		links[i] = newLink(members[i], members[(i+1)%size])
	}
	w, now := newWriter(40), time.Unix(1e9, 0)
	round := func() (copied bool) {
		copied, now = true, now.Add(time.Second)
		for i := range links {
			came := links[i].carry(t, w.some(100))
			went := links[(i+1)%size].carry(t, came)
			copied = copied && slices.EqualFunc(came, went, func(a, b packed.Batch) bool {
				return a.Book == members[(i+1)%size].current.Load().Codebook && bytes.Equal(a.Bytes, b.Bytes)
			})
		}
		for _, m := range members {
			m.Review(now, 1, 1) // so all revise at once
		}
		return copied
	}
	settle := func() *edition {
		for range 3 * size {
			round()
		}
		for _, m := range members {
			if got := m.current.Load(); got.Empty() || got.ID() != members[0].current.Load().ID() || !round() {
				t.Fatalf("one has edition %x, and another %x", got.number, members[0].current.Load().number)
			}
		}
		return members[0].current.Load()
	}
	first := settle()
	w.keys = "bogie/%08d"
	if extended := settle(); !extended.follows(*first) || !bytes.Contains(extended.Append(nil), []byte("bogie")) {
		t.Error("no codebook lists the new keys")
	}
	for range 2 {
		now = now.Add(renewEvery)
		first = settle()
	}
	if bytes.Contains(first.Append(nil), []byte("wagon")) {
		t.Error("the codebook still lists keys that nobody writes")
	}
}

func TestCodebooksTakeAtMostAThirdOfALinkHoweverManyThereAre(t *testing.T) {
	books, w, now, bookBytes := NewCodebooks(), newWriter(200), time.Unix(1e9, 0), 0
	l := newLink(books, NewCodebooks())
	for n := range 40 {
		for _, b := range w.some(1000) {
			books.pack(b.Plain)
		}
		now = now.Add(renewEvery)
		books.Review(now, 1, 1)
		if l.carry(t, w.some(2*n)); l.offered == books.current.Load() {
			bookBytes += l.offered.Size()
		}
	}
	if bookBytes == 0 || bookBytes > l.bytes/3 {
		t.Errorf("they took %d bytes of %d", bookBytes, l.bytes)
	}
}

func TestABulkLoadIsPackedOnceForAllLinksAndItsKeysAreListedAtOnce(t *testing.T) {
	b, books := causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(1, 1), Counter: 1}}, NewCodebooks()
	for i := range 1000 {
		b.Edits = append(b.Edits, causal.Edit{Key: fmt.Sprintf("wagon/%06d/brakes", i)})
	}
	plain := b.Append(nil)
	l := newLink(books, NewCodebooks())
	if l.carry(t, []packed.Batch{{Plain: plain}}); l.bytes > len(plain)/3 {
		t.Errorf("%d bytes took %d", len(plain), l.bytes)
	}
	if first, second := books.pack(plain), books.pack(plain); &first.Bytes[0] != &second.Bytes[0] {
		t.Error("it was packed twice")
	}
}

func FuzzDecoder(f *testing.F) {
	books, w := NewCodebooks(), newWriter(3)
	for range 3 {
		var frame []byte
		e := NewEncoder(books)
		for _, b := range w.some(40) {
			frame = e.Append(frame, entryOf(b))
		}
		f.Add(frame, []byte{1<<itemBits | itemSlot})
		books.Review(time.Now(), 1, 0)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		books := NewCodebooks()
		d, relay := NewDecoder(books), newLink(books, NewCodebooks())
		for _, frame := range [][]byte{first, second} {
			batches, err := d.Batches(frame)
			if err != nil {
				return
			}
			books.Review(time.Now(), 1, 0)
			relay.carry(t, slices.DeleteFunc(batches, func(b packed.Batch) bool {
				_, err := causal.ParseBatch(b.Plain) // as a replica does before it logs one
				return err != nil
			}))
		}
	})
}
