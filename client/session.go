package client

import (
	"bytes"
	"encoding/base64"
	"slices"
	"strings"
	"sync/atomic"
)

// keepSession takes the session that was given in answer to a request that had sent another.
func keepSession(session *atomic.Value, sent, given string) {
	for {
		stored := session.Load()
		held, _ := stored.(string)
		if session.CompareAndSwap(stored, mergeSessions(held, sent, given)) {
			return
		}
	}
}

// mergeSessions returns a list, with commas between, of the latest session of each incarnation.
//
// The given session replaces those that were sent, since the replica has checked them. Any other came from an
// overlapping call. If that is of another incarnation, a restore may have undone either, so both are kept.
func mergeSessions(held, sent, given string) string {
	if held == sent {
		return given
	}
	var kept []string
	for _, session := range strings.Split(held, ",") {
		if session == "" || slices.Contains(strings.Split(sent, ","), session) {
			continue
		}
		position, incarnation := moment(session)
		if givenPosition, givenIncarnation := moment(given); !bytes.Equal(incarnation, givenIncarnation) {
			kept = append(kept, session)
		} else if bytes.Compare(position, givenPosition) > 0 {
			given = session
		}
	}
	return strings.Join(append(kept, given), ",")
}

// moment returns the big-endian numbers that order a session, or nothing if it is malformed.
func moment(session string) (position, incarnation []byte) {
	decoded, _ := base64.RawURLEncoding.DecodeString(session)
	if len(decoded) < 25 {
		return nil, nil
	}
	return decoded[9:17], decoded[17:25]
}

// sessionOfEvent returns the session with which an event's ID begins. It covers the state that the event shows.
func sessionOfEvent(id string) string { return id[:strings.IndexAny(id+".", ".~")] }
