package admission

import (
	"bytes"
	"fmt"
	"net/http"
	"time"
)

// A call that would wait longer than this for its turn is refused as it arrives. Otherwise the queue grows until every
// caller has given up before its turn, and the core works only for those who have left.
//
// An edit is a read and then a write. Reads are refused first, since refusing the write would waste its read.
const (
	readBacklogMax  = 200 * time.Millisecond
	writeBacklogMax = 300 * time.Millisecond
	// A call that has waited for leavingTime is refused after all if its client has left meanwhile.
	leavingTime = 100 * time.Millisecond
)

// refusalGap is the least time between two refusals on one connection. Clients that ignore Retry-After, and call again at once,
// would otherwise fill the core with their refusals.
const refusalGap = 250 * time.Millisecond

// queue waits for the turn of a client's call, or reports that the call is to be refused.
func (c *conn) queue(client string) (admitted bool) {
	scheduler, most := c.listener.server.Scheduler, readBacklogMax
	if !c.head.isRead() { // its own queue, so that an edit which has begun does not wait behind those that have not
		client, most = client+" writes", writeBacklogMax
	}
	if scheduler.Backlog(client) <= most {
		waited := scheduler.Begin(client, !c.socket.heavy)
		return waited < leavingTime || !hasLeft(c.socket.Conn)
	}
	now := time.Now()
	if due := c.refusedAt.Add(refusalGap); now.Before(due) {
		time.Sleep(due.Sub(now))
		now = due
	}
	c.refusedAt = now
	scheduler.Refuse()
	return false
}

// Shed reports whether the request should be refused at once, because of the calls that wait before it.
// Such a request has had no turn.
func Shed(r *http.Request) bool {
	c, ours := connOf(r)
	return ours && c.call.shed
}

// unavailable returns a whole 503 answer, with any further header lines.
func unavailable(problem []byte, headers string) []byte {
	return fmt.Appendf(nil, "HTTP/1.1 503 Service Unavailable\r\n%sRetry-After: 1\r\n"+
		"Content-Type: application/problem+json\r\nContent-Length: %d\r\n\r\n%s", headers, len(problem), problem)
}

// refuseUnparsed answers a request that is to be shed, and is nothing but its head, without a worker.
// That takes a fraction of the time, which matters when refusals outnumber calls.
func (c *conn) refuseUnparsed() next {
	c.takeHead()
	c.listener.server.Handler.CountShed()
	if _, err := c.stream.Write(c.listener.shedAnswer); err != nil {
		return nextClose
	}
	c.socket.expectHeaders(true)
	return c.rest()
}

func (h head) isRead() bool { return bytes.HasPrefix(h, []byte("GET ")) }

// isPlainRead reports whether a head is surely that of a whole GET whose connection stays open, and whose answer needs
// no header for a browser. If it is in any doubt, the request must be parsed.
func (h head) isPlainRead() bool {
	request, headers, _ := bytes.Cut(h, []byte("\n"))
	if !h.isRead() || !bytes.HasSuffix(request, []byte(" HTTP/1.1\r")) {
		return false
	}
	for line := range bytes.Lines(headers) {
		for _, name := range [...]string{"Content-Length", "Transfer-Encoding", "Expect", "Origin", " ", "\t"} {
			if hasName(line, name) {
				return false
			}
		}
		if hasName(line, "Connection") && !bytes.EqualFold(line, []byte("Connection: keep-alive\r\n")) {
			return false
		}
	}
	return true
}
