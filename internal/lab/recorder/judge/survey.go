package judge

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// owe makes the whole cluster owe what any surviving disk has.
func (j *Judge) owe(survey *record.Entry) {
	from, _ := j.phaseOf(survey.Start)
	destroyed := 0
	for _, number := range slices.Sorted(maps.Keys(j.lives)) { // the first reason for a fact is the one that is reported
		life := j.lives[number]
		if slices.Contains(survey.Lives, number) {
			j.cluster.take(life.facts, "survey", nil)
		} else if life.died > from && !life.isEdge() {
			destroyed++
		}
	}
	owed := newScope()
	for _, e := range j.entries {
		if e.End < from || e.End > survey.Start {
			continue
		}
		switch {
		case e.What == "removed": // it was drained
			j.cluster.take(j.lives[e.Life].facts, "survey", func(_ *version, f fact) bool { return f.why == "acked" && f.route == "" })
		case e.Kind == record.KindWrite && e.Copies > destroyed && destroyed > 0:
			j.Counts["check writes owed by their copies"]++
			j.apply(owed, j.writes[e.Write], "copies", e)
		case e.Kind == record.KindSent && destroyed == 1:
			for _, w := range j.writes {
				if w.acked != nil && w.acked.Life == e.Life && w.acked.Start > from && w.acked.End < e.Start {
					j.Counts["check writes owed since none was unsent"]++
					j.apply(owed, w, "sent", e)
				}
			}
		}
	}
	j.cluster.take(owed, "survey", nil)
}

// settle makes what a survey found the truth for every later read.
func (j *Judge) settle(survey *record.Entry) {
	for _, number := range survey.Lives {
		j.cluster.take(j.lives[number].facts, "survey", nil)
		maps.Copy(j.cluster.applied, j.lives[number].facts.applied)
	}
	for _, life := range j.lives {
		life.facts = newScope()
	}
	clear(j.claims)
	for _, l := range j.losses {
		if l.givenUp && l.until == survey.End { // a session goes on at the member that gave up
			j.noteOutlived(l)
			for _, session := range j.sessions {
				maps.DeleteFunc(session.records, func(key string, _ *recordFacts) bool { return inRanges(l.ranges, key) })
			}
		}
	}
}

// compare holds the members of each survey to each other, and their watches and feeds to them.
func (j *Judge) compare() {
	type id struct{ survey, life int }
	pages := map[id][]*record.Entry{}
	for _, e := range j.entries {
		if e.Kind == record.KindRead && e.Survey != 0 && e.Query == nil {
			pages[id{e.Survey, e.Life}] = append(pages[id{e.Survey, e.Life}], e)
		}
	}
	for _, s := range j.surveys {
		j.Counts["check surveys"]++
		if s.What != "operated" {
			j.checkBound(s)
		}
		for _, life := range s.Lives {
			if j.lives[life].isEdge() {
				j.compareEdge(s, j.lives[life].born, pages[id{s.Survey, life}], pages[id{s.Survey, s.Lives[0]}])
			}
		}
		for _, docs := range []bool{false, true} {
			first := record.Spell(pages[id{s.Survey, s.Lives[0]}], docs, "")
			for _, life := range s.Lives[1:] {
				if d := record.Differ(first, record.Spell(pages[id{s.Survey, life}], docs, "")); d != "" && !j.lives[life].isEdge() {
					j.fail("B8 D19", "replicas-differ", "", fmt.Sprint(s.ID, docs), fmt.Sprintf("%s and %s have equal clocks, but %s", j.lives[s.Lives[0]].born.Member, j.lives[life].born.Member, d), s)
				}
			}
		}
	}
	for _, e := range j.entries {
		survey := pages[id{e.Survey, e.Life}]
		switch e.Kind {
		case record.KindMirror:
			j.Counts["check mirrors"]++
			if d := record.Differ(record.Spell(survey, e.Docs, e.Key), record.Spell([]*record.Entry{e}, e.Docs, e.Key)); d != "" {
				j.fail("D17", "watch-missed", "", e.Member, fmt.Sprintf("at survey %d of %s, %s in the watcher's mirror", e.Survey, e.Member, d), e)
			}
		case record.KindRead:
			if e.Query != nil && e.Survey != 0 && e.Code == "" {
				j.compareQuery(e, survey)
			}
		case record.KindFeed:
			j.checkFeed(e, survey)
		}
	}
}

const (
	boundRounds = 20
	soundRounds = 100 // no bound is promised for scrubs and repairs, but they are not to hang
	// roundBytes prices "the time that the links need to carry the bytes owed". The rig's slowest carry 64 KiB in 15 ms.
	roundBytes = 400 << 10
)

// beyondTransfer gives the rounds of a wait that its bytes do not explain.
func beyondTransfer(w record.Wait) int { return w.Rounds - w.Bytes/roundBytes }

// checkBound holds a survey that needed no operator to the bound of the fourth promise.
func (j *Judge) checkBound(s *record.Entry) {
	const most = "check most rounds to be level, beyond the transfer"
	j.Counts[most] = max(j.Counts[most], beyondTransfer(s.Level))
	if beyondTransfer(s.Level) > boundRounds {
		j.fail("B9 D40", "bound-missed", "W15", strconv.Itoa(s.ID), fmt.Sprintf("the members took %d rounds to be level, with %d bytes owed", s.Level.Rounds, s.Level.Bytes), s)
	}
	if s.Rounds > soundRounds && beyondTransfer(s.Wait) > boundRounds {
		j.fail("B9 D35 D40", "slow-agreement", "", strconv.Itoa(s.ID), fmt.Sprintf("the members took %d rounds to be level and sound, with %d bytes owed", s.Rounds, s.Bytes), s)
	}
}
