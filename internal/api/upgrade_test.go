package api

import (
	"testing"

	"depotledger.example/depot/internal/auth/token"
)

func TestAnUpgradeNeedsAnAdminAndNamesOnlyMembers(t *testing.T) {
	const path = "/v1/upgrade"
	d := running(t)
	d.as(d.sign(d.authority.NewGrant(token.Write))).do("POST", path, `{}`).refused(403, forbidden)
	d.do("POST", path, `{"without":["nobody"]}`).refused(404, notFound)
	d.do("POST", path, `{"without":"b"}`).refused(400, badRequest)
	d.do("POST", path, `{}`).is(200)
}
