// Package peercall is how a part of one member streams a call to the same part of another. Each call has a connection
// of its own, so it never queues before a live edit. Package replication implements it.
//
// Release 3.0 has no services, so they are for features that need level 4.
package peercall

import (
	"context"

	"depotledger.example/depot/internal/causal"
)

// A Network makes and takes one member's calls. It is safe for concurrent use.
type Network interface {
	// Call returns once the member's handler has taken the call. The call lasts until it is closed, or ctx ends.
	Call(ctx context.Context, to causal.MemberID, service string) (Conn, error)
	// Handle names the handler of a service. Until then its callers get ErrNoService.
	Handle(service string, handler Handler)
}

// A Handler serves one call, and must return soon after ctx ends or conn fails. When it returns, the caller receives
// io.EOF, or a Refusal with the text of the error.
type Handler func(ctx context.Context, conn Conn) error

// A Conn carries one call's messages, in order. One goroutine may send while another receives. Either end may be
// silent for as long as it likes: Receive fails only if the line or the other member does.
type Conn interface {
	// Peer returns the member at the other end.
	Peer() causal.MemberID
	// Via returns the nearest member that relays the call, or else Peer.
	Via() causal.MemberID
	// Send keeps nothing of the message, and waits while the line is full. It may fail once the other end has
	// received nothing for a minute.
	Send(message []byte) error
	// Receive returns the next message, which the caller may keep. One of over bytesMax bytes ends the call.
	Receive(bytesMax int) ([]byte, error)
	// Reuse gives back a message, so that the next Receive need make no garbage. It is for the goroutine that receives.
	Reuse(message []byte)
	// Close ends the call at once, and may lose what has been sent. A caller must call it, and a handler need not.
	Close()
}

// A Refusal is the reason that the other member gave for ending a call. Compare it with errors.Is.
type Refusal string

// RefusalBytesMax is where the text of a handler's error is cut short.
const RefusalBytesMax = 1024

// ErrNoService refuses a call to a member that has no handler for it, or has yet to start one.
const ErrNoService Refusal = "the member does not offer that service"

func (r Refusal) Error() string { return string(r) }

// RefusalOf returns what a caller is told of a handler's error.
func RefusalOf(err error) Refusal {
	text := err.Error()
	return Refusal(text[:min(len(text), RefusalBytesMax)])
}
