package parent

import (
	"cmp"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

const (
	// noticeAfter is how long an edge must be silent, behind, or waiting to send a write, before the cluster is told.
	noticeAfter = 30 * time.Second
	// recallWait is how long an edge whose pull has ended may take to call again, before its parent calls it silent.
	recallWait = 3 * time.Second
)

// dueAfter returns when an edge that has promised its next report within some time is silent: it has missed two.
func dueAfter(heard time.Time, next time.Duration) time.Time {
	if next <= 0 {
		return time.Time{}
	}
	return heard.Add(2*next + time.Second)
}

// An Edge is one as operators see it.
type Edge struct {
	Name      string   `json:"name"`
	Parent    string   `json:"parent"`
	Prefixes  []string `json:"prefixes"`
	Connected bool     `json:"connected"`
	// Unknown says that this member cannot reach a parent which the edge may be calling. It is then not Connected.
	Unknown bool `json:"unknown,omitzero"`
	// LagSeconds is how old its view may be. While it is not connected, that grows, and the rest is as it last said.
	LagSeconds          float64 `json:"lag_seconds"`
	UnsentWrites        int     `json:"unsent_writes"`
	OldestUnsentSeconds float64 `json:"oldest_unsent_seconds"`
	Waiting             string  `json:"waiting,omitempty"` // why its writes wait
}

// A status is what a parent knows of an edge.
type status struct {
	Parent    causal.MemberID `json:"parent"`
	Visit     uint64          `json:"visit,omitempty"` // is higher than that of any other parent's status which this parent had when it last heard the edge
	Token     string          `json:"token"`           // its ID
	Expires   time.Time       `json:"expires,omitzero"`
	Prefixes  []string        `json:"prefixes"`
	Connected bool            `json:"connected"`
	Seen      time.Time       `json:"seen"`
	Lag       time.Duration   `json:"lag_ns"`
	Pending   int             `json:"pending"`
	Oldest    time.Time       `json:"oldest,omitzero"` // when the oldest pending write was made
	Waiting   string          `json:"waiting,omitempty"`
	// Heard is the time of its last call as this parent's follower. Unlike Seen, neither the end of a pull nor a restart moves it.
	Heard time.Time `json:"heard,omitzero"`
	// Followed is set if the edge has only reported here. It is the last member known to have served it a pull, or zero.
	Followed *causal.MemberID `json:"followed,omitempty"`
	// Others is as in its last report.
	Others []causal.MemberID `json:"others,omitempty"`

	// due is when the edge will have called again, unless it has been cut off. It is zero if that is not known.
	// Only its parent has this: an edit for each short gap would load the whole cluster.
	due time.Time
}

func (s status) followed() causal.MemberID { return *cmp.Or(s.Followed, &s.Parent) }

// visited returns when the edge is last known to have pulled from this parent, or zero.
func (s status) visited() time.Time {
	if s.Heard.IsZero() && s.Followed == nil { // release 2.0 recorded it
		return s.Seen
	}
	return s.Heard
}

// outranks chooses between two parents' accounts of one edge.
func (s status) outranks(other status) bool {
	if s.Connected != other.Connected {
		return s.Connected
	}
	return s.after(other)
}

// after reports whether an account is the later. Two members' clocks decide only if neither had the other's account.
func (s status) after(other status) bool {
	if s.Visit != other.Visit && min(s.Visit, other.Visit) > 0 {
		return s.Visit > other.Visit
	}
	return s.Seen.After(other.Seen)
}

// stuck reports whether the edge has a write that had waited long when it last spoke, or had any then and is now silent.
func (s status) stuck() bool {
	return s.Pending > 0 && (!s.Connected || s.Seen.Sub(s.Oldest) >= noticeAfter)
}

func (s status) lagging() bool { return s.Lag >= noticeAfter }

// A weight is what a parent's own status of an edge is worth beside the recorded one.
type weight int

const (
	known      weight = iota // the record says as much
	news                     // it must be recorded
	superseded               // the edge has moved to another parent
)

// weigh finds no news in an edge that is well, or that stays silent, so those cost the cluster no edits.
func weigh(own, recorded status, now time.Time) weight {
	const refreshEvery = 5 * time.Minute // while it is in trouble
	switch {
	case recorded.Parent != own.Parent && recorded.after(own):
		return superseded
	case recorded.Parent != own.Parent, recorded.Token != own.Token, !slices.Equal(recorded.Prefixes, own.Prefixes),
		recorded.Connected != own.Connected, recorded.stuck() != own.stuck(), recorded.lagging() != own.lagging(),
		own.Connected && (own.stuck() || own.lagging()) && now.Sub(recorded.Seen) >= refreshEvery:
		return news
	}
	return known
}

func (s status) shown(name, parent string, now time.Time) Edge {
	e := Edge{Name: name, Parent: parent, Prefixes: s.Prefixes, Connected: s.Connected, LagSeconds: s.Lag.Seconds()}
	if !s.Connected {
		e.LagSeconds = max(s.Lag+now.Sub(s.Seen), 0).Round(time.Millisecond).Seconds()
	}
	if s.stuck() || s.Pending > 0 && now.Sub(s.Seen) < noticeAfter { // otherwise they have gone since, or there would be news
		e.UnsentWrites, e.Waiting = s.Pending, s.Waiting
		e.OldestUnsentSeconds = max(now.Sub(s.Oldest), 0).Round(time.Millisecond).Seconds()
	}
	return e
}
