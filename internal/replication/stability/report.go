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
	"math"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/abridge"
	"depotledger.example/depot/internal/codec"
)

// releaseBytesMax bounds the name of a release in a report.
const releaseBytesMax = 64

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

// Claims are what a report says, as it goes over one link.
type Claims struct {
	summary
	// Clock gives the author's durable clock, by the last one in the link's Series.
	// An absent entry claims nothing.
	Clock Difference
	// Whole gives the summary's whole clock, by the last such in the Series. Only a report that echoes a poll has it.
	Whole Difference
}

// A Difference turns one clock into another. Its lists are in order.
type Difference struct{ Gone, Changed []causal.Dot }

func (d Difference) entries() int { return len(d.Gone) + len(d.Changed) }

// differenceOf returns how one ordered list of a clock's entries differs from another.
func differenceOf(from, to []causal.Dot) (d Difference) {
	for len(from) > 0 || len(to) > 0 {
		switch {
		case len(to) == 0 || len(from) > 0 && from[0].Origin < to[0].Origin:
			d.Gone, from = append(d.Gone, from[0]), from[1:]
		case len(from) == 0 || to[0].Origin < from[0].Origin:
			d.Changed, to = append(d.Changed, to[0]), to[1:]
		default:
			if from[0] != to[0] {
				d.Changed = append(d.Changed, to[0])
			}
			from, to = from[1:], to[1:]
		}
	}
	return d
}

// applyTo undoes differenceOf. It returns from itself if nothing differs.
func (d Difference) applyTo(from []causal.Dot) []causal.Dot {
	if d.entries() == 0 {
		return from
	}
	to := make([]causal.Dot, 0, len(from)+len(d.Changed))
	for _, entry := range from {
		for len(d.Changed) > 0 && d.Changed[0].Origin <= entry.Origin {
			to, d.Changed = append(to, d.Changed[0]), d.Changed[1:]
		}
		if len(d.Gone) > 0 && d.Gone[0].Origin == entry.Origin {
			d.Gone = d.Gone[1:]
		} else if len(to) == 0 || to[len(to)-1].Origin != entry.Origin {
			to = append(to, entry)
		}
	}
	return append(to, d.Changed...)
}

// A Series is the reports that go one way over one link. Each end has one, and the zero
// value is ready to use. Once edits stop all members claim the same clock, which then costs nothing.
//
// No difference at or below the sender's watermark is sent. So a clock may arrive with
// more or less there than its author claimed, but the same link brings that watermark.
type Series struct {
	// LeftOut, at the end that hears, is what it lacks of that watermark. It is replaced, and never changed.
	LeftOut causal.Clock
	last    packed
	echoes  []Echo
	whole   []causal.Dot
}

// A summary is all that a report claims, apart from the clock.
type summary struct {
	delivered uint64 // edits in the author's clock
	foreign   uint64 // those of them that other members made, and the progress of a state delta; only a rise means anything
	resynced  uint64 // rises with each full resync
	waiting   bool   // the author does not answer clients, and vouches for nobody (R16)
	stranded  bool   // its own edits have stopped leaving
	damaged   bool   // it may have lost some of the edits in its clock (R14)
	retention time.Duration
	release   string // of the author's program
	raised    bool   // its level is format.Current, so the flag never meets release 3.0
	verdicts  []verdict
	// withheld is what the author has beyond the clock that it claims, as during a lease. It raises no watermark, but a poll needs it.
	withheld causal.Clock
	// unproven says that some of those may not be on its disk.
	unproven bool
	// nonce names the author's poll, if it waits, and echoes the polls that it has heard of.
	// In Claims, echoes has only those that differ from the last in the Series, since hundreds may wait at once.
	nonce  uint64
	echoes []Echo
	// whole is all of the author's clock, in order, if it echoes a poll. The rest of a report leaves out what is stable, and a
	// relay may pass that on before the watermark. In Claims, Whole stands for it. It is shared, and is never changed.
	whole []causal.Dot
	// undelivered is what its disk has besides.
	undelivered Undelivered
}

// A summary's flags.
const (
	flagStranded = 1 << iota
	flagWithheld
	flagDamaged
	flagUnproven
	flagPolls
	flagUndelivered
	flagRaised
)

// A verdict says that a member is expired until it claims a later resync.
type verdict struct {
	member   causal.MemberID
	resynced uint64
}

