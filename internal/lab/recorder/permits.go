package recorder

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/lab/recorder/rig"
	"depotledger.example/depot/internal/lab/recorder/workload"
)

const (
	permitGap = 2 * rig.Round // between the steps at one member
	// openPermits is how many of the latest are worked on. Most of them are overdue, so patches race with sweeps.
	openPermits = 40
	// permitLifeMax is the most that a write adds to the present.
	permitLifeMax = 3 * time.Second
	// sweepRounds is how long settled members get to delete what is overdue.
	sweepRounds = 300
	// timeLayout has one length, so that $max orders times rightly.
	timeLayout = "2006-01-02T15:04:05.000Z"
	expiryPath = "/v1/expiries/permits"
)

// A permit is a document that an expiry deletes.
type permit struct {
	key string
	// writes were acknowledged. The first made it, with a holder, and the rest extend it.
	writes []permitWrite
	// lasting says that it has been extended beyond the run, if only by a write in doubt.
	lasting bool
}

type permitWrite struct {
	at      string
	expires time.Time
}

// A permitLoad makes and extends permits at every member, under an expiry with no grace, and judges what that deletes.
type permitLoad struct {
	*run

	mu      sync.Mutex
	permits []*permit // since the last survey
	made    int
}

// work is the load of one phase.
func (l *permitLoad) work(stopped func() bool) {
	l.atEachMember(permitStream, permitGap, stopped, func(m *rig.Member, rng *rand.Rand) {
		p, isNew := l.pick(rng)
		expires := time.Now().Add(time.Duration(rng.Int64N(int64(permitLifeMax)))).UTC().Truncate(time.Millisecond)
		patch, header := `{"holder": "Patel", "expires": %q}`, map[string]string{}
		if !isNew {
			patch, header["If-Match"] = `{"expires": {"$max": %q}}`, "*"
		}
		if !isNew && rng.IntN(3) == 0 {
			expires = expires.AddDate(1, 0, 0)
			l.mu.Lock()
			p.lasting = true
			l.mu.Unlock()
		}
		body := fmt.Appendf(nil, patch, expires.Format(timeLayout))
		switch a := l.c.Call(m.Process.Load(), "PATCH", "/v1/docs/"+p.key, body, header); {
		case a.Problem.Code == "overdue":
			l.count("patches refused as overdue")
		case outcomeOf(a) == acknowledged:
			l.mu.Lock()
			defer l.mu.Unlock()
			if p.writes = append(p.writes, permitWrite{m.Name, expires}); isNew {
				l.permits = append(l.permits, p)
			}
		}
	})
}

func (l *permitLoad) pick(rng *rand.Rand) (_ *permit, isNew bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.permits) == 0 || rng.IntN(2) == 0 {
		l.made++
		return &permit{key: fmt.Sprint(workload.PermitPrefix, l.made)}, true
	}
	return l.permits[len(l.permits)-1-rng.IntN(min(openPermits, len(l.permits)))], false
}

// declare names two sweepers. It is done at each survey, since members leave, and declarations may be given up.
func (l *permitLoad) declare() {
	members := l.c.Staying()
	by := []string{members[l.surveys%len(members)].Name, members[(l.surveys+1)%len(members)].Name}
	body, _ := json.Marshal(map[string]any{"prefix": workload.PermitPrefix, "field": "/expires", "grace": "0s", "by": by})
	var a rig.Answer
	if !rig.Within(100*rig.Round, func() bool {
		a = l.c.Call(members[0].Process.Load(), "PUT", expiryPath, body, nil)
		return a.Status == 200
	}) {
		l.c.Problem("D82", "", "expiry-refused", members[0], fmt.Sprintf("a settled member answered %d %s", a.Status, a.Body))
	}
}

// check demands of settled members that each permit goes once it is overdue, and is whole until then.
func (l *permitLoad) check(lost losses) {
	l.declare()
	members := l.c.Staying()
	deadline := time.Now().Add(permitLifeMax + sweepRounds*rig.Round)
	for i, p := range l.permits {
		m := members[i%len(members)]
		// A sweep does not wait for a member that has expired (W34).
		excused := slices.ContainsFunc(p.writes, func(w permitWrite) bool {
			return lost.mayHaveTaken(w.at) || slices.Contains(lost.expired, w.at)
		})
		latest := slices.MaxFunc(p.writes, func(a, b permitWrite) int { return a.expires.Compare(b.expires) }).expires
		rig.Within(time.Until(deadline), func() bool {
			it, ok := l.readSettled(m, true, p.key)
			switch whole := it.Doc["holder"] != nil; {
			case !ok:
			case it.Doc == nil && time.Now().Before(latest) && !excused:
				l.c.Problem("D82", "", "deleted-early", m, fmt.Sprintf("%s has gone, after %v", p.key, p.writes))
			case it.Doc != nil && !whole && !excused:
				l.c.Problem("D83", "", "patch-outlived", m, fmt.Sprintf("%s is only %v, after %v", p.key, it.Doc, p.writes))
			case it.Doc == nil:
				l.count("overdue documents deleted")
			case p.lasting || it.Doc["expires"] == nil:
				l.count("extended documents kept")
			case time.Now().After(deadline):
				l.c.Problem("D82", "", "never-deleted", m, fmt.Sprintf("%s is still %v", p.key, it.Doc)+l.describe())
			default:
				return false
			}
			return true
		})
	}
	l.permits = nil
}
