package transport

import (
	"context"
	"errors"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
)

// errRaised ends a connection whose link number the member has left behind.
var errRaised = errors.New("this member has been raised to a higher level")

// A Level ties an endpoint's handshakes to the level of its member.
//
// Each end offers every link number from its own upwards, lowest first, so a handshake agrees on the higher of the two
// members' numbers. The lower member adopts that before it reads a frame. So no edit of the new level reaches a member
// that has not adopted it, and the raise of one member spreads to all that it can reach.
type Level struct {
	Format *format.InUse
	// Failed is as for format.InUse.Adopt.
	Failed func(error)
}

// SetLevel says whose level the handshakes go by. Until it is called, they agree only on format.Current.
func (e *Endpoint) SetLevel(l Level) { e.level.Store(&l) }

func (e *Endpoint) currentLevel() Level {
	if l := e.level.Load(); l != nil {
		return *l
	}
	return Level{}
}

// offers returns the names of the link numbers that the member takes, in its order of preference.
func (l Level) offers() (names []string) {
	for link := l.Format.Link(); link <= format.Current; link++ {
		names = append(names, Protocol(link))
	}
	return names
}

// admit returns the link number that a finished handshake has agreed on, once the member is fit to use it.
// A removed peer raises nobody, so its connection may be above the member's number. It may then only be turned away.
func (e *Endpoint) admit(ctx context.Context, l Level, w *wire, peer causal.MemberID, agreed string) (link int, err error) {
	switch agreed {
	case Protocol(format.Previous):
		return format.Previous, w.endAtRaise(l.Format)
	case Protocol(format.Current):
		if unwelcome := e.unwelcome.Load(); l.Format.Link() < format.Current && unwelcome != nil && (*unwelcome)(peer) {
			return format.Current, nil // a removed member may be a thief, and must not shut out those on 3.0
		}
		return format.Current, l.Format.Adopt(ctx, l.Failed)
	}
	return 0, ErrOtherProtocol
}

// endAtRaise closes a connection of the lower link number when the member is raised. The close comes a moment late,
// so Write also checks: any edit of the new level is made or received after the raise, and so is never sent here.
func (w *wire) endAtRaise(f *format.InUse) error {
	if f.Link() > format.Previous { // since it made its offers
		return errRaised
	}
	w.lower = f
	w.forgetRaise.Store(new(f.OnLinkRaised(func() { _ = w.Close() })))
	return nil
}

func (w *wire) outdated() bool { return w.lower != nil && w.lower.Link() > format.Previous }
