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
			if e.Session != 0 && e.Code == "" {
				if life := sessionLife[e.Session]; life != 0 && life != e.Life {
					j.sessions[e.Session] = newScope()
				}
				sessionLife[e.Session] = e.Life
			}
		}
		switch e.Kind {
		case record.KindFault, record.KindDamage:
			j.events = append(j.events, e)
			j.Counts[e.Kind+" "+e.What]++
			if e.What == "removed" {
				j.lives[e.Life].died = e.End
			}
		case record.KindAccept:
			j.Counts["fault accept "+cmp.Or(e.Code, "ok")]++
		case record.KindLife:
			life := &diskLife{born: e, died: math.MaxInt64, facts: newScope(), last: latest[e.Member]}
			if life.last != nil {
				life.last.died = e.End
			}
			j.lives[e.Life], latest[e.Member] = life, life
			j.events = append(j.events, e)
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
		w = &write{ops: e.Ops, any: e}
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
	if w.first == nil && e.Status/100 != 4 && e.Status != 503 {
		w.first = e
	}
	if e.Code != "" {
		return
	}
	if w.acked != nil {
		j.Counts["check retries of an answered write"]++
		if !slices.Equal(w.acked.Dots, e.Dots) {
			j.fail("D11", "retry-wrote-again", excuseIf(j.happened(e, "", 0, record.KindDamage), "W19"), strconv.Itoa(e.Write), "a retry got another answer", w.acked, e)
		}
		return
	}
	w.acked = e
	for i, dot := range e.Dots {
		j.nameDot(dot, fmt.Sprintf("write %d.%d", e.Write, i), e)
		if op := e.Ops[i]; !op.Docs && op.Set != nil {
			j.versions[op.Key+"\x00\x00"+op.Set[""]].dot = dot
		}
	}
}

func (j *Judge) nameDot(dot, owner string, e *record.Entry) {
	if other, used := j.dots[dot]; used && other != owner {
		j.fail("B14", "dot-used-twice", "", dot, fmt.Sprintf("the dot %s names %s and %s", dot, other, owner), e)
	}
	j.dots[dot] = owner
}
