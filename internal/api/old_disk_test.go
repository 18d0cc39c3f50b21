package api

import (
	"testing"

	"depotledger.example/depot/internal/auth/token"
)

func TestARevokedTokenCannotEndTheWaitOfADiskThatHasForgottenIt(t *testing.T) {
	const excusal = `{"members":["b"],"accept_stale_data":true}`
	d := running(t)
	grant := d.authority.NewGrant(token.Admin, token.Read)
	stolen := d.sign(grant)
	d.do("POST", revocationsPath, `{"id":"`+grant.ID+`"}`).is(200)
	d.loseDisk()
	d.start()
	d.as(stolen).do("GET", edgesPath, "").refused(503, syncing)
	d.as(stolen).do("POST", "/v1/scrub", "").refused(503, syncing)
	d.as(stolen).do("POST", "/v1/excuse", excusal).refused(503, syncing)
	own, err := d.authority.BriefToken("operator")
	d.must(err)
	d.as(own).do("POST", "/v1/excuse", excusal).is(200)
}
