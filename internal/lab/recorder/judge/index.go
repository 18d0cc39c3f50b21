package judge

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"depotledger.example/depot/internal/lab/recorder/record"
)

func (j *Judge) index() {
	latest, sessionLife, keys := map[string]*diskLife{}, map[int]int{}, map[string]bool{}
	for _, e := range j.entries {
		if e.Kind == record.KindRead || e.Kind == record.KindWrite {
			j.Counts[e.Kind+" "+cmp.Or(e.Code, "ok")]++
			if j.atEdge(e) && e.Code == "" {
				j.Counts["check "+e.Kind+"s at edges"]++
			}
			if e.Session != 0 && e.Code == "" {
				if life := sessionLife[e.Session]; life != 0 && life != e.Life || j.atEdge(e) {
					j.sessions[e.Session] = newScope()
				}
				sessionLife[e.Session] = e.Life
			}
		}
		switch e.Kind {
		case record.KindFault, record.KindDamage:
			j.events = append(j.events, e)
			j.Counts[e.Kind+" "+e.What+map[bool]string{true: " at an edge"}[j.edges[e.Member]]]++
			if e.What == "removed" {
				j.lives[e.Life].died = e.End
			}
		case record.KindGiveUp, record.KindSalvage:
			j.events = append(j.events, e)
			j.Counts["fault "+e.Kind+" "+cmp.Or(e.Code, "ok")]++
		case record.KindLife:
			life := &diskLife{born: e, died: math.MaxInt64, facts: newScope(), last: latest[e.Member]}
			if life.last != nil {
				life.last.died = e.End
			}
			j.lives[e.Life], latest[e.Member] = life, life
			j.edges[e.Member] = life.isEdge()
			j.events = append(j.events, e)
		case record.KindParent:
			j.parents = append(j.parents, e)
		case record.KindPolicy:
			if !wasRefused(e) {
				j.policies = append(j.policies, e)
			}
		case record.KindSurvey:
			j.surveys = append(j.surveys, e)
		case record.KindWrite:
			j.indexWrite(e)
			for _, op := range e.Ops {
				keys[record.StoreKey(op.Docs, op.Key)] = true
			}
		}
	}
	j.keys = slices.Sorted(maps.Keys(keys))
	j.indexLosses()
}

func (j *Judge) indexWrite(e *record.Entry) {
	w := j.writes[e.Write]
	if w == nil {
		w = &write{ops: e.Ops, any: e, relayed: j.atEdge(e) || e.Push != ""}
		j.writes[e.Write] = w
		for _, op := range e.Ops {
			for _, values := range []map[string]string{op.Set, op.Inc} {
				for field, name := range values {
					v := &version{name: name, key: record.StoreKey(op.Docs, op.Key), field: field, write: w}
					w.versions = append(w.versions, v)
					j.versions[v.key+"\x00"+field+"\x00"+name] = v
					j.fields[v.key+"\x00"+field] = append(j.fields[v.key+"\x00"+field], v)
				}
			}
		}
	}
	if !wasRefused(e) && (e.Push == "" || e.Push == record.SoundPush) {
		j.indexAttempt(w, e)
	}
	if e.Code != "" {
		return
	}
	j.checkAnswer(e)
	if w.acked != nil {
		j.Counts["check retries of an answered write"]++
		if !slices.Equal(w.acked.Dots, e.Dots) || w.acked.ContextsHash != e.ContextsHash {
			j.fail("D11", "retry-wrote-again", "", strconv.Itoa(e.Write), "a retry got another answer", w.acked, e)
		}
		return
	}
	w.acked = e
	for i, dot := range e.Dots {
		if j.atEdge(e) { // a label names a whole request
			j.nameDot("label "+dot, fmt.Sprint("write ", e.Write), e)
			continue
		}
		j.nameDot(dot, fmt.Sprintf("write %d.%d", e.Write, i), e)
		if op := e.Ops[i]; !op.Docs && op.Set != nil {
			j.versions[op.Key+"\x00\x00"+op.Set[""]].dot = dot
		}
	}
}

// indexAttempt notes an attempt that was not refused. One that repeats an earlier answer has made nothing.
func (j *Judge) indexAttempt(w *write, e *record.Entry) {
	if w.first == nil {
		w.first = e
		for _, op := range w.ops {
			key := record.StoreKey(op.Docs, op.Key)
			j.touching[key] = append(j.touching[key], w)
		}
	}
	if w.acked == nil || e.Code == "" && !slices.Equal(w.acked.Dots, e.Dots) {
		w.makers = append(w.makers, e)
	}
}

// checkAnswer judges what an accepted write's answer shows by itself.
func (j *Judge) checkAnswer(e *record.Entry) {
	subject := strconv.Itoa(e.Write)
	if e.CopiesWanted > 0 && (e.Status == 200) != (e.Copies >= e.CopiesWanted) {
		text := fmt.Sprintf("the status is %d, with %d copies of %d", e.Status, e.Copies, e.CopiesWanted)
		j.fail("D15", "status-against-copies", "", subject, text, e)
	}
	if e.Reuses != 0 {
		excuse := excuseIf(j.happened(e, "", 0, record.KindDamage), "W19")
		j.fail("D11", "key-reused", excuse, subject, "another request was accepted under an answered write's key", j.writes[e.Reuses].acked, e)
	}
}

func (j *Judge) nameDot(dot, owner string, e *record.Entry) {
	if other, used := j.dots[dot]; used && other != owner {
		j.fail("B14", "dot-used-twice", "", dot, fmt.Sprintf("the dot %s names %s and %s", dot, other, owner), e)
	}
	j.dots[dot] = owner
}
