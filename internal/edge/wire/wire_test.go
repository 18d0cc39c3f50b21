package wire_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/wire"
)

var (
	york     = causal.NewOrigin(7, 0xabcdef0123)
	stream   = wire.NewStream("quarry", 5)
	remade   = causal.Byline{Name: "j.patel", Edge: "quarry", Label: dot(stream, 3), Remade: true, SavedAt: 650}
	ancestry = causal.Ancestry{Known: causal.Ancestors{causal.UpTo(dot(stream, 2)), causal.Only(dot(york, 4))}}
	patel    = causal.Byline{Name: "j.patel", Edge: "quarry", Label: dot(stream, 3), SavedAt: 1_800_000_000_000}
)

func dot(o causal.Origin, n uint64) causal.Dot { return causal.Dot{Origin: o, Counter: n} }

func same(t *testing.T, got, want any) {
	t.Helper()
	if g, w := fmt.Sprintf("%+v", got), fmt.Sprintf("%+v", want); g != w {
		t.Errorf("got\n%s\nwant\n%s", g, w)
	}
}

func unlimited(int) error { return nil }

func TestAnAnswerIsReadAsItWasWritten(t *testing.T) {
	hello := wire.Hello{Parent: 7, Edge: "quarry", StreamTag: 9, Disk: 12, Members: map[causal.MemberID]string{7: "york"}}
	changes := wire.Changes{
		{Key: "wagon/1", Whole: true, Change: causal.Change{Adds: []causal.Version{{Dot: dot(york, 1), Time: 900, Author: []byte("a"), Value: []byte("x")}}}},
		{Key: "wagon/2", Change: causal.Change{
			Adds:    []causal.Version{{Dot: dot(york, 9), Time: 800, Author: remade.EncodeWith(ancestry), Value: []byte(`{"a":1,"b":2}`), Cut: "\x01"}},
			Removes: []causal.Dot{dot(york, 2)},
			Cuts:    []causal.VersionCut{{Dot: dot(york, 3), Cut: "\x02"}},
			Header: causal.Header{
				Sums:    causal.Counts{{Path: "/n", Dot: patel.Label, Amount: causal.Amount{Low: -4, Wraps: 1}, Time: 700, Author: string(patel.Encode())}},
				Offsets: causal.Counts{{Path: "/n", Dot: dot(york, 4), Amount: causal.Amount{Low: 2}}},
				Bans: causal.Bans{{Scope: causal.Everything, Selection: causal.Selection{
					Dots: causal.DotSet{causal.UpTo(dot(york+1, 5))}, Until: []causal.Deadline{{Origin: york, Stamp: 6}},
					Firsts: []causal.First{{Label: dot(stream, 2), Dot: dot(york, 5)}},
				}}},
			},
		}},
	}
	commit := wire.Commit{Install: true, Position: []byte("p"), Clock: causal.Clock{york: 9, york + 2: 1}, Receipts: causal.Clock{stream: 3}, LagMS: 5}
	commit.ReceiptDots = map[causal.Origin]causal.Dot{stream: dot(york, 10)}
	commit.Hashes = map[causal.Origin]uint64{stream: 77}
	var answer bytes.Buffer
	w := wire.NewWriter(&answer)
	w.SavedAt = true
	w.Hello(hello)
	w.Change(&changes[0])
	w.Change(&changes[1])
	w.Commit(commit)
	w.Stale(wire.Stale{5})
	w.Stable(wire.Stable{stream: 2})
	w.Flush()
	r, err := wire.NewReader(&answer)
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []wire.Frame{hello, changes, commit, wire.Stale{5}, wire.Stable{stream: 2}} {
		got, err := r.Next()
		if same(t, got, want); err != nil {
			t.Fatal(err)
		}
	}
}

var (
	pull = wire.Pull{Prefixes: wire.Prefixes{"a", "b"}, Clock: causal.Clock{york: 4}, Streams: []causal.Origin{stream}, Hashes: []uint64{1, 1 << 63}}
	push = wire.Push{Stream: stream, Home: 7, Clock: causal.Clock{york: 4}, First: 3, Oldest: true, Hashes: []uint64{5, 7}, Times: []int64{-9}, Ops: []wire.Op{{
		Author: "j.patel", After: []causal.Dot{dot(stream+1, 1)},
		Writes: []wire.Write{{Key: "\x01a", Value: []byte(`{"n":1}`), Replaces: []causal.Dot{dot(york, 2)}, Offsets: causal.Counts{{Path: "/n", Dot: dot(york, 3)}}}, {
			Key: "b", Delete: true, Ancestry: causal.Ancestry{Known: ancestry.Known, Hearsay: ancestry.Known[:1]},
			Cited: []wire.Citation{{Origin: york, Common: 1, Proof: []byte{0, 2}}},
		}},
	}}}
)

