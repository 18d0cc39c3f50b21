package api

import (
	"context"
	"encoding/hex"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"depotledger.example/depot/internal/api/admission"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/roster"
)

// copiesWait is the longest that a write waits for the copies that it asked for.
const copiesWait = 5 * time.Second

func (c *call) setETag(item replica.Item) {
	if tag, ok := item.Tag(); ok {
		c.w.Header().Set("ETag", `"`+hex.EncodeToString(tag[:])+`"`)
	}
}

// etag writes an item's tag, if it has one, as one more member of an object. It has the header's quotes.
func (a *answer) etag(item replica.Item) {
	if tag, ok := item.Tag(); ok {
		a.buf = append(hex.AppendEncode(a.raw(`,"etag":"\"`).buf, tag[:]), `\""`...)
	}
}

// A condition is a write's precondition as its client spelled it, in two headers or in two fields of an op.
type condition struct {
	matchName, noneMatchName string
	match, noneMatch         []string // nil if not given
}

func (c writeCall) headerCondition() condition {
	return condition{ifMatchHeader, ifNoneMatchHeader, c.r.Header[ifMatchHeader], c.r.Header[ifNoneMatchHeader]}
}

// precondition returns what a condition demands, or nil.
func (c writeCall) precondition(key string, given condition) (*replica.Precondition, error) {
	match, noneMatch := given.match, given.noneMatch
	star := []string{"*"}
	switch {
	case match == nil && noneMatch == nil:
		return nil, nil
	case match != nil && noneMatch != nil:
		return nil, badRequest.with("send %s or %s, not both", given.matchName, given.noneMatchName)
	case noneMatch != nil && !slices.Equal(noneMatch, star):
		return nil, badRequest.with("a write understands only %s: *", given.noneMatchName)
	case noneMatch != nil || slices.Equal(match, star):
		return &replica.Precondition{Exists: match != nil}, nil
	case !c.access.Keys(token.Read).Has(key): // it could try the tags of guesses
		return nil, forbidden.with("%s with a tag needs the %s right", given.matchName, token.Read)
	}
	// A proxy that compresses an answer marks its tag as weak, or appends a suffix such as -gzip. The hash
	// inside still names exactly what was read. A tag that is not of our making matches nothing.
	p := &replica.Precondition{Exists: true, Tags: []replica.Tag{}}
	for etag := range strings.SplitSeq(strings.Join(match, ","), ",") {
		opaque := strings.TrimPrefix(strings.TrimSpace(etag), "W/")
		if len(opaque) < 2 || opaque[0] != '"' || opaque[len(opaque)-1] != '"' {
			return nil, badRequest.with("%s takes the ETag of a read, with its quotes, or *", given.matchName)
		}
		hash := opaque[1 : len(opaque)-1]
		if suffix := strings.IndexAny(hash, "-;:"); suffix >= 0 {
			hash = hash[:suffix]
		}
		if tag, err := hex.DecodeString(hash); err == nil && len(tag) == len(replica.Tag{}) {
			p.Tags = append(p.Tags, replica.Tag(tag))
		}
	}
	return p, nil
}

// copiesWanted returns how many disks should hold a write before it is answered, or zero if the client has not said.
func (c writeCall) copiesWanted() (int, error) {
	given := c.r.Header[copiesHeader]
	if given == nil {
		return 0, nil
	}
	n, err := strconv.Atoi(strings.Join(given, ","))
	if err != nil || n < 1 || n > roster.MembersMax {
		return 0, badRequest.with("%s must be a number from 1 to %d", copiesHeader, roster.MembersMax)
	} else if n > 1 && c.node == nil {
		return 0, needsMember("a wait for more than one copy")
	}
	return n, nil
}

// awaitCopies returns the status for a write that has been saved here. A cut-off depot's
// writes all wait in vain, so they hold no place that a write which need not wait could use.
func (c writeCall) awaitCopies(last causal.Dot, wanted int) (status int) {
	ctx, stop := admission.UntilStop(c.r)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, copiesWait)
	defer cancel()
	if c.awaiting.Take(1) {
		defer c.awaiting.Give(1)
	} else {
		cancel()
	}
	began, copies := time.Now(), 1 // an edge vouches only for its own disk
	if c.node != nil {
		copies = c.fileCopies(ctx, wanted, c.node.AwaitCopies(ctx, last, wanted))
	}
	c.awaited = time.Since(began)
	if c.w.Header().Set(copiesHeader, strconv.Itoa(copies)); copies < wanted {
		return http.StatusAccepted
	}
	return http.StatusOK
}
