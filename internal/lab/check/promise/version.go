package promise

import (
	"fmt"

	"depotledger.example/depot/internal/lab/check/history"
)

// request is a put, delete or batch, with every attempt to send it. All attempts go to one member.
type request struct {
	member   string
	kind     history.Kind
	attempts []*history.Op // those that were not refused, in order
	ack      *history.Op   // the first that was answered, if any
	versions []*version
	// twinned says that the member lost its disk between two attempts, and with it the memory of the first.
	// Each version may then exist twice, so nothing is demanded of it.
	twinned bool
}

// version is a write in the causal graph of its key.
type version struct {
	history.Write
	request *request
	parents []*version // what its context came with, and so overwrites
	heirs   []*version // the versions that have it as a parent
	line    []ancestor // all that it is sure to replace by itself
	// follows lists the parents that its origin had, so that no replica delivers it before them.
	follows []*version
}

// mayPrecede reports whether the request can have taken effect by time t.
func (r *request) mayPrecede(t history.Time) bool {
	return len(r.attempts) > 0 && r.attempts[0].Start <= t
}

// owedAt reports whether promise 1 covers the request at time t: it was acknowledged, and the disk that
// took it has not since gone back to before it, or fewer disks have than the answer counted.
func (r *request) owedAt(t history.Time, losses []*history.Loss) bool {
	if r.ack == nil || r.ack.End > t {
		return false
	}
	lost := map[string]bool{}
	for _, loss := range losses {
		if loss.From <= t && loss.Kept <= r.ack.End && r.attempts[0].Start <= loss.Until {
			lost[loss.Member] = true
		}
	}
	return !lost[r.member] || len(lost) < r.ack.Copies
}

// overwrittenIn reports whether s gives v a reason to be absent: a chain of writes, each made with a
// context that saw the last, that ends in a value that s shows or in a delete, which nothing shows.
//
// A context also covers versions that were already overwritten when it was read. Those need no edge of
// their own, since whatever overwrote them starts such a chain.
func (v *version) overwrittenIn(s *sight, tried map[*version]bool) bool {
	for _, heir := range v.heirs {
		if tried[heir] || !heir.request.mayPrecede(s.end) {
			continue
		}
		tried[heir] = true
		if heir.Delete || s.shows(heir) || heir.overwrittenIn(s, tried) {
			return true
		}
	}
	return false
}

func (v *version) String() string {
	text := fmt.Sprintf("put %d", v.ID)
	if v.Delete {
		text = fmt.Sprintf("delete %d", v.ID)
	}
	if len(v.Saw) > 0 {
		text += fmt.Sprintf(" over %v [context from %s at %s, %s]", v.Saw, v.Source.Kind, v.Source.Member, history.Stamp(v.Source.Start))
	}
	switch r := v.request; {
	case r.ack != nil:
		return fmt.Sprintf("%s (%v)", text, r.ack)
	case len(r.attempts) > 0:
		return fmt.Sprintf("%s (%v)", text, r.attempts[0])
	default:
		return fmt.Sprintf("%s (refused by %s)", text, r.member)
	}
}
