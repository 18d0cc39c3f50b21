package api

import (
	"depotledger.example/depot/internal/api/metrics"
	"depotledger.example/depot/internal/edge"
)

// NewEdge returns the API of an edge. It is a member's, less the routes that need every record or the roster.
func NewEdge(e *edge.Edge, id Credentials, opts Options) Handler {
	return allowOrigins(newServer(e, id, opts, metrics.Sources{EdgeStatus: e.Status}), opts.CORSOrigins)
}

// needsMember refuses something that an edge does not offer.
func needsMember(what string) error {
	return memberOnly.with("only a member offers %s; this is an edge, which reads, writes, scans and watches the records that it holds", what)
}
