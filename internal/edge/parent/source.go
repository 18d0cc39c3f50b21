package parent

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
)

// canvassPatience bounds how long a canvass keeps out a removal, which needs one too.
const canvassPatience = time.Minute

// A canvass has this member catch up with every other, for an empty edge that cannot reach all its parents.
// The member then has whatever any of them had shown that edge.
type canvass struct {
	p      *Parent
	wanted signal.Nudge
	began  atomic.Pointer[time.Time] // the last that succeeded
}

func (c *canvass) run() {
	for p := c.p; ; {
		select {
		case <-p.ctx.Done():
			return
		case <-c.wanted:
		}
		if slices.ContainsFunc(p.r.Roster().Members(), func(m roster.Member) bool { return m.ID != p.self && !p.host.Reaches(m.ID) }) {
			continue
		}
		began := time.Now()
		ctx, cancel := context.WithTimeout(p.ctx, canvassPatience)
		if p.host.AwaitOthers(ctx) == nil {
			c.began.Store(&began)
		}
		cancel()
	}
}

// levelWithin reports whether this member has all that every other had some time ago. If not, it sets about that.
func (c *canvass) levelWithin(agoMS int64) bool {
	if began := c.began.Load(); began != nil && time.Since(*began).Milliseconds() < agoMS {
		return true
	}
	c.wanted.Send()
	return false
}
