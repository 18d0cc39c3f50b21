// Package health is the one list of things that can be wrong with a node.
// Status, the console, the metrics and the log all show this list. Each
// condition says what is wrong, what follows from it and what to do.
package health

import (
	"fmt"
	"strings"
	"time"
)

// A Severity says how soon someone should look.
type Severity string

// The severities, from least to most urgent.
const (
	Info     Severity = "info"
	Warning  Severity = "warning"
	Critical Severity = "critical"
)

// A Condition is one thing that is wrong now. Its code is stable.
type Condition struct {
	Code        string   `json:"code"`
	Severity    Severity `json:"severity"`
	Problem     string   `json:"problem"`
	Consequence string   `json:"consequence"`
	Action      string   `json:"action"`
}

// Facts are what conditions are judged from.
type Facts struct {
	// Withholding names the members that hold back trimming for another's sake.
	Withholding []string
	// Wary is how much longer a lone member trims nothing, since its disk may have forgotten others.
	Wary time.Duration

	Now        time.Time
	ClockWrong bool
	// Retention is the one in force, and RetentionSetting the one that this member was given.
	Retention, RetentionSetting time.Duration
	CertificateExpiry           time.Time

	Failure, NoRoom   error
	DiskFull          bool
	Stale             string // why the disk is not trusted
	Superseded        bool   // that is a later generation
	Refused, Isolated bool
	Wait              Wait
	// Incomplete says that it must deliver some edits before it answers.
	Incomplete       bool
	Leaving, Removed bool
	NoneStays        bool // every member is leaving
	// Stranded says that the Unsent edits, which no other member is known to hold, have stopped leaving.
	Stranded bool
	Unsent   uint64
	// Forced says that it was removed with no handing over.
	Forced bool
	// Owes says that it was removed with edits that others may lack. Owing names other
	// members that say so, and Reopened those that have been let in to drain again.
	Owes            bool
	Owing, Reopened []string
	WithoutBBR      bool
	Network         Network
	Line            Line
	// RecoveringEdits says that own edits are yet to be put back, and RetriesInDoubt that idempotency records may be lost.
	RecoveringEdits, RetriesInDoubt bool
	// LogDamaged says that the log in use has unreadable entries.
	LogDamaged bool
	Archive    Archive
	Expiries   Expiries
	// ChangesCutShort says that the log's limit has dropped edits which the feed was to keep.
	ChangesCutShort bool
	// StrandedLogs are the folders of logs that were set aside, and may hold edits that are nowhere else.
	// StrandedEdits counts the own ones that they are known to have held.
	StrandedLogs  []string
	StrandedEdits uint64
	// Fork is zero unless a link has lately been refused for one. Doubts are own heads that no peer has confirmed.
	Fork   Fork
	Doubts []string
	// Unjudged names the escrows, and the logs that were set aside, that stay until a keeper of hashes has judged them.
	Unjudged []string
	// Suspect names the escrows that wait for a salvage.
	Suspect []string
	// Tainted names the members, removed by force, from which a stale disk may have taken edits.
	Tainted []string
	// Cloned says that another process has lately written as this member.
	Cloned bool

	// DamagedRanges of keys wait for a good copy, and NoGoodCopy says that no peer in reach has one.
	DamagedRanges int
	NoGoodCopy    bool
	// RetirementsLost says that damage has taken both copies of some, and no peer has supplied them yet.
	RetirementsLost bool
	SetAside        []string // folders
	ScrubAge        time.Duration

	// FailingIndexes cannot be read or saved. IndexLag is the time since the indexes had followed the whole log.
	FailingIndexes []string
	IndexLag       time.Duration

	Files Files

	// Holding names the members that trimming waits for, the longest first.
	Holding []string
	// Resyncing names the expired members that are back. Whoever sends one its resync holds trimming until that ends.
	Resyncing []string
	HeldFor   time.Duration
	Expired   []string
	// OtherProtocol names the members that refused this one's protocol.
	OtherProtocol []string
	// TooOld names the members in reach whose release this one does not run beside.
	TooOld []string
	// Absent is the members that there is no route to, the longest absent first.
	Absent []Absence
}

