package api

import (
	"strings"
	"testing"
)

// A disk that lacks a session's position resets the watch, so an ID that came before its event's state would hide a restore.
func TestEveryEventsIDCoversTheStateThatItShows(t *testing.T) {
	d := running(t)
	position := func(id string) uint64 {
		text, _, _ := strings.Cut(id, owedSeparator)
		session, err := d.server.signer.OpenSession(text)
		if err != nil {
			t.Fatal(err)
		}
		return session.Position
	}
	e := d.watch("")
	written := position(d.do("POST", "/v1/batch", batchOf(putOp("a", "v"), putOp("b", "v"))).is(200).session())
	for range 2 {
		if key := e.expect("change").Key; position(e.lastID) < written {
			t.Errorf("the event of %s has the position %d, and shows the write at %d", key, position(e.lastID), written)
		}
	}
}
