package api

import (
	"depotledger.example/depot/internal/api/metrics"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/node"
)

// NewEdge returns the API of an edge. It is a member's, less the routes that need every record or the roster.
func NewEdge(e *edge.Edge, id Credentials, opts Options) Handler {
	site := edgeSite{e}
	return allowOrigins(newServer(site, id, opts, metrics.Sources{EdgeStatus: site.status}), opts.CORSOrigins)
}

// An edgeSite is an edge as a Backend. Its status has a member's fields, so that the same tools read both.
// Those that do not apply are zero.
type edgeSite struct{ *edge.Edge }

// An edgeStatus is an edge's answer to /v1/status.
type edgeStatus struct {
	node.Status
	Edge edge.SyncStatus `json:"edge"`
}

func (e edgeSite) StatusDocument() any {
	status, sync := e.status()
	return edgeStatus{status, sync}
}

func (e edgeSite) status() (node.Status, edge.SyncStatus) {
	s := e.Status()
	status := node.Status{
		Name: s.Name, State: "syncing", Version: s.Version,
		Format:        node.FormatStatus{InUse: format.Current, Newest: format.Current},
		UptimeSeconds: s.Uptime.Seconds(), Members: s.Members, InTouchSeconds: s.InTouch.Seconds(),

		ClockDigest: s.ClockDigest, EditsTotal: s.EditsTotal,
		EditsWritten: s.EditsWritten, EditsDelivered: s.EditsDelivered,
		UnsentEdits: s.Edge.Pending, UnsharedEdits: s.Edge.Pending, UnsentSeconds: s.Edge.OldestPendingSeconds,
		PropagationLagSeconds: s.Edge.LagSeconds, PeerBytesSent: s.BytesSent, PeerBytesReceived: s.BytesReceived,

		LogBytes: s.LogBytes, StoreBytes: s.StoreBytes, UnflushedBytes: s.UnflushedBytes,
		DiskFreeBytes: s.DiskFreeBytes,
		Damage:        node.DamageStatus{Found: s.Damage.Found, Ranges: s.Damage.Ranges},

		UnsentFiles: s.Files.Unsent.Count, FilesShort: s.Files.Short.Count,
		FileBytesSent: s.Files.Sent, FileBytesReceived: s.Files.Received,

		Conflicts: s.Conflicts, ConflictsLagSeconds: s.ConflictsLag.Seconds(), Conditions: s.Conditions,
		SiblingLimits: node.SiblingLimits{Count: s.SiblingsMax, Bytes: s.SiblingBytesMax},
	}
	if s.Ready {
		status.State = "ready"
	}
	if s.Edge.Linked {
		status.Neighbours = 1
	}
	return status, s.Edge
}

// Members returns the edge and its parent, which are the only sites whose state it knows.
func (e edgeSite) Members() []node.MemberStatus {
	s := e.Status()
	self := node.MemberStatus{Name: s.Name, State: "current", Self: true, Version: s.Version}
	lag, behind := e.Behind()
	if behind {
		self.State = "behind"
	}
	if s.ParentID == 0 {
		return []node.MemberStatus{self}
	}
	parent := node.MemberStatus{
		Name: s.Edge.Parent, ID: s.ParentID, Address: s.ParentAddress, State: "away", UnreachableSeconds: lag.Seconds(),
	}
	if s.Following {
		parent.State, parent.Neighbour, parent.Hops, parent.UnreachableSeconds = "current", true, 1, 0
	}
	return []node.MemberStatus{self, parent}
}

// needsMember refuses something that an edge does not offer.
func needsMember(what string) error {
	return memberOnly.with("only a member offers %s; this is an edge, which reads, writes, scans and watches the records that it holds", what)
}
