package api

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
)

// A meddler is a real node with something in front of its writes, and whose backups fail.
type meddler struct {
	Node
	beforeWrite func() error
}

func (m meddler) Write(ctx context.Context, after replica.Session, r replica.Request) ([]replica.Result, replica.Session, error) {
	if err := m.beforeWrite(); err != nil {
		return nil, replica.Session{}, err
	}
	return m.Node.Write(ctx, after, r)
}

func (meddler) Backup(_ context.Context, w io.Writer) error {
	w.Write(make([]byte, 1<<20))
	return errors.New("the disk failed")
}

func meddled(t *testing.T, beforeWrite func() error) *depot {
	d := found(t)
	d.wrap = func(n Node) Node { return meddler{n, beforeWrite} }
	return d.start()
}

// dial sends a request by hand, so that it can stop part way or go unread.
func (d *depot) dial(call string, length int, body string, headerLines ...string) net.Conn {
	conn, err := net.Dial("tcp", d.address)
	d.must(err)
	d.t.Cleanup(func() { conn.Close() })
	_, err = fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n%s\r\n%s", call, d.token, length, strings.Join(headerLines, ""), body)
	d.must(err)
	return conn
}

func statusOn(conn net.Conn) int {
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return 0
	}
	return resp.StatusCode
}

func TestOnlyAKnownRefusalSaysThatAWriteWasNotMade(t *testing.T) {
	failure := make(chan error, 1)
	d := meddled(t, func() error { return fmt.Errorf("write: %w", <-failure) })
	for _, want := range []struct {
		cause  error
		status int
		code   code
	}{
		{replica.ErrDiskFull, 503, diskFull},
		{replica.ErrDiskFailed, 503, diskFailed},
		{replica.ErrOverloaded, 503, overloaded},
		{node.ErrRemoved, 403, memberRemoved},
		{replica.ErrSessionLost, 409, sessionLost},
		{errors.Join(replica.ErrDiskFull, replica.ErrOutcomeUnknown), 500, outcomeUnknown},
		{context.Canceled, 500, outcomeUnknown},
		{errors.New("something new"), 500, outcomeUnknown},
	} {
		failure <- want.cause
		d.do("PUT", "/v1/kv/k", "v").refused(want.status, want.code)
	}
}

func TestADisksOwnWordsGoToTheLogOnceAndNeverToAClient(t *testing.T) {
	var log strings.Builder
	failure := make(chan error, 1)
	d := found(t)
	d.opts.Logger = slog.New(slog.NewTextHandler(&log, nil))
	d.wrap = func(n Node) Node { return meddler{n, func() error { return <-failure }} }
	d.start()
	const words = "read /srv/depot/store/17.table: input/output error"
	failed := fmt.Errorf("%w: %s", replica.ErrDiskFailed, words)
	for _, want := range []struct {
		cause  error
		status int
		code   code
		detail string
	}{
		{failed, 503, diskFailed, "the disk has failed"},
		{errors.Join(replica.ErrClosed, failed), 503, overloaded, "the replica is closed"},
		{fmt.Errorf("%w: %s", replica.ErrOutcomeUnknown, words), 500, outcomeUnknown, "the write may or may not be on the disk"},
	} {
		failure <- want.cause
		if got := d.do("PUT", "/v1/kv/k", "v").refused(want.status, want.code).Detail; got != want.detail {
			t.Errorf("a client was told %q, want %q", got, want.detail)
		}
	}
	if d.stop(); strings.Count(log.String(), words) != 1 {
		t.Errorf("the log is %q, want the disk's words once", &log)
	}
}

func TestAFailedBackupNeverLooksWhole(t *testing.T) {
	resp := meddled(t, nil).open("GET", "/v1/backup", nil)
	defer resp.Body.Close()
	if _, err := io.ReadAll(resp.Body); err == nil {
		t.Error("the stream ended cleanly")
	}
}

