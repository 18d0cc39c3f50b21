package promise

import (
	"slices"

	"depotledger.example/depot/internal/lab/check/history"
)

// A feed is the pages of /v1/changes at one member, from `now` for as long as each position was honoured.
type feed struct {
	pages []*history.Op
	// listed says where each version was first listed.
	listed map[*version]listing
}

type listing struct {
	page  *history.Op
	place int
}

// editName identifies an edit by what both its answer and a feed give.
type editName struct{ record, dot string }

// checkFeed wants each entry of a feed to be a write that was made, listed once and after what it must follow.
// A page with no more to come must leave out nothing that was written since the feed began and had reached its member.
func checkFeed(m *model, v *Verdict) {
	feeds, named := map[int]*feed{}, map[editName][]*version{}
	for _, op := range m.Ops {
		if op.Kind == history.Feed && op.Answered() {
			if feeds[op.Stream] == nil {
				feeds[op.Stream] = &feed{listed: map[*version]listing{}}
			}
			feeds[op.Stream].pages = append(feeds[op.Stream].pages, op)
		}
		for i, result := range op.Results {
			name, w := editName{history.RecordOf(op.Writes[i].Key), result.Dot}, m.versions[op.Writes[i].ID]
			if !slices.Contains(named[name], w) {
				named[name] = append(named[name], w)
			}
		}
	}
	byMember := map[string][]*feed{}
	for _, f := range feeds {
		f.checkEntries(m, named, v)
		f.checkOrder(v)
		byMember[f.pages[0].Member] = append(byMember[f.pages[0].Member], f)
	}
	for _, l := range m.lots {
		for _, s := range l.sights {
			for _, member := range s.members {
				for _, f := range byMember[member] {
					f.checkWhole(m, l, s, v)
				}
			}
		}
	}
}

func (f *feed) checkEntries(m *model, named map[editName][]*version, v *Verdict) {
	places := map[editName]int{}
	for _, page := range f.pages {
		for _, edit := range page.Edits {
			name := editName{edit.Key, edit.Dot}
			if _, twice := places[name]; twice {
				if len(m.Flips) == 0 { // an edit that is recovered from a damaged disk may come twice
					v.broken("%v lists %+v a second time", page, edit)
				}
				continue
			}
			places[name] = len(places)
			versions := named[name]
			if w := m.versions[edit.Write]; w != nil && len(versions) == 0 && w.request.mayHaveUnknownDot() {
				versions = []*version{w}
			}
			if len(versions) == 0 && !m.mayBeUnanswered(edit, page.End) {
				v.broken("%v lists %+v\nbut no client made that edit", page, edit)
			}
			for _, w := range versions {
				if !w.mayBe(edit, page.End) {
					v.broken("%v lists %+v\nbut that is %v", page, edit, w)
				}
				if _, known := f.listed[w]; !known {
					f.listed[w] = listing{page, places[name]}
				}
			}
		}
	}
}

func (r *request) mayHaveUnknownDot() bool { return r.ack == nil || r.twinned }

// mayBe reports whether an edit that was listed by time t describes the write.
func (v *version) mayBe(edit history.Edit, t history.Time) bool {
	var alike bool
	switch {
	case history.IsField(v.Key):
		// A batch's record does not say which of the two removed a field.
		alike = edit.Op == "patch" && v.request.kind != history.Delete || edit.Op == "delete_doc" && v.Delete && v.request.kind != history.Patch
	case v.Delete:
		alike = edit.Op == "delete"
	default:
		alike = edit.Op == "put" && edit.Write == v.ID
	}
	r := v.request
	return alike && history.RecordOf(v.Key) == edit.Key && edit.Member == r.member && r.mayPrecede(t) && r.mayBeBy(edit.Author)
}

// mayBeUnanswered reports whether the edit may be a write whose dot no client was told.
func (m *model) mayBeUnanswered(edit history.Edit, t history.Time) bool {
	return slices.ContainsFunc(m.lotOf(edit.Key).requests, func(r *request) bool {
		return r.mayHaveUnknownDot() && slices.ContainsFunc(r.versions, func(w *version) bool { return w.mayBe(edit, t) })
	})
}

func (f *feed) checkOrder(v *Verdict) {
	for w, at := range f.listed {
		for _, parent := range w.follows {
			if later, ok := f.listed[parent]; ok && later.place > at.place && !parent.request.twinned {
				v.broken("key %q: %v lists %v\nbefore %v, which it replaces", w.Key, at.page, w, parent)
			}
		}
	}
}

// checkWhole looks in the feed for the writes that s shows its member to have had.
func (f *feed) checkWhole(m *model, l *lot, s *sight, v *Verdict) {
	began := f.pages[0].End
	if s.end < began || s.end > f.pages[len(f.pages)-1].Start {
		return
	}
	i := slices.IndexFunc(f.pages, func(page *history.Op) bool { return page.Start >= s.end && !page.More })
	if i < 0 || m.lostBetween(f.pages[i].Member, s.start, f.pages[i].End) {
		return
	}
	had := slices.Clone(s.shown)
	if s.acked != nil {
		had = append(had, s.acked.versions...)
	}
	for _, r := range l.requests {
		if s.survey != nil && s.survey.Agreed && r.owedAt(s.start, m.Losses) {
			had = append(had, r.versions...)
		}
	}
	for _, w := range had {
		recognisable := !w.request.mayHaveUnknownDot() || !w.Delete && !history.IsField(w.Key)
		if at, ok := f.listed[w]; recognisable && !w.request.mayPrecede(began) && (!ok || at.page.Start > f.pages[i].Start) {
			v.broken("key %q: %v had no more, but its feed, unbroken since %s, lacks %v\nwhich the member had, by %v",
				w.Key, f.pages[i], history.Stamp(began), w, s)
		}
	}
}
