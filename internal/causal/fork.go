package causal

import (
	"slices"

	"depotledger.example/depot/internal/codec"
)

// A Fork says that an origin used some dots twice, and that one of the two branches has been
// given another origin (R15). Its edits keep their counters, so the new origin's earlier dots name nothing.
type Fork struct {
	Origin Origin
	// Common is the last counter that the branches are known to share, and may be zero. Shared is the digest there.
	Common uint64
	Shared Digest
	As     Origin
	// Witness is on the branch that was renamed, so a replica that has been through it holds that branch.
	Witness Head
	// Carried, unless it is zero, says that Origin is a stretch of copies, which were renamed since their originals had been.
	Carried Carried
}

// Carried is how a stretch of copies has been made to agree with the rest of its branch. Its maker knew that by another name.
type Carried struct {
	// From is the origin that they were copies of, and To the one that they are now.
	From, To Origin
	// The branch parted from Root after the counter Common. If Root is To, it has kept its name.
	Root   Origin
	Common uint64
}

// NewCarriedFork renames the copies in a stretch after common, whose next batch ends at first. Their new origin
// depends only on what it now carries, so all who hold it come to the same by whatever steps.
func NewCarriedFork(common, first Head, c Carried) Fork {
	as := NewOrigin(first.Origin.Member(), uint64(first.Origin^c.From^c.To))
	return Fork{Origin: first.Origin, Common: common.Counter, Shared: common.Digest, As: as, Witness: first, Carried: c}
}

// Carries reports whether f renames a stretch of copies.
func (f Fork) Carries() bool { return f.Carried != Carried{} }

// Made returns what f does to the dots that edits were made as, which records and contexts know them by.
func (f Fork) Made() Fork {
	if !f.Carries() {
		return f
	}
	return Fork{Origin: f.Carried.From, Common: f.Carried.Common, As: f.Carried.To}
}

// Branch returns the parting of the branch that f's edits are of, which is where their running sums were shared.
func (f Fork) Branch() Fork {
	if !f.Carries() {
		return f
	}
	return Fork{Origin: f.Carried.Root, Common: f.Carried.Common, As: f.Carried.To}
}

// Copies returns the stretches of a replica that has made the rename.
func (f Fork) Copies(before Copies) (after Copies) {
	for _, s := range before {
		if s.Origin == f.Origin && f.Carries() {
			if f.Common > 0 {
				after = after.With(s)
			}
			s = Stretch{f.As, Dot{f.Carried.To, s.Of.Counter}}
		} else if !f.SparesCopies() {
			s.Of = f.Dot(s.Of)
		}
		after = after.With(s)
	}
	return after
}

// NewFork renames the branch that parts at common, and whose next batch ends at first.
// Every replica that holds that branch comes to the same name.
func NewFork(common, first, witness Head) Fork {
	old := uint64(first.Origin)
	if first.Digest.IsHash() { // or a second rename from that batch would undo the first. Format 1's program has the plain rule
		const odd = 0x9e3779b97f4a7c15
		old = old * odd >> 16
	}
	random := old ^ uint64(first.Digest)<<8 ^ first.Counter&0xff
	return Fork{Origin: first.Origin, Common: common.Counter, Shared: common.Digest, As: NewOrigin(first.Origin.Member(), random), Witness: witness}
}

// Doubles reports whether d may name an edit of each branch.
func (f Fork) Doubles(d Dot) bool { return d.Origin == f.Origin && d.Counter > f.Common }

// Dot returns the new name of a dot, at a replica that holds the renamed branch.
func (f Fork) Dot(d Dot) Dot {
	if f.Doubles(d) {
		d.Origin = f.As
	}
	return d
}

// SparesCopies reports whether copies of the origin's edits keep their names. In format 1 they go with the branch of their holder.
func (f Fork) SparesCopies() bool { return f.Witness.Digest.IsHash() }

// Twins returns the names under which edit recovery brings back o's edits, if another life of the machine has used their dots. Each life takes the first that is free.
// They are the same in every pass, so no record of a fork is needed. Each has o among its own. They are few, since each copy looks under all for removals that wait.
func (o Origin) Twins() [4]Origin {
	return [...]Origin{o ^ 0x5555555555, o ^ 0x3333333333, o ^ 0x0f0f0f0f0f, o ^ 0x00ff00ff00}
}

// IsTwin reports whether two origins are each other's twins.
func (o Origin) IsTwin(other Origin) bool {
	twins := o.Twins()
	return slices.Contains(twins[:], other)
}

// Rename changes such a replica's clock or watermark.
func (f Fork) Rename(c Clock) {
	if last := (Dot{f.Origin, c[f.Origin]}); f.Doubles(last) {
		c.Raise(f.Dot(last))
		if c[f.Origin] = f.Common; f.Common == 0 {
			delete(c, f.Origin)
		}
	}
}

// Touches reports whether a version at such a replica names a dot of the branch.
func (f Fork) Touches(v *Version) bool {
	return f.Doubles(v.Dot) || slices.ContainsFunc(v.Ancestors, func(a Ancestor) bool { return f.Doubles(a.Dot) })
}

// Change returns the change that renames the versions of one record that name dots of the branch. The
// replica may have had some of them under the new name already, and then only drops the old.
func (f Fork) Change(touched []Version, had Cover) (c Change) {
	for _, v := range touched {
		c.Removes = append(c.Removes, v.Dot)
		if f.Doubles(v.Dot) && had.Covers(f.Dot(v.Dot)) {
			continue
		}
		v.Dot, v.Ancestors = f.Dot(v.Dot), slices.Clone(v.Ancestors)
		for i, a := range v.Ancestors {
			v.Ancestors[i].Dot = f.Dot(a.Dot)
		}
		c.Adds = append(c.Adds, v)
	}
	slices.SortFunc(c.Adds, func(a, b Version) int { return a.Dot.Compare(b.Dot) })
	return c
}

