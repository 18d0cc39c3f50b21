package recorder

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
	"depotledger.example/depot/internal/lab/recorder/workload"
)

const (
	sealGap = 4 * rig.Round // between the steps at one member
	// openOrders is how many of the latest orders are worked on. They are few, so that writes cross during a cut.
	openOrders = 4
	// sealSpace begins the key of a document's seals, as the damage calls spell it.
	sealSpace = "\x03"
)

// An order is a document that is edited and sealed. Each write adds a field or a signature that no other has.
type order struct {
	key       string
	deletable bool
	signings  []*signing
	notes     []*note // since the last survey
	touched   bool    // likewise
}

// A shownSeal is one seal of an answer.
type shownSeal struct {
	Doc            map[string]any
	Member, Author string
	InForce        bool `json:"in_force"`
}

func (s shownSeal) String() string {
	return fmt.Sprintf("%s, signed by %q at %s", values(s.Doc), s.Author, s.Member)
}

// A signing is one attempt to seal an order.
type signing struct {
	seal string // as a shownSeal must spell it
	at   string
	outcome
	// judged says that a survey has come since, and owed that the latest one showed it.
	judged, owed bool
}

// A note is an acknowledged patch, which has added a field.
type note struct{ field, at string }

// A sealLoad edits, seals, amends and deletes orders at every member, and judges their seals.
type sealLoad struct {
	*run
	tokens map[string]string // by signer

	mu     sync.Mutex
	orders []*order
	writes int
}

var signers = []string{"examiner", "inspector"}

func newSealLoad(r *run) *sealLoad {
	l := &sealLoad{run: r, tokens: map[string]string{}}
	for _, name := range signers {
		l.tokens[name], _ = r.c.NewToken(name, "read,write,seal,amend")
	}
	return l
}

// work is the load of one phase.
func (l *sealLoad) work(stopped func() bool) {
	l.atEachMember(sealStream, sealGap, stopped, func(m *rig.Member, rng *rand.Rand) {
		p := m.Process.Load()
		o, number := l.pick(rng)
		it, ok := l.read(p, true, o.key)
		switch n := rng.IntN(10); {
		case !ok:
		case n < 4:
			l.patch(p, o, it, number, rng.IntN(2) == 0)
		case n < 8:
			l.sign(p, o, it, number, signers[rng.IntN(len(signers))])
		case n < 9 && o.deletable:
			l.c.Call(p, "DELETE", "/v1/docs/"+o.key+"?amend=true", nil, map[string]string{"Depot-Context": it.Context})
		default:
			l.readSeals(m, p, o)
		}
	})
}

// pick returns an open order, and the number of a write.
func (l *sealLoad) pick(rng *rand.Rand) (*order, int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if n := len(l.orders); n < openOrders || rng.IntN(6) == 0 {
		l.orders = append(l.orders, &order{key: fmt.Sprint(workload.SealPrefix, n), deletable: n%4 == 3})
	}
	o := l.orders[len(l.orders)-1-rng.IntN(min(openOrders, len(l.orders)))]
	o.touched = true
	l.writes++
	return o, l.writes
}

// patch must be refused if the read before it, at the same process, has shown a seal.
func (l *sealLoad) patch(p *rig.Process, o *order, it reading, number int, blind bool) {
	field, header := fmt.Sprint("note", number), map[string]string{}
	if !blind || o.deletable { // whose seal may have gone since
		header["Depot-Context"] = it.Context
	}
	a := l.c.Call(p, "PATCH", "/v1/docs/"+o.key, fmt.Appendf(nil, `{%q: true, "hours": {"$inc": 1}}`, field), header)
	switch {
	case a.Problem.Code == "sealed":
		l.count("patches refused by a seal")
	case outcomeOf(a) != acknowledged:
	case it.Sealed:
		l.c.Problem("D79", "", "sealed-document-patched", p.Member, o.key+" was read as sealed, and then took a patch")
	default:
		l.mu.Lock()
		defer l.mu.Unlock()
		o.notes = append(o.notes, &note{field, p.Member.Name})
	}
}

// sign seals an order as it was read, with a signature. One that is sealed is thereby amended.
func (l *sealLoad) sign(p *rig.Process, o *order, it reading, number int, signer string) {
	want := shownSeal{Doc: contentOf(it), Member: p.Member.Name, Author: signer}
	want.Doc["signature"] = number
	s := &signing{seal: want.String(), at: p.Member.Name}
	header := map[string]string{"Authorization": "Bearer " + l.tokens[signer], "If-None-Match": "*"}
	if it.Doc != nil {
		delete(header, "If-None-Match")
		header["If-Match"] = it.ETag
	}
	l.mu.Lock()
	o.signings = append(o.signings, s)
	l.mu.Unlock()
	a := l.c.Call(p, "POST", "/v1/seals/"+o.key, fmt.Appendf(nil, `{"patch": {"signature": %d}}`, number), header)
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.outcome = outcomeOf(a); s.outcome == acknowledged && it.Sealed {
		l.count("seals made over others")
	}
}

// contentOf returns a document without its seal's hash.
func contentOf(it reading) map[string]any {
	content := map[string]any{}
	maps.Copy(content, it.Doc)
	delete(content, "_seal")
	return content
}

