package salvage

import (
	"bytes"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/seal"
)

// A Line of the list is a value that a folder has of a key in doubt, or some fields of its document.
type Line struct {
	Key      string // as clients know it
	Document bool
	// Value is nil if the folder has nothing to import, as when it has deleted the key.
	Value []byte
	// Note names the folder, and says why the key is in doubt.
	Note string
	// MayBeDeleted says that the cluster may have had this very value, and have deleted or replaced it.
	// No hash is left to tell. An import refuses such a line.
	MayBeDeleted bool
}

// Why a key is only listed.
const (
	whyEmptied     = "the cluster has given up this key's range"
	whyForked      = "a resumed machine may have written it"
	whyUnproved    = "the cluster has probably replaced it, but release 1.x kept no hash to show that"
	whyDamaged     = "damage has hidden whether it was replaced"
	whyUndecodable = "a value of it cannot be decoded"
	whyBatched     = "it may have been written in one batch with a key that is listed or damaged"
	whyWithheld    = whyBatched + "; an earlier salvage listed it too, so do not import it twice"
	whyEdge        = "an edge has yet to send its write of this key again: salvage once more when it has, and import only if its disk is lost"
	whyEdgeBatched = "it may share a batch with a key whose write an edge has yet to send again: salvage once more when it has, and import only if its disk is lost"
	whyPassedOver  = "an edge has not sent all its writes again, and the cluster may lack one of this key: check it, and the totals of its counters"
	whyGap         = "a counter of it includes an increment whose batch cannot be read"
	whyConverted   = "release 1.x may have folded or lost some of it since this folder was in use"
)

// noteFile is for a file's record.
const noteFile = "it is a file: depot file held deleted lists any bytes that the folders had, and depot file restore saves them"

// noteSeal is followed by the seal. Only a signer can make it again.
const noteSeal = "it is a seal, which no import can write: "

// noteSpared is for a key that is entered, all but the removal of a suspect version.
const noteSpared = "the folders may have replaced or deleted a value that the cluster still shows: check the key by hand"

// sparesSuspect reports whether the folders have removed some of a suspect version that the replica holds.
// No edit makes that removal, since the dot may have stood for another write there.
func (k *record) sparesSuspect(mine *held) bool {
	return slices.ContainsFunc(mine.Versions, func(v causal.Version) bool {
		return !v.Tombstone && k.suspects.Has(v.Dot) && v.Cut.With(k.ahead(mine).took(v.Dot)) != v.Cut
	})
}

// line returns one of the key's that has no value.
func (k *record) line(note string) Line {
	return Line{Key: kv.ClientKey(k.key), Document: document.IsKey(k.key), Note: note}
}

// doubt returns why the key can only be listed, or "" if the folders' edits of it can be entered.
// With whyUnproved, its other edits can be.
func (k *record) doubt(mine *held) (why string, _ error) {
	for _, c := range k.copies {
		emptied := within(c.folder.emptied, k.key)
		if lost, err := k.withoutDictionary(c.stored); len(lost) > 0 || err != nil {
			return whyUndecodable, err
		} else if len(k.unsureCounts(c, mine, false)) > 0 {
			return k.doubtOf(c), nil
		} else if k.isPassedOver(c, mine) {
			return whyPassedOver, nil
		} else if k.lacksEdgeWrite(c, mine) {
			return whyEdge, nil
		}
		for _, v := range c.Versions {
			if mine.at.Covers(v.Dot) && !emptied && !k.suspects.Has(v.Dot) {
				continue
			}
			left, err := k.left(c, v, mine)
			switch {
			case undecodable(err):
				return whyUndecodable, nil
			case err != nil:
				return "", err
			case !emptied && !k.suspects.Has(v.Dot):
				// It is a remnant, or is of an origin whose retirement the folder or the cluster has lost.
				if left.live() && (!c.seen.Has(v.Dot) || c.folder.forgotten && c.folder.watermark.Covers(v.Dot)) {
					return whyDamaged, nil
				}
			case left.live() || k.suspects.Has(v.Dot) && len(mine.Siblings())+len(mine.Sums) > 0: // a delete may have removed those
				if alike, err := k.holdsAlike(mine, v, left); err != nil || !alike && !k.isUnproved(c, v, mine) {
					return k.doubtOf(c), err
				} else if !alike {
					why = whyUnproved
				}
			}
		}
	}
	if lost, err := k.countsLostIncrement(mine); lost || err != nil {
		return whyGap, err
	} else if k.wasWithheld(mine) {
		return whyWithheld, nil
	}
	return why, nil
}

