package judge

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// keysOf gives the keys of a read's items.
func keysOf(e *record.Entry) (keys []string) {
	for _, it := range e.Items {
		keys = append(keys, record.StoreKey(e.Docs || it.Docs, it.Key))
	}
	return keys
}

// keysUnder gives the keys under a read's prefix that anyone has written, from a least one on.
func (j *Judge) keysUnder(e *record.Entry, least string) []string {
	prefix := record.StoreKey(e.Docs, e.Key)
	least = max(prefix, record.StoreKey(e.Docs, least))
	if !e.Docs {
		least = max(least, "\x02") // above every document
	}
	keys := j.keys[sort.SearchStrings(j.keys, least):]
	return keys[:sort.Search(len(keys), func(i int) bool { return !strings.HasPrefix(keys[i], prefix) })]
}

// covered gives the keys whose whole records a read speaks for.
func (j *Judge) covered(e *record.Entry) (keys []string) {
	if e.Query != nil || e.Asked != nil {
		return keysOf(e)
	} else if !e.Scan {
		return []string{record.StoreKey(e.Docs, e.Key)}
	}
	least := e.After + "\x00"
	if e.Reverse {
		least = e.Until
	}
	for _, key := range j.keysUnder(e, least) {
		if name := strings.TrimPrefix(key, "\x01"); !e.Spans(name) {
			break
		} else if record.Holds(j.lives[e.Life].born.Prefixes, name) {
			keys = append(keys, key)
		}
	}
	return keys
}

// checkShape judges which keys an answer has, and their order.
func (j *Judge) checkShape(e *record.Entry) {
	for i, it := range e.Items {
		inOrder := i == 0 || it.Key != e.Items[i-1].Key && (it.Key < e.Items[i-1].Key) == e.Reverse
		if e.Scan && (!inOrder || !e.Spans(it.Key)) {
			j.fail("D9", "page-out-of-order", "", it.Key, fmt.Sprintf("%q is out of order or out of range", it.Key), e)
		}
		if !record.Holds(j.lives[e.Life].born.Prefixes, it.Key) {
			j.fail("D68", "shown-outside-prefixes", "", e.Member, fmt.Sprintf("%s shows %q", e.Member, it.Key), e)
		}
	}
	if e.Limit > 0 && len(e.Items) > e.Limit {
		j.fail("D9", "page-too-long", "", e.Member, fmt.Sprintf("a page of at most %d has %d records", e.Limit, len(e.Items)), e)
	}
	if e.Reverse {
		j.Counts["check pages backwards"]++
	}
	if e.Asked != nil {
		j.Counts["check reads of many keys"]++
		if !slices.Equal(e.Asked, keysOf(e)) {
			j.fail("D61", "other-keys-than-asked", "", e.Member, fmt.Sprintf("the answer has %q", keysOf(e)), e)
		}
	}
}

// checkRead judges a read, and returns what to do when it has ended.
func (j *Judge) checkRead(e *record.Entry) func() {
	j.checkShape(e)
	shown := map[string]showing{}
	for i, key := range keysOf(e) {
		shown[key] = j.decode(key, e.Items[i], e)
	}
	life := j.lives[e.Life]
	// What this very answer implies: the rest of each batch that it shows, and that their removals are done.
	own := newScope()
	for _, s := range shown {
		for v := range s.versions {
			if !life.facts.applied[v.write] && !j.cluster.applied[v.write] {
				j.apply(own, v.write, "batch", e)
			}
		}
	}
	scopes := j.scopes(e)
	if !j.isOldEdge(e) || j.lives[e.Life].born.What == "copy" {
		scopes = append(scopes, j.cluster)
	}
	if e.Query != nil {
		j.checkQuery(e, scopes)
	}
	scopes = append(scopes, own)
	var gone []*version
	for _, key := range j.covered(e) {
		s := shown[key]
		gone = j.checkRecord(key, s, e, scopes, gone)
		j.checkCopies(key, s, e)
		if life.last != nil && !life.isEdge() {
			j.checkCaughtUp(life, key, s, e)
		}
	}
	if from, _ := j.phaseOf(e.Start); life.born.End > from && e.Survey == 0 && j.happened(e, "", from, "rollback") {
		gone = nil // a disk that answers from the past may lack what it will later have
	}
	return func() { j.learn(e, shown, gone) }
}

// checkRecord holds one record of a read to what each scope knows, of which the last is the read's own.
// It adds to gone the versions that are rightly absent.
func (j *Judge) checkRecord(key string, s showing, e *record.Entry, scopes []*knowledge, gone []*version) []*version {
	j.Counts["check records judged"]++
	isDead := func(v *version) bool { _, dead := deadIn(scopes[:len(scopes)-1], v); return dead }
	for _, scope := range scopes {
		facts := scope.look(key)
		for v, f := range facts.present {
			if s.versions[v] || slices.Contains(s.unread, v.field) || isDead(v) || slices.Contains(gone, v) && !e.Scan {
				continue
			}
			if j.isHiddenByALoss(v, s, e) {
				continue // it is still owed
			} else if j.accounted(v, s, e.End, map[*version]bool{}) || j.missing(v, f, e) {
				gone = append(gone, v)
			}
		}
		for v := range s.versions {
			if f, dead := facts.dead[v]; dead {
				j.returned(v, f, e)
			}
		}
	}
	return gone
}

