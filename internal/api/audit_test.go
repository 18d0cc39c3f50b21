package api

import (
	"log/slog"
	"regexp"
	"strings"
	"testing"

	"depotledger.example/depot/internal/auth/token"
)

func TestEachUseOfTheAdminRightIsLoggedWithWhoAndNoSecret(t *testing.T) {
	var log strings.Builder
	d := found(t)
	d.opts.Logger = slog.New(slog.NewTextHandler(&log, nil))
	grant, stolen := d.authority.NewGrant(token.Admin), d.authority.NewGrant().ID
	admin := d.start().as(d.sign(grant))
	admin.put("k", "a secret value")
	admin.do("POST", "/v1/members", `{"name":"c","id":77,"address":"127.0.0.1:3"}`).is(200)
	admin.do("DELETE", "/v1/members/nobody", "").is(404)
	admin.do("DELETE", "/v1/members/c", "").is(202)
	admin.do("DELETE", "/v1/members/c", "").is(202)
	admin.do("DELETE", "/v1/members/c?force=true", "").is(200)
	admin.do("POST", "/v1/revocations", `{"id":"`+stolen+`"}`).is(200)
	admin.do("GET", "/v1/backup", "").is(200)
	d.stop()

	want := "^"
	for _, line := range []string{
		`"added a member" name=c address=127.0.0.1:3`,
		`"began to remove a member" name=c`,
		`"removed a member" name=c force=true`,
		`"revoked a token" revoked=` + stolen,
		`"sent a backup" bytes=\d+`,
	} {
		want += `time=\S+ level=INFO msg=` + line + ` token=` + grant.ID + ` client=127.0.0.1:\d+\n`
	}
	if !regexp.MustCompile(want + "$").MatchString(log.String()) {
		t.Errorf("the log is\n%swant %s", &log, want)
	}
}
