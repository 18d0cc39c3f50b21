package api

import (
	"strings"
	"testing"
)

func TestTheOperatorsCallsRefuseMalformedInput(t *testing.T) {
	d := running(t)
	before := d.server.node.Replica().Roster().Members()
	for _, call := range []string{"POST /v1/members", "PATCH /v1/members/york", "POST /v1/salvage"} {
		method, path, _ := strings.Cut(call, " ")
		for _, body := range []string{"", "[]", "{", `{"name":7}`, `{"address":"\u0000"}`, `{"other":1}`, "\xff", strings.Repeat("[", 4000)} {
			t.Logf("%s %.20q", call, body)
			d.do(method, path, body).refused(400, badRequest)
		}
	}
	for _, call := range []string{"POST /v1/scrub?other=1", "GET /v1/backup?other=1", "GET /v1/backup?%zz", "DELETE /v1/members/york?force=banana"} {
		method, path, _ := strings.Cut(call, " ")
		t.Log(call)
		d.do(method, path, "").refused(400, badRequest)
	}
	for _, body := range []string{"[]", "{", `{"force":true}`, "\xff"} {
		d.do("POST", "/v1/scrub", body).refused(400, badRequest)
		d.do("DELETE", "/v1/members/b", body).refused(400, badRequest)
		d.do("GET", "/v1/backup", body).refused(400, badRequest)
	}
	d.do("POST", "/v1/scrub", "{}").is(202)
	if after := d.server.node.Replica().Roster().Members(); len(after) != len(before) {
		t.Errorf("the members are now %v", after)
	}
}

func TestASalvageMayNameEveryMembersFolder(t *testing.T) {
	folders := strings.Repeat(`"some-depot.old",`, 1023)
	running(t).do("POST", "/v1/salvage", `{"folders":[`+folders+`7]}`).refused(400, badRequest) // for its last name, and not its size
}
