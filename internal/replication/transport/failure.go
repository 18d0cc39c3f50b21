package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
)

// note remembers how a call has fared, for the operator. One that was given up has no news.
func (c *call) note(err error) {
	switch _, lookup := errors.AsType[*net.DNSError](err); {
	case err == nil:
		c.lastFailure.Store(nil)
	case errors.Is(err, context.Canceled):
	case timedOut(err) && !lookup:
		c.lastFailure.Store(new(fmt.Sprintf("%s at %s did not answer", c.to.Name, c.to.Address)))
	default:
		c.lastFailure.Store(new(fmt.Sprintf("the call to %s at %s failed: %v", c.to.Name, c.to.Address, err)))
	}
}

// LastFailure says why this member's latest call failed. It is empty if that call went through.
func (e *Endpoint) LastFailure() string {
	if failure := e.lastFailure.Load(); failure != nil {
		return *failure
	}
	return ""
}
