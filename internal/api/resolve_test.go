package api

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/replica"
)

func TestARuleSettlesConflictsPageByPageWithinATokensRights(t *testing.T) {
	d := running(t)
	large := strings.Repeat("9", 300<<10)
	for key, siblings := range map[string][]string{"a/1": {"x", ""}, "a/2": {"\xff", large}, "b/1": {"x", "y"}} {
		for _, value := range siblings {
			d.put(key, value).is(200)
		}
	}
	first := d.do("PATCH", docPath+"a/3", `{"km":1}`).is(200).Context
	d.do("PATCH", docPath+"a/3", `{"km":20}`, contextHeader, first).is(200)
	d.do("PATCH", docPath+"a/3", `{"km":3}`, contextHeader, first).is(200)
	resolve := func(by *depot, body string) (decided []string) {
		for after := ""; ; {
			var page struct {
				Decisions []struct{ Key, Path, Left string }
				Next      string
			}
			answer := by.do("POST", resolvePath, fmt.Sprintf(`{%s,"limit":1,"after":%q}`, body, after)).is(200)
			d.must(json.Unmarshal(answer.body, &page))
			for _, decision := range page.Decisions {
				decided = append(decided, decision.Key+decision.Path+map[bool]string{true: " left"}[decision.Left != ""])
			}
			if after = page.Next; after == "" {
				return decided
			}
		}
	}
	want := func(got []string, decided ...string) {
		if t.Helper(); !slices.Equal(got, decided) {
			t.Fatalf("it decides %q; want %q", got, decided)
		}
	}
	for _, bad := range []string{
		`"prefer":"least"`, `"prefix":""`, `"prefix":"","prefer":"best"`, `"prefix":"","prefer":"least","only":"files"`,
		`"prefix":"","prefer":"least","fields":["km"]`, `"prefix":"","prefer":"least","limit":0`,
		`"prefix":"","prefer":"least","after":"x"`, `"prefix":"","prefer":"least","only":"docs","after":"v"`,
	} {
		d.do("POST", resolvePath, "{"+bad+"}").refused(400, badRequest)
	}
	reader := d.as(d.sign(d.authority.NewGrant(token.Read)))
	reader.do("POST", resolvePath, `{"prefix":"","prefer":"least","apply":true}`).refused(403, forbidden)
	want(resolve(reader, `"prefix":"","prefer":"greatest"`), "a/3/km", "a/1 left", "a/2 left", "b/1 left")
	want(resolve(d, `"prefix":"","prefer":"greatest","fields":["/km"],"apply":true`), "a/3/km")
	if doc := d.do("GET", docPath+"a/3", "").is(200).Doc; string(doc) != `{"km":20}` {
		t.Errorf("the document is %s", doc)
	}

	grant := d.authority.NewGrant(token.Read, token.Edit)
	grant.Name, grant.Prefix = "clerk", "a/"
	clerk := d.as(d.sign(grant))
	clerk.put("a/1", "").is(200)
	clerk.put("a/2", "1"+large).is(200)
	want(resolve(clerk, `"prefix":"","prefer":"author:clerk","apply":true`), "a/1", "a/2")
	d.get("a/1").holds("")
	d.get("a/2").holds("1" + large)
	d.get("b/1").holds("x", "y")
}

// An overtaker is a real node at which something happens once a scan has been read.
type overtaker struct {
	Node
	afterScan chan func()
}

func (n overtaker) Scan(ctx context.Context, after replica.Session, q replica.Query) (replica.Page, replica.Session, error) {
	page, at, err := n.Node.Scan(ctx, after, q)
	select {
	case overtake := <-n.afterScan:
		overtake()
	default:
	}
	return page, at, err
}

func TestARuleKeepsAValueThatArrivesAfterItsRead(t *testing.T) {
	d, afterScan := found(t), make(chan func(), 1)
	d.wrap = func(real Node) Node { return overtaker{real, afterScan} }
	d.start()
	settle := func(only string, meanwhile func()) {
		afterScan <- meanwhile
		d.do("POST", resolvePath, fmt.Sprintf(`{"prefix":"","prefer":"greatest","only":%q,"apply":true}`, only)).is(200)
	}

	d.put("a", "1").is(200)
	d.put("a", "3").is(200)
	settle("values", func() { d.put("a", "2") })
	d.get("a").holds("2", "3")

	first := d.patch("a", `{"km":0}`).is(200).Context
	d.patch("a", `{"km":1}`, contextHeader, first).is(200)
	d.patch("a", `{"km":3}`, contextHeader, first).is(200)
	settle("docs", func() { d.patch("a", `{"km":2}`, contextHeader, first) })
	var doc struct {
		Conflicts []struct{ Values []struct{ Value int } }
	}
	d.must(json.Unmarshal(d.doc("a").is(200).body, &doc))
	if got := fmt.Sprint(doc.Conflicts); got != "[{[{2} {3}]}]" && got != "[{[{3} {2}]}]" {
		t.Errorf("the document's conflicts are %s; want 2 beside 3", got)
	}
}
