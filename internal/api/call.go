package api

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"depotledger.example/depot/internal/auth/role"
	"depotledger.example/depot/internal/auth/signed"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/system/declared"
)

const (
	contextHeader      = "Depot-Context"
	sessionHeader      = "Depot-Session"
	copiesHeader       = "Depot-Copies"
	behindHeader       = "Depot-Behind"
	ifMatchHeader      = "If-Match"
	ifNoneMatchHeader  = "If-None-Match"
	idempotencyHeader  = "Idempotency-Key"
	firstAttemptHeader = "Idempotency-First-Attempt" // release 1.0 would refuse a name that began with Depot-
)

// A call is one request and its answer. A handler returns an error only if it
// has not begun the answer.
type call struct {
	*server
	w          http.ResponseWriter
	r          *http.Request
	subject    string // the key or the member's name in the path
	parameters url.Values
	space      space        // of that key
	grant      *token.Grant // nil outside /v1
	access     *role.Access // what grant allowed when it was last checked
	right      token.Right  // that the route needs
	held       int64        // taken from the server's bytes
	pace       budget.Pace
	bodyRead   bool
	awaited    time.Duration           // for copies or an edit, which says nothing of this member's speed
	files      map[string]*pendingFile // that its write is to save, by their stored keys
	endless    bool                    // it is a watch, which no token lets run past its expiry

	// These are here to be used again, so that a usual call makes no garbage.
	answer  answer
	op      [1]replica.Op
	scratch []byte // holds the body, and then the answer
}

var calls = sync.Pool{New: func() any { return new(call) }}

// recycle ends a call.
func (c *call) recycle() {
	c.release()
	if cap(c.scratch) <= 2*freeBytes {
		*c = call{scratch: c.scratch}
		calls.Put(c)
	}
}

// mends reports whether the operator needs a request in order to end damage of which there is no good copy.
// That waits for every member, so one that is gone must be removed.
func mends(r *http.Request) bool {
	return slices.Contains([]string{"/v1/status", "/v1/damage"}, r.URL.Path) ||
		r.Method == http.MethodDelete && strings.HasPrefix(r.URL.Path, "/v1/members/")
}

var (
	errNoToken      = unauthenticated.with("send the header Authorization: Bearer TOKEN")
	errRevoked      = unauthenticated.with("the token has been revoked")
	errMayBeRevoked = syncing.with("this member has an old or empty disk, and has yet to hear which tokens are revoked; " +
		"until it has caught up with a ready member, run the command where the cluster's folder is, with no token")
	errRosterLost = damaged.with("this member has lost its list of members and revoked tokens, and takes no token until a peer has repaired that; " +
		"ask another member, or see \"Records are damaged\" in the runbook")
)

// authenticate checks the call's token and its roles. A call that may be long does so again at each step.
func (c *call) authenticate() error {
	grant, err := c.verify(c.deadlines.next)
	if err != nil {
		return err
	}
	c.grant = grant
	return c.authorize(c.deadlines.next)
}

// Identify returns the ID of the token in an Authorization header, if that is good now.
func (s *server) Identify(authorization string) (client string, known bool) {
	grant, err := s.grantIn(authorization, func() (*declared.Snapshot, error) { return s.backend.LastDeclared(), nil })
	if err != nil || s.node != nil && s.node.RosterLost() || s.backend.Revoked(grant.ID) {
		return "", false
	}
	return grant.ID, true
}

func (s *server) grantIn(authorization string, current func() (*declared.Snapshot, error)) (*token.Grant, error) {
	scheme, text, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, errNoToken
	}
	return s.grantOf(text, current)
}

// verify returns the grant of the call's token, if that is good now. It calls ctx only for a provider's token.
func (c *call) verify(ctx func() context.Context) (*token.Grant, error) {
	grant, err := c.grantIn(c.r.Header.Get("Authorization"), func() (*declared.Snapshot, error) { return c.backend.Declared(ctx()) })
	if errors.Is(err, token.ErrExpired) && c.grant != nil && c.grant.LetsFinish && !c.endless {
		grant, err = c.grant, nil // it was good when the call began
	}
	if err != nil {
		return nil, err
	}
	return grant, c.checkRevoked(grant)
}

func (c *call) checkRevoked(grant *token.Grant) error {
	switch lost, revoked := c.node != nil && c.node.RosterLost(), c.backend.Revoked(grant.ID); { // in that order, since a repair may come between
	case lost && (revoked || !mends(c.r)):
		return errRosterLost
	case revoked:
		return errRevoked
	}
	return nil
}

// checkCurrent passes a member that has no reason to think its records out of date (R16).
func (c *call) checkCurrent() error {
	if c.node != nil && c.node.Withdrawn() {
		return node.ErrRemoved
	} else if !c.backend.Ready() {
		return node.ErrSyncing
	}
	return nil
}

// hold makes sure that the call has n bytes of the budget, and leaves some spare. A call
// that needs more than there is must have most of it, so no record is too large to read.
func (c *call) hold(n int, spare int64) error {
	more := min(int64(n), c.bytes.Size()*3/4) - c.held
	if more <= 0 {
		return nil
	}
	if !c.bytes.TakeLeaving(more, spare) {
		return overloaded.with("too many large requests and answers are in progress")
	}
	c.held += more
	return nil
}

// release gives back all that hold has taken.
func (c *call) release() {
	c.bytes.Give(c.held)
	c.held = 0
}

// checkSpelling passes a key, the start of one, or nothing. The roster's keys
// start with a control character, so this also keeps clients away from them.
func checkSpelling(what, text string) error {
	switch {
	case len(text) > keyBytesMax:
		return badKey.with("%s is %d bytes long, and the limit is %d", what, len(text), keyBytesMax)
	case !utf8.ValidString(text):
		return badKey.with("%s is not UTF-8", what)
	case strings.ContainsFunc(text, unicode.IsControl):
		return badKey.with("%s holds a control character", what)
	}
	return nil
}

// session returns the moment that the client has seen, or zero. A client whose overlapping calls were answered
// by several incarnations sends a moment of each, and this member's history must hold them all.
// The one with the greatest position is returned for the node to check with the call, and the others are checked here.
func (c *call) session() (latest replica.Session, err error) {
	for text := range strings.SplitSeq(strings.Join(c.r.Header[sessionHeader], ","), ",") {
		other, err := c.openSession(strings.TrimSpace(text))
		if other.Position >= latest.Position {
			latest, other = other, latest
		}
		if err == nil && other != (replica.Session{}) {
			err = c.backend.CheckSession(other)
		}
		if err != nil {
			return replica.Session{}, err
		}
	}
	return latest, nil
}

func (c *call) openSession(text string) (replica.Session, error) {
	if text == "" {
		return replica.Session{}, nil
	}
	s, err := c.signer.OpenSession(text)
	return replica.Session(s), err
}

func (c *call) setSession(s replica.Session) {
	if s != (replica.Session{}) {
		c.w.Header()[sessionHeader] = []string{c.signer.Session(signed.Session(s))}
	}
}