// Certificates warn early enough for a slow procedure across 600 depots.
const certificateWarning, certificateCritical = 90 * 24 * time.Hour, 14 * 24 * time.Hour

// Judge returns the conditions that hold: those of this node, then the cluster's.
func Judge(f Facts) []Condition {
	conditions := []Condition{}
	for _, judge := range []func(Facts) *Condition{disk, damaged, retirementsLost, setAside, scrubbing, forked, editsInDoubt, writesInEscrow, hashesAwaited, cloned, syncing, recoveringEdits, retriesInDoubt, logDamage, changesCutShort, archiving, noRoom, indexFailing, indexBehind, filesNoRoom, filesUnsent, filesShort, expiryStalled, expiryLate, departing, owing, reopened, isolated, notListening, narrowLine, unreachable, stranded, fallingBehind, thinLine, clock, certificate, otherProtocol, tooOld, retention, holding, expired, congestion} {
		if c := judge(f); c != nil {
			conditions = append(conditions, *c)
		}
	}
	return conditions
}

func disk(f Facts) *Condition {
	switch {
	case f.Failure != nil:
		return &Condition{"disk_failed", Critical, "the disk has failed; the member's log has its own error", // which may name files, and any token may read this
			"this member takes no writes and no edits from others; what it acknowledged is safe if the disk still is",
			"check the disk, then restart the node; if it fails again, let its unsent edits leave, and then replace the disk"}
	case f.DiskFull:
		return &Condition{"disk_full", Critical, "the disk is full",
			"writes are refused and edits from other members wait; reads go on",
			"free some space, or lower --log-limit; the member recovers by itself"}
	}
	return nil
}

// A Wait is what a stale disk still lacks.
type Wait struct {
	// It has yet to hear from the Unheard, and to catch up with those Ahead. Level says that it has caught up with one that vouches for it, and none is ahead.
	Unheard, Ahead []string
	Level          bool
	Since          time.Time // zero until the first round
	// Alone says that its roster names no other member, and AllWaiting that it lacks only one which is not waiting too.
	Alone, AllWaiting bool
	// Founder says that its disk is a founding folder, and none is ahead. It cannot tell whether the cluster has begun.
	Founder bool
}

// staleDisk says whom the member waits for, and whether that is all, since the operator may choose to do without them.
func staleDisk(why string, w Wait) *Condition {
	c := &Condition{"stale_disk", Warning, "this disk may lack what this member once showed: " + why,
		"this member answers 503 about keys until it has caught up with every other member",
		"make sure that it can reach them, and that no disk is full; if it must answer without them, start it with --accept-stale-data"}
	if !w.Since.IsZero() {
		c.Problem += "; it has been waiting since " + w.Since.Format(time.RFC3339)
	}
	if len(w.Ahead) > 0 {
		c.Consequence += "; it has yet to catch up with " + List(w.Ahead)
	}
	switch {
	case w.Alone:
		c.Consequence += "; this disk knows of none, and may have forgotten them"
		c.Action = "wait for one to call; if this is truly a cluster of one, start it once with --accept-stale-data"
	case w.AllWaiting:
		c.Consequence += "; it is level with all that it knows of, but they are waiting too, and may all have forgotten some"
		c.Action = "if the cluster has no other member, start one of them once with --accept-stale-data, and the rest follow"
	case len(w.Unheard) > 0:
		if c.Consequence += "; it has yet to hear from " + List(w.Unheard); w.Level {
			c.Consequence += ", and is level with all the rest"
			c.Action = "bring them within reach; if it must answer without them, run depot member excuse against it, which says what that risks"
		} else if w.Founder {
			c.Consequence += ", and cannot tell whether the cluster has begun"
		}
	}
	return c
}

