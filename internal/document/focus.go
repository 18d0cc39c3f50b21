package document

// A partial document may lack any field. But a query names only a few paths, and the parts that bear on one nearly always fit.

// ScratchFor returns one whose merge keeps only what bears on one path: the parts at it, above it and inside it.
func ScratchFor(path string) *Scratch { return &Scratch{focus: path} }

func (s *Scratch) keeps(path string) bool {
	return s.focus == "" || Within(path, s.focus) || Within(s.focus, path)
}

// Partial reports whether some of d's patches have been left out.
func (d *Document) Partial() bool { return d.partial }

// FocusBy gives a partial document the means to answer Field: merge calls use with the same record, merged in a ScratchFor a path.
func (d *Document) FocusBy(merge func(_ *Scratch, use func(*Document))) { d.refocus = merge }

// Unsure reports whether Field has returned one that is Unknown.
func (d *Document) Unsure() bool { return d.unsure }

// Field returns what d has at a path, which may lead into an array.
func (d *Document) Field(path string) Field {
	if !d.partial {
		return d.field(path)
	}
	f := Field{Unknown: true}
	if d.refocus != nil {
		d.refocus(ScratchFor(path), func(focused *Document) { f = focused.Field(path) })
	}
	f.Plain, f.Holder, d.unsure = false, PartID{}, d.unsure || f.Unknown
	return f
}
