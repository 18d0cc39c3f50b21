package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strconv"

	"depotledger.example/depot/internal/causal"
)

// ErrOtherProtocol says that a peer's release has no link number in common with this member.
var ErrOtherProtocol = errors.New("the peer's release is too far from this one")

const protocolPrefix = "depot-ledger/"

// Protocol returns the name of a link number in the TLS handshake.
func Protocol(link int) string { return protocolPrefix + strconv.Itoa(link) }

// A caller also offers its own ID as a protocol, which no peer chooses. That is in the first packet of its
// hello, long before its certificate. Nothing proves it, so it only ever makes the caller's bytes count for less.
const (
	callerPrefix = protocolPrefix + "from/"
	// namedWithin is more than a hello has before its protocols end. Its large key shares follow them.
	namedWithin = 512
)

var callerPattern = regexp.MustCompile(callerPrefix + `(\d+)/`)

func callerName(id causal.MemberID) string { return fmt.Sprintf("%s%d/", callerPrefix, id) }

// namedCaller returns who the start of a hello says that it is from, or zero.
func namedCaller(hello []byte) causal.MemberID {
	if match := callerPattern.FindSubmatch(hello); match != nil {
		if id, err := strconv.ParseUint(string(match[1]), 10, 32); err == nil {
			return causal.MemberID(id)
		}
	}
	return 0
}

// refusedProtocol compares texts, since the type of an alert that was received is not exported.
func refusedProtocol(err error) bool {
	const noApplicationProtocol = tls.AlertError(120)
	remote, ok := errors.AsType[*net.OpError](err)
	return ok && remote.Err.Error() == noApplicationProtocol.Error()
}
