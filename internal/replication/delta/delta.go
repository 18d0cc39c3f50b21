// Package delta sends and receives state deltas: the records that changed, from one pass over
// a snapshot (R6 to R9). The sender keeps its snapshot under a lease, so that a transfer can
// resume. The receiver stages the records, and spools newer edits so as to finish nearly current.
// Package protocol decides when, and from whom.
package delta

import (
	"log/slog"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/fork"
	"depotledger.example/depot/internal/replication/transport"
)

// Options is what both ends work with.
type Options struct {
	Replica   *replica.Replica
	Guard     *fork.Guard
	Counters  *Counters
	Logger    *slog.Logger
	Budget    *budget.Budget
	Bandwidth *budget.Bandwidth
	// Traffic counts the bytes of all this member's connections.
	Traffic *transport.Traffic
	// Timeout is the silence after which a connection is closed.
	Round, Retention, Timeout time.Duration
	// Rate is the bytes a second that a sender is expected to give.
	Rate int64
	// NoGoodCopy reports whether the replica has holes that no member in reach can repair.
	NoGoodCopy func() bool
	// Go starts a goroutine that is waited for before the replica is closed.
	Go func(func())
}

// Counters count state deltas. They only rise.
type Counters struct {
	StateDeltas, FullResyncs, Resumes, DeltaBytes      atomic.Uint64
	RecordsReceived, RecordsRead, RecordsSent, Spooled atomic.Uint64
}