// Entries counts those that r sends of its clock and its echoes.
func (r Report) Entries() int {
	if r.Claims == nil {
		return 0
	}
	u := r.Claims.undelivered
	return r.Claims.Clock.entries() + r.Claims.Whole.entries() + len(r.Claims.withheld) + len(r.Claims.echoes) + len(u.Edits) + len(u.Awaits)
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

// Append appends r's encoding to b.
func (r Report) Append(b []byte, clocks *abridge.Abridger) []byte {
	b = codec.AppendBool(r.Stamp.Append(codec.AppendUint(b, r.Member)), r.Claims != nil)
	if r.Claims == nil {
		return b
	}
	b = clocks.Append(clocks.Append(r.Claims.summary.append(b), r.Claims.Clock.Gone), r.Claims.Clock.Changed)
	if b = codec.AppendBool(b, r.Claims.Whole.entries() > 0); r.Claims.Whole.entries() > 0 {
		b = clocks.Append(clocks.Append(b, r.Claims.Whole.Gone), r.Claims.Whole.Changed)
	}
	return b
}

// ReadReport reads what Report.Append wrote.
func ReadReport(r *codec.Reader, clocks *abridge.Abridger) Report {
	report := Report{Member: causal.ReadMember(r), Stamp: ReadStamp(r)}
	if r.Bool() {
		report.Claims = &Claims{summary: readSummary(r), Clock: Difference{clocks.Read(r), clocks.Read(r)}}
		if r.Bool() {
			report.Claims.Whole = Difference{clocks.Read(r), clocks.Read(r)}
		}
	}
	return report
}

func (s summary) append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, s.delivered), s.foreign), s.resynced)
	b = codec.AppendUint(s.appendFlags(codec.AppendBool(b, s.waiting)), s.retention.Milliseconds())
	return codec.AppendList(codec.AppendBytes(b, s.release[:min(len(s.release), releaseBytesMax)]), s.verdicts, func(v verdict, b []byte) []byte {
		return codec.AppendUint(codec.AppendUint(b, v.member), v.resynced)
	})
}

func (s summary) appendFlags(b []byte) []byte {
	var flags uint64
	if s.stranded {
		flags = flagStranded
	}
	if s.damaged {
		flags |= flagDamaged
	}
	if s.unproven {
		flags |= flagUnproven
	}
	if s.raised {
		flags |= flagRaised
	}
	var rest []byte
	if len(s.withheld) > 0 {
		flags, rest = flags|flagWithheld, s.withheld.Append(rest)
	}
	if s.nonce != 0 || len(s.echoes) > 0 {
		flags, rest = flags|flagPolls, codec.AppendList(codec.AppendUint(rest, s.nonce), s.echoes, Echo.append)
	}
	if u := s.undelivered; len(u.Edits) > 0 {
		flags, rest = flags|flagUndelivered, u.Awaits.Append(u.Edits.Append(rest))
	}
	return append(codec.AppendUint(b, flags), rest...)
}

func readSummary(r *codec.Reader) summary {
	s := summary{delivered: r.Uint(), foreign: r.Uint(), resynced: r.Uint(), waiting: r.Bool()}
	flags := r.Uint()
	s.damaged, s.unproven, s.raised = flags&flagDamaged != 0, flags&flagUnproven != 0, flags&flagRaised != 0
	if s.stranded = flags&flagStranded != 0; flags&flagWithheld != 0 {
		s.withheld = causal.ReadClock(r)
	}
	if flags&flagPolls != 0 {
		s.nonce, s.echoes = r.Uint(), codec.ReadList(r, 3, readEcho)
	}
	if flags&flagUndelivered != 0 {
		s.undelivered = Undelivered{causal.ReadClock(r), causal.ReadClock(r)}
	}
	s.retention = time.Duration(min(r.Uint(), math.MaxInt64/uint64(time.Millisecond))) * time.Millisecond
	if s.release = string(r.Bytes()); len(s.release) > releaseBytesMax {
		r.Fail()
	}
	s.verdicts = codec.ReadList(r, 2, func(r *codec.Reader) verdict { return verdict{causal.ReadMember(r), r.Uint()} })
	return s
}

func (s summary) equal(other summary) bool { return bytes.Equal(s.append(nil), other.append(nil)) }