// isUnproved reports whether a version is in doubt only because the cluster has passed its dot, and has no trace of it left.
func (k *record) isUnproved(c *copyOf, v causal.Version, mine *held) bool {
	return k.unproved.Has(v.Dot) && k.doubtOf(c) == whyForked && !slices.ContainsFunc(mine.Siblings(), func(own causal.Version) bool { return k.suspects.Has(own.Dot) })
}

// doubtOf returns why a folder's version or count cannot be compared with the replica's.
func (k *record) doubtOf(c *copyOf) string {
	if within(c.folder.Unsure, k.key) {
		return whyConverted
	} else if within(c.folder.emptied, k.key) {
		return whyEmptied
	}
	return whyForked
}

// holdsAlike reports whether the replica has the same edit under a version's dot, with the same parts left.
func (k *record) holdsAlike(mine *held, v causal.Version, left remainder) (bool, error) {
	own := find(&mine.Record, v.Dot)
	if own == nil || own.Time != v.Time {
		return false, nil
	}
	kept, err := k.remainder(*own, mine.stored, "", mine.Bans)
	if undecodable(err) {
		return false, nil
	}
	return kept.taken == left.taken && bytes.Equal(kept.value, left.value), err
}

// unsureCounts returns the paths at which a folder has a count that the replica does not hold alike, and that cannot
// be merged: its dot is suspect, or the rest of its table has been given up. With orLater, it adds those that are only
// later than the replica's.
func (k *record) unsureCounts(c *copyOf, mine *held, orLater bool) (paths []string) {
	emptied := len(c.Sums)+len(c.Offsets) > 0 && within(c.folder.emptied, k.key)
	for _, column := range [][2]causal.Counts{{c.Sums, mine.Sums}, {c.Offsets, mine.Offsets}} {
		for _, count := range column[0] {
			own := column[1].Find(count.Path, count.Dot.Origin)
			later := own.Dot.Counter < count.Dot.Counter
			if own != count && (emptied || k.suspects.Has(count.Dot) || later && (orLater || k.overSuspect(count, mine))) {
				paths = append(paths, count.Path)
			}
		}
	}
	for _, sum := range c.Sums { // an offset may be an amount of the other life's sum
		offset := func(of causal.Counts) causal.Count { return of.Find(sum.Path, sum.Dot.Origin) }
		if k.suspects.Has(sum.Dot) && offset(mine.Offsets).Dot.Counter > offset(c.Offsets).Dot.Counter {
			paths = append(paths, sum.Path)
		}
	}
	slices.Sort(paths)
	return paths
}

// overSuspect reports whether a folder's count would take the place of one that may be another life's.
// A conversion gives some sums an origin of their own, so this goes by the member.
func (k *record) overSuspect(count causal.Count, mine *held) bool {
	origin := count.Dot.Origin
	last := max(mine.Sums.Find(count.Path, origin).Dot.Counter, mine.Offsets.Find(count.Path, origin).Dot.Counter)
	return slices.ContainsFunc(k.suspects, func(dots causal.Range) bool {
		return dots.After < last && last <= dots.Through &&
			(dots.Origin == origin || dots.Origin.Member() == origin.Member() && mine.at.Last(origin) == 0)
	})
}

// list gives the observer each folder's values that the replica may lack. It leaves out those that are known to have
// been replaced.
func (k *record) list(mine *held, why string) error {
	if fileref.IsKey(k.key) { // whose record no import can write
		return k.Observer.List(k.line(why + "; " + noteFile))
	}
	listed := false
	line := k.line("")
	unlisted, err := k.unlisted(mine)
	if err != nil {
		return err
	} else if k.apart {
		unlisted = "; its later edits are not in doubt"
	}
	for _, c := range k.copies {
		line.Note = c.folder.Name + ": " + why + unlisted
		line.MayBeDeleted = slices.ContainsFunc(c.Versions, func(v causal.Version) bool { return k.mayBeCommon(c, v, mine) || k.mayBePassedOver(v, mine) }) ||
			within(c.folder.Unsure, k.key) && slices.ContainsFunc(c.Sums, func(sum causal.Count) bool { return !k.isLost(sum.Dot, mine) })
		emit := func(value []byte) error {
			if listed = true; seal.IsKey(k.key) {
				return k.Observer.List(k.line(line.Note + "; " + noteSeal + string(value)))
			}
			line.Value = append([]byte{}, value...)
			return k.Observer.List(line)
		}
		list := k.listValues
		if line.Document {
			list = k.listFields
		}
		if err := list(c, mine, emit); err != nil {
			return err
		}
	}
	if listed {
		return nil
	}
	line.MayBeDeleted = false
	if line.Note = why + "; the folders have nothing of it to import, and may have deleted it"; line.Document {
		line.Note += ", or some of its fields" + unlisted
	}
	return k.Observer.List(line)
}

