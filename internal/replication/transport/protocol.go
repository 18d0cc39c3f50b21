package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"strconv"
)

// ErrOtherProtocol says that a peer's release has another format than this one.
var ErrOtherProtocol = errors.New("the peer's release is too far from this one")

const protocolPrefix = "depot-ledger/"

// Protocol returns the name of a format in the TLS handshake.
func Protocol(format int) string { return protocolPrefix + strconv.Itoa(format) }

// refusedProtocol compares texts, since the type of an alert that was received is not exported.
func refusedProtocol(err error) bool {
	const noApplicationProtocol = tls.AlertError(120)
	remote, ok := errors.AsType[*net.OpError](err)
	return ok && remote.Err.Error() == noApplicationProtocol.Error()
}
