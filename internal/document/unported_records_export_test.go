//go:build unported

package document

import "depotledger.example/depot/internal/causal"

// Draft prepares a write and makes it under its own dot.
func (d *Document) Draft(w Write) (causal.Edit, causal.Context, error) {
	drafted, err := d.Prepare(w)
	if err != nil {
		return causal.Edit{}, causal.Context{}, err
	}
	e, written := drafted.As(w.Dot, 0)
	return e, written, nil
}

// PrepareAhead is Prepare, but replaces running sums that have not arrived, as release 1.0 does.
func (d *Document) PrepareAhead(w Write) (Drafted, error) {
	return d.prepare(w, func(*draft) error { return nil })
}
