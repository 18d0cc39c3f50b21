package api

import (
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/auth/signed"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/replica"
)

const (
	// positionSuffix tells a position from a session.
	positionSuffix = "0"
	// reachPrefixesMax keeps a position short. Past it, one hash stands for all the prefixes, and any change of them is a gap.
	reachPrefixesMax = 64
	// reachHashChars is the length of a hash of 48 bits.
	reachHashChars = 8
)

// A reach says which keys a reader of the feed could read when it was given a position: it has a hash of each prefix.
// The edits of other keys were passed over. It is empty for a reader of every key, and in a position of release 2.0.
// It needs no signature, since it grants nothing.
type reach string

func reachOf(readable keyset.Set, asked string) (r reach) {
	if readable.Has("") {
		return ""
	} else if len(readable) > reachPrefixesMax {
		readable = readable.Under(asked)
	}
	if len(readable) > reachPrefixesMax {
		return reachHash(readable...)
	}
	for _, prefix := range readable {
		r += reachHash(prefix)
	}
	return r
}

func reachHash(prefixes ...string) reach {
	sum := sha256.Sum256([]byte(strings.Join(prefixes, "\n")))
	return reach(base64.RawURLEncoding.EncodeToString(sum[:])[:reachHashChars])
}

// covers reports whether r has every key of a set.
func (r reach) covers(keys keyset.Set) bool {
	if r == "" || r == reachHash(keys...) {
		return true
	}
	hashes := map[reach]bool{}
	for hash := range slices.Chunk([]byte(r), reachHashChars) {
		hashes[reach(hash)] = true
	}
	return !slices.ContainsFunc(keys, func(prefix string) (gained bool) {
		for ; prefix != ""; prefix = prefix[:len(prefix)-1] {
			if hashes[reachHash(prefix)] {
				return false
			}
		}
		return true
	})
}

func (c *call) reach() reach { return reachOf(c.access.Keys(token.Read), c.query().key("prefix")) }

// checkReach returns a gap at a position if the token may now read keys, of those asked for, whose earlier edits were passed over.
func (c *call) checkReach(had reach, asked string, at replica.FeedPosition) error {
	if had.covers(c.access.Keys(token.Read).Under(asked)) {
		return nil
	}
	return gainedKeys{replica.FeedGap{Resume: at}}
}

type gainedKeys struct{ gap error }

func (e gainedKeys) Unwrap() error { return e.gap }

func (gainedKeys) Error() string {
	return "the token may now read more keys than at that position, and the feed has passed over their earlier edits"
}

func (c *call) position(p replica.FeedPosition) string {
	text := c.signer.Session(signed.Session(p.Session)) + "." + positionSuffix
	if r := c.reach(); r != "" {
		text += "." + string(r)
	}
	return text
}

func (c *call) openPosition(q *query, text string) (replica.FeedPosition, reach) {
	signedSession, suffix, _ := strings.Cut(text, ".")
	suffix, hashes, _ := strings.Cut(suffix, ".")
	session, signErr := c.openSession(signedSession)
	unread, countErr := strconv.ParseUint(suffix, 10, 16)
	if signedSession == "" || signErr != nil || countErr != nil || len(hashes)%reachHashChars != 0 {
		q.fail(badRequest.with(`after must be "now", or the next of an earlier answer`))
	} else if unread > 0 && session.Position > 0 { // release 1.x ended pages inside a batch, which is given again whole
		session.Position--
	}
	return replica.FeedPosition{Session: session}, reach(hashes)
}
