package edge

import (
	"fmt"
	"time"

	"depotledger.example/depot/internal/node/health"
)

// waitingAfter is how old a pending write must be for a condition to tell of it.
const waitingAfter = 10 * time.Second

// facts are what an edge's conditions are judged from.
type facts struct {
	sync                              SyncStatus
	failure                           error
	diskFull, retriesInDoubt, filling bool
	stale, orphans, outboxDamaged     bool
	viewHoles                         int
}

// judge returns the conditions that hold, the most urgent first.
func judge(f facts) []health.Condition {
	conditions := []health.Condition{}
	add := func(holds bool, code string, severity health.Severity, problem, consequence, action string) {
		if holds {
			conditions = append(conditions, health.Condition{Code: code, Severity: severity, Problem: problem, Consequence: consequence, Action: action})
		}
	}
	add(f.failure != nil, "disk_failed", health.Critical,
		fmt.Sprintf("the disk has failed: %v", f.failure),
		"this edge takes no writes and no changes, and goes on sending the writes that it has",
		"repair the disk and restart the edge; if the disk must be replaced, first run depot edge outbox --export")
	add(f.diskFull, "disk_full", health.Critical,
		"the disk is full", "this edge refuses writes", "free some space; it then recovers by itself")
	add(f.outboxDamaged, "outbox_damaged", health.Critical,
		"every copy of part of the outbox was damaged", "writes that had not been sent may be lost; the others are sent as usual",
		"check the disk, list what is lost with depot edge outbox --export, and then end this with depot edge outbox --set-aside")
	add(f.stale, "stale_disk", health.Critical,
		"the records here lack some of this edge's own writes, as when its data folder is a copy", "every key is refused until this edge has caught up with a parent",
		"restore the link; or, if the folder was only moved, start once with --accept-stale-data")
	add(f.orphans, "orphans_kept", health.Warning,
		"the members have lost writes that this edge had", "those no longer show here, and their only copies may be on this disk",
		"save them with depot edge outbox --export, enter again those that are wanted, and then end this with depot edge outbox --set-aside")
	add(f.viewHoles > 0, "records_damaged", health.Warning,
		fmt.Sprintf("%d ranges of keys cannot be read", f.viewHoles), "those keys are refused until a parent has sent them again", "check the disk")
	add(!f.sync.Linked && f.sync.Failure != "", "no_peers", health.Warning,
		fmt.Sprintf("no parent is answering; %s: %s", f.sync.Address, f.sync.Failure),
		"records here grow stale, and writes stay in the outbox", "check the link, each --parent, and that the edge's token has not been revoked")
	if age := time.Duration(f.sync.OldestPendingSeconds) * time.Second; age >= waitingAfter && len(f.sync.Waiting) > 0 {
		add(true, "writes_waiting", health.Warning,
			fmt.Sprintf("%d writes have waited for up to %s; those for %s: %s", f.sync.Pending, age, f.sync.Waiting[0].Home, f.sync.Waiting[0].Reason),
			"they show here, and may be on this disk alone", `see "When writes wait" in the guide to edges`)
	}
	add(f.filling, "filling", health.Info,
		fmt.Sprintf("some of this edge's records have yet to be copied; %d have come in this attempt", f.sync.Staged),
		"their keys are refused until the copy is whole", "wait: a copy that is cut short goes on from where it was")
	add(f.retriesInDoubt, "retries_in_doubt", health.Info,
		"this disk lacks the records of some recent writes", "for up to 20 minutes, a write that may be a retry of one of those gets outcome_unknown",
		"nothing, if the disk is new or restored; otherwise see that only one copy of this edge is running")
	return conditions
}
