package document

import "depotledger.example/depot/internal/causal"

// Draft prepares a write and makes it under its own dot.
func (d *Document) Draft(w Write) (causal.Edit, causal.Context, error) {
	drafted, err := d.Prepare(w)
	if err != nil {
		return causal.Edit{}, nil, err
	}
	e, written := drafted.As(w.Dot, 0)
	return e, written, nil
}
