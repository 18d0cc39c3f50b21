package judge

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// A loss is some keys whose earlier writes an operator has been told to check.
type loss struct {
	at, until int64 // when it was settled on, and the end of the next survey
	ranges    []record.Range
	givenUp   bool // the cluster has emptied them. Otherwise only writes that no surviving disk had are lost
}

func (j *Judge) indexLosses() {
	for _, e := range j.entries {
		_, until := j.phaseOf(e.End)
		switch {
		case e.Kind == record.KindGiveUp:
			j.losses = append(j.losses, &loss{e.End, until, e.Ranges, true})
		case e.Kind == record.KindBackup && e.Ranges != nil:
			j.losses = append(j.losses, &loss{e.End, until, e.Ranges, false})
		case e.Kind == record.KindSalvage:
			j.indexListedLosses(e, until)
		}
	}
}

// indexListedLosses notes the keys that a salvage has only listed. Those whose dictionary is lost for good are given up too.
func (j *Judge) indexListedLosses(e *record.Entry, until int64) {
	doubted, undecodable := &loss{e.End, until, nil, false}, &loss{0, until, nil, true}
	for _, d := range j.events {
		if d.What == "dictionary" { // later values do without it
			undecodable.at = d.End
		}
	}
	for _, line := range e.Listed {
		key := record.StoreKey(line.Docs, line.Key)
		only := record.Range{From: key, To: key + "\x00"}
		doubted.ranges = append(doubted.ranges, only)
		if strings.Contains(line.Note, "cannot be decoded") && j.happened(e, "", 0, "dictionary") {
			undecodable.ranges = append(undecodable.ranges, only)
		}
	}
	j.losses = append(j.losses, doubted, undecodable)
}

func inRanges(ranges []record.Range, key string) bool {
	return slices.ContainsFunc(ranges, func(r record.Range) bool { return r.Has(key) })
}

// lossOf finds the latest loss that may have taken a write's effect on a key. It is no earlier than the phase of a time.
func (j *Judge) lossOf(w *write, key string, by int64) *loss {
	return j.lossBefore(w, key, by, math.MaxInt64)
}

// lossBefore is lossOf among the losses that came before a moment.
func (j *Judge) lossBefore(w *write, key string, by, moment int64) *loss {
	_, until := j.phaseOf(by)
	for _, l := range slices.Backward(j.losses) {
		if l.until <= until && cmp.Or(w.first, w.any).Start < l.at && l.at < moment && (l.givenUp || j.wasStranded(w, l.at)) && inRanges(l.ranges, key) {
			return l
		}
	}
	return nil
}

// wasStranded says whether the disk that took a write had gone by a time, with no survey since the write.
func (j *Judge) wasStranded(w *write, by int64) bool {
	life := j.lives[w.any.Life]
	_, until := j.phaseOf(w.any.End)
	return life.died < until && life.died < by+setAsideTime
}

// setAsideTime is more than passes between the entry of a folder that is set aside and that of its member's next disk.
const setAsideTime = 60e6

// isGivenUp says whether a read may lack a version because its key has been given up, and no survey has yet shown that.
func (j *Judge) isGivenUp(v *version, e *record.Entry) bool {
	return slices.ContainsFunc(j.losses, func(l *loss) bool {
		return l.givenUp && l.at < e.End && e.Start <= l.until && v.write.any.Start < l.at && inRanges(l.ranges, v.key)
	})
}

// isHiddenByALoss says whether a read shows a better $max or $min than a version, and a give-up may yet take that one.
// An edge's pending write can cut it in favour of values that were given up. The version is then the best that is left.
func (j *Judge) isHiddenByALoss(v *version, s showing, e *record.Entry) bool {
	return slices.ContainsFunc(v.removers, func(r remover) bool {
		return r.write.ops[0].Keep != "" && s.versions[r.by] && j.isGivenUp(r.by, e)
	})
}

// mayBeSalvaged says whether a write may have been made again, under another dot, by the end of a call.
func (j *Judge) mayBeSalvaged(w *write, e *record.Entry) bool {
	return j.wasStranded(w, e.End) && j.happened(e, "", w.any.Start, record.KindSalvage)
}

