package stability

import (
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// A member that has joined a running cluster starts with an empty disk, which looks just like one that was lost.
// This file lets it prove that it has never answered, so that it need not wait for the absent.
//
//   - Before such a member answers from a stale disk, it marks the nonce of its poll as a debut.
//   - Every member keeps on its disk the first debut that it hears from each, before it echoes it.
//   - An echo says whether that poll is the first.
//
// So a member that has answered is on record at half of the others at least, and no later poll is the first at a majority.
// Polls of one wait count as one, and a wait ends with its process, so no copy of a disk can repeat it.
// See journal/first-start.md.

// debutBit marks a nonce.
const debutBit = 1 << 31

// A testimony is what an echo says of a debut.
type testimony uint8

const (
	silent     testimony = iota
	first                // the witness knows of no earlier one, and would
	unrecorded           // its disk takes no writes, so it has this one on no record
	later                // it knows of an earlier one, or has heard the member say that it answers
)

// Debuts has, for each member that has joined, the wait in which it was first ready to answer, or one of the values below.
// A member with no entry has not been heard to be ready. A Debuts is never changed in place.
type Debuts map[causal.MemberID]uint64

// No wait has these names, since those have no low bits.
const (
	// debutUnknown says that this disk may have forgotten the member's debut.
	debutUnknown = 1
	// debutMissed says that the member was answering when it was first heard.
	debutMissed = 2
)

// ReviewDebuts returns the Debuts with what has since been heard, and whether that is any news. It is given
// the members that have joined, and whether this disk is stale, and so may have lost what it had on record.
func (t *Tracker) ReviewDebuts(known Debuts, joined []causal.MemberID, stale bool) (_ Debuts, changed bool) {
	stale = stale || t.wary > 0 // it has lately been told to answer all the same
	note := func(id causal.MemberID, debut uint64) {
		if known[id] != 0 || id == t.self {
			return
		}
		if !changed {
			fresh := Debuts{}
			maps.Copy(fresh, known)
			known, changed = fresh, true
		}
		if known[id] = debut; stale && debut != debutMissed {
			known[id] = debutUnknown
		}
	}
	for _, id := range joined {
		if s := t.latest(id); s.stamp.Beat > 0 && !s.claims.waiting {
			note(id, debutMissed)
		} else if stale {
			note(id, debutUnknown)
		}
	}
	for _, e := range t.Echoes() {
		if e.nonce&debutBit != 0 {
			note(e.member, e.nonce&waitBits)
		}
	}
	return known, changed
}

// Testify adds to the echoes of debuts what is on record, and leaves out those that are not yet,
// unless the disk has stopped taking writes. The Debuts must be durable.
func (d Debuts) Testify(echoes []Echo, stopped bool) []Echo {
	echoes = slices.DeleteFunc(echoes, func(e Echo) bool { return e.nonce&debutBit != 0 && d[e.member] == 0 && !stopped })
	for i, e := range echoes {
		switch debut := d[e.member]; {
		case e.nonce&debutBit == 0 || debut == debutUnknown:
		case debut == 0:
			echoes[i].says = unrecorded
		case debut == e.nonce&waitBits:
			echoes[i].says = first
		default:
			echoes[i].says = later
		}
	}
	return echoes
}
