package document

import (
	"cmp"
	"iter"

	"depotledger.example/depot/internal/causal"
)

// A partial document may lack any field. But a query names only a few paths, and the parts that bear on one nearly always fit.
// So what must be exact is worked out by going through all the record's patches again, one at a time.

// Patches yields a record's live versions in order, with their values as they were written. It ends after an error.
type Patches = iter.Seq2[causal.Version, error]

// keeps reports whether a part bears on the scratch's focus: it is at that path, above it or inside it.
func (s *Scratch) keeps(path string) bool {
	return s.focus == "" || Within(path, s.focus) || Within(s.focus, path)
}

// Partial reports whether some of d's patches have been left out.
func (d *Document) Partial() bool { return d.partial }

// RereadBy gives a partial document all its record's patches, in place of those that Merge was given.
func (d *Document) RereadBy(patches Patches) { d.patches = patches }

// Err returns why a partial document's patches could not be read again. What it has answered since is then worthless.
func (d *Document) Err() error { return d.err }

// allParts yields every live part of the record, whether or not the merge had room for it.
func (d *Document) allParts(yield func(*part) bool) {
	for v, err := range d.patches {
		var parsed *version
		if err == nil {
			parsed, err = parseVersion(v, d.record.Bans)
		}
		if d.err = cmp.Or(d.err, err); d.err != nil {
			return
		}
		for i := range parsed.parts {
			if !yield(&parsed.parts[i]) {
				return
			}
		}
	}
}

// alone returns a part with p's kind and source, which keeps none of p's patch in memory.
func (p *part) alone(text string) *part {
	return &part{field: field{kind: p.kind, text: []byte(text)}, of: &version{Version: detached(p.of.source())}, number: p.number}
}

// Unsure reports whether Field has returned one that is Unknown.
func (d *Document) Unsure() bool { return d.unsure }

// Field returns what d has at a path, which may lead into an array.
func (d *Document) Field(path string) Field {
	if !d.partial {
		return d.field(path)
	}
	f := Field{Unknown: true}
	focused, err := (&Scratch{focus: path}).merge(d.record, d.patches)
	if d.err = cmp.Or(d.err, err); err == nil && !focused.partial {
		f = focused.field(path)
	}
	f.Plain, f.Holder, d.unsure = false, PartID{}, d.unsure || f.Unknown
	return f
}
