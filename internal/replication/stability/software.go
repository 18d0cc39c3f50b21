package stability

import "depotledger.example/depot/internal/codec"

// releaseBytesMax bounds the name of a release in a report.
const releaseBytesMax = 64

// Software is what a member reports of its program, and of its folder's format. It is zero until it has reported.
type Software struct {
	Release string
	// Reads is the newest format that the program reads, and Pinned the one that any program must, to open the folder.
	Reads, Pinned int
}

func (s Software) append(b []byte) []byte {
	b = codec.AppendBytes(b, s.Release[:min(len(s.Release), releaseBytesMax)])
	return codec.AppendUint(codec.AppendUint(b, s.Reads), s.Pinned)
}

func readSoftware(r *codec.Reader) Software {
	release := r.Bytes()
	if len(release) > releaseBytesMax {
		r.Fail()
		return Software{}
	}
	return Software{Release: string(release), Reads: int(uint16(r.Uint())), Pinned: int(uint16(r.Uint()))}
}

// Formats returns the format that this member should pin, since another has, and the one that it
// may use, since all have (R25). Either may be lower than what it has pinned or uses already.
func (t *Tracker) Formats() (pin, use int) {
	for _, m := range t.members {
		if pinned := m.claims.software.Pinned; pinned <= t.software.Reads {
			pin = max(pin, pinned)
		}
	}
	return pin, t.allPinned
}

// lowestPin waits for expired members too, since they may hold edits that nobody else does. A
// report must have been counted, so that whom its author had admitted is waited for as well.
func (t *Tracker) lowestPin() int {
	lowest := t.software.Pinned
	for _, m := range t.members {
		lowest = min(lowest, m.countedPin, m.claims.software.Pinned)
	}
	return lowest
}
