package api

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/wire"
)

// These requests are well formed, and no sound edge would send them.

func TestAnEdgesOffsetHidesNoIncrementThatComesLater(t *testing.T) {
	d := running(t)
	increment := func() { d.do("PATCH", docPath+"q/stock", `{"n":{"$inc":1}}`).is(200) }
	increment()
	future := causal.Count{Path: "/n", Dot: causal.Dot{Origin: d.node.Replica().Clock().Dots()[0].Origin, Counter: 1 << 50}}
	d.asEdge("quarry", "q/").pushed(quarryPush(wire.Write{Key: document.Prefix + "q/stock", Delete: true, Offsets: causal.Counts{future}}))
	if increment(); string(d.do("GET", docPath+"q/stock", "").Doc) != `{"n":1}` {
		t.Error("an increment after the edge's delete is lost")
	}
}

func TestAnEdgeCannotGrowACounterTableWithoutBound(t *testing.T) {
	d := running(t)
	edge := d.asEdge("quarry", "q/")
	made := uint64(0)
	for stream := range uint64(8) {
		var fields []string
		for i := range 4000 {
			fields = append(fields, fmt.Sprintf(`"%d-%d":{"$inc":1}`, stream, i))
		}
		patch := fmt.Appendf(nil, `{"%s":{%s}}`, strings.Repeat("p", 1000), strings.Join(fields, ","))
		push := quarryPush(wire.Write{Key: document.Prefix + "q/stock", Value: patch})
		push.Stream = wire.NewStream("quarry", stream)
		made += edge.pushed(push).Made
	}
	if made != 6 {
		t.Errorf("%d patches of 4 MiB of sums each were made", made)
	}
}

// These name the members' addresses, the prefixes of indexes, and damaged keys.
func TestAnEdgesTokenOpensOnlyTheSyncCalls(t *testing.T) {
	edge := running(t).asEdge("quarry", "q/")
	for _, path := range []string{"/v1/status", "/v1/members", "/v1/indexes"} {
		edge.do("GET", path, "").refused(403, forbidden)
	}
}

// A tablet reads text as UTF-8, and counters as JavaScript's numbers.
func TestAMemberMakesNoPushThatATabletCouldNotRead(t *testing.T) {
	d := running(t)
	d.do("PATCH", docPath+"q/0", `{"n":{"$inc":1},"s":1}`).is(200)
	edge, dice := d.asEdge("quarry", "q/"), rand.New(rand.NewPCG(1, 2))
	member := d.node.Replica().Clock().Dots()[0].Origin
	counters, made := []uint64{1, 2, 3, 1<<53 - 1, 1 << 53, 1<<53 + 1}, 0
	for i := range uint64(600) {
		stream := wire.NewStream("quarry", i)
		dot := func() causal.Dot {
			return causal.Dot{Origin: oneOf(dice, member, member+1, stream, wire.NewStream("van", 1), 1<<62), Counter: oneOf(dice, counters...)}
		}
		w := wire.Write{Key: fmt.Sprint(oneOf(dice, "", document.Prefix, document.Prefix), "q/", i%50)}
		w.Value = []byte(oneOf(dice, "", "", `{"s":2}`, `{"n":{"$inc":1}}`, `{"\ud800":{"$inc":1}}`, "{\"\xff\":1}", `{"\u0000~/":null}`))
		switch w.Delete = len(w.Value) == 0; dice.IntN(5) {
		case 0:
			w.Offsets = causal.Counts{{Path: oneOf(dice, "/n", "/\xff", "/n/\xed\xa0\x80"), Dot: dot()}}
		case 1:
			w.Replaces = []causal.Dot{dot()}
		case 2:
			w.Thins = []causal.VersionCut{{Dot: dot(), Cut: oneOf(dice, causal.CutAll, "\x01\x00")}}
		case 3:
			w.Ancestry.Known = causal.Ancestors{causal.UpTo(dot())}
		}
		push := quarryPush(w, w)
		push.Stream, push.First, push.Unblock, push.Oldest, push.Ops[1].Writes = stream, oneOf(dice, counters...), true, true, []wire.Write{{Key: "q/next"}}
		if reply := edge.sync(wire.PushPath, push.Encode()); reply.resp.StatusCode != 400 {
			reply.is(200)
			made++
		}
	}
	_, changes, _, err := edge.pulling(wire.Pull{Prefixes: []string{"q/"}})()
	if err != nil || made < 100 {
		t.Fatalf("%d pushes were taken, and the pull got %v", made, err)
	}
	for _, c := range changes {
		check := func(text string, name causal.Dot) {
			if !utf8.ValidString(text) || name.Counter >= 1<<53 {
				t.Errorf("%q has %q, with the name %s", c.Key, text, name)
			}
		}
		for _, v := range c.Adds {
			check(causal.ParseByline(v.Author).Name, v.Name())
		}
		for _, count := range slices.Concat(c.Sums, c.Offsets) {
			check(count.Path, count.Dot)
		}
		for _, ban := range c.Bans {
			for _, r := range ban.Dots {
				check(ban.Path, r.Last())
			}
		}
	}
}

func oneOf[T any](dice *rand.Rand, choices ...T) T { return choices[dice.IntN(len(choices))] }

func TestAReportIsTakenThoughItsReasonEndsInHalfACharacter(t *testing.T) {
	running(t).asEdge("quarry", "q/").do("POST", wire.ReportPath, `{"pending":1,"waiting":"\ud83d"}`).is(204)
}
