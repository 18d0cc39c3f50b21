package api

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
)

func TestRepeatingAFinishedRemovalLetsNobodyBackIn(t *testing.T) {
	d := running(t)
	declare := func(f roster.Fact) { d.must(d.node.Replica().Membership().Declare(t.Context(), f)) }
	declare(roster.Fact{Removed: 2, Edits: causal.Clock{}.Append(nil)})
	d.do("DELETE", "/v1/members/b", "").is(200)
	declare(roster.Fact{Owing: 2, Edits: causal.Clock{causal.NewOrigin(2, 1): 1}.Append(nil)})
	d.do("DELETE", "/v1/members/b", "").refused(400, badRequest)
	if d.node.Leaving("b") {
		t.Error("it has been let back in")
	}
	d.do("DELETE", "/v1/members/b?reopen=true", "").is(202)
	d.do("DELETE", "/v1/members/b", "").is(202)
}
