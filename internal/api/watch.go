package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/api/admission"
	"depotledger.example/depot/internal/auth/signed"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/signal"
)

// keepAliveEvery keeps proxies from closing a quiet watch, and finds clients that have gone.
const keepAliveEvery = 15 * time.Second

var errTooManyWatches = overloaded.with("too many watches are open")

var eventStreamType = []string{"text/event-stream"}

func (c *call) watch() error {
	q := c.query()
	asked := q.key("prefix")
	prefix, within, outside := c.narrow(asked)
	prefix, noContexts := q.space().stored(prefix), q.noContexts()
	after, err := c.session()
	if err = cmp.Or(q.err, outside, err); err != nil {
		return err
	}
	last, misspelled := parseEventID(c.r.Header.Get("Last-Event-ID"))
	from, garbled := c.openSession(last.session)
	if !c.watchers.Take(1) {
		return errTooManyWatches
	}
	watcher, at, err := c.backend.Follow(c.deadlines.next(), after, prefix, from, noContexts)
	if err != nil {
		c.watchers.Give(1)
		return err
	}
	watcher.Confine(within.Prepend(string(q.space())))
	watcher.Rewind(min(last.owed, from.Position))
	c.setSession(later(at, after))
	c.w.Header().Set("X-Accel-Buffering", "no") // nginx would hold events back
	if c.setType(eventStreamType); c.r.Method == http.MethodHead {
		watcher.Close()
		c.watchers.Give(1)
		return nil
	}
	s := c.openStream(watcher, watched{asked, c.access.Keys(token.Read).Under(asked)})
	s.prefix, s.noContexts = prefix, noContexts
	from = cmp.Or(from, at) // a client cut off before any reset must ask from the same place again
	s.shown, from.Position = from.Position, from.Position-min(last.owed, from.Position)
	if s.scope = s.keys.scope(); s.scope != last.scope && last.session != "" {
		s.scope = unknownScope
	}
	s.event("ready", from).raw("{}\n\n")
	if misspelled != nil || garbled != nil || s.scope == unknownScope { // nobody can tell what this client has missed
		s.scope = s.keys.scope()
		s.event("reset", from).raw("{}\n\n")
	}
	s.rest()
	s.client.Run(s.step)
	return nil
}

// later keeps a watch that resumes from long ago from setting its client's
// session back. A member's positions rise through all of its incarnations.
func later(at, after replica.Session) replica.Session {
	if after.Origin.Member() == at.Origin.Member() && after.Position > at.Position {
		at.Position = after.Position
	}
	return at
}

// watched is the prefix that a watch asked for, and the part of it that its token could read then.
type watched struct {
	asked    string
	readable keyset.Set
}

// unknownScope is that of no keys, so a client that resumes from it gets a reset.
const unknownScope = "0"

// scope is a digest of the readable keys, or empty if those are all that were asked for.
// A watch that resumes with another scope has passed over changes that it may now read, or has shown keys that it may not.
func (w watched) scope() string {
	if w.readable.Has(w.asked) {
		return ""
	}
	return fmt.Sprintf("%016x", xxhash.Sum64String(strings.Join(w.readable, "\n")))
}

var errRolesChanged = forbidden.with("the token's roles have changed")

// check passes a call that may read just the same part now.
func (w watched) check(c *call) error {
	if !slices.Equal(c.access.Keys(token.Read).Under(w.asked), w.readable) {
		return errRolesChanged
	}
	return nil
}

// recheck passes a quiet watch that may go on. Only a token with roles is verified again, since nothing else can change for another.
func (w watched) recheck(ctx context.Context, c *call) (err error) {
	if c.grant.Expired(c.backend.Now()) {
		return token.ErrExpired
	} else if err := cmp.Or(c.checkRevoked(c.grant), c.checkCurrent()); err != nil || len(c.grant.Roles) == 0 {
		return err
	}
	within := func() context.Context { return ctx }
	grant, err := c.verify(within)
	if err == nil {
		c.grant = grant
		err = c.authorize(within)
	}
	if ctx.Err() != nil {
		return nil // the member is busy, and the stream checks for itself before it sends
	}
	return cmp.Or(err, w.check(c))
}

