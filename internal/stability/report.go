// Package stability works out what every member has, so that it can be
// trimmed, and who has been away too long to wait for. It does no I/O, and is
// told the time.
//
// Nothing here is needed for a right answer. A watermark that is too high, or
// a wrong expiry, costs someone a full resync (R11) and nothing else, which is
// why no vote is taken.
package stability

import (
	"bytes"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A Stamp names one report of a member.
type Stamp struct {
	// Beat rises with every report, across restarts too (beats.go).
	Beat uint64
	// Since is the beat at which the claims last changed. A peer that has those
	// claims is sent only the stamp, so a stalled, idle cluster says little.
	Since uint64
}

// A Report is what a member says about itself. It is a stamp alone if it has no claims.
type Report struct {
	Member causal.MemberID
	Stamp
	Claims *Claims
}

// Claims are never changed once they are made.
type Claims struct {
	summary
	// Clock is the author's durable clock, in order, without the entries at its
	// watermark. An absent entry claims nothing.
	Clock []causal.Dot
}

type summary struct {
	delivered uint64 // edits in the author's clock
	foreign   uint64 // those of them that other members made
	resynced  uint64 // rises with each full resync
	verdicts  []verdict
}

// A verdict says that a member is expired until it claims a later resync.
type verdict struct {
	member   causal.MemberID
	resynced uint64
}

// Entries counts the entries in r's clock.
func (r Report) Entries() int {
	if r.Claims == nil {
		return 0
	}
	return len(r.Claims.Clock)
}

// Append appends s's encoding to b.
func (s Stamp) Append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(b, s.Beat), s.Beat-s.Since)
}

// ReadStamp reads what Stamp.Append wrote.
func ReadStamp(r *codec.Reader) Stamp {
	beat := r.Uint()
	return Stamp{Beat: beat, Since: beat - r.Uint()}
}

// Append appends r's encoding to b. Once edits stop every member claims the same
// clock, so each is sent as its difference from the one before.
func (r Report) Append(b []byte, clocks *causal.Abridger) []byte {
	b = codec.AppendBool(r.Stamp.Append(codec.AppendUint(b, r.Member)), r.Claims != nil)
	if r.Claims == nil {
		return b
	}
	return clocks.AppendSimilar(r.Claims.summary.append(b), r.Claims.Clock)
}

// ReadReport reads what Report.Append wrote.
func ReadReport(r *codec.Reader, clocks *causal.Abridger) Report {
	report := Report{Member: causal.ReadMember(r), Stamp: ReadStamp(r)}
	if r.Bool() {
		report.Claims = &Claims{readSummary(r), clocks.ReadSimilar(r)}
	}
	return report
}

func (s summary) append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, s.delivered), s.foreign), s.resynced)
	return codec.AppendList(b, s.verdicts, func(v verdict, b []byte) []byte {
		return codec.AppendUint(codec.AppendUint(b, v.member), v.resynced)
	})
}

func readSummary(r *codec.Reader) summary {
	s := summary{delivered: r.Uint(), foreign: r.Uint(), resynced: r.Uint()}
	s.verdicts = codec.ReadList(r, 2, func(r *codec.Reader) verdict { return verdict{causal.ReadMember(r), r.Uint()} })
	return s
}

func (c *Claims) equal(other *Claims) bool {
	return other != nil && slices.Equal(c.Clock, other.Clock) && bytes.Equal(c.summary.append(nil), other.summary.append(nil))
}