var guess = wire.Pull{Prefixes: pull.Prefixes, Clock: pull.Clock, Guess: &wire.Guess{Since: pull.Clock, Held: 7, Wanted: []uint64{3, 1}}}

func TestRequestsAreReadAsTheyWereWrittenAndOnlyWhole(t *testing.T) {
	inflated, _ := wire.Inflate(bytes.NewReader(wire.Deflate(pull.Encode())), unlimited)
	gotPull, _ := wire.ParsePull(inflated)
	same(t, gotPull, pull)
	gotPull, _ = wire.ParsePull(guess.Encode())
	same(t, gotPull.Guess, guess.Guess)
	if _, err := wire.ParsePull(wire.Pull{Guess: &wire.Guess{Held: wire.HashesMax + 1}}.Encode()); !errors.Is(err, wire.ErrTooLarge) {
		t.Errorf("a guess at too many records: %v", err)
	}
	gotPush, _ := wire.ParsePush(push.Encode())
	same(t, gotPush, push)
	for n := range push.Encode() {
		if _, err := wire.ParsePush(push.Encode()[:n]); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("the first %d bytes of a push: %v", n, err)
		}
	}
	if _, err := wire.Inflate(bytes.NewReader(wire.Deflate(make([]byte, wire.RequestBytesMax+1))), unlimited); !errors.Is(err, wire.ErrTooLarge) {
		t.Errorf("a request that inflates past the limit: %v", err)
	}
}

// A home does not wait for a replaced label that it takes for a member's dot.
func TestNoStreamPassesForAMembersOrigin(t *testing.T) {
	for i := range 100_000 {
		if name := fmt.Sprint("van-", i); wire.NewStream(name, 1).Member() <= 10_000 {
			t.Fatalf("the streams of %s have the ID of member %d", name, wire.StreamTag(name))
		}
	}
}

func FuzzRequests(f *testing.F) {
	f.Add(pull.Encode())
	f.Add(guess.Encode())
	f.Add(push.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := wire.ParsePull(data); err == nil {
			again, _ := wire.ParsePull(p.Encode())
			same(t, again.Guess, p.Guess)
			again.Guess = p.Guess
			same(t, again, p)
		}
		if p, err := wire.ParsePush(data); err == nil {
			again, _ := wire.ParsePush(p.Encode())
			same(t, again, p)
		}
	})
}

// Other implementations must give the same numbers.
func ExampleHash() {
	fmt.Printf("%016x %d\n", wire.Hash("\x01wagon/7", causal.Record{
		Versions: []causal.Version{{Dot: dot(0x7abcdef0123, 300), Time: 1_800_000_000_000, Cut: "\x05"}},
		Header:   causal.Header{Sums: causal.Counts{{Path: "/n", Dot: dot(0x7abcdef0123, 301)}}},
	}), wire.StreamTag("quarry"))
	// Output: cea268f1359b6318 9853381
}

func TestARequestOfTooManyDotsIsRefusedUnread(t *testing.T) {
	clock := causal.Clock{}
	for i := range causal.Origin(300_001) {
		clock[1<<40+i] = 1
	}
	dots := clock.Entries()
	for _, pull := range []wire.Pull{{Clock: clock}, {Streams: clock.Origins()}, {Guess: &wire.Guess{Since: clock}}, {Declared: &wire.Declared{Written: clock}}} {
		if _, err := wire.ParsePull(pull.Encode()); !errors.Is(err, wire.ErrTooLarge) {
			t.Errorf("a pull: %v", err)
		}
	}
	op := wire.Op{After: dots, Writes: []wire.Write{{Key: "k", Replaces: dots}}}
	if _, err := wire.ParsePush(wire.Push{Home: 1, First: 1, Ops: []wire.Op{op, op}}.Encode()); !errors.Is(err, wire.ErrTooLarge) {
		t.Errorf("a push: %v", err)
	}
}

func FuzzAPositionKeepsItsCitations(f *testing.F) {
	f.Add([]byte("\x00digest\x00text"), []byte{0, 2})
	f.Fuzz(func(t *testing.T, position, proof []byte) {
		bare, _ := wire.CutCitations(position)
		if len(bare) < wire.PositionDigestBytes {
			return
		}
		given := []wire.Citation{{Origin: york, Common: 1, Proof: proof}}
		again, cited := wire.CutCitations(wire.WithCitations(bytes.Clone(bare), given))
		if !bytes.Equal(again, bare) || len(cited) != 1 || !bytes.Equal(cited[0].Proof, proof) {
			t.Errorf("%q came back as %q and %v", bare, again, cited)
		}
	})
}
