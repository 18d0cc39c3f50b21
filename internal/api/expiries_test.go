package api

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/overdue"
)

func TestAnExpiryIsCheckedAndAnsweredAsDocumented(t *testing.T) {
	d := running(t) // whose other member is not, so nothing is deleted
	const path, terms = expiriesPath + "/permits", `"prefix":"permit/","field":"/expires"`
	for _, bad := range []string{
		`{}`, `{"prefix":"permit/"}`, `{"prefix":"","field":"/expires"}`, `{"prefix":"permit/","field":"expires"}`,
		`{` + terms + `,"grace":"-1s"}`, `{` + terms + `,"grace":"7"}`, `{` + terms + `,"grace":"999999999d"}`,
		`{` + terms + `,"grace":7}`, `{` + terms + `,"dry_run":true}`,
	} {
		d.do("PUT", path, bad).refused(400, badRequest)
		d.do("POST", overduePath, bad).refused(400, badRequest)
	}
	for _, by := range []string{`[]`, `["nobody"]`, `["a","a"]`} {
		d.do("PUT", path, `{`+terms+`,"by":`+by+`}`).refused(400, badRequest)
	}
	d.do("PUT", path, `{"prefix":"\u0000","field":"/expires"}`).refused(400, badKey)
	d.do("PUT", expiriesPath+"/a:b", `{`+terms+`}`).refused(400, badRequest)
	d.do("GET", path, "").refused(404, notFound)
	d.do("DELETE", path, "").refused(404, notFound)
	clerk := d.as(d.sign(d.authority.NewGrant(token.Read, token.Write, token.Amend)))
	clerk.do("PUT", path, `{`+terms+`}`).refused(403, forbidden)
	clerk.do("POST", overduePath, `{`+terms+`}`).refused(403, forbidden)
	clerk.do("GET", expiriesPath, "").refused(403, forbidden)

	var first, again overdue.Status
	d.must(json.Unmarshal(d.do("PUT", path, `{`+terms+`}`).is(200).body, &first))
	d.must(json.Unmarshal(d.do("PUT", path, string(d.do("GET", path, "").is(200).body)).is(200).body, &again))
	if first.Grace != "7d" || fmt.Sprint(first.By) != "[a]" || first.ID == "" || again.ID != first.ID {
		t.Fatalf("it is declared as %+v, and then as %+v", first, again)
	}
	d.must(json.Unmarshal(d.do("PUT", path, `{`+terms+`,"grace":"8d","id":"`+first.ID+`"}`).is(200).body, &again))
	if again.ID == first.ID {
		t.Fatal("other terms have the same ID, and so the same cutoff")
	}
	d.must(json.Unmarshal(d.do("PUT", path, `{`+terms+`,"by":["a"]}`).is(200).body, &first))
	if first.Grace != "8d" || first.ID != again.ID {
		t.Fatalf("a declaration with no grace has changed %+v to %+v", again, first)
	}
	for _, prefix := range []string{"permit", "permit/", "permit/gold/"} {
		d.do("PUT", expiriesPath+"/other", `{"prefix":"`+prefix+`","field":"/at"}`).refused(409, conflict)
	}
	if listed := string(d.do("GET", expiriesPath, "").is(200).body); strings.Count(listed, `"name"`) != 1 {
		t.Fatalf("the list is %s", listed)
	}
	d.do("DELETE", path, "").is(204)
}

func TestACountOfOverdueDocumentsGoesOnAfterAKey(t *testing.T) {
	d := running(t)
	for key, ends := range map[string]string{"1": `"2001-01-01T00:00:00Z"`, "2": `"2001-01-01T00:00:00Z"`, "3": `"2999-01-01T00:00:00Z"`, "4": `7`} {
		d.patch("permit/"+key, `{"expires":`+ends+`}`).is(200)
	}
	for after, want := range map[string]string{
		"":         `"documents":4,"overdue":2,"sealed":0,"undated":1,"keys":["permit/1","permit/2"]}`,
		"permit/1": `"documents":3,"overdue":1,"sealed":0,"undated":1,"keys":["permit/2"]}`,
		"z":        `"documents":0,"overdue":0,"sealed":0,"undated":0,"keys":[]}`,
	} {
		got := string(d.do("POST", overduePath, `{"prefix":"permit/","field":"/expires","after":"`+after+`"}`).is(200).body)
		if !strings.HasSuffix(got, want+"\n") {
			t.Errorf("after %q the count is %s", after, got)
		}
	}
}