func syncing(f Facts) *Condition {
	switch {
	case f.Superseded:
		return &Condition{"old_generation", Critical, "this data folder is from before the cluster gave up some damaged records",
			"this member links with no member of the new generation, and answers 503 about keys; its edits stay on its disk",
			"stop it, rename its data folder to data.old, start it, and run depot salvage data.old once it is ready"}
	case f.Stale != "" && len(f.Tainted) > 0:
		return &Condition{"copied_removed_member", Critical, "this disk has taken edits of " + List(f.Tainted) + ", which was removed by force, and a member that knows so lacks them",
			"it stays apart from such members, so that those edits do not spread, and answers 503 about keys",
			"stop it, give it its present identity from the cluster's folder, rename its data folder to data.old, start it, and run depot salvage data.old once it is ready, " +
				"with --forked for each of those members that may be in other hands"}
	case f.Stale != "" && (f.Fork.Own || len(f.Doubts) > 0):
		c := staleDisk(f.Stale, Wait{Since: f.Wait.Since})
		c.Action = "do as this member's critical condition says, since it cannot catch up until then"
		return c
	case f.Stale != "":
		return staleDisk(f.Stale, f.Wait)
	case f.Refused:
		return &Condition{"resync_needed", Warning, "the others have stopped waiting for this member, and may have trimmed past it",
			"it exchanges no edits, and answers 503 about keys, until a full resync is installed; its own edits are kept",
			"nothing, if the resync is making progress; if it must answer with no link, start it with --accept-stale-data"}
	case f.Incomplete:
		return &Condition{"catching_up", Warning, "this member has heard of edits that it must have before it answers",
			"this member answers 503 about keys until they have come",
			"make sure that it can reach a current member; if it must answer without them, start it with --accept-stale-data"}
	}
	return nil
}

func recoveringEdits(f Facts) *Condition {
	if !f.RecoveringEdits {
		return nil
	}
	return &Condition{"salvage_waits", Warning, "some of this member's edits may be only in a log that was set aside after damage",
		"this member answers 503 about keys until it has put back all that it can read, and it cannot be drained",
		"make sure that it can reach a peer, and that its disk has room; keep the salvage folder"}
}

func retriesInDoubt(f Facts) *Condition {
	if !f.RetriesInDoubt {
		return nil
	}
	return &Condition{"retries_in_doubt", Warning, "damage, or an old or empty disk, may have taken the records of some idempotency keys",
		"a write with a key that this member does not know is answered outcome_unknown and not made, unless it says that it is a first attempt, as the clients' do",
		"wait, for twenty minutes at most; meanwhile read the record to see whether such a write was made"}
}

func logDamage(f Facts) *Condition {
	switch {
	case len(f.StrandedLogs) > 0:
		problem := "a damaged log, kept as " + List(f.StrandedLogs) + ", may have held edits that have not come from any peer"
		if f.StrandedEdits > 0 {
			problem = fmt.Sprintf("%d edits made here are lost with a damaged log, or follow one that is; the log is kept as %s",
				f.StrandedEdits, List(f.StrandedLogs))
		}
		return &Condition{"log_unreadable", Critical, problem,
			"acknowledged writes may be missing; those that can still be read are delivered if the lost ones turn up",
			"bring every member within reach; if they are, run depot salvage here, have the lost writes made again, remove that folder and replace the disk"}
	case f.LogDamaged:
		return &Condition{"log_damaged", Warning, "some entries of the log cannot be read",
			"nothing is lost, since the store holds them; a peer that lacks them gets a state delta, and a watch that comes to them is reset",
			"check the disk; the condition ends when those entries leave the log"}
	}
	return nil
}

func changesCutShort(f Facts) *Condition {
	if !f.ChangesCutShort {
		return nil
	}
	return &Condition{"changes_cut_short", Warning, "the log has reached --log-limit, and dropped edits sooner than --keep-changes says",
		"a reader of the feed that is away for less than that time may get position_gone",
		"raise --log-limit, or shorten --keep-changes"}
}