// flood sends writes while the disk is stuck, until some have been refused.
// Then it frees the disk, and checks that exactly the acknowledged ones were made.
func flood(t *testing.T, writes int, value string, meanwhile func(d *depot, atDisk int64)) {
	var atDisk, refused atomic.Int64
	stuck := make(chan struct{})
	d := meddled(t, func() error { atDisk.Add(1); <-stuck; return nil })
	statuses, answered := make([]int, writes), make(chan struct{})
	for i := range writes {
		conn := d.dial(fmt.Sprint("PUT /v1/kv/k", i), len(value), value)
		go func() {
			if statuses[i] = statusOn(conn); statuses[i] != 200 {
				refused.Add(1)
			}
			conn.Close()
			answered <- struct{}{}
		}()
	}
	d.await("every write is refused or at the disk", func() bool { return atDisk.Load()+refused.Load() == int64(writes) })
	meanwhile(d, atDisk.Load())
	close(stuck)
	for range writes {
		<-answered
	}
	for i, status := range statuses {
		if made := len(d.get(fmt.Sprint("k", i)).Siblings) == 1; made != (status == 200) || !made && status != 503 {
			t.Errorf("write %d was answered %d; made: %v", i, status, made)
		}
	}
	d.await("the budget is free again", func() bool { return d.server.bytes.Used() == 0 })
	d.put("afterwards", value)
}

func TestAFloodOfSmallWritesIsRefusedWhileReadsGoOn(t *testing.T) {
	capacity := limitsFor(32 << 20).writes
	flood(t, int(3*capacity), "v", func(d *depot, atDisk int64) {
		if atDisk != capacity {
			t.Errorf("%d writes were admitted, want %d", atDisk, capacity)
		}
		d.get("k").holds()
	})
}

func TestAFloodOfLargeWritesStaysWithinTheBudget(t *testing.T) {
	flood(t, 50, strings.Repeat("v", valueBytesMax), func(d *depot, atDisk int64) {
		if held := atDisk * bodyCopies * valueBytesMax; held == 0 || held > d.server.bytes.Size() {
			t.Errorf("%d bytes were admitted on a budget of %d", held, d.server.bytes.Size())
		}
	})
}

func TestClientsThatDoNotReadCannotShutOutSmallCalls(t *testing.T) {
	d := found(t)
	d.nodeMemory = 2 << 30 // so that it takes such a record; the API's budget stays small
	d.start()
	for range 20 { // more than the kernel will buffer
		d.put("large", strings.Repeat("v", valueBytesMax))
	}
	d.await("the budget is free", func() bool { return d.server.bytes.Used() == 0 })
	var stuck []net.Conn
	for status := 200; status == 200; status = statusOn(stuck[len(stuck)-1]) {
		if stuck = append(stuck, d.dial("GET /v1/kv/large", 0, "")); len(stuck) > int(d.server.bytes.Size()/valueBytesMax) {
			t.Fatal("more answers are held than the budget has room for")
		}
	}
	d.get("large").refused(503, overloaded)
	d.put("small", "v")
	d.get("small").holds("v")
	d.put("another", strings.Repeat("v", valueBytesMax))
	for _, conn := range stuck {
		conn.Close()
	}
	d.await("the answer is dropped", func() bool { return d.server.bytes.Used() == 0 })
	resp := d.open("GET", "/v1/kv/large", nil)
	if resp.Body.Close(); resp.StatusCode != 200 {
		t.Errorf("once there was room, the large read got %d", resp.StatusCode)
	}
}

func TestAPromisedBodyReservesNothingAndAHalfOneWritesNothing(t *testing.T) {
	d := running(t)
	var halves []net.Conn
	for range 50 {
		halves = append(halves, d.dial("PUT /v1/kv/half", valueBytesMax, "the start"))
	}
	d.put("whole", strings.Repeat("v", valueBytesMax))
	for _, conn := range halves {
		conn.(*net.TCPConn).CloseWrite()
		if got := statusOn(conn); got != 400 {
			t.Errorf("half a body was answered %d", got)
		}
	}
	d.get("half").holds()
	conn := d.dial("PUT /v1/kv/k", 1<<40, "")
	defer conn.Close()
	if got := statusOn(conn); got != 413 {
		t.Errorf("the promise of a terabyte was answered %d", got)
	}
}
