package parent

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
)

const statusPrefix = roster.EdgePrefix + "status/"

const (
	// tendEvery is how often a parent may record a change in an edge's status.
	tendEvery = 5 * time.Second
	// keepLog is how long an edge may be away, and still resume where it was.
	keepLog = 10 * time.Minute
)

// A registry knows the edges whose parent this member is. It tells the cluster when the state of one changes,
// so that any member can list all edges, and it keeps the log that they may resume from.
type registry struct {
	p     *Parent
	mu    sync.Mutex
	edges map[string]*entry
}

type entry struct {
	status
	pulls  int
	called bool // since this member started
}

func (g *registry) change(edge string, change func(*entry)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.edges[edge] == nil {
		g.edges[edge] = &entry{status: status{Parent: g.p.self}}
	}
	change(g.edges[edge])
}

// hear is change for when an edge calls.
func (g *registry) hear(edge *token.Grant, change func(*entry)) {
	record, _ := g.p.read(statusPrefix + edge.Name) // one that is damaged says nothing
	visit := uint64(1)
	for _, v := range record.Siblings() {
		var s status
		if json.Unmarshal(v.Value, &s) == nil && s.Parent != g.p.self {
			s.Visit++
		}
		visit = max(visit, s.Visit)
	}
	followed := g.latest(edge.Name, record).followed()
	g.change(edge.Name, func(e *entry) {
		e.Seen, e.Token, e.Expires, e.Visit = time.Now(), edge.ID, edge.Expires, max(e.Visit, visit)
		if change(e); e.pulls > 0 {
			e.Heard, e.called, e.Followed = e.Seen, true, nil
		} else {
			e.Followed = &followed
		}
	})
}

// latest returns the last account of an edge, among this member's own and those in the edge's record.
func (g *registry) latest(edge string, record causal.Record) (latest status) {
	g.mu.Lock()
	if e := g.edges[edge]; e != nil {
		latest = e.status
	}
	g.mu.Unlock()
	for _, v := range record.Siblings() {
		if s := (status{}); json.Unmarshal(v.Value, &s) == nil && s.after(latest) {
			latest = s
		}
	}
	return latest
}

// lastParent returns this member's [wire.Policy.Last] for an edge.
func (g *registry) lastParent(edge string) string {
	record, _ := g.p.read(statusPrefix + edge) // one that is damaged says nothing
	switch g.latest(edge, record).followed() {
	case 0:
		return ""
	case g.p.self:
		return wire.LastHere
	}
	return wire.LastElsewhere
}

// recordArrival makes an edge's visit durable before a pull shows it anything. Even one that resumes may have tried another parent since.
// A member that can write nothing serves the edge all the same.
func (g *registry) recordArrival(ctx context.Context, edge string) {
	ctx, cancel := context.WithTimeout(ctx, tendEvery)
	defer cancel()
	p, key, arrived := g.p, statusPrefix+edge, g.p.r.Gaps()
	record, err := p.read(key)
	if err != nil || p.stalled() {
		return
	}
	var own status
	g.change(edge, func(e *entry) { e.Connected = true; own = e.status })
	if p.write(ctx, "", arrived, &causal.Batch{Edits: []causal.Edit{replacing(key, record, own)}}) == nil {
		_ = p.awaitDurable(ctx, p.r.End())
	}
}

func (g *registry) connect(edge *token.Grant, prefixes []string) (disconnect func()) {
	const listedMax = 16
	g.hear(edge, func(e *entry) {
		e.Prefixes, e.pulls, e.due = prefixes[:min(len(prefixes), listedMax)], e.pulls+1, time.Time{}
	})
	return func() {
		g.change(edge.Name, func(e *entry) {
			now := time.Now()
			if e.Seen, e.pulls = now, e.pulls-1; e.pulls == 0 && (e.due.IsZero() || e.due.After(now.Add(recallWait))) {
				e.due = now.Add(recallWait)
			}
		})
	}
}

