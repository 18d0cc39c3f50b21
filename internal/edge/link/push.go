package link

import (
	"context"
	"encoding/json"
	"io"
	"net/http"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

// AddressFor returns where to push a stream: to the parent, or on a detour straight to its home. Any member forwards,
// so the two ways stand in for each other.
func (l *Link) AddressFor(ctx context.Context, home causal.MemberID, detour bool) string {
	l.mu.Lock()
	address, known := l.addresses[home]
	l.mu.Unlock()
	if known && detour && address != l.State().Address && !l.frozen(ctx, address) {
		return address
	}
	return l.State().Address
}

// Push hands some operations to a member.
func (l *Link) Push(ctx context.Context, address, token string, push wire.Push) (pushed wire.Pushed, _ error) {
	answer, err := l.Post(ctx, address, wire.PushPath, token, wire.ContentType, wire.Deflate(push.Encode()))
	if len(push.Times) > 0 && RefusalOf(err).Status == http.StatusBadRequest {
		// It may be on release 3.0, and too far behind to say hello. The writes matter more than their times.
		push.Times = nil
		return l.Push(ctx, address, token, push)
	} else if err != nil && RefusalOf(err).Status == 0 {
		return pushed, ErrNoAnswer
	} else if err != nil {
		return pushed, err
	}
	defer answer.Close()
	text, err := io.ReadAll(io.LimitReader(answer, 64<<10)) // to its end, so that the connection can be used again
	if err == nil {
		err = json.Unmarshal(text, &pushed)
	}
	return pushed, err
}
