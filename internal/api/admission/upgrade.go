package admission

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"time"
)

// ownProtocols begins the name of each that a connection may be upgraded to. A request for any other is an ordinary one.
const ownProtocols = "depot-"

// UpgradeAsked returns the protocol that a request may be upgraded to, if there is one.
func UpgradeAsked(r *http.Request) string {
	asked := r.Header["Upgrade"]
	if len(asked) == 1 && strings.HasPrefix(asked[0], ownProtocols) &&
		r.Method != http.MethodHead && r.ContentLength == 0 && r.ProtoMinor > 0 {
		return asked[0]
	}
	return ""
}

// Upgrade answers 101, and returns the connection. Its reads have no deadline. The handler must use w no more, and must
// close the connection before it returns.
func Upgrade(w http.ResponseWriter, r *http.Request) (io.ReadWriteCloser, error) {
	protocol := UpgradeAsked(r)
	if protocol == "" {
		return nil, errors.New("the request asks for no upgrade")
	}
	c, ours := connOf(r)
	if !ours {
		w.Header().Set("Connection", "Upgrade")
		w.Header().Set("Upgrade", protocol)
		w.WriteHeader(http.StatusSwitchingProtocols)
		raw, buffered, err := http.NewResponseController(w).Hijack()
		return upgraded{buffered, raw, raw}, err
	}
	response := &c.worker.response
	response.status, response.begun, response.last = http.StatusSwitchingProtocols, true, true
	c.socket.slow.Store(true)
	c.socket.reads.set(time.Time{})
	_, err := io.WriteString(c.stream,
		"HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocol+"\r\n\r\n")
	return upgraded{c.in, c.stream, c.socket}, err
}

type upgraded struct {
	io.Reader
	io.Writer
	io.Closer
}
