package edges_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/causal"
)

// A fact is one thing that a write put somewhere: a value that no other write has, or an increment.
// Each increment of a field adds its own power of four, so a total shows which were counted, and which twice.
type fact struct{ key, path, name string }

const incrementsPerField = 30

// A deed is one request that was sent.
type deed struct {
	site           *site
	dot            causal.Dot // at a member
	adds, replaces []fact
	// scopes has the keys and paths at which it replaces, and basis counts the deeds that there were when its contexts were read.
	scopes []fact
	basis  int
	// ancestors are what it replaces, and what the writes that it had seen had replaced there, and so on back.
	ancestors []fact
	// sure says that it was acknowledged, and that no disk which may have had its only copy has been lost since.
	sure bool
	// safe says that it no longer depends on one disk.
	safe bool
	// forgotten says that its edge has been restored to before it.
	forgotten bool
}

// An oracle knows every deed, and nothing of clocks, streams or receipts.
type oracle struct {
	t          *testing.T
	deeds      []*deed
	increments map[string]int // by key
}

// factsIn lists those that a read shows, twice if it shows them twice.
func factsIn(values []client.Item, docs []client.Document) (facts []fact) {
	for _, item := range values {
		for _, value := range valuesOf(item) {
			facts = append(facts, fact{item.Key, "", value})
		}
	}
	for _, doc := range docs {
		facts = appendFacts(facts, doc.Key, "", doc.Doc)
		for _, conflict := range doc.Conflicts {
			for _, v := range conflict.Values {
				facts = appendFacts(facts, doc.Key, conflict.Path, v.Value)
			}
		}
	}
	return facts
}

func appendFacts(facts []fact, key, path string, text json.RawMessage) []fact {
	var name string
	var total uint64
	var fields map[string]json.RawMessage
	if json.Unmarshal(text, &fields) == nil {
		for field, inside := range fields {
			facts = appendFacts(facts, key, path+"/"+field, inside)
		}
	} else if json.Unmarshal(text, &total) == nil {
		for power := 0; total > 0; power, total = power+1, total/4 {
			facts = append(facts, slices.Repeat([]fact{{key, path, fmt.Sprint(power)}}, int(total%4))...)
		}
	} else if len(text) > 0 {
		json.Unmarshal(text, &name) // anything else is a fact that nobody wrote
		facts = append(facts, fact{key, path, name})
	}
	return facts
}

// within returns the facts of a key that are at a path, or inside it.
func within(facts []fact, key, path string) []fact {
	return slices.DeleteFunc(slices.Clone(facts), func(f fact) bool { return f.key != key || !strings.HasPrefix(f.path+"/", path+"/") })
}

func (o *oracle) any(test func(*deed) bool) bool { return slices.ContainsFunc(o.deeds, test) }

func (o *oracle) mayBeReplaced(f fact) bool {
	return o.any(func(d *deed) bool { return slices.Contains(d.replaces, f) })
}

// writerOf returns the deed that adds a fact, or nil.
func (o *oracle) writerOf(f fact) *deed {
	if at := slices.IndexFunc(o.deeds, func(d *deed) bool { return slices.Contains(d.adds, f) }); at >= 0 {
		return o.deeds[at]
	}
	return nil
}

// inherit gives a deed its ancestors at one path, given the facts that its context had seen. An increment replaces nothing.
func (o *oracle) inherit(d *deed, key, path string, seen []fact) {
	d.scopes, d.ancestors = append(d.scopes, fact{key, path, ""}), append(d.ancestors, within(seen, key, path)...)
	for _, f := range within(seen, key, "") {
		if writer := o.writerOf(f); writer.site.edge != nil || d.site.edge != nil {
			for _, ancestor := range within(writer.ancestors, key, path) {
				if !slices.Contains(d.ancestors, ancestor) {
					d.ancestors = append(d.ancestors, ancestor)
				}
			}
		}
	}
}

// judgeHidden checks that an edge hides none of its parent's facts, but for those that its own writes had seen, or had seen go.
func (o *oracle) judgeHidden(s *site, shown, atParent []fact) {
	for _, f := range atParent {
		replaces := func(d *deed) bool { return slices.Contains(d.replaces, f) }
		hides := func(d *deed) bool {
			inScope := slices.ContainsFunc(d.scopes, func(at fact) bool { return len(within([]fact{f}, at.key, at.path)) > 0 })
			return d.site == s && (replaces(d) || inScope && slices.ContainsFunc(o.deeds[:d.basis], replaces))
		}
		if !slices.Contains(shown, f) && !o.any(hides) {
			o.t.Fatalf("%s hides %v, which none of its writes had seen or seen go", s, f)
		}
	}
}

// A memory is what one session has been shown.
type memory struct{ live, gone []fact }

// judge checks one read of all the keys. Nothing shows twice or unwritten, no batch is torn, and the session does not go backwards.
// Nothing shows beside a write of which it is an ancestor, nor at the edge that has acknowledged such a write, in any session.
func (o *oracle) judge(who *site, m *memory, shown []fact) {
	for i, f := range shown {
		writer := o.writerOf(f)
		if writer == nil || slices.Contains(shown[:i], f) {
			o.t.Fatalf("%s shows %v more often than it was written", who, f)
		} else if slices.Contains(m.gone, f) {
			o.t.Fatalf("%s shows %v again, in a session that saw it go", who, f)
		}
		for _, d := range o.deeds {
			known := d.site == who && who.edge != nil && d.sure && !d.forgotten || slices.ContainsFunc(d.adds, func(g fact) bool { return slices.Contains(shown, g) })
			if known && slices.Contains(d.ancestors, f) {
				o.t.Fatalf("%s shows %v, which is an ancestor of %s's write %s of %v", who, f, d.site, d.dot, d.adds)
			}
		}
		for _, beside := range writer.adds {
			if !slices.Contains(shown, beside) && !o.mayBeReplaced(beside) {
				o.t.Fatalf("%s shows %v without %v, of the same batch", who, f, beside)
			}
		}
	}
	for _, f := range m.live {
		if slices.Contains(shown, f) {
			continue
		} else if m.gone = append(m.gone, f); !o.mayBeReplaced(f) {
			o.t.Fatalf("%s no longer shows %v, which nobody has replaced", who, f)
		}
	}
	m.live = slices.Clone(shown)
}

// judgeEnd checks what is left once every site has every write.
func (o *oracle) judgeEnd(shown []fact) {
	for _, d := range o.deeds {
		for _, f := range d.adds {
			if d.sure && !slices.Contains(shown, f) && !o.mayBeReplaced(f) {
				o.t.Errorf("%v, which %s acknowledged, is lost", f, d.site)
			}
		}
		for _, f := range d.ancestors {
			if d.sure && slices.Contains(shown, f) {
				o.t.Errorf("%v is still there, though %s acknowledged that %v replaced it", f, d.site, d.adds)
			}
		}
	}
}