// learn adds what a read showed, and what it lacked, to what is known of its disk and its session.
func (j *Judge) learn(e *record.Entry, shown map[string]showing, gone []*version) {
	scopes := j.scopes(e)
	if _, until := j.phaseOf(e.Start); j.atEdge(e) && e.Survey == 0 && j.parentMayHaveLost(e.Member, j.currentAt(e), until) {
		scopes = scopes[1:] // the edge may have to go back, and only the session is promised that it does not
	} else if j.atEdge(e) && j.wasSettingAside(e.Member, e.Start, e.End) {
		scopes = scopes[1:]
	}
	for _, scope := range scopes {
		for _, v := range gone {
			scope.lacks(v, fact{why: "gone", evidence: e})
		}
		for _, s := range shown {
			for v := range s.versions {
				if _, settled := j.cluster.look(v.key).present[v]; !settled || e.Survey != 0 && j.cluster.look(v.key).present[v].why == "batch" {
					scope.has(v, fact{why: "shown", evidence: e})
					j.hold(v, e)
				}
				if !j.cluster.applied[v.write] {
					j.apply(scope, v.write, "batch", e)
				}
			}
		}
	}
}

// blame gives the promises that a read breaks if its disk is new, or the fact came from another.
func (j *Judge) blame(promise, rule string, v *version, f fact, e *record.Entry) (string, string, string) {
	excuse := f.excuse
	from, _ := j.phaseOf(e.Start)
	born := j.lives[e.Life].born
	switch {
	case e.Kind == record.KindEvent:
		promise, rule = "D17", rule+"-in-watch"
	case e.Condition != nil && !(f.route == "survey" && born.End > from):
		promise, rule = "D14", rule+"-by-condition"
	case e.Session != 0 && e.Session == f.evidence.Session:
		promise += map[bool]string{true: " B6", false: " B7"}[f.why == "acked"]
		if f.evidence.Life != e.Life {
			return promise + " D13", rule + "-in-session", excuse
		}
	case e.Survey != 0 && f.route != "":
		promise, rule, excuse = promise+" B2 B19", rule+"-at-survey", ""
	case f.route == "salvage":
		promise, rule = promise+" B19 D36", rule+"-after-salvage"
	case f.route == "backup":
		promise, rule = promise+" B19 D34", rule+"-from-backup"
	case f.route == "survey" && born.End > from:
		promise, rule = "B17 D33", rule+"-at-new-disk"
		excuse = excuseIf(j.happened(e, "", from, "rollback"), "W10")
	}
	if record.IsCounter(v.field) {
		promise += " D26 D27"
	}
	return promise, rule, excuse
}

// missing reports a version that nothing accounts for, and says whether it is to be thought gone from now on.
func (j *Judge) missing(v *version, f fact, e *record.Entry) bool {
	if j.isGivenUp(v, e) {
		j.Counts["excused versions lost in a range that was given up"]++
		return !j.mayBeInOutbox(v.write, e)
	}
	promise, rule, excuse := j.blame(map[string]string{"acked": "B1 B3", "shown": "B3 B4 D12", "batch": "D8", "copies": "D15", "sent": "D52"}[f.why], "lost-"+f.why, v, f, e)
	j.fail(promise, rule, excuse, v.key+v.field, fmt.Sprintf("%s is missing, and no write that saw it explains that", v), v.write.first, f.evidence, e)
	return false
}

func (j *Judge) returned(v *version, f fact, e *record.Entry) {
	promise, rule, text, cause := "B7 B10", "came-back", "%s is shown again after it had gone", (*record.Entry)(nil)
	if f.cause != nil {
		promise, rule, text, cause = "B5 B10", "overwritten-shown", "%s is shown beside or after a write that removed it", f.cause.first
	}
	promise, rule, excuse := j.blame(promise, rule, v, f, e)
	j.fail(promise, rule, excuse, v.key+v.field, fmt.Sprintf(text, v), v.write.first, cause, f.evidence, e)
}

// checkCaughtUp holds a new disk to what the member's last one had, if another disk has had that all along.
func (j *Judge) checkCaughtUp(life *diskLife, key string, s showing, e *record.Entry) {
	for v, f := range life.last.facts.look(key).present {
		if s.versions[v] || slices.Contains(s.unread, v.field) || j.lossOf(v.write, key, e.End) != nil {
			continue
		}
		for number, since := range v.held {
			if holder := j.lives[number]; !holder.isEdge() && since < life.born.End && holder.died > e.End && !j.accounted(v, s, e.End, map[*version]bool{}) {
				from, _ := j.phaseOf(e.Start)
				excuse := cmp.Or(excuseIf(j.happened(e, "", from, "rollback"), "W10"), "W11")
				j.fail("B17 B7", "not-caught-up", excuse, key, fmt.Sprintf("%s is missing at %s's new disk (%s), though its old one had it and %s still has", v, e.Member, life.born.What, holder.born.Member), f.evidence, life.born, e)
			}
		}
	}
}
