package promise

import (
	"fmt"
	"slices"

	"depotledger.example/depot/internal/lab/check/history"
)

// sight is what one answer revealed of one lot, at some moment between start and end.
type sight struct {
	start, end history.Time
	op         *history.Op // nil for a survey
	survey     *history.Survey
	members    []string
	items      []history.Item
	shown      []*version
	acked      *request
	// vouched is the request whose answer implied this sight: by its condition, or by counting a copy at every member.
	vouched *request
}

func (s *sight) shows(v *version) bool { return slices.Contains(s.shown, v) }

// covers reports whether s would show a value of key, if the replica had one.
func (s *sight) covers(key string) bool {
	if s.op == nil || s.op.Page != nil && !s.op.Page.Conflicts && s.op.Page.Spans(key) {
		return true
	}
	return slices.ContainsFunc(s.items, func(item history.Item) bool { return item.Key == key })
}

func (s *sight) String() string {
	if s.op != nil {
		return s.op.String()
	}
	return fmt.Sprintf("survey of %v, %s to %s", s.members, history.Stamp(s.start), history.Stamp(s.end))
}

// writesOf lists the puts that items show for a key.
func writesOf(items []history.Item, key string) []history.WriteID {
	ids := []history.WriteID{}
	for _, item := range items {
		if item.Key == key {
			for _, sibling := range item.Siblings {
				ids = append(ids, sibling.Write)
			}
		}
	}
	return ids
}
