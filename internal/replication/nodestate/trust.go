package nodestate

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/stability"
)

// This file is rule R16: a member that knows it may be wrong does not answer. It does
// no I/O and reads no clock. It gates only answers to clients, and never a transfer, so
// members that wait can always fill each other.

// Whole reports whether the member may answer clients, and vouch for others.
func (s State) Whole() bool { return s.Stale == "" && !s.NeedsResync() && len(s.Floor) == 0 }

// Replaced reports whether the disk is stale for a reason that explains the own edits which it lacks, as a restore
// or damage does. A disk that only a peer or a client has shown to be old may be that of a resumed machine.
func (s State) Replaced() bool {
	return !slices.Contains([]string{"", PeerAhead, PeerHeard, ClientSeen}, s.Stale)
}

// IsNews reports whether MarkStale is due for a sign of an old disk. Only a damaged log that says what it held gives way to another reason.
func (s State) IsNews(why string) bool {
	return s.Stale == "" || len(s.LogHeld) > 0 && (why != DamagedLog || !s.BeyondLog)
}

// MarkStale makes the disk wait for every member. While a damaged log explains
// its loss, it remembers what that held, since the next peer may show a resume.
func (s *State) MarkStale(why string) {
	if s.Stale, s.BeyondLog = why, why == DamagedLog; !s.BeyondLog {
		s.LogHeld = nil
	}
}

// Explains reports whether a replaced disk accounts for edits of an own origin that this one lacks. It does
// for any origin if the incarnation that had them, whose number may be zero for unknown, ran on an earlier disk.
func (s State) Explains(o causal.Origin, began uint64) bool {
	then := State{Mended: s.ExplainedAt[0], MendedIn: s.ExplainedAt[1]}
	return slices.Contains(s.Explained, o) || began > 0 && then.Forgiven(began)
}

// Unexplained returns those of some own edits, which this disk lacks, that no known loss accounts for.
// Later edits of an Explained origin are an earlier disk's, and can turn up at any time, as from a backup.
func (s State) Unexplained(lacked causal.Clock) causal.Clock {
	lacked = lacked.Beyond(s.LogHeld)
	for _, o := range s.Explained {
		delete(lacked, o)
	}
	return lacked
}

// OnlyLogWasLost reports whether a damaged log still explains all that this disk has lost, though a peer holds
// own edits that the log never did. It does if those are an earlier disk's: this one has no edit of their origins,
// or has them as Explained. More edits of any other origin show that this disk has gone back too, perhaps by a resume.
func (s State) OnlyLogWasLost(lacked causal.Clock, has causal.Cover) bool {
	for o := range lacked {
		if max(has.Last(o), s.LogHeld[o]) > 0 && !slices.Contains(s.Explained, o) {
			return false
		}
	}
	return s.Stale == DamagedLog
}

// Anybody stands for every member in Met.
const Anybody causal.MemberID = 0

// Meet notes that a stale disk with some clock is about to take edits from a member.
func (s *State) Meet(peer causal.MemberID, clock causal.Clock) {
	if s.Stale == "" {
		return
	} else if len(s.Met) == 0 {
		s.BeforeMeeting = clock.Clone()
	}
	s.Met = append(slices.Clip(s.Met), peer)
}

// HasMet reports whether the disk may have taken edits from a member during its wait.
func (s State) HasMet(peer causal.MemberID) bool {
	return slices.Contains(s.Met, peer) || slices.Contains(s.Met, Anybody)
}

// uncheckedMax bounds the heads that wait to be shown to their authors. The oldest are forgotten.
const uncheckedMax = 2048

// NoteUnchecked adds to Unchecked those of some heads whose origins have none there yet.
func (s *State) NoteUnchecked(heads []causal.Head) {
	kept := slices.Clone(s.Unchecked)
	for _, head := range heads {
		if !slices.ContainsFunc(s.Unchecked, func(h causal.Head) bool { return h.Origin == head.Origin }) {
			kept = append(kept, head)
		}
	}
	s.Unchecked = kept[max(0, len(kept)-uncheckedMax):]
}

// NeedsResync reports whether the member must exchange no edits until a full resync is installed.
func (s State) NeedsResync() bool { return s.Refill || s.Refused }

// Refuse notes that the others have stopped waiting for this member (R11). It is
// given what they are known to hold as stable, which may be nothing.
func (s *State) Refuse(stable causal.Clock) {
	s.Refused = true
	s.Await(stable)
}

// Await makes the member wait until it has delivered some edits.
func (s *State) Await(edits causal.Clock) {
	s.Floor = s.Floor.Clone()
	s.Floor.Join(edits)
}

// Resynced notes that a full resync has been installed. Its sender may have been stale too, so the wait goes on.
func (s *State) Resynced() { s.Refill, s.Refused = false, false }

