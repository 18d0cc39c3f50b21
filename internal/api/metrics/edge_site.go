package metrics

import "depotledger.example/depot/internal/edge"

// atEdge is what an edge shows in place of a member's figures.
func atEdge(out sink, s edge.SyncStatus) {
	gauge(out, "edge_linked", "1 while a parent is answering this edge.", one(s.Linked))
	gauge(out, "edge_comparing", "1 while this edge is comparing its records with a parent's.", one(s.Comparing))
	gauge(out, "edge_view_lag_seconds", "How far this edge's records may be behind the members'.", s.LagSeconds)
	gauge(out, "edge_outbox_operations", "Writes that this edge keeps, because some member may lack them.", s.Outbox)
	gauge(out, "edge_outbox_pending", "Those of them that it has not seen made.", s.Pending)
	gauge(out, "edge_outbox_oldest_seconds", "The age of the oldest pending one.", s.OldestPendingSeconds)
}
