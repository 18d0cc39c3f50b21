package api

import (
	"cmp"
	"context"
	"strconv"

	"depotledger.example/depot/internal/api/admission"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/tunnel"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/files"
)

// relayFiles joins an edge to a member that holds files, which may be this one.
func (c *call) relayFiles() error {
	to, err := strconv.ParseUint(c.parameters.Get("member"), 10, 32)
	switch {
	case err != nil || to == 0 || to > uint64(causal.MaxMemberID):
		return badRequest.with("member must be the ID of one")
	case admission.UpgradeAsked(c.r) != wire.TunnelProtocol:
		return badRequest.with("this call needs the header Upgrade: %s, which a proxy must pass on", wire.TunnelProtocol)
	case !c.relays.Take(1):
		return overloaded.with("too many edges are moving files")
	}
	defer c.relays.Give(1)
	if err := cmp.Or(c.backend.Require("a file"), c.node.CheckSession(engine.Session{})); err != nil {
		return err
	}
	ctx, cancel := admission.UntilStop(c.r)
	defer cancel()
	relay, err := c.node.Files().OpenRelay(ctx, causal.MemberID(to), c.grant.Name)
	if err != nil {
		return err
	}
	defer relay.Close()
	stream, err := admission.Upgrade(c.w, c.r)
	if err != nil {
		return nil // the edge has gone
	}
	edge := tunnel.New(stream, 0)
	defer edge.Close()
	defer context.AfterFunc(ctx, edge.Close)()
	relay.Serve(edge, files.EdgeRights{Check: c.authenticate, Holds: wire.Prefixes(c.grant.Prefixes).Hold})
	return nil
}
