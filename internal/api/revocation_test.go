package api

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/api/admission"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/storage/vfs"
)

const expectContinue = "Expect: 100-continue\r\n"

func (d *depot) revoke(g token.Grant) *reply {
	d.t.Helper()
	return d.do("POST", "/v1/revocations", `{"id":"`+g.ID+`"}`)
}

func TestTheOperatorCanRevokeATokenThatKeepsEveryConnectionBusy(t *testing.T) {
	d := running(t)
	stolen := d.authority.NewGrant(token.Write)
	thief := d.as(d.sign(stolen))
	for range limitsFor(d.opts.Memory).connections {
		conn := thief.dial("PUT /v1/kv/k", 2, "", expectContinue)
		if status := statusOn(conn); status != http.StatusContinue {
			t.Fatalf("the headers were answered %d", status)
		}
	}
	d.get("k").refused(503, overloaded)
	thief.revoke(stolen).refused(503, overloaded)
	d.revoke(stolen).is(200)
}

func TestASlowBodyEndsWithItsToken(t *testing.T) {
	for name, call := range map[string]string{"that is being read": "PUT /v1/kv/k", "that is being thrown away": "PUT /v1/nothing"} {
		t.Run(name, func(t *testing.T) {
			d := running(t)
			stolen := d.authority.NewGrant(token.Write)
			piece := strings.Repeat("x", admission.Piece)
			conn := d.as(d.sign(stolen)).dial(call, valueBytesMax, piece)
			if call == "PUT /v1/kv/k" {
				d.await("its body is held", func() bool { return d.server.bytes.Used() > 0 })
			} else if status := statusOn(conn); status != http.StatusNotFound {
				t.Fatalf("it was answered %d", status)
			}
			d.revoke(stolen).is(200)
			fmt.Fprint(conn, piece)
			conn.SetReadDeadline(time.Now().Add(admission.Stall / 2))
			if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Error("the connection is still held")
			}
		})
	}
}

func TestAWriteIsRefusedIfItsTokenExpiredWhileItsBodyCame(t *testing.T) {
	d := running(t)
	brief := d.authority.NewGrant(token.Write)
	brief.Expires = time.Now().Add(3 * time.Second)
	holder := d.as(d.sign(brief))
	conn := holder.dial("PUT /v1/kv/k", 1, "", expectContinue)
	statusOn(conn)
	d.await("it has expired", func() bool { return holder.do("GET", "/v1/status", "").resp.StatusCode == 401 })
	fmt.Fprint(conn, "v")
	if status := statusOn(conn); status == http.StatusOK {
		t.Errorf("the write was answered %d", status)
	}
	d.get("k").is(404)
}

func TestAMemberThatMayHaveMissedARevocationListsNone(t *testing.T) {
	t.Run("its disk is old", func(t *testing.T) {
		d := running(t)
		backup := d.do("GET", "/v1/backup", "").is(200).body
		d.revoke(d.authority.NewGrant(token.Read)).is(200)
		d.loseDisk()
		d.must(datadir.Restore(vfs.Default, d.data(), d.id, bytes.NewReader(backup), nil))
		d.start().do("GET", revocationsPath, "").refused(503, syncing)
	})
	t.Run("it is removed", func(t *testing.T) {
		d, n := found(t), &withdrawing{}
		d.wrap = func(real Node) Node { n.Node = real; return n }
		n.withdrawn.Store(true)
		d.start().do("GET", revocationsPath, "").refused(403, memberRemoved)
	})
}
