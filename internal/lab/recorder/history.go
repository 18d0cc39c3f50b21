package recorder

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
	"depotledger.example/depot/internal/lab/recorder/workload"
)

const (
	// fillRounds is how long the archives have to fill their gaps, once the members agree.
	fillRounds = 150
	// pastsCompared is how many documents each survey reads as of the present.
	pastsCompared = 40
)

// archives are the members that a run has declared so.
type archives struct {
	members []*rig.Member
	lives   []int64 // of those, at the declaration
	// begun is a time of the record, and began of the wall clock, by which each had begun.
	begun int64
	began time.Time
	gaps  []record.Gap // at the last survey
}

// declareArchives makes the first members archives of every key. It must come while the cluster is settled.
func (r *run) declareArchives() {
	a := archives{members: r.c.Staying()[:min(r.opt.Archives, len(r.c.Staying()))]}
	var names []string
	for _, m := range a.members {
		names, a.lives = append(names, m.Name), append(a.lives, m.Life.Load())
	}
	body, _ := json.Marshal(map[string]any{"members": names})
	if !rig.Within(30*time.Second, func() bool {
		answer := r.c.Call(a.members[0].Process.Load(), "PUT", "/v1/archives", body, nil)
		return answer.Status == 200 && strings.Count(string(answer.Body), `"keeping"`) == len(names)
	}) {
		r.c.Problem("D71", "", "archives-not-begun", nil,
			"the archives did not begin in a settled cluster"+r.describe())
	}
	a.begun, a.began = r.c.Record.Now(), time.Now()
	r.archives = a
}

// allReplaced reports whether no archive has the disk that it had when it was declared.
func (a *archives) allReplaced() bool {
	for i, m := range a.members {
		if !m.Gone.Load() && m.Life.Load() == a.lives[i] {
			return false
		}
	}
	return true
}

type historyPage struct {
	Changes []struct {
		record.Change
		Value any
		Lost  bool
	}
	Next   string
	Begins time.Time
	Gaps   []record.Gap
}

// surveyHistory records all that the archives have, as one member gives it. The first survey declares them.
// It reports whether they have every edit since the survey before.
func (r *run) surveyHistory(survey int, pages []*record.Entry) (archived bool) {
	if r.archives.members == nil {
		r.declareArchives()
		return false
	}
	staying := r.c.Staying()
	asked := staying[survey%len(staying)]
	mayLack := r.everDestroyed || r.faults.EverDamaged.Load() || !slices.Contains(r.c.Flags, roomyLog)
	var e *record.Entry
	var code string
	rig.Within(fillRounds*rig.Round, func() bool {
		e, code = r.listHistory(asked)
		whole := code == "" && len(e.Gaps) == 0 && e.Start <= r.archives.begun
		return whole || code == "not_archived" ||
			code == "" && mayLack && (e.Start <= r.archives.begun || r.archives.allReplaced())
	})
	switch {
	// The declaration has gone with the reserved keys, or its members have.
	case code == "not_archived" && (r.faults.EverDamaged.Load() || r.archives.allReplaced()):
		r.declareArchives()
		return false
	case code != "":
		r.c.Problem("D71", "", "history-refused", asked, "a settled cluster answered "+code)
		return false
	case e.Start > r.archives.begun && !r.archives.allReplaced():
		r.c.Problem("D72", "", "history-cut-short", asked,
			"the history begins later than it did, though an archive has kept its disk")
	case len(e.Gaps) > 0 && !mayLack:
		r.c.Problem("D72", "", "history-gap-stays", asked,
			fmt.Sprintf("no disk was lost and no log was full, and yet it lacks %+v", e.Gaps))
	}
	e.Survey = survey
	r.c.Record.Add(e)
	if len(e.Gaps) == 0 && !r.faults.EverDamaged.Load() {
		r.comparePasts(asked, pages)
	}
	hasNewGap := slices.ContainsFunc(e.Gaps, func(gap record.Gap) bool { return !slices.Contains(r.archives.gaps, gap) })
	r.archives.gaps = e.Gaps
	return !hasNewGap && e.Start <= r.archives.begun
}

// listHistory returns an entry whose Start is no earlier than the history's beginning, or else the code of a refusal.
func (r *run) listHistory(m *rig.Member) (e *record.Entry, code string) {
	e = &record.Entry{Kind: record.KindHistory, Member: m.Name}
	for after := ""; ; {
		a := r.c.Call(m.Process.Load(), "GET", "/v1/history?limit=5000&after="+url.QueryEscape(after), nil, nil)
		var page historyPage
		if a.Status != 200 || json.Unmarshal(a.Body, &page) != nil {
			return e, cmp.Or(a.Problem.Code, "a malformed page")
		}
		e.Start = max(e.Start, r.archives.begun+max(0, page.Begins.Sub(r.archives.began).Microseconds()))
		for _, gap := range page.Gaps { // one may be filled between two pages
			if !slices.Contains(e.Gaps, gap) {
				e.Gaps = append(e.Gaps, gap)
			}
		}
		for _, c := range page.Changes {
			if change, recorded := workload.Recorded(c.Change, c.Value); recorded && !c.Lost {
				e.Changes = append(e.Changes, change)
			}
		}
		if after = page.Next; after == "" {
			return e, ""
		}
	}
}

// comparePasts demands that some documents, as of the present, are what the survey has read.
func (r *run) comparePasts(m *rig.Member, pages []*record.Entry) {
	type shown struct{ Doc, Conflicts any }
	read := func(key, at string) (doc shown, ok bool) {
		a := r.c.Call(m.Process.Load(), "GET", "/v1/docs/?key="+url.QueryEscape(key)+at, nil, nil)
		ok = (a.Status == 200 || a.Status == 404) && a.Problem.Code == "" && json.Unmarshal(a.Body, &doc) == nil
		return doc, ok
	}
	var keys []string
	for _, e := range pages {
		for i := 0; e.Docs && i < len(e.Items); i++ {
			keys = append(keys, e.Items[i].Key)
		}
	}
	for i := 0; i < len(keys); i += 1 + len(keys)/pastsCompared {
		now, readNow := read(keys[i], "")
		past, readPast := read(keys[i], "&at="+url.QueryEscape(time.Now().Format(time.RFC3339Nano)))
		if !readNow || !readPast {
			continue
		}
		r.c.Record.Add(&record.Entry{Kind: record.KindFault, What: "(past state compared)"})
		if values(now) != values(past) {
			r.c.Problem("D73", "", "past-differs", m,
				fmt.Sprintf("%q is %.400s, and as of now it was %.400s", keys[i], values(now), values(past)))
		}
	}
}

func values(doc any) string {
	text, _ := json.Marshal(doc)
	return string(text)
}
