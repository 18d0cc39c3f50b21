package stability

import (
	"cmp"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// An Echo repeats the nonce of a member's poll, and so shows that a report was made after that poll opened (R16).
type Echo struct {
	member causal.MemberID
	nonce  uint64
	// hearsay says that it comes from another's echo, since those that lack a member's admission do not relay its reports.
	// It is passed on no further, so it ends when the poll does.
	hearsay bool
	says    testimony // of a debut
}

// strangersMax bounds the polls that are echoed of members that are not declared. It is more than a cluster has members.
const strangersMax = 4096

// hearStranger keeps the nonce of a report that is otherwise ignored, since its author's admission may be unable to come.
func (t *Tracker) hearStranger(id causal.MemberID, nonce uint64) {
	if delete(t.strangers, id); nonce != 0 && id != t.self && len(t.strangers) < strangersMax {
		t.strangers[id] = nonce
	}
}

// Echoes returns the polls that this member has heard of, in order.
func (t *Tracker) Echoes() (echoes []Echo) {
	for id, nonce := range t.strangers {
		echoes = append(echoes, Echo{member: id, nonce: nonce})
	}
	for id, m := range t.members {
		if m.claims.nonce != 0 {
			echoes = append(echoes, Echo{member: id, nonce: m.claims.nonce})
		}
		for _, e := range m.claims.echoes {
			if !e.hearsay && e.member != t.self && t.members[e.member] == nil {
				echoes = append(echoes, Echo{member: e.member, nonce: e.nonce, hearsay: true})
			}
		}
	}
	slices.SortFunc(echoes, Echo.compare)
	return slices.Compact(echoes)
}

func (e Echo) compare(other Echo) int {
	if order := cmp.Or(cmp.Compare(e.member, other.member), cmp.Compare(e.nonce, other.nonce), cmp.Compare(e.says, other.says)); order != 0 || e.hearsay == other.hearsay {
		return order
	} else if e.hearsay {
		return 1
	}
	return -1
}

// toggle returns the echoes that are in just one of two ordered lists. So it both makes a difference and applies it.
func toggle(a, b []Echo) (either []Echo) {
	for len(a) > 0 && len(b) > 0 {
		switch order := a[0].compare(b[0]); {
		case order < 0:
			either, a = append(either, a[0]), a[1:]
		case order > 0:
			either, b = append(either, b[0]), b[1:]
		default:
			a, b = a[1:], b[1:]
		}
	}
	return slices.Concat(either, a, b)
}

func (e Echo) append(b []byte) []byte {
	b = codec.AppendBool(codec.AppendUint(codec.AppendUint(b, e.member), e.nonce), e.hearsay)
	if e.nonce&debutBit != 0 {
		b = codec.AppendUint(b, e.says)
	}
	return b
}

func readEcho(r *codec.Reader) Echo {
	e := Echo{member: causal.ReadMember(r), nonce: r.Uint(), hearsay: r.Bool()}
	if e.nonce&debutBit != 0 {
		e.says = testimony(min(r.Uint(), uint64(later)))
	}
	return e
}