// A stream is an open watch. Whenever it cannot go on it just ends: the client
// resumes from its last event, and is then refused with a reason if there is one.
type stream struct {
	answer
	watcher Watcher
	prefix  string
	keys    watched
	scope   string // in its events' IDs
	shown   uint64 // the last position whose state its client may hold
	client  *admission.Stream
	forget  func() // its recheck
	sent    time.Time
}

// openStream takes over the watcher, and its place among the server's.
func (c *call) openStream(watcher Watcher, keys watched) *stream {
	client, grant, access := admission.OpenStream(c.w, c.r), c.grant, c.access
	// The stream outlives the call, which is used again.
	lasting := &call{server: c.server, grant: grant, access: access, endless: true, r: c.r.WithContext(client.Context())}
	forget := c.rechecks.add(func(ctx context.Context) {
		if keys.recheck(ctx, &call{server: lasting.server, grant: grant, access: access, endless: true, r: lasting.r}) != nil { // the stream may be using lasting
			client.Cancel()
		}
	})
	return &stream{answer: answer{call: lasting, out: client}, watcher: watcher, keys: keys, client: client, forget: forget}
}

func (s *stream) close() {
	s.forget()
	s.watcher.Close()
	s.release()
	s.watchers.Give(1)
}

// step waits for changes and sends them. It closes the stream unless it reports that there are more.
func (s *stream) step() (more bool) {
	defer func() {
		if !more {
			s.close()
		}
	}()
	ctx := s.client.Context()
	quiet, cancel := context.WithDeadline(ctx, s.sent.Add(keepAliveEvery))
	defer cancel()
	var changes []replica.Change
	err := s.watcher.Await(quiet)
	if err == nil { // the changes' size is known only once they are read, so few watches may hold theirs at once
		turn := s.reports.Await(s.prefix)
		defer turn.End()
		if changes, err = readChanges(ctx, s.watcher); err == nil {
			turn.AwaitClient()
		} else {
			turn.End()
		}
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, replica.ErrOverloaded) { // there were none, or the replica was too busy to read them
		signal.Sleep(quiet, recheckEvery)
		err = nil
	}
	if s.pace = s.scheduler.Long(); !s.send(changes, cmp.Or(err, ctx.Err(), s.authenticate(), s.keys.check(s.call), s.checkCurrent())) {
		return false
	}
	if len(changes) == 0 {
		if time.Since(s.sent) < keepAliveEvery {
			return true
		}
		s.raw(": keep-alive\n\n")
	}
	s.rest()
	return s.err == nil
}

// rest sends what has been written, and keeps no memory for it.
func (s *stream) rest() {
	s.write()
	s.release()
	s.buf, s.sent = nil, time.Now()
}

func readChanges(ctx context.Context, watcher Watcher) ([]replica.Change, error) {
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	return watcher.Next(ctx)
}

// send closes the changes. It sends them unless there was an error or is no room to hold them, and reports whether it has.
func (s *stream) send(changes []replica.Change, err error) bool {
	defer replica.CloseAll(changes)
	bytes := 0
	for _, change := range changes {
		bytes += change.Item.Memory()
	}
	if err != nil || s.holdAnswer(bytes) != nil {
		return false
	}
	for _, change := range changes {
		if s.shown = max(s.shown, change.Shown); change.Reset {
			s.shown = change.At.Position // an earlier one may be of another disk
			s.event("reset", change.At).raw("{}")
		} else {
			s.event("change", change.At).item(change.Item, 0)
		}
		s.raw("\n\n").spill()
	}
	return true
}

// event writes all of an event up to its data.
func (s *stream) event(name string, at replica.Session) *answer {
	id := eventID{scope: s.scope, owed: s.shown - at.Position}
	at.Position = s.shown
	id.session = s.signer.Session(signed.Session(at))
	return s.raw("event: ").raw(name).raw("\nid: ").raw(id.String()).raw("\ndata: ")
}
