package edge

import "time"

// parentNotices is how long a parent takes to notice a cut of its own, at the default round. Until then it vouches for an old view.
const parentNotices = 5 * time.Second

// CaughtUpAt returns the latest time at which the view is known to have been current.
func (e *Edge) CaughtUpAt() time.Time { return e.state.Load().cursor.current.Add(-parentNotices) }