// mayBeCommon reports whether a suspect version that is to be listed may be from before the fork,
// or a converted one is of an edit that the cluster has had.
func (k *record) mayBeCommon(c *copyOf, v causal.Version, mine *held) bool {
	if !k.suspects.Has(v.Dot) && !within(c.folder.Unsure, k.key) || !mine.at.Covers(v.Dot) || c.folder.diverged.Has(v.Dot) {
		return false
	}
	_, unsure, _ := k.unsure(c, v, mine) // the listing meets any error again
	return unsure
}

// unsure returns what is left of a version, and whether the replica may lack that.
func (k *record) unsure(c *copyOf, v causal.Version, mine *held) (left remainder, unsure bool, err error) {
	if left, err = k.left(c, v, mine); undecodable(err) {
		return remainder{taken: causal.CutAll}, false, nil
	} else if err != nil || !left.live() {
		return left, false, err
	} else if !k.suspects.Has(v.Dot) && !within(c.folder.emptied, k.key) {
		return left, !k.apart && !mine.at.Covers(v.Dot), nil
	}
	alike, err := k.holdsAlike(mine, v, left)
	if !alike && c.folder.Suspect.Has(v.Dot) {
		k.escrowed[causal.Dropped{Dot: v.Dot, Stamp: v.Time}] = true
	}
	return left, !alike, err
}

// listedEarlier reports whether a folder before c has a version too.
func (k *record) listedEarlier(c *copyOf, d causal.Dot) bool {
	has := func(earlier *copyOf) bool { return find(&earlier.Record, d) != nil }
	return !k.suspects.Has(d) && slices.ContainsFunc(k.copies[:slices.Index(k.copies, c)], has)
}

func (k *record) listValues(c *copyOf, mine *held, emit func([]byte) error) error {
	for _, v := range c.Versions {
		left, unsure, err := k.unsure(c, v, mine)
		if err == nil && unsure && !k.listedEarlier(c, v.Dot) {
			err = emit(left.value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listFields lists a counter with the total that the folder has, as far as the other folders' tables are no later.
func (k *record) listFields(c *copyOf, mine *held, emit func([]byte) error) error {
	whole, unsureVersions := causal.Record{}, map[causal.Dot]bool{}
	whole.Sums, whole.Offsets = c.Sums, c.Offsets
	copies := []*copyOf{c}
	counters := slices.Sorted(slices.Values(append(k.unsureCounts(c, mine, true), k.shortCounts(c, mine)...)))
	if k.apart {
		counters = nil
	}
	if !slices.ContainsFunc(slices.Concat(k.Sums, k.Offsets), func(count causal.Count) bool { return k.suspects.Has(count.Dot) }) {
		whole.Sums, whole.Offsets = k.Sums, k.Offsets
		for _, other := range k.copies { // an offset means nothing without the value that its write set
			if len(counters) > 0 && slices.ContainsFunc(other.Offsets, func(offset causal.Count) bool { return !c.Offsets.Covers(offset) }) {
				copies = append(copies, other)
			}
		}
	}
	memory := 0
	for _, from := range copies {
		for _, v := range from.Versions {
			if _, met := unsureVersions[v.Dot]; met {
				continue
			}
			left, unsure, err := k.unsure(from, v, mine)
			if unsure = unsure && from == c; err != nil {
				return err
			} else if memory += len(left.value); memory > document.MemoryMax/8 && unsure { // as it is, without any increments
				err = emit(left.value)
			} else if left.live() && memory <= document.MemoryMax/8 {
				unsureVersions[v.Dot] = unsure && !k.listedEarlier(c, v.Dot)
				whole.Versions = append(whole.Versions, causal.Version{Dot: v.Dot, Value: left.value})
			}
			if err != nil {
				return err
			}
		}
	}
	slices.SortFunc(whole.Versions, func(a, b causal.Version) int { return a.Dot.Compare(b.Dot) })
	doc, err := document.Merge(whole, func(v causal.Version) ([]byte, error) { return v.Value, nil })
	if err != nil {
		return err
	}
	for _, patch := range doc.Patches(func(path string, from causal.Dot) bool {
		_, counted := slices.BinarySearch(counters, path)
		return counted || unsureVersions[from]
	}) {
		if err := emit(patch); err != nil {
			return err
		}
	}
	return nil
}
