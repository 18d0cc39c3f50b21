package causaltest

import (
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// Values is the [Kind] of plain values.
type Values struct{}

// Invent makes up a value or, now and then, a delete.
func (Values) Invent(draw func(int) int, unique int) string {
	if draw(4) == 0 {
		return ""
	}
	return fmt.Sprint("v", unique)
}

// Leaves returns the one leaf of a put or a delete.
func (Values) Leaves(text string) []Leaf {
	if text == "" {
		return []Leaf{{Kind: Null}}
	}
	return []Leaf{{Kind: Value, Text: text}}
}

// Read leaves out any siblings at all, if it is partial.
func (Values) Read(d *Depot, key string, partial func(int) int) (_ causal.Context, leftOut []causal.Dot) {
	record := d.Record(key)
	var reading causal.Reading
	for _, v := range record.Versions {
		if partial != nil && !v.Tombstone && partial(2) == 0 {
			reading.LeaveOut(&v)
			leftOut = append(leftOut, v.Dot)
		} else {
			reading.Show(&v)
		}
	}
	c := reading.Context(&record.Header, d.Frontier())
	if len(leftOut) > 0 {
		c = c.Showing(slices.DeleteFunc(slices.Clone(record.Siblings()), func(v causal.Version) bool { return slices.Contains(leftOut, v.Dot) }))
	}
	return Carried(c), leftOut
}

// Draft drafts a put or, if its text is empty, a delete.
func (Values) Draft(d *Depot, op Op) (causal.Edit, func(causal.Dot) causal.Answer, error) {
	record, e := d.Record(op.Key), causal.Edit{Key: op.Key, Value: []byte(op.Text), Tombstone: op.Text == ""}
	draft, err := causal.NewDraft(op.Context, &record.Header, d.Frontier(), d.Origin)
	if err != nil {
		return e, nil, err
	}
	for v := range record.All() {
		draft.Replace(v)
	}
	answer := draft.FinishValue(&e)
	return e, func(dot causal.Dot) causal.Answer { return answer.At(dot, true, causal.Tally{}) }, draft.Err()
}

// MayRefuse is false: only a replica that lacks stable edits refuses a put.
func (Values) MayRefuse(Op, error) bool { return false }

// Show returns the siblings.
func (Values) Show(r causal.Record) (facts []string, all any) {
	return ValueFacts(r.Siblings()), Describe(r.Siblings())
}

// Collapse changes nothing of a plain value.
func (Values) Collapse(r causal.Record, _ *causal.Frontier) causal.Record { return r }

// ValueFacts spells siblings for [History.Judge].
func ValueFacts(siblings []causal.Version) (facts []string) {
	for _, v := range siblings {
		facts = append(facts, " "+string(v.Value))
	}
	slices.Sort(facts)
	return facts
}

// Describe spells versions with their dots.
func Describe(versions []causal.Version) (described []string) {
	for _, v := range versions {
		described = append(described, v.Dot.String()+"="+string(v.Value))
	}
	return described
}

// Batches are all that any replica has made, in the order in which they were made.
type Batches []causal.Batch

// Siblings describes the puts of a key that a clock covers, and that no covered edit drops or bans.
// It takes the edits at their word, which [History] does not, and so allows only one answer.
func (all Batches) Siblings(covers func(causal.Dot) bool, key string) []string {
	var puts []causal.Version
	var edits []causal.Edit
	for _, b := range all {
		for i, e := range b.Edits {
			if e.Key != key || !covers(b.Dot(i)) {
				continue
			} else if edits = append(edits, e); !e.Tombstone {
				puts = append(puts, causal.Version{Dot: b.Dot(i), Time: b.Time, Value: e.Value})
			}
		}
	}
	for _, e := range edits {
		puts = slices.DeleteFunc(puts, func(v causal.Version) bool {
			drops := func(a causal.Awaited) bool { return a.Dot == v.Dot && a.Dropped() }
			return slices.ContainsFunc(e.Awaits, drops) || e.Bans.At(causal.Everything).Has(&v)
		})
	}
	slices.SortFunc(puts, func(a, b causal.Version) int { return a.Dot.Compare(b.Dot) })
	return Describe(puts)
}