func noRoom(f Facts) *Condition {
	if f.NoRoom == nil {
		return nil
	}
	return &Condition{"transfer_too_large", Critical, f.NoRoom.Error(), "this member cannot catch up",
		"free some space; the transfer is then tried again"}
}

func departing(f Facts) *Condition {
	switch {
	case f.Removed && f.Owes:
		return &Condition{"member_removed", Critical, "this member has been removed from the cluster, and may hold edits that it has not handed over",
			"it serves no records, and those edits may be nowhere else",
			"keep it running and in reach of the others; if they say removal_incomplete, remove it again with --reopen"}
	case f.Removed:
		return &Condition{"member_removed", Critical, "this member has been removed from the cluster",
			"it serves no records, since they are no longer kept up to date",
			"stop the node; to bring the depot back, add it as a new member"}
	case f.Leaving && f.NoneStays:
		return &Condition{"member_leaving", Critical, "every member is being removed, this one too", "no member takes writes",
			"add a member with depot member add, and then ask that one to finish the removals"}
	case f.Leaving:
		return &Condition{"member_leaving", Info, "this member is being removed", "it takes no more writes",
			"keep it running, and in reach of half of the others, until it says member_removed"}
	}
	return nil
}

func owing(f Facts) *Condition {
	if len(f.Owing) == 0 {
		return nil
	}
	return &Condition{"removal_incomplete", Warning, "whoever has the key of " + List(f.Owing) + ", which was removed, says that it holds edits that this member lacks",
		"it stays shut out, and those edits stay there, until it is removed again, which lets it in to drain",
		"if that is your own depot, depot member remove " + f.Owing[0] + " --reopen; if its disk may be in other hands, --force instead"}
}

func reopened(f Facts) *Condition {
	if len(f.Reopened) == 0 {
		return nil
	}
	return &Condition{"removal_reopened", Warning, "the removal of " + List(f.Reopened) + " has been reopened, since it may hold writes that it has not handed over",
		"it is leaving once more: its certificate is accepted, and trimming waits for it",
		"depot member remove " + f.Reopened[0] + ", with --force if it is gone for good or was stolen"}
}

func isolated(f Facts) *Condition {
	if !f.Isolated || f.Removed {
		return nil
	}
	return &Condition{"no_peers", Warning, "no other member can be reached" + f.Network.causes(),
		"edits made here are safe on this disk, but reach nobody until a link is back",
		"check the link, the peer port, --peer-listen, and this member's clock and certificate"}
}

func stranded(f Facts) *Condition {
	if !f.Stranded || f.Isolated || f.Removed {
		return nil // the others say as much
	}
	return &Condition{"edits_not_leaving", Warning, fmt.Sprintf("this member has links, but %d of its edits have reached no other member", f.Unsent),
		"they are safe only on this disk, and no other depot shows them",
		"check this member's disk and link, and its neighbours' conditions; do not replace its disk"}
}

func certificate(f Facts) *Condition {
	left, severity := f.CertificateExpiry.Sub(f.Now), Warning
	if left > certificateWarning {
		return nil
	} else if left < certificateCritical {
		severity = Critical
	}
	day := f.CertificateExpiry.UTC().Format(time.DateOnly)
	problem, consequence := "this member's certificate is valid until "+day, "after that its peers refuse it"
	if left <= 0 {
		problem, consequence = "this member's certificate expired on "+day, "its peers refuse new links, so edits made here may reach nobody"
	}
	return &Condition{"certificate_expiring", severity, problem, consequence, "run depot member renew; no restart is needed"}
}

