package api

import (
	"strconv"
	"strings"
)

// An eventID is the ID of a watch's event, as in "SESSION.SCOPE~3". Only its session is always there.
type eventID struct {
	// session covers every state that the stream has shown. A disk that lacks it must reset the watch.
	session string
	// scope is that of the keys which the watch could read.
	scope string
	// owed counts the positions up to the session whose changes may not all have been sent.
	owed uint64
}

const scopeSeparator, owedSeparator = ".", "~"

func parseEventID(text string) (id eventID, err error) {
	text, owed, owes := strings.Cut(text, owedSeparator)
	if id.session, id.scope, _ = strings.Cut(text, scopeSeparator); owes {
		id.owed, err = strconv.ParseUint(owed, 10, 64)
	}
	return id, err
}

func (id eventID) String() string {
	text := id.session
	if id.scope != "" {
		text += scopeSeparator + id.scope
	}
	if id.owed > 0 {
		text += owedSeparator + strconv.FormatUint(id.owed, 10)
	}
	return text
}
