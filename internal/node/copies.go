package node

import (
	"context"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/roster"
)

// A salvaged edit and its copy are one write. A client's write removes both, if its member
// knows of the copy. Otherwise any member that notices removes the other, by an edit like
// any other, so equal clocks still mean equal data.

// widen makes each op replace what it has seen under all its names.
func widen(members *roster.Roster, ops []replica.Op) []replica.Op {
	if members.Copies() == nil {
		return ops
	}
	ops = slices.Clone(ops)
	for i := range ops {
		ops[i].Context = members.Widen(ops[i].Context)
	}
	return ops
}

// sweepCopies removes the copies that should no longer be shown.
func (n *Node) sweepCopies(ctx context.Context, current *run) {
	members := n.roster()
	if members.Copies() == nil || n.departing() {
		return
	}
	err := current.sweepReplaced(ctx, members)
	for _, c := range members.Copies() {
		if err == nil {
			err = sweepDoubled(ctx, current.replica, c)
		}
	}
	if err != nil {
		n.opts.Logger.Debug("cannot remove the copies of some salvaged edits yet", "error", err) // each round tries again
	}
}

// sweepReplaced finds the writes that were replaced under a name that is not here, and so is pending (R4).
func (r *run) sweepReplaced(ctx context.Context, members *roster.Roster) error {
	pending, err := r.replica.Pending(ctx)
	if err != nil {
		return err
	}
	clock := r.replica.Clock()
	for d, key := range pending {
		for _, name := range members.Names(d)[1:] {
			if !clock.Covers(name) || r.swept[name] || roster.Reserved(key) {
				continue
			}
			item, _, err := r.replica.Get(ctx, key)
			if err == nil {
				err = sweep(ctx, r.replica, item, func(d causal.Dot) bool { return d == name })
			}
			if err != nil {
				return err
			}
			r.swept[name] = true
		}
	}
	return nil
}

// sweepDoubled finds the copies whose originals have turned up, from a member that had been given
// up on. It waits until those are stable, or some replica could be left with neither.
func sweepDoubled(ctx context.Context, r *replica.Replica, c roster.Copies) error {
	last, doubled := c.Copy(causal.Dot{Origin: c.Of.Origin, Counter: r.Watermark()[c.Of.Origin]})
	r.Inspect(func(clock causal.Clock) { last.Counter = min(last.Counter, clock[c.Origin]) })
	if !doubled || last.Counter <= c.Swept {
		return nil
	}
	for q := (replica.Query{Limit: 1000}); ; {
		page, _, err := r.Scan(ctx, q)
		if err != nil {
			return err
		}
		for _, item := range page.Items {
			if err := sweep(ctx, r, item, causal.Clock{c.Origin: last.Counter}.Covers); err != nil {
				return err
			}
		}
		if q.After = page.Next; page.Next == "" {
			c.Swept = last.Counter
			return r.Declare(ctx, roster.Fact{Copies: &c})
		}
	}
}

// sweep deletes the chosen siblings, under those names alone.
func sweep(ctx context.Context, r *replica.Replica, item replica.Item, chosen func(causal.Dot) bool) (err error) {
	op := replica.Op{Key: item.Key, Delete: true}
	for _, v := range item.Siblings {
		if chosen(v.Dot) {
			op.Context = append(op.Context, causal.Seen{Dot: v.Dot})
		}
	}
	if op.Context != nil {
		_, _, err = r.Write(ctx, replica.Request{Ops: []replica.Op{op}})
	}
	return err
}