// Forks are those that a replica has heard of. Most clusters never have one. It is never changed in place.
type Forks []Fork

// With returns f, and those of others that it lacks.
func (f Forks) With(others ...Fork) Forks { return appendMissing(f, others) }

// OfBranches returns those that are not of stretches.
func (f Forks) OfBranches() Forks { return slices.DeleteFunc(slices.Clone(f), Fork.Carries) }

// Doubles reports whether d may name more than one edit.
func (f Forks) Doubles(d Dot) bool {
	return slices.ContainsFunc(f, func(fork Fork) bool { return fork.Doubles(d) || fork.Made().Doubles(d) })
}

// Names returns d, and each name that a rename, or an edit recovery that has made some copies, may have given to an edit that was made as d.
func (f Forks) Names(d Dot, copies Copies) []Dot {
	names := []Dot{d}
	for _, twin := range d.Origin.Twins() {
		if copies.Carry(twin) {
			names = append(names, Dot{twin, d.Counter})
		}
	}
	for i := 0; i < len(names); i++ {
		for _, fork := range f {
			names = appendMissing(names, []Dot{fork.Dot(names[i]), fork.Made().Dot(names[i]), fork.Branch().Dot(names[i])})
		}
	}
	return names
}

// Meant returns the names under which a removal may find its version. One with no mark was read from a table, and means just what was stored under its dot.
func (f Forks) Meant(m Marked, copies Copies) []Dot {
	if m.Mark == 0 {
		return []Dot{m.Dot}
	}
	return f.Names(m.Dot, copies)
}

// Former returns the other dots that a copy of d may have been made as.
func (f Forks) Former(d Dot) (former []Dot) {
	for _, twin := range d.Origin.Twins() {
		former = append(former, Dot{twin, d.Counter})
	}
	for _, fork := range f {
		if made := fork.Made(); made.As == d.Origin {
			former = appendMissing(former, []Dot{{made.Origin, d.Counter}})
		}
	}
	return former
}

// CoveredBy reports whether c covers d under any of its Names.
func (f Forks) CoveredBy(c Cover, d Dot) bool {
	return c.Covers(d) || len(f)+len(c.Copies) > 0 && slices.ContainsFunc(f.Names(d, c.Copies), c.Covers)
}

// Resolve returns a context that names what c's reader saw, though it may have read before a fork was mended.
// held is the key's versions. A dot that may name two edits stands for the one that has its mark. If none has, that is still to come or has gone.
// came reports whether an edit is known by its hash to have been delivered under a dot, which places one that has gone.
func (f Forks) Resolve(c Context, held []Version, came func(Marked) bool) (resolved Context) {
	for _, s := range c {
		s.forget(func(a Marked) bool { return f.Doubles(a.Dot) })
		if !f.Doubles(s.Dot) {
			resolved = append(resolved, s)
			continue
		}
		names := slices.DeleteFunc(f.Names(s.Dot, nil), func(name Dot) bool {
			return name != s.Dot && slices.ContainsFunc(c, func(other Seen) bool { return other.Dot == name })
		})
		var meant []Dot
		for _, v := range held {
			if v.Mark() == s.Mark && slices.Contains(names, v.Dot) {
				meant = append(meant, v.Dot)
			}
		}
		if len(meant) == 1 {
			s.Dot = meant[0]
		} else if at := slices.IndexFunc(names, func(name Dot) bool { return came(Marked{name, s.Mark}) }); at >= 0 {
			s.Dot = names[at]
		}
		if len(meant) <= 1 {
			resolved = append(resolved, s)
		}
	}
	slices.SortStableFunc(resolved, func(a, b Seen) int { return a.Dot.Compare(b.Dot) })
	return resolved
}

// Append appends f's encoding to b.
func (f Forks) Append(b []byte) []byte {
	return codec.AppendList(b, f, func(f Fork, b []byte) []byte {
		if b = f.Witness.Append(codec.AppendFixed(f.Shared.Append(codec.AppendUint(b, f.Common)), uint64(f.As))); !f.mayCarry() {
			return b
		}
		for _, o := range []Origin{f.Carried.From, f.Carried.To, f.Carried.Root} {
			b = codec.AppendUint(b, uint64(o))
		}
		return codec.AppendUint(b, f.Carried.Common)
	})
}

// mayCarry reports whether f's encoding has room for Carried. That of format 1 has none.
func (f Fork) mayCarry() bool { return f.Witness.Digest.IsHash() }

// ReadForks reads what Forks.Append wrote.
func ReadForks(r *codec.Reader) Forks {
	return codec.ReadList(r, 2*dotBytes, func(r *codec.Reader) Fork {
		f := Fork{Common: r.Uint(), Shared: ReadDigest(r), As: Origin(r.Fixed()), Witness: ReadHead(r)}
		if f.mayCarry() {
			f.Carried = Carried{Origin(r.Uint()), Origin(r.Uint()), Origin(r.Uint()), r.Uint()}
		}
		if f.Origin = f.Witness.Origin; !f.Doubles(f.Witness.Dot) || f.As == f.Origin {
			r.Fail()
		}
		return f
	})
}
