package api

import (
	"testing"

	"depotledger.example/depot/internal/auth/token"
)

func TestAnExcuseNeedsAnAdminWhoAcceptsTheRiskAndNamesAnotherMember(t *testing.T) {
	const path, excusal = "/v1/excuse", `{"members":["b"],"accept_stale_data":true}`
	d := running(t)
	d.do("POST", path, `{"members":["nobody"],"accept_stale_data":true}`).refused(404, notFound)
	d.as(d.sign(d.authority.NewGrant(token.Write))).do("POST", path, excusal).refused(403, forbidden)
	d.do("POST", path, `{"members":["b"]}`).refused(400, badRequest)
	d.do("POST", path, `{"members":[],"accept_stale_data":true}`).refused(400, badRequest)
	d.do("POST", path, `{"members":["a"],"accept_stale_data":true}`).refused(404, notFound)
	d.do("POST", path, excusal).is(200)
}
