package client_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/client"
)

// A latch has a default, and so is written even if it was read from {}.
type latch struct{ ID string }

func (l *latch) UnmarshalJSON(text []byte) error {
	l.ID = "standard"
	return json.Unmarshal(text, (*fitting)(l))
}

// A tag is left out once it is empty, even behind a pointer.
type tag struct{ seal }

func (t *tag) IsZero() bool { return t == nil || t.ID == "" }

// A wrapper is written as its value.
type wrapper[T any] struct{ Door T }

func (w wrapper[T]) MarshalJSON() ([]byte, error)     { return json.Marshal(w.Door) }
func (w *wrapper[T]) UnmarshalJSON(text []byte) error { return json.Unmarshal(text, &w.Door) }

type doorway[P any] struct {
	Part P `json:"Door,omitzero"`
}

// inEveryPlace edits a part with an undeclared field in each place that encoding/json can find it, and passes on what was sent.
func inEveryPlace[P any](edit func(*P), check func(place string, sent string, err error)) {
	type (
		beside struct {
			doorway[P]
			Part string `json:"note,omitempty"`
		}
		ignored struct {
			doorway[P]
			Door *int `json:"-"`
		}
		private struct {
			door *int
			Part P `json:"door,omitzero"`
		}
		privateAbove struct {
			private
			door *int
		}
		shadowing struct {
			doorway[*int]
			Door P `json:",omitzero"`
		}
		Way     = doorway[P]
		pointed struct {
			*Way
		}
		named struct {
			Way `json:"in"`
		}
	)
	const door = `{"Door":{"ID":"a","by":"jo"}}`
	try := func(place string) func(string, error) {
		return func(sent string, err error) { check(place, sent, err) }
	}
	try("a field")(patchSent(door, func(v *Way) { edit(&v.Part) }))
	try("under a field of its Go name")(patchSent(door, func(v *beside) { edit(&v.doorway.Part) }))
	try("under an ignored field")(patchSent(door, func(v *ignored) { edit(&v.Part) }))
	try("by unexported fields")(patchSent(strings.Replace(door, "Door", "door", 1), func(v *privateAbove) { v.door, v.private.door = nil, nil; edit(&v.Part) }))
	try("over an embedded field")(patchSent(door, func(v *shadowing) { edit(&v.Door) }))
	try("in an embedded pointer")(patchSent(door, func(v *pointed) { edit(&v.Part) }))
	try("in a named embedded field")(patchSent(`{"in":`+door+`}`, func(v *named) { edit(&v.Part) }))
	try("under a text key")(patchSent(`{"a/b":`+door+`}`, func(v *map[string]*Way) { edit(&(*v)["a/b"].Part) }))
	try("under an integer key")(patchSent(`{"7":`+door+`}`, func(v *map[int]*Way) { edit(&(*v)[7].Part) }))
	try("under a key that is never read as itself")(patchSent(`{"2027-01-10T08:00:00+05:30":`+door+`}`, func(v *map[time.Time]*Way) {
		for _, way := range *v {
			edit(&way.Part)
		}
	}))
	try("in a wrapper")(patchSent(door, func(v *wrapper[Way]) { edit(&v.Door.Part) }))
	try("in a wrapper's pointer")(patchSent(door, func(v *wrapper[*Way]) { edit(&v.Door.Part) }))
}

func zero[P any](part *P) { *part = *new(P) }

func TestUpdateDocDropsNoUndeclaredFieldWithAPartThatIsClearedOrRemoved(t *testing.T) {
	cleared := func(place string, sent string, err error) {
		if !strings.Contains(sent, `{"ID":null}`) && !(errors.Is(err, client.ErrUnseenField) && strings.Contains(err.Error(), "Patch")) {
			t.Errorf("cleared %s: it sent %s, and returned %v", place, sent, err)
		}
	}
	inEveryPlace(zero[fitting], cleared)
	inEveryPlace(zero[seal], cleared)
	inEveryPlace(zero[latch], cleared)
	inEveryPlace(func(part **tag) { zero(*part) }, cleared)

	removed := func(place string, sent string, err error) {
		if sent != "" || !errors.Is(err, client.ErrUnseenField) {
			t.Errorf("removed %s: it sent %s, and returned %v", place, sent, err)
		}
	}
	inEveryPlace(zero[*fitting], removed)
	inEveryPlace(zero[*seal], removed)
	inEveryPlace(zero[*latch], removed)
	inEveryPlace(zero[*tag], removed)
	wantSent(t, `{"a":{"b":{"id":9007199254740993}}}`, func(doc *map[string]any) { delete((*doc)["a"].(map[string]any), "b") }, `{"a":{"b":null}}`, nil)
	wantSent(t, `{"7":{"ID":"a","by":"jo"},"8":{"ID":"b"}}`, func(doc *map[int]seal) { delete(*doc, 8) }, `{"8":null}`, nil)
	wantSent(t, `{"7":{"ID":"a","by":"jo"}}`, func(doc *map[int]seal) { delete(*doc, 7) }, ``, client.ErrUnseenField)
}