// EdgeCertificate returns the condition of an edge whose certificate ends soon, or nil.
func EdgeCertificate(expiry, now time.Time) *Condition {
	c := certificate(Facts{CertificateExpiry: expiry, Now: now})
	if c != nil {
		c.Problem = "this edge's certificate is valid until " + expiry.UTC().Format(time.DateOnly)
		c.Consequence, c.Action = "after that its clients refuse it", "run depot edge add again, and copy identity/ over the old one"
	}
	return c
}

// ClockWrong is the condition of a member or an edge whose clock is plainly wrong.
var ClockWrong = Condition{"clock_wrong", Warning, "this machine's clock has been reset to a time before 2026",
	"its edits show that time; tokens expire by the last time that it has heard or saved, which is late if it has had no link since it started",
	"set the clock, and check its battery"}

func clock(f Facts) *Condition {
	if !f.ClockWrong {
		return nil
	}
	return &ClockWrong
}

func retention(f Facts) *Condition {
	if (f.Retention - f.RetentionSetting).Abs() < time.Millisecond { // reports round it
		return nil
	}
	return &Condition{"retention_differs", Warning, fmt.Sprintf("this member was given a retention of %s, and the cluster's is %s", f.RetentionSetting, f.Retention),
		"the cluster's applies here too", "give every member the same --retention"}
}

// longAbsence is longer than links usually drop for. Before that, a forced removal would only strand a depot's edits.
const longAbsence = 6 * time.Hour

func holding(f Facts) *Condition {
	if f.Wary > 0 && f.Stale == "" {
		return &Condition{"trimming_waits", Info, "this disk was old, and knows of no other member; trimming is waiting for any that it has forgotten",
			"tombstones and own edits are kept for another " + rough(f.Wary),
			"nothing; to end that sooner, add a member"}
	}
	if len(f.Holding) == 0 || f.Isolated {
		return nil
	}
	severity := Info // some depot is always away
	if f.HeldFor > f.Retention/2 {
		severity = Warning
	}
	longest := f.Holding[0]
	action := "nothing yet, since members catch up by themselves"
	if f.HeldFor >= min(longAbsence, f.Retention/2) {
		action = fmt.Sprintf("bring %[1]s back; only if it is gone for good: depot member remove %[1]s --force", longest)
	}
	return &Condition{"trimming_waits", severity,
		fmt.Sprintf("trimming is waiting for %s; %s has held it back for %s", List(f.Holding), longest, rough(f.HeldFor)),
		fmt.Sprintf("tombstones and own edits are kept meanwhile; %s expires in %s and will then need a full resync", longest, rough(f.Retention-f.HeldFor)),
		action}
}

func expired(f Facts) *Condition {
	if len(f.Expired) == 0 {
		return nil
	}
	if len(f.Resyncing) > 0 {
		return &Condition{"members_expired", Warning, "past the retention limit: " + List(f.Expired),
			"each must complete a full resync; " + List(f.Resyncing) + " has begun one, and trimming waits until that ends or is given up",
			"if it takes too long, give that depot a faster line, or restore a recent backup there"}
	}
	return &Condition{"members_expired", Warning, "past the retention limit: " + List(f.Expired),
		"trimming no longer waits for them, and each must complete a full resync when it is back",
		"bring them back, or remove those that are gone for good"}
}

func congestion(f Facts) *Condition {
	if !f.WithoutBBR {
		return nil
	}
	return &Condition{"bbr_missing", Info, "the kernel does not offer BBR congestion control",
		"a long link that loses packets carries far less than it could",
		"modprobe tcp_bbr, and add bbr to net.ipv4.tcp_allowed_congestion_control"}
}

// List joins the first few names, and counts the rest.
func List(names []string) string {
	const shown = 5
	if len(names) <= shown {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
}

// rough spells a duration in one unit.
func rough(d time.Duration) string {
	switch {
	case d >= 2*time.Hour:
		return fmt.Sprintf("%dh", d/time.Hour)
	case d >= 2*time.Minute:
		return fmt.Sprintf("%dm", d/time.Minute)
	}
	return fmt.Sprintf("%ds", max(d, 0)/time.Second)
}