// expect notes that an edge has asked for a pull. It may be long before that begins, as when the edge must compare.
func (g *registry) expect(edge string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if e := g.edges[edge]; e != nil {
		e.due = time.Time{}
	}
}

// Report takes an edge's account of itself.
func (p *Parent) Report(edge *token.Grant, r wire.Report) error {
	const ageMax, waitingBytesMax, othersMax = 1 << 42, 600, 16 // that age is over a century
	if r.Pending < 0 || min(r.LagMS, r.OldestPendingMS, r.NextMS) < 0 || max(r.LagMS, r.OldestPendingMS, r.NextMS) > ageMax {
		return refuse(BadRequest, "a report's numbers must be from 0 to %d", ageMax)
	}
	p.registry.hear(edge, func(e *entry) {
		e.due, e.Others = dueAfter(e.Seen, time.Duration(r.NextMS)*time.Millisecond), r.Others[:min(len(r.Others), othersMax)]
		e.Pending, e.Lag, e.Oldest = r.Pending, time.Duration(r.LagMS)*time.Millisecond, time.Time{}
		if e.Waiting = strings.ToValidUTF8(r.Waiting[:min(len(r.Waiting), waitingBytesMax)], ""); r.Pending > 0 {
			e.Oldest = e.Seen.Add(-time.Duration(r.OldestPendingMS) * time.Millisecond)
		}
	})
	return nil
}

// away returns this member's [wire.Policy.AwayMS] for an edge. Visits' numbers cannot serve, since each side of a cut counts its own.
// Only pulls count. A report or a restart moves a status's Seen and keeps it Connected, though the edge was shown nothing.
func (g *registry) away(edge string) *[2]int64 {
	var surely, perhaps time.Time
	raise := func(t *time.Time, to time.Time) {
		if to.After(*t) {
			*t = to
		}
	}
	g.mu.Lock()
	e := g.edges[edge]
	called := e != nil && e.called
	if e != nil {
		surely = e.Heard
	}
	g.mu.Unlock()
	record, _ := g.p.read(statusPrefix + edge) // one that is damaged says nothing
	for _, v := range record.Siblings() {
		if s := (status{}); json.Unmarshal(v.Value, &s) != nil {
			continue
		} else if s.Parent != g.p.self {
			raise(&perhaps, s.visited().Add(-time.Second)) // that parent's own word comes first
		} else if !called {
			raise(&surely, s.visited()) // it may have stayed longer, but a parent that it then moved to has a later arrival
		}
	}
	if raise(&perhaps, surely); perhaps.IsZero() {
		return nil
	}
	return &[2]int64{time.Since(perhaps).Milliseconds(), min(time.Since(surely).Milliseconds(), wire.NeverMS)}
}

// own returns the statuses that this member has first-hand.
func (g *registry) own() map[string]status {
	g.mu.Lock()
	defer g.mu.Unlock()
	own := make(map[string]status, len(g.edges))
	for name, e := range g.edges {
		e.Connected = time.Since(e.Seen) < noticeAfter
		own[name] = e.status
	}
	return own
}

func (g *registry) run() {
	p, loaded := g.p, false
	var keeper logKeeper
	for ok := true; ok; ok = signal.Sleep(p.ctx, tendEvery) {
		loaded = loaded || g.load() == nil
		own := g.own()
		keeper.keep(p, slices.ContainsFunc(slices.Collect(maps.Values(own)), func(s status) bool { return time.Since(s.Seen) < keepLog }))
		for name, s := range own {
			if g.publish(name, s) != nil {
				break // the next round tries again
			}
		}
	}
}

// load takes up the edges of this member's earlier incarnations.
func (g *registry) load() error {
	recorded, err := g.p.statuses()
	for name, s := range recorded {
		if s.Parent != g.p.self {
			continue
		} else if s.Connected {
			s.Seen = time.Now() // it has that long to call again
		}
		g.change(name, func(e *entry) {
			if e.Seen.IsZero() {
				e.status = s
			}
		})
	}
	return err
}