// readSeals returns an order's, and judges each.
func (l *sealLoad) readSeals(m *rig.Member, p *rig.Process, o *order) []shownSeal {
	var answer struct{ Seals []shownSeal }
	if a := l.c.Call(p, "GET", "/v1/seals/"+o.key, nil, nil); a.Status != 200 || workload.Decode(a.Body, &answer) != nil {
		return nil
	}
	l.match(m, o, answer.Seals)
	return answer.Seals
}

// match returns the signings that some seals stand for. Each must be of its own attempt, which was not refused.
func (l *sealLoad) match(m *rig.Member, o *order, seals []shownSeal) (shown []*signing) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, seal := range seals {
		text := seal.String()
		switch i := slices.IndexFunc(o.signings, func(s *signing) bool { return s.seal == text }); {
		case i < 0:
			l.c.Problem("D78", "", "seal-not-as-signed", m, fmt.Sprintf("%s has a seal that nobody made: %s", o.key, text))
		case o.signings[i].outcome == refused:
			l.c.Problem("D2", "", "refused-seal-shown", m, fmt.Sprintf("%s has a seal that was refused: %s", o.key, text))
		case slices.Contains(shown, o.signings[i]):
			l.c.Problem("D78 B14", "", "seal-twice", m, fmt.Sprintf("%s has this seal twice: %s", o.key, text))
		default:
			shown = append(shown, o.signings[i])
		}
	}
	return shown
}

// list returns all the seals of a settled member, by key.
func (l *sealLoad) list(m *rig.Member) (seals map[string][]shownSeal, ok bool) {
	seals = map[string][]shownSeal{}
	for after := ""; ; {
		var page struct {
			Items []struct {
				Key   string
				Seals []shownSeal
			}
			Next string
		}
		query := url.Values{"prefix": {workload.SealPrefix}, "limit": {"1000"}}
		if after != "" {
			query.Set("after", after)
		}
		var a rig.Answer
		if !rig.Within(100*rig.Round, func() bool {
			a = l.c.Call(m.Process.Load(), "GET", "/v1/seals?"+query.Encode(), nil, nil)
			return a.Status == 200 && workload.Decode(a.Body, &page) == nil
		}) {
			text := fmt.Sprintf("for 100 quiet rounds the list of seals got %d %s", a.Status, a.Problem.Code)
			l.c.Problem("D78", "", "seals-unread", m, text)
			return nil, false
		}
		for _, item := range page.Items {
			seals[item.Key] = item.Seals
		}
		if after = page.Next; after == "" {
			return seals, true
		}
	}
}

// check demands of settled members that each has every seal that is owed, or that any other has.
func (l *sealLoad) check(lost losses) {
	members, holders := l.c.Staying(), map[*signing][]string{}
	for _, m := range members {
		listed, ok := l.list(m)
		if !ok {
			return
		}
		for _, o := range l.orders {
			for _, s := range l.match(m, o, listed[o.key]) {
				holders[s] = append(holders[s], m.Name)
			}
		}
	}
	for i, o := range l.orders {
		givenUp := slices.ContainsFunc(lost.givenUp, func(r record.Range) bool { return r.Has(sealSpace + o.key) })
		for _, s := range o.signings {
			isNew := !s.judged && s.outcome == acknowledged
			switch held := holders[s]; {
			case len(held) == len(members):
				l.count("seals read back")
			case held != nil || s.owed && !givenUp || isNew && !lost.mayHaveTaken(s.at):
				l.c.Problem("D78", "", "seal-missing", nil, fmt.Sprintf("only %q have this seal of %s: %s", held, o.key, s.seal))
			case s.owed || isNew:
				l.count("seals lost with their disks")
			}
			s.judged, s.owed = true, holders[s] != nil
		}
		if o.touched {
			l.checkDocument(members[(i+l.surveys)%len(members)], o, lost)
		}
		o.notes, o.touched = nil, false
	}
}

// checkDocument demands that an order has kept its edits, and says so exactly if they have changed what was signed.
func (l *sealLoad) checkDocument(m *rig.Member, o *order, lost losses) {
	it, ok := l.readSettled(m, true, o.key)
	if !ok {
		return
	}
	for _, n := range o.notes {
		if it.Doc[n.field] == nil && !o.deletable && !lost.mayHaveTaken(n.at) {
			l.c.Problem("D79", "", "unseen-edit-dropped", m, fmt.Sprintf("%s lacks %s, which %s acknowledged", o.key, n.field, n.at))
		}
	}
	for _, seal := range l.readSeals(m, m.Process.Load(), o) {
		differs := len(it.Conflicts) > 0 || values(contentOf(it)) != values(seal.Doc)
		switch {
		case !seal.InForce:
		case !it.Sealed || it.Amended != differs:
			l.c.Problem("D79", "", "amendment-misreported", m, fmt.Sprintf("%s is %s with %d conflicts, sealed=%v and amended=%v; in force is %s",
				o.key, values(it.Doc), len(it.Conflicts), it.Sealed, it.Amended, seal))
		case differs:
			l.count("amendments shown")
		}
	}
}
