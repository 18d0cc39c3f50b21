package main

type edgeCmd struct {
	Add    edgeAddCmd    `cmd:"" help:"Issue an edge's identity, or change its prefixes."`
	List   edgeListCmd   `cmd:"" help:"List the edges, and how each is keeping up."`
	Serve  edgeServeCmd  `cmd:"" help:"Run one edge."`
	Outbox edgeOutboxCmd `cmd:"" help:"Show, export or unblock the writes that an edge has yet to hand over."`
}
