package judge

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// checkQuery holds an answer to what its member was known to have when the query came.
// Each of its items is also judged as a read of that record.
func (j *Judge) checkQuery(e *record.Entry, scopes []*knowledge) {
	j.Counts["check queries"]++
	q, listed := e.Query, map[string]bool{}
	for i, key := range keysOf(e) {
		values := e.Items[i].Fields[q.Field]
		if listed[key] {
			j.fail("D58 D59", "query-twice", "", e.Member, fmt.Sprintf("%q is in the answer twice", e.Items[i].Key), e)
		} else if !slices.ContainsFunc(values, q.Matches) {
			j.fail("D58", "query-false-match", "", e.Member, fmt.Sprintf("%s is %q, which does not match", place(key, q.Field), values), e)
		} else if len(values) > 1 {
			j.Counts["check matches in conflict"]++
		}
		listed[key] = true
	}
	written := 0
	for _, key := range j.keysUnder(e, "") {
		for _, v := range j.fields[key+"\x00"+q.Field] {
			switch {
			case !q.Matches(v.name) || listed[key]:
			case e.Groups[v.name] == 0:
				j.checkUnmatched(v, e, scopes)
			case e.Groups[v.name] == 1 && v.write.first != nil && v.write.first.Start < e.End:
				written++
				if f, dead := deadIn(scopes, v); dead {
					promise, rule, excuse := j.blame("D58", "query-counted-removed", v, f, e)
					j.fail(promise, rule, excuse, e.Member, fmt.Sprintf("%s is counted after it had gone", v), f.evidence, e)
				}
			}
		}
	}
	if written != len(e.Groups) {
		text := fmt.Sprintf("%d of the groups are not of one matching value that was written", len(e.Groups)-written)
		j.fail("D58", "query-false-count", "", e.Member, text, e)
	}
}

func deadIn(scopes []*knowledge, v *version) (fact, bool) {
	for _, scope := range scopes {
		if f, dead := scope.look(v.key).dead[v]; dead {
			return f, true
		}
	}
	return fact{}, false
}

// checkUnmatched demands a reason for an answer to lack a value that matches.
func (j *Judge) checkUnmatched(v *version, e *record.Entry, scopes []*knowledge) {
	if _, dead := deadIn(scopes, v); dead {
		return
	}
	for _, scope := range scopes {
		if f, owed := scope.look(v.key).present[v]; owed && !mayNotMatch(v, e, map[*version]bool{}) && !j.isGivenUp(v, e) {
			promise, rule, excuse := j.blame("D58", "query-missed", v, f, e)
			j.fail(promise, rule, excuse, e.Member, fmt.Sprintf("%s matches, and is not in the answer", v), v.write.first, f.evidence, e)
		}
	}
}

// mayNotMatch says whether writes that were sent in time may have left nothing that matches in a version's place.
// A count is by value, so any write that replaces the version will do for that.
func mayNotMatch(v *version, e *record.Entry, tried map[*version]bool) bool {
	tried[v] = true
	return slices.ContainsFunc(v.removers, func(r remover) bool {
		return r.write.first.Start < e.End &&
			(r.by == nil || e.Query.Group || !e.Query.Matches(r.by.name) || !tried[r.by] && mayNotMatch(r.by, e, tried))
	})
}

// compareQuery demands that a query of a quiet member gives exactly what its scan does.
func (j *Judge) compareQuery(e *record.Entry, survey []*record.Entry) {
	j.Counts["check queries compared with a scan"]++
	scanned, answered := map[string]string{}, map[string]string{}
	for _, page := range survey {
		for _, it := range page.Items {
			for _, value := range it.Fields[e.Query.Field] {
				switch {
				case !page.Docs || !e.Spans(it.Key) || !e.Query.Matches(value):
				case e.Query.Group:
					scanned[value] = "1"
				default:
					scanned[it.Key] = fmt.Sprint(it.Fields)
				}
			}
		}
	}
	for _, it := range e.Items {
		answered[it.Key] = fmt.Sprint(it.Fields)
	}
	for value, count := range e.Groups {
		answered[value] = strconv.Itoa(count)
	}
	if d := record.Differ(answered, scanned); d != "" {
		j.fail("D58", "query-differs-from-scan", "", e.Member, fmt.Sprintf("at survey %d, %s in the scan", e.Survey, d), e)
	}
}

// mayBeBuilding says whether a member may have had to build an index. Any fault at any member may lead to a state delta,
// and a flipped bit in an index may be found at any later time.
func (j *Judge) mayBeBuilding(e *record.Entry) bool {
	from, _ := j.phaseOf(e.Start)
	if e.Survey != 0 { // its queries follow the survey's end
		from, _ = j.phaseOf(j.surveys[e.Survey-1].Start)
	}
	struck := slices.ContainsFunc(j.events, func(f *record.Entry) bool {
		return f.Start <= e.End && f.End >= from && !j.edges[f.Member] && !strings.HasPrefix(f.What, "(") // those are only notes
	})
	return struck || j.happened(e, e.Member, 0, "index")
}
