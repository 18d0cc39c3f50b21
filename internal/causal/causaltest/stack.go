package causaltest

import (
	"bytes"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/merge"
	"depotledger.example/depot/internal/storage/wide"
)

// An operand is one of a record's changes, as the store holds it.
type operand struct {
	wide.Operand
	// before is the depot's frontier when the operands below this one were all that it had.
	before *causal.Frontier
}

// stackMax keeps the reads of a long test quick.
const stackMax = 32

func (d *Depot) push(key string, c causal.Change, before *causal.Frontier) {
	if len(d.stacks[key]) >= stackMax {
		d.Merge(key, 0, stackMax, false)
	}
	d.stacks[key] = append(d.stacks[key], operand{wide.Operand{Value: c.Append(nil)}, before})
}

// Operands returns how many changes a record is stored as.
func (d *Depot) Operands(key string) int { return len(d.stacks[key]) }

// Widen stores one of a record's changes in the wide form.
func (d *Depot) Widen(key string, i int) {
	if o := &d.stacks[key][i]; !o.Long && len(o.Value) > 0 {
		o.Operand = wide.Operand{Value: wide.Append(nil, must(new(causal.Parser).Change(o.Value))), Long: true}
	}
}

// Merge folds a run of a record's changes into one. If they begin with the oldest, it may trim them too, as a compaction does.
func (d *Depot) Merge(key string, from, to int, trim bool) {
	stack, operator := d.stacks[key], d.operator()
	if trim && to < len(stack) {
		operator.Flushed = stack[to].before
	} else if trim {
		operator.Flushed = d.Frontier()
	}
	d.stacks[key] = slices.Replace(stack, from, to, operand{fold(operator, stack[from:to], from == 0), stack[from].before})
}

// Compact folds and trims all of a record.
func (d *Depot) Compact(key string) {
	if n := d.Operands(key); n > 0 {
		d.Merge(key, 0, n, true)
	}
}

// Rewrite stores a record whole.
func (d *Depot) Rewrite(key string, r causal.Record) {
	d.stacks[key] = nil
	d.push(key, r.Change(), d.Frontier())
}

// Record returns a key's record, as a read finds it. The store settles only a narrow one.
func (d *Depot) Record(key string) causal.Record {
	stack := d.stacks[key]
	if !slices.ContainsFunc(stack, isWide) {
		return d.Stored(key).Settle(d.Watermark.Covers)
	}
	var record causal.Record
	r := wide.NewReader(operands(stack))
	for r.Next() {
		record.Versions = append(record.Versions, r.Load().Adds...)
	}
	record.Header = must(r.Header(), r.Err())
	return record
}

// Stored returns all that a key's changes hold, with any tombstones that a read would ignore.
func (d *Depot) Stored(key string) causal.Record {
	folded := fold(d.operator(), d.stacks[key], true)
	if folded.Long {
		return (&Depot{stacks: map[string][]operand{key: {{Operand: folded}}}}).Record(key)
	} else if len(folded.Value) == 0 {
		return causal.Record{}
	}
	return must(new(causal.Parser).Change(folded.Value)).Record()
}

func (d *Depot) operator() merge.Operator {
	return merge.Operator{Stable: d.Watermark.Covers, GoneMax: d.GoneMax, DropsSpent: true}
}

func isWide(o operand) bool { return o.Long }

func operands(stack []operand) (all []wide.Operand) {
	for _, o := range stack {
		all = append(all, o.Operand)
	}
	return all
}

func fold(operator merge.Operator, stack []operand, whole bool) wide.Operand {
	if slices.ContainsFunc(stack, isWide) {
		var long bytes.Buffer
		if narrow := must(operator.FoldWide(&long, operands(stack), whole)); long.Len() == 0 {
			return wide.Operand{Value: narrow}
		}
		return wide.Operand{Value: long.Bytes(), Long: true}
	}
	var changes [][]byte
	for _, o := range stack {
		if len(o.Value) > 0 {
			changes = append(changes, o.Value)
		}
	}
	return wide.Operand{Value: must(operator.Fold(nil, changes, whole))}
}
