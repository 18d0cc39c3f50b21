// Package stability works out what every member has, so that it can be
// trimmed, and who has been away too long to wait for. It does no I/O, and is
// told the time.
//
// Nothing here is needed for a right answer. A watermark that is too high, or
// a wrong expiry, costs someone a full resync (R11) and nothing else, which is
// why no vote is taken.
package stability

import (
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

// A Report is what a member says about itself. Claims stay encoded: there are
// as many reports as members, and each can have an entry for every member.
type Report struct {
	Member causal.MemberID
	Stamp
	Claims []byte
}

// For returns what must be sent of r to a peer that has the report stamped has.
func (r Report) For(has Stamp) (rest Report, news bool) {
	if has.Since == r.Since {
		r.Claims = nil
	}
	return r, r.Beat > has.Beat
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

// Append appends r's encoding to b, with its clock abridged.
func (r Report) Append(b []byte, clocks *causal.Abridger) []byte {
	b = r.Stamp.Append(codec.AppendUint(b, r.Member))
	c, err := parseClaims(r.Claims) // fails only for a stamp alone
	if b = codec.AppendBool(b, err == nil); err != nil {
		return b
	}
	return clocks.AppendEncoded(c.appendSummary(b), c.clock)
}

// ReadReport reads what Report.Append wrote. It accepts only well-formed claims.
func ReadReport(r *codec.Reader, clocks *causal.Abridger) Report {
	report := Report{Member: causal.ReadMember(r), Stamp: ReadStamp(r)}
	if r.Bool() {
		c := readSummary(r)
		c.clock = clocks.ReadEncoded(r)
		report.Claims = c.append(nil)
	}
	return report
}

type claims struct {
	delivered uint64 // edits in the author's clock
	foreign   uint64 // those of them that other members made
	resynced  uint64 // rises with each full resync
	verdicts  []verdict
	// clock is the author's durable clock, encoded, without the entries at its
	// watermark. An absent entry claims nothing.
	clock []byte
}

// A verdict says that a member is expired until it claims a later resync.
type verdict struct {
	member   causal.MemberID
	resynced uint64
}

func (c claims) append(b []byte) []byte { return codec.AppendBytes(c.appendSummary(b), c.clock) }

// appendSummary appends all but the clock.
func (c claims) appendSummary(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, c.delivered), c.foreign), c.resynced)
	return codec.AppendList(b, c.verdicts, func(v verdict, b []byte) []byte {
		return codec.AppendUint(codec.AppendUint(b, v.member), v.resynced)
	})
}

func readSummary(r *codec.Reader) claims {
	c := claims{delivered: r.Uint(), foreign: r.Uint(), resynced: r.Uint()}
	c.verdicts = codec.ReadList(r, 2, func(r *codec.Reader) verdict { return verdict{causal.ReadMember(r), r.Uint()} })
	return c
}

func parseClaims(data []byte) (claims, error) {
	r := codec.NewReader(data)
	c := readSummary(r)
	c.clock = r.Bytes()
	return c, r.Done()
}

// dots yields the entries of an encoded clock in order, without building it.
// A malformed one yields zero dots, which claim nothing.
func dots(clock []byte) func(yield func(causal.Dot) bool) {
	return func(yield func(causal.Dot) bool) {
		r := codec.NewReader(clock)
		for n := r.Count(1); n > 0 && yield(causal.ReadDot(r)); n-- {
		}
	}
}