func (g *registry) publish(name string, own status) error {
	p, key := g.p, statusPrefix+name
	arrived := p.r.Gaps()
	record, err := p.read(key)
	if err != nil {
		return err
	}
	switch weigh(own, statusIn(record), time.Now()) {
	case superseded:
		g.mu.Lock()
		defer g.mu.Unlock()
		if e := g.edges[name]; e.pulls == 0 && e.Seen.Equal(own.Seen) {
			delete(g.edges, name)
		}
	case news:
		batch := &causal.Batch{Edits: []causal.Edit{replacing(key, record, own)}}
		err = p.write(p.ctx, "", arrived, batch)
	}
	return err
}

func statusIn(record causal.Record) (latest status) {
	for _, v := range record.Siblings() {
		if s := (status{}); json.Unmarshal(v.Value, &s) == nil && s.outranks(latest) {
			latest = s
		}
	}
	return latest
}

// statuses returns those that all parents have recorded.
func (p *Parent) statuses() (map[string]status, error) {
	all := map[string]status{}
	return all, p.eachRecord(statusPrefix, func(key string, record causal.Record) { all[key[len(statusPrefix):]] = statusIn(record) })
}

// Edges lists every edge that has called any member, apart from those whose tokens have been revoked or have expired.
func (p *Parent) Edges() ([]Edge, error) {
	all, err := p.statuses()
	if err != nil {
		return nil, err
	}
	for name, own := range p.registry.own() {
		if all[name].Parent == p.self || own.outranks(all[name]) {
			all[name] = own
		}
	}
	return p.list(all), nil
}

// OwnEdges is Edges for those whose parent this member is. It reads no record.
func (p *Parent) OwnEdges() []Edge { return p.list(p.registry.own()) }

func (p *Parent) list(statuses map[string]status) []Edge {
	edges, members, now := []Edge{}, p.r.Roster(), time.Now()
	for _, name := range slices.Sorted(maps.Keys(statuses)) {
		if s := statuses[name]; !members.Revoked(s.Token) && (s.Expires.IsZero() || now.Before(s.Expires)) {
			s.Connected = s.Connected && p.reaches(s.Parent) && (s.due.IsZero() || now.Before(s.due))
			e := s.shown(name, members.Name(s.Parent), now)
			e.Unknown = !s.Connected && (p.hides(s.Parent) || slices.ContainsFunc(s.Others, p.hides))
			edges = append(edges, e)
		}
	}
	return edges
}

func (p *Parent) reaches(member causal.MemberID) bool {
	return member == p.self || p.host.Reaches(member)
}

// hides reports whether an edge could be calling a parent unknown to this member. Zero stands for any member.
func (p *Parent) hides(parent causal.MemberID) bool {
	if parent == 0 {
		_, cutOff := p.host.Behind()
		return cutOff
	}
	return !p.reaches(parent) && !p.r.Roster().Removed(parent)
}

// A logKeeper keeps the last keepLog of the log, which would otherwise go as soon as it is stable.
type logKeeper struct {
	hold  *engine.Subscription
	heads []uint64 // as of each recent round
}

func (k *logKeeper) keep(p *Parent, needed bool) {
	if k.heads == nil {
		k.heads = []uint64{0} // all that an earlier incarnation kept
	}
	if k.heads = append(k.heads, p.r.Applied()); len(k.heads) > int(keepLog/tendEvery) {
		k.heads = k.heads[1:]
	}
	if needed && k.hold == nil {
		ctx, cancel := context.WithTimeout(p.ctx, tendEvery)
		defer cancel()
		k.hold, _ = p.r.Subscribe(ctx, engine.Position{}) // the next round tries again
	}
	if k.hold != nil && needed {
		k.hold.Retain(k.heads[0])
	} else if k.hold != nil {
		k.hold.Release()
	}
}
