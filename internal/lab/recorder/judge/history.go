package judge

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// checkHistories judges what the archives have listed at each survey.
func (j *Judge) checkHistories() {
	for _, e := range j.entries {
		if e.Kind == record.KindHistory {
			j.checkHistory(e)
		}
	}
}

func (j *Judge) checkHistory(e *record.Entry) {
	sinceEver := *e // a salvage of any phase may have made an edit
	sinceEver.Start = 0
	f, names := &feed{Judge: j, list: &sinceEver, places: map[string]int{}}, map[string]bool{}
	for i, c := range e.Changes {
		j.Counts["check edits listed by the history"]++
		if !f.wasWritten(c) && !f.wasSalvaged(c) {
			j.fail("D71", "history-invented", "", "", fmt.Sprintf("the history lists %+v, which no client wrote", c), e)
		}
		if _, twice := f.places[c.Dot]; twice {
			j.fail("D71", "history-twice", "", "", fmt.Sprintf("the history lists %+v twice", c), e)
		}
		f.places[c.Dot], names[c.Key+"\x00"+c.Name] = i, true
	}
	survey := j.surveys[e.Survey-1]
	for _, w := range j.writes {
		if w.acked == nil || w.any.Start <= e.Start || w.acked.End > survey.Start {
			continue
		}
		// A write that only a lost disk had is in no clock. One that the survey shows is owed whatever became of its
		// disk.
		owed := !w.relayed && slices.Contains(survey.Lives, w.acked.Life) && !j.wasStranded(w, e.End)
		for i, op := range w.ops {
			// An edge's write, or a salvage's, has another dot.
			found := names[op.Key+"\x00"+op.Set[""]] || len(e.Gaps) > 0
			if owed {
				_, listed := f.places[w.acked.Dots[i]]
				found = listed || inGap(w.acked.Dots[i], e.Gaps)
			} else if op.Docs || op.Set[""] == "" || !j.surveyShows(e.Survey, op) {
				continue
			}
			if j.Counts["check edits owed by the history"]++; !found {
				text := fmt.Sprintf("the history has neither a write of %q nor a gap for it", op.Key)
				j.fail("D71", "history-missed", "", "", text, e, w.acked)
			}
		}
	}
	j.Counts["check gaps named by the history"] += len(e.Gaps)
}

// surveyShows says whether the first member's pages of a survey have the value of a put.
func (j *Judge) surveyShows(survey int, op record.Op) bool {
	if j.surveyed[survey] == nil {
		shown, life := map[string]bool{}, j.surveys[survey-1].Lives[0]
		for _, page := range j.entries {
			if page.Kind != record.KindRead || page.Survey != survey || page.Life != life || page.Docs {
				continue
			}
			for _, it := range page.Items {
				for v := range j.decode(it.Key, it, nil).versions {
					shown[it.Key+"\x00"+v.name] = true
				}
			}
		}
		j.surveyed[survey] = shown
	}
	return j.surveyed[survey][op.Key+"\x00"+op.Set[""]]
}

func inGap(dot string, gaps []record.Gap) bool {
	parse := func(dot string) (origin string, counter uint64) {
		origin, number, _ := strings.Cut(dot, "-")
		counter, _ = strconv.ParseUint(number, 10, 64)
		return origin, counter
	}
	origin, counter := parse(dot)
	return slices.ContainsFunc(gaps, func(gap record.Gap) bool {
		of, first := parse(gap.First)
		return of == origin && first <= counter && counter < first+gap.Edits
	})
}
