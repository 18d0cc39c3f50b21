package api

import (
	"testing"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

func TestOnlyAnEdgesOwnTokenBringsItsReceiptsToAnother(t *testing.T) {
	d := running(t)
	push, van := quarryPush(wire.Write{Key: "q/note", Value: []byte("x")}), d.asEdge("van", "v/")
	d.asEdge("quarry", "q/").pushed(push)
	signed := func(name string, right token.Right) string {
		g := d.authority.NewGrant(right)
		g.Name, g.Prefixes = name, []string{"q/"}
		return d.sign(g)
	}
	good := signed("quarry", token.Sync)
	pull := wire.Pull{Prefixes: wire.Prefixes{"v/"}, Streams: []causal.Origin{push.Stream}}
	for i, former := range []string{good, "", good[:len(good)-8] + "AAAAAAAA", signed("quarry", token.Read), signed("siding", token.Sync)} {
		pull.FormerTokens = []string{former}
		commit, changes, _, err := van.pulling(pull)()
		if d.must(err); (commit.Receipts[push.Stream] == 1) != (former == good) || len(changes) > 0 {
			t.Errorf("former token %d brings the receipts %v and the changes %v", i, commit.Receipts, changes)
		}
	}
	pull.FormerTokens = make([]string, wire.FormerTokensMax+1)
	van.sync(wire.PullPath, pull.Encode()).is(413)
}