// Accept is the operator's override: the member counts as whole, whatever it lacks.
func (s *State) Accept(retention time.Duration) {
	if s.Stale != "" {
		s.Stability.Wary = retention
	}
	s.doubtRetries()
	s.Unconfirmed = s.Unconfirmed || s.Replaced()
	s.WaitingSince, s.BeyondLog, s.Overridden = 0, false, s.Overridden || s.Replaced()
	s.Stale, s.LogHeld, s.Refill, s.Refused, s.Floor, s.Mended = "", nil, false, false, nil, s.Began
	s.Met, s.BeforeMeeting = nil, nil
}

// Begin numbers a new incarnation. The wall clock only keeps the numbers rising when the last was lost with a disk.
func (s *State) Begin(wall time.Time) {
	s.Began = max(s.Began+1, s.Mended, uint64(max(0, wall.UnixMilli())))
}

// Lineage changes whenever the disk has been made whole after it may have lost edits, and stays the same through restarts.
func (s State) Lineage() [2]uint64 { return [2]uint64{s.Mended, s.MendedIn} }

// Forgiven reports whether an incarnation began before the disk was last made whole. If a client
// has seen more of such an incarnation than the disk holds, that is old news.
func (s State) Forgiven(began uint64) bool { return began < s.Mended && began != s.MendedIn }

// Forgive makes Forgiven true of an incarnation, so that its sessions cause one wait at most.
func (s *State) Forgive(began uint64) {
	if s.Mended = max(s.Mended, began+1); began == s.MendedIn {
		s.MendedIn = 0
	}
}

// Evidence is what a waiting member knows at the end of a round.
type Evidence struct {
	// Cover is what it has delivered durably.
	Cover causal.Cover
	// Poll compares that with the other members' fresh reports.
	Poll stability.Poll
	// LacksOwn says that a neighbour holds edits of this member that it does not.
	LacksOwn bool
	// Witnesses counts the other members that there have ever been, if this one has joined a running cluster and has no edit of its own.
	// The removed count too, since they may have been the ones with an earlier debut on record.
	Witnesses int
	// Listened says that a member which this one does not know of has had time to call.
	Listened bool
	// Beat is that of its latest report. Beats start from the wall clock too, but peers keep
	// them rising across a lost disk, so it is above that disk's incarnations though this clock is behind.
	Beat uint64
}

// Review ends the waits that the evidence shows to be over.
//
// A stale disk has forgotten what it showed and acknowledged, and any one other disk may be the last to
// hold that. So it waits for them all. It may also have forgotten members, and so may any other stale
// disk, so one of them must be whole. But a damaged log may say just what has been forgotten, and once that is back
// no other disk can hold more of it. And a cluster begins with none whole, if every founder is installed from a copy.
// Nor has an empty disk forgotten anything, if a majority testify that its member has never been ready to answer.
//
// A floor is normally just reached. But the edits in it may since have been lost with their
// disks, so it also ends once a majority of the others vouch, or when every other member is waiting too.
func (s *State) Review(e Evidence) {
	if s.NeedsResync() {
		return
	}
	p := e.Poll
	if p.Covered > len(p.Pending) || p.Waiting == p.Others || len(e.Cover.Lacking(s.Floor)) == 0 {
		s.Floor = nil
	}
	restored := s.Stale == DamagedLog && len(s.LogHeld) > 0 && !s.BeyondLog && len(e.Cover.Lacking(s.LogHeld)) == 0
	isNew := s.Stale == Empty && e.Witnesses > 0 && 2*p.First > e.Witnesses && !p.Later
	recorded := 2*p.Unrecorded <= p.Others // or the rest could take its next disk for a new one
	vouched := p.Covered > 0 || s.Stale == Founding && e.Listened
	if s.Stale != "" && !e.LacksOwn && (restored || isNew || len(p.Unheard)+len(p.Ahead) == 0) && vouched && recorded {
		if s.Stale != Founding { // which has only assumed that it has no past, so an earlier session must still stop it
			s.Mended, s.MendedIn = max(s.Mended, s.Began, e.Beat), s.Began
		}
		if debut := s.Stale == Empty && e.Witnesses > 0 && !p.Later; !debut {
			s.doubtRetries()
		}
		s.Stale, s.LogHeld, s.BeyondLog, s.WaitingSince = "", nil, false, 0
		s.Met, s.BeforeMeeting = nil, nil
	}
}

// doubtMinutes outlasts the ten for which a retry is owed its first answer, though the first may be counted early.
const doubtMinutes = 11

// NoteEarlierDisk is for proof that a folder which has never been used is not this member's first. An empty one is judged as its wait ends.
func (s *State) NoteEarlierDisk() {
	if slices.Contains([]string{"", Founding, Overtaken, Outdated, Outgrown}, s.Stale) {
		s.DoubtMinutes = doubtMinutes
	}
}

// doubtRetries is part of the end of a wait. If another disk may have taken writes in this one's place, a salvage may yet
// bring those, so their retries must not be made here. The engine judges a damaged disk, whose log says what it held.
func (s *State) doubtRetries() {
	if slices.Contains([]string{Empty, Restored, Copied, PutBack, RolledBack, PeerAhead, PeerHeard, ClientSeen}, s.Stale) {
		s.DoubtMinutes = doubtMinutes
	}
}
