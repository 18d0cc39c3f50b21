package api

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"depotledger.example/depot/internal/auth/token"
)

func TestAKeyIsResolvedAFewSiblingsAtATime(t *testing.T) {
	d := running(t)
	for i := range 5 {
		d.put("k", fmt.Sprint(i))
	}
	first := d.do("GET", "/v1/kv/k?limit=3", "").holds("0", "1", "2")
	d.put("k", "0 to 2", contextHeader, first.Context)
	rest := d.do("GET", "/v1/kv/k?limit=3", "").holds("0 to 2", "3", "4")
	const partial = `"partial":true`
	if !strings.Contains(string(first.body), partial) || strings.Contains(string(rest.body), partial) {
		t.Errorf("want only the first to be partial:\n%s%s", first.body, rest.body)
	}
}

func TestEveryKindOfReadGivesAllOfARecordThatIsLeftOnTheDisk(t *testing.T) {
	d := running(t)
	values := []string{"a", "b", "c"}
	for i := range values {
		values[i] = strings.Repeat(values[i], valueBytesMax)
		d.put("k", values[i])
	}
	d.put("later", "v")
	d.get("k").holds(values...)
	page := d.do("GET", "/v1/kv", "").lists("k")
	d.do("GET", "/v1/kv?after="+page.Next, "").lists("later")
	if len(page.Items[0].Siblings) != len(values) {
		t.Errorf("a scan gave %d siblings", len(page.Items[0].Siblings))
	}
	before := d.do("GET", "/v1/digest", "").is(200).Digest
	if d.put("k", "last"); d.do("GET", "/v1/digest", "").is(200).Digest == before {
		t.Error("a digest leaves out the last siblings")
	}
	d.await("the budget is free", func() bool { return d.server.bytes.Used() == 0 })
}

func TestALongAnswerBreaksOffOnceItsTokenIsRevoked(t *testing.T) {
	d := found(t)
	d.nodeMemory = 4 << 30 // so that it takes more than the kernel will buffer
	d.start()
	for range 40 {
		d.put("k", strings.Repeat("v", valueBytesMax))
	}
	stolen := d.authority.NewGrant(token.Read)
	resp := d.as(d.sign(stolen)).open("GET", "/v1/kv/k", nil)
	defer resp.Body.Close()
	d.do("POST", "/v1/revocations", `{"id":"`+stolen.ID+`"}`).is(200)
	if n, err := io.Copy(io.Discard, resp.Body); err == nil {
		t.Errorf("the answer ended cleanly, after %d bytes", n)
	}
}
