// Package lifecycle decides what a node does with its replica in each round, and whether it answers
// clients. It does no I/O: the node observes, and carries the decision out.
package lifecycle

// A Failure is why a replica has stopped taking edits.
type Failure int

const (
	None      Failure = iota
	Damaged           // the log, the store as a whole, or the retired origins cannot be trusted
	ReadsFail         // the disk is failing its reads, which may pass
	TimeGap           // the hardware clock has jumped while an own edit was applied and not yet written
	NoRoom            // the disk was too full for the folder to be opened for writing
	NoWrites          // the disk is read-only, or has failed a write or a sync
)

// Observed is what a node knows of its present replica.
type Observed struct {
	Failure Failure
	// Closed says that the replica has been closed, and the next has failed to open.
	Closed bool
	// HasRoom says that a disk which had NoRoom takes writes again.
	HasRoom bool
	// CaughtUp says that the disk is not known to be old, or has caught up since.
	CaughtUp bool
	// Recovering says that a log which was set aside may have edits that clients must see, and the replica lacks.
	Recovering bool
	// ReadOnly says that the replica was opened without writing to its folder.
	ReadOnly bool
}

// An Action is a round's work.
type Action int

const (
	// Serve puts back the edits of logs that were set aside, and does the housekeeping of a member that is caught up.
	Serve Action = iota
	// CatchUp only puts back those edits.
	CatchUp
	// SendOnly writes nothing. The member keeps its links, over which its edits leave.
	SendOnly
	// Reopen closes the replica, which discards what is only in memory, and opens it again.
	Reopen
	// Quarantine is Reopen, after setting aside whatever is damaged.
	Quarantine
)

// Next returns what to do in this round.
func Next(o Observed) Action {
	switch {
	case o.Closed:
		return Reopen
	case o.Failure == Damaged:
		return Quarantine
	case o.Failure == ReadsFail, o.Failure == TimeGap, o.Failure == NoRoom && o.HasRoom:
		return Reopen
	case o.Failure != None:
		return SendOnly
	case !o.CaughtUp:
		return CatchUp
	}
	return Serve
}

// CanServe reports whether the node may answer about keys. A disk that fails under a running replica still answers
// reads. One that was opened read-only does not: it could not record that it is old, nor make sure of its log's end.
func CanServe(o Observed) bool {
	return (o.Failure == None || o.Failure == NoWrites) && o.CaughtUp && !o.Recovering && !o.ReadOnly
}
