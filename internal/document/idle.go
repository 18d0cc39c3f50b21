package document

import "slices"

// idleOffsetBytes is about the memory that an idleOffset takes.
const idleOffsetBytes = 96

// idleOffsets holds, in less room, the versions that have nothing left but offsets. A delete leaves an offset for each sum
// (R23), so if those took as much as the sums did, a document that is too large to read at once would stay so for ever.
type idleOffsets struct {
	offsets []idleOffset
	paths   map[string]string // each is kept once
	looked  int               // how many of the document's versions shed has been through
}

type idleOffset struct {
	of              *version
	path            string
	sum             sum
	loose, repeated bool
}

// shed takes the parts from each such version that has been read.
func (o *idleOffsets) shed(d *Document) {
	if o.paths == nil {
		o.paths = map[string]string{}
	}
	for _, v := range d.versions[o.looked:] {
		if slices.ContainsFunc(v.parts, func(p part) bool { return !p.cut && (p.kind != kindOffset || p.interim) }) || v.corrects() || v.folding {
			continue
		}
		d.memory -= v.memory()
		for _, p := range v.parts {
			if p.cut {
				continue
			} else if _, known := o.paths[p.path]; !known {
				o.paths[p.path], d.memory = p.path, d.memory+len(p.path)
			}
			o.offsets, d.memory = append(o.offsets, idleOffset{v, o.paths[p.path], p.sum, p.loose, p.repeated}), d.memory+idleOffsetBytes
		}
		v.idle, v.dropped, v.parts, v.Value = true, v.dropped+len(v.parts), nil, nil
	}
	o.looked = len(d.versions)
}

// restore gives back the offsets that bear on a total: those of a series whose sum has been read, or of a folded counter.
func (o *idleOffsets) restore(d *Document) {
	if len(o.offsets) == 0 {
		return
	}
	summed, folded := map[series]bool{}, map[string]bool{}
	for _, v := range d.versions {
		for _, p := range v.parts {
			if !p.cut && p.kind == kindSum {
				summed[series{p.path, p.sum.first}] = true
			} else if !p.cut && p.fold != nil {
				folded[p.path] = true
			}
		}
	}
	for _, offset := range o.offsets {
		if v := offset.of; summed[series{offset.path, offset.sum.first}] || folded[offset.path] {
			v.parts = append(v.parts, part{field: field{path: offset.path, kind: kindOffset}, of: v, sum: offset.sum, loose: offset.loose, repeated: offset.repeated})
			v.dropped, d.memory = v.dropped-1, d.memory+partBytes
		}
	}
}
