package edges_test

import (
	"fmt"
	"maps"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/sim"
)

// A batch is made on both sides of a cut. The reader is at the home or at its stand-in, and a later write may join their receipts before it reads.
func TestAReaderOfTheFeedGetsAWriteOnceThoughItsFirstMakingHasLeftTheLog(t *testing.T) {
	for _, at := range []string{"a", "b"} {
		for _, joined := range []bool{false, true} {
			t.Run(fmt.Sprint("at ", at, ", joined=", joined), func(t *testing.T) {
				story(t, func(y yard) { y.readAcrossTwoMakings(y.Member(at), joined) })
			})
		}
	}
}

func (y yard) readAcrossTwoMakings(m *sim.Member, joined bool) {
	m.Options.KeepChanges, m.Options.LogLimit = 0, 1<<20
	y.Must(m.Stop())
	m.Start()
	y.relink(y.quarry)
	position, times := "", map[string]int{}
	read := func() {
		page, err := y.Client(m).Changes(y.T.Context(), position, "", 1000)
		y.Must(err)
		position = page.Next
		for _, e := range page.Edits {
			times[e.Key]++
		}
	}
	y.Partition(y.b)
	y.unheard(func(q crew) {
		_, err := q.Batch(q.ctx, []client.Op{{Key: wagon, Value: []byte("stopped")}, {Doc: true, Key: stock, Value: []byte(`{"n":{"$inc":1}}`)}})
		q.must(err)
	})
	y.at(y.a).wantCount(1)
	y.atQuarry().put("wagon/8", "made once", "")
	y.quarry.MoveTo(y.b)
	y.awaitValue(y.b, "wagon/8", "made once")
	want := map[string]int{wagon: 1, stock: 1, "wagon/8": 1}
	for n := range 100 { // which are more than the log holds
		read()
		want[fmt.Sprint("photo/", n)] = 1
		m.Put(fmt.Sprint("photo/", n), string(replicatest.Noise(30<<10)), causal.Context{})
		y.Rounds(1)
	}
	read()
	y.Heal()
	y.Converge()
	if joined {
		want["wagon/9"] = 1
		y.continueStream(y.b.Get("wagon/8").Siblings[0].Name(), "wagon/9")
		y.Converge()
	}
	if read(); !maps.Equal(times, want) {
		maps.DeleteFunc(want, func(key string, n int) bool { return times[key] == n })
		y.T.Fatalf("the reader has not had these once: %v", want)
	}
}

// continueStream has a make one more operation of one of the quarry's streams.
func (y yard) continueStream(last causal.Dot, key string) {
	push := wire.Push{Stream: last.Origin, Home: y.a.ID, First: last.Counter + 1, Unblock: true, Oldest: true}
	push.Ops = []wire.Op{{Writes: []wire.Write{{Key: key, Value: []byte("later")}}}}
	_, err := y.a.Node().Parent().Push(y.T.Context(), &token.Grant{Name: "quarry", Prefixes: held}, push)
	y.Must(err)
}
