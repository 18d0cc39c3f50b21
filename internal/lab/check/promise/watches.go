package promise

import (
	"maps"
	"slices"
	"strings"

	"depotledger.example/depot/internal/lab/check/history"
)

// checkWatches wants a stream's events never to go backwards, and its last word on each key to be what the
// member holds once it has settled. A value written since the stream began must have been reported.
// A watch that cannot be resumed at a settled member reports nothing, so that fails too.
func checkWatches(m *model, v *Verdict) {
	v.blame(m.lapses, func(l lapse) bool { return l.scope == oneStream && !l.known.batched })

	events := map[int][]*history.Op{}
	for _, op := range m.Ops {
		if op.Stream != 0 && len(op.Items) > 0 {
			events[op.Stream] = append(events[op.Stream], op)
		}
	}
	for _, survey := range m.Surveys {
		for _, member := range slices.Sorted(maps.Keys(survey.Unheard)) {
			if survey.Agreed {
				v.broken("survey at %s: the watch at %s could not be compared: %s", history.Stamp(survey.Start), member, survey.Unheard[member])
			}
		}
		for _, stream := range survey.Streams {
			for _, view := range survey.Views {
				if survey.Agreed && slices.Contains(view.Members, stream.Member) {
					checkStream(m, stream, lastEvents(events[stream.ID], survey.End), view, v)
				}
			}
		}
	}
}

// event is what a watch said of one key. A document's speaks of all its fields.
type event struct {
	op       *history.Op
	siblings []history.Sibling
}

func lastEvents(events []*history.Op, until history.Time) map[string]event {
	last := map[string]event{}
	for _, op := range events {
		for _, item := range op.Items {
			if op.End <= until {
				last[item.Key] = event{op, item.Siblings}
			}
		}
	}
	return last
}

func checkStream(m *model, stream history.Stream, last map[string]event, view *history.View, v *Verdict) {
	held := map[string][]history.Sibling{}
	for _, item := range view.Items {
		held[item.Key] = item.Siblings
		if last[item.Key].op != nil || !strings.HasPrefix(item.Key, stream.Prefix) {
			continue
		}
		for _, sibling := range item.Siblings {
			if w := m.versions[sibling.Write]; w != nil && !w.request.mayPrecede(stream.Since) {
				v.broken("key %q: stream %d at %s, unbroken since %s, never reported %v",
					item.Key, stream.ID, stream.Member, history.Stamp(stream.Since), w)
			}
		}
	}
	for key, e := range last {
		if !slices.Equal(e.siblings, held[key]) {
			v.broken("key %q: the last event was %v, with %v\nbut the member settled on %v", key, e.op, e.siblings, held[key])
		}
	}
}
