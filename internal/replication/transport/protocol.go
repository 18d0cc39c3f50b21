package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/format"
)

// ErrOtherProtocol says that a peer's release and this one have no format that both may use.
var ErrOtherProtocol = errors.New("the peer's release is too far from this one")

const protocolPrefix = "depot-ledger/"

// Protocol returns the name of a format in the TLS handshake.
func Protocol(format int) string { return protocolPrefix + strconv.Itoa(format) }

// protocols lists the formats from the one in use to the newest that is read. Both ends prefer the
// lowest, so a handshake agrees on the later of the two in use, or fails if one end cannot read that.
//
// An empty folder's list begins at format.First, even if the program no longer reads
// that: to begin higher would tell the peer that the cluster had moved on.
func protocols(m *format.Markers) (names []string) {
	for f := m.InUse(); f <= m.Reads.Newest; f++ {
		names = append(names, Protocol(f))
	}
	return names
}

// agreedFormat returns the format of a connection whose handshake has succeeded.
func agreedFormat(m *format.Markers, state tls.ConnectionState) (int, error) {
	agreed, _ := strconv.Atoi(strings.TrimPrefix(state.NegotiatedProtocol, protocolPrefix))
	if m.Reads.Check(agreed) != nil {
		return 0, ErrOtherProtocol
	}
	return agreed, nil
}

// refusedProtocol compares texts, since the type of an alert that was received is not exported.
func refusedProtocol(err error) bool {
	const noApplicationProtocol = tls.AlertError(120)
	remote, ok := errors.AsType[*net.OpError](err)
	return ok && remote.Err.Error() == noApplicationProtocol.Error()
}
