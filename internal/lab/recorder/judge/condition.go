package judge

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// expected gives a conditional write that was made as a read of what it expected, or nil for any other write.
// The read lasts from the first attempt that may have made the write until its answer.
func (j *Judge) expected(w *write) *record.Entry {
	if w.acked == nil || w.acked.Condition == nil {
		return nil
	}
	e, op := w.acked, w.ops[w.acked.Condition.Op]
	read := &record.Entry{
		ID: e.ID, Kind: record.KindRead, Start: w.first.Start, End: e.End, Member: e.Member, Life: e.Life,
		Docs: op.Docs, Key: op.Key, Items: []record.Item{{Key: op.Key}}, Condition: e.Condition,
	}
	if !e.Condition.Absent {
		read.Items = j.entry(e.Condition.Read).Items
	}
	return read
}

// conditionsMet gives those reads, so that every rule about reads holds for conditions too.
func (j *Judge) conditionsMet() (reads []*record.Entry) {
	for _, number := range slices.Sorted(maps.Keys(j.writes)) {
		if read := j.expected(j.writes[number]); read != nil {
			j.Counts["check conditions met"]++
			if len(j.writes[number].ops) > 1 {
				j.Counts["check conditions met in batches"]++
			}
			reads = append(reads, read)
		}
	}
	return reads
}

// checkRaces demands that conditional writes which overlapped at one disk fit in some order.
func (j *Judge) checkRaces() {
	for _, key := range j.keys {
		met := slices.DeleteFunc(slices.Clone(j.touching[key]), func(w *write) bool { return j.expected(w) == nil })
		for i, a := range met {
			for _, b := range met[:i] {
				overlap := a.acked.Life == b.acked.Life && a.first.Start < b.acked.End && b.first.Start < a.acked.End
				if overlap && !j.mayFollow(key, a, b) && !j.mayFollow(key, b, a) {
					text := fmt.Sprintf("two writes to %q were made, and each breaks the other's condition", j.expected(a).Key)
					j.fail("D14", "both-conditions-met", "", key, text, a.acked, b.acked)
				}
			}
		}
	}
}

// mayFollow says whether the later write's condition could hold once the earlier write was made.
func (j *Judge) mayFollow(key string, earlier, later *write) bool {
	if j.lossOf(earlier, key, math.MaxInt64) != nil {
		return true
	}
	held := j.decode(key, j.expected(later).Items[0], nil)
	lacks := func(v *version) bool {
		return v.key == key && !held.versions[v] && !j.accounted(v, held, later.acked.End, map[*version]bool{})
	}
	keeps := func(s sight) bool { return held.versions[s.version] }
	return !slices.ContainsFunc(earlier.versions, lacks) && !slices.ContainsFunc(earlier.removes, keeps)
}

// mayHaveChanged says whether a member may have held something else than a refused write expected. It may if:
//   - the write expected nothing, and its read had found the record;
//   - a disk was replaced or damaged since the last survey; or
//   - another write to the record may have arrived since the read.
func (j *Judge) mayHaveChanged(e *record.Entry) bool {
	read := j.entry(e.Condition.Read)
	from, _ := j.phaseOf(read.Start)
	if e.Condition.Absent && read.Status != 404 || j.happened(e, "", from, record.KindLife, record.KindDamage) {
		return true
	}
	key := record.StoreKey(read.Docs, read.Key)
	shown := j.decode(key, read.Items[0], nil)
	return slices.ContainsFunc(j.touching[key], func(w *write) bool {
		arrived := w.acked != nil && (w.acked.End < from || w.acked.Life == e.Life && w.acked.End < read.Start) ||
			slices.ContainsFunc(w.versions, func(v *version) bool { return shown.versions[v] })
		return w != j.writes[e.Write] && w.first.Start < e.End && !arrived
	})
}
