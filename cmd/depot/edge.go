package main

type edgeCmd struct {
	Add edgeAddCmd `cmd:"" help:"Issue an edge's identity, or change its prefixes."`
}
