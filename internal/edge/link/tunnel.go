package link

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/tunnel"
	"depotledger.example/depot/internal/edge/wire"
)

// Tunnel has the present parent join the edge to a member, for files. ctx bounds only the wait for that.
func (l *Link) Tunnel(ctx context.Context, to causal.MemberID) (*tunnel.Conn, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(wire.SilenceMax, func() { cancel(errSilent) }).Stop()
	url := fmt.Sprintf("%s%s?member=%d", strings.TrimSuffix(l.State().Address, "/"), wire.FilesPath, to)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{
		"Authorization": {"Bearer " + l.opts.Token()}, "Connection": {"Upgrade"}, "Upgrade": {wire.TunnelProtocol},
	}
	response, err := l.transport.RoundTrip(request)
	if err != nil {
		return nil, errors.Join(err, context.Cause(ctx))
	}
	if stream, ok := response.Body.(io.ReadWriteCloser); ok && response.StatusCode == http.StatusSwitchingProtocols {
		return tunnel.New(stream, to), nil
	}
	defer response.Body.Close()
	return nil, readRefusal(response.StatusCode, response.Body)
}
