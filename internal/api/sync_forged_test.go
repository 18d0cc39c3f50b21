package api

import (
	"fmt"
	"strings"
	"testing"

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
