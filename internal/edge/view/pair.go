package view

import (
	"bytes"
	"cmp"

	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/store"
)

// A pair walks two tables of records' keys in step: an outer join. Its results last until the next step.
type pair struct {
	lower, upper *lsm.Walk
	reverse      bool

	key          []byte // without its table
	below, above []byte // the values in lower and upper; nil where the key is missing
}

func (p *pair) seek(lower, upper local.Table, keys store.Range) {
	seek := (*lsm.Walk).Seek
	if p.reverse {
		seek = (*lsm.Walk).SeekBack
	}
	seek(p.lower, lower.Key(keys.From), lower.Key(keys.To))
	seek(p.upper, upper.Key(keys.From), upper.Key(keys.To))
}

// next moves to the next key that either walk has, and reports whether there is one.
func (p *pair) next() bool {
	if p.below != nil {
		p.lower.Next()
	}
	if p.above != nil {
		p.upper.Next()
	}
	p.below, p.above = nil, nil
	takeLower, takeUpper := p.lower.Valid(), p.upper.Valid()
	if takeLower && takeUpper {
		order := bytes.Compare(p.lower.Key()[1:], p.upper.Key()[1:])
		if p.reverse {
			order = -order
		}
		takeLower, takeUpper = order <= 0, order >= 0
	}
	if takeLower {
		p.key, p.below = p.lower.Key()[1:], p.lower.Value()
	}
	if takeUpper {
		p.key, p.above = p.upper.Key()[1:], p.upper.Value()
	}
	return (takeLower || takeUpper) && p.err() == nil
}

func (p *pair) err() error { return cmp.Or(p.lower.Err(), p.upper.Err()) }

func (p *pair) close() {
	p.lower.Close()
	p.upper.Close()
}
