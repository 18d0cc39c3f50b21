package api

import (
	"encoding/json"
	"testing"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/erase"
)

func TestAnErasureIsGuardedAndAnsweredAsDocumented(t *testing.T) {
	d := running(t) // whose other member is not
	for _, key := range []string{"a/1", "a/10", "b/1"} {
		d.put(key, "Patel").is(200)
	}
	for _, bad := range []string{
		`{}`, `{"apply":true}`, `{"key":"a/1","prefix":"a/","apply":true}`, `{"prefix":"","apply":true,"at_most":9}`,
		`{"prefix":"a/","apply":true}`, `{"prefix":"a/","apply":true,"at_most":-1}`,
		`{"prefix":"a/","apply":true,"at_most":100001}`, `{"key":"a/1","apply":true,"dry_run":true}`,
	} {
		d.do("POST", erasuresPath, bad).refused(400, badRequest)
	}
	d.do("POST", erasuresPath, `{"key":"","apply":true}`).refused(400, badKey)
	d.do("POST", erasuresPath, `{"prefix":"\u0000","apply":true,"at_most":99}`).refused(400, badKey)
	d.do("POST", erasuresPath, `{"prefix":"a/","apply":true,"at_most":1}`).refused(409, conflict)
	clerk := d.as(d.sign(d.authority.NewGrant(token.Read, token.Write, token.Amend)))
	clerk.do("POST", erasuresPath, `{"key":"a/1","apply":true}`).refused(403, forbidden)
	clerk.do("GET", erasuresPath+"?key=a/1", "").refused(403, forbidden)
	d.do("GET", erasuresPath, "").refused(400, badRequest)
	d.do("GET", erasuresPath+"?key=a/1", "").refused(404, notFound)

	for _, step := range [][2]string{
		{`{"prefix":"a/"}`, `{"applied":false,"records":2,"keys":["a/1","a/10"],"unheard":[]}`},
		{`{"key":"a/1","apply":true}`, `{"applied":true,"records":1,"keys":["a/1"],"unheard":["b"]}`},
		{`{"prefix":"a/","apply":true,"at_most":1}`, `{"applied":true,"records":1,"keys":["a/10"],"unheard":["b"]}`},
		{`{"prefix":"b/"}`, `{"applied":false,"records":1,"keys":["b/1"],"unheard":[]}`},
	} {
		if got := string(d.do("POST", erasuresPath, step[0]).is(200).body); got != step[1]+"\n" {
			t.Fatalf("%s is answered with %s", step[0], got)
		}
	}
	var report erase.Report
	if err := json.Unmarshal(d.do("GET", erasuresPath+"?prefix=a/", "").is(200).body, &report); err != nil ||
		report.Prefix != "a/" || len(report.Sites) == 0 || len(report.NotCovered) == 0 {
		t.Fatalf("the report is %+v: %v", report, err)
	}
}