// mayBeSalvagedBy says whether a write may have been made again at a writer's member, under its own author's name.
func (j *Judge) mayBeSalvagedBy(w *write, by record.Writer, e *record.Entry) bool {
	return j.wasStranded(w, e.End) && j.happened(e, by.Member, w.any.Start, record.KindSalvage) &&
		slices.ContainsFunc(w.makers, func(made *record.Entry) bool { return made.Author == by.Author })
}

// checkSalvage makes the disk that has salvaged some folders owe all that those had outside their own damaged ranges.
// Of a key that was listed it owes what the list lacks. Of one that was given up, the list must lack nothing.
func (j *Judge) checkSalvage(e *record.Entry) {
	listed := map[string]showing{}
	for _, line := range e.Listed {
		key := record.StoreKey(line.Docs, line.Key)
		s := j.decode(key, line.Item, nil)
		maps.Copy(s.versions, listed[key].versions)
		s.unread = append(s.unread, listed[key].unread...)
		if strings.Contains(line.Note, "cannot be decoded") && j.happened(e, "", 0, "dictionary") {
			s.unread = append(s.unread, "")
		}
		listed[key] = s
	}
	for _, id := range e.Calls {
		folder := j.entry(id)
		sound := func(key string) bool { return !inRanges(folder.Ranges, key) }
		j.checkList(e, folder, listed)
		j.lives[e.Life].facts.take(j.backups[id], "salvage", func(v *version, _ fact) bool {
			_, doubted := listed[v.key]
			if owed := sound(v.key) && !doubted && !j.wasGivenUp(v, e.End); !owed {
				return false
			}
			j.Counts["check versions owed by a salvage"]++
			return true
		})
	}
}

// noteOutlived marks the edges' writes that a survey has shown in spite of a give-up. They were made after it, and are owed as any other.
func (j *Judge) noteOutlived(l *loss) {
	for _, facts := range j.cluster.records {
		for v := range facts.present {
			if v.write.relayed {
				v.outlived = max(v.outlived, l.at)
			}
		}
	}
}

// wasGivenUp says whether a version's key was emptied after its write and before a time.
func (j *Judge) wasGivenUp(v *version, by int64) bool {
	return slices.ContainsFunc(j.losses, func(l *loss) bool {
		return l.givenUp && l.at <= by && max(v.write.any.Start, v.outlived) < l.at && inRanges(l.ranges, v.key)
	})
}

// isReplacedByEdge says whether a member's disk that is in use at a time had shown an edge's write that replaced a version.
// Such a write outlives a give-up in its outbox, and a salvage lists nothing that the cluster has replaced.
func (j *Judge) isReplacedByEdge(v *version, by int64) bool {
	for _, r := range v.removers {
		if r.by == nil || !r.write.relayed {
			continue
		}
		for number, since := range r.by.held {
			if life := j.lives[number]; !life.isEdge() && life.died > by && since < by {
				return true
			}
		}
	}
	return false
}

// checkList demands that a salvage lists what a folder could read of the keys that it does not enter.
func (j *Judge) checkList(e, folder *record.Entry, listed map[string]showing) {
	had := newScope()
	had.take(j.backups[folder.ID], "salvage", nil)
	if from, _ := j.phaseOf(folder.End); j.lives[folder.Life].born.End < from {
		had.take(j.cluster, "salvage", func(v *version, _ fact) bool { return j.wasGivenUp(v, e.End) })
	}
	for key, facts := range had.records {
		s, doubted := listed[key]
		if inRanges(folder.Ranges, key) {
			continue
		}
		for v, f := range facts.present {
			givenUp := j.wasGivenUp(v, e.End)
			switch {
			case !givenUp && !doubted:
			case s.versions[v] || slices.Contains(s.unread, v.field) || j.accounted(v, s, e.End, map[*version]bool{}):
				j.Counts["check versions owed by a list"]++
			case givenUp && j.isReplacedByEdge(v, e.End):
				j.Counts["excused versions that an edge replaced before their salvage"]++
			case givenUp:
				text := fmt.Sprintf("%s was given up and is not listed, though the folder of %s could read it", v, folder.Member)
				j.fail("D36 B19", "loss-not-listed", "", key, text, f.evidence, folder, e)
			default:
				j.lives[e.Life].facts.has(v, f)
			}
		}
	}
}
