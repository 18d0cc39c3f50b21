package api

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/overdue"
	"depotledger.example/depot/internal/system/declared"
)

const (
	expiriesPath = "/v1/expiries"
	overduePath  = "/v1/overdue"
	// expiryBytesMax has room for a prefix, a field and a key, however they are escaped.
	expiryBytesMax = 32 << 10
)

// expiryDeclarations are changed as the other kinds are. They are shown with what their sweepers say.
var expiryDeclarations = declarable{kind: declared.Expiries, bytesMax: expiryBytesMax, check: checkExpiry}

func expiryRoutes() []route {
	return []route{
		{method: "GET", path: expiriesPath, right: token.Admin, handle: admin(adminCall.listExpiries)},
		{method: "GET", path: expiriesPath + "/", right: token.Admin, handle: admin(adminCall.getExpiry)},
		{method: "PUT", path: expiriesPath + "/", right: token.Admin, handle: admin(expiryDeclarations.put)},
		{method: "DELETE", path: expiriesPath + "/", right: token.Admin, handle: admin(expiryDeclarations.delete)},
		{method: "POST", path: overduePath, right: token.Admin, handle: admin(adminCall.countOverdue)},
	}
}

// checkExpiry takes what a GET gave, and heeds only its terms and its sweepers.
func checkExpiry(c *call, body []byte) ([]byte, error) {
	var given overdue.Status
	if err := parseJSON(body, &given); err != nil {
		return nil, err
	} else if err := checkSpelling("the prefix", given.Prefix); err != nil {
		return nil, err
	}
	others, err := adminCall{c}.declarations()
	if err != nil {
		return nil, err
	}
	r := c.node.Replica()
	if given.By == nil {
		given.By = []string{c.node.MemberName(r.Options().Member)}
	}
	d, err := overdue.Declare(c.subject, given.Terms, given.By, others, r.Roster(), c.backend.Now())
	if err != nil {
		return nil, err
	}
	return json.Marshal(d)
}

func (c adminCall) expiries() (*overdue.Service, error) {
	after, err := c.session()
	if err != nil {
		return nil, err
	}
	return c.node.Expiries(after)
}

func (c adminCall) expiryStatuses() (statuses []overdue.Status, _ error) {
	service, err := c.expiries()
	if err == nil {
		c.pace.Wait(func() { statuses, err = service.Statuses(c.r.Context()) })
	}
	if err == nil {
		c.setPresentSession()
	}
	return statuses, err
}

func (c adminCall) listExpiries() error {
	statuses, err := c.expiryStatuses()
	if err == nil {
		c.sendJSON(http.StatusOK, jsonType, map[declared.Kind]any{declared.Expiries: statuses})
	}
	return err
}

func (c adminCall) getExpiry() error {
	statuses, err := c.expiryStatuses()
	if err != nil {
		return err
	}
	i := slices.IndexFunc(statuses, func(s overdue.Status) bool { return s.Name == c.subject })
	if i < 0 {
		return declared.ErrNotDeclared
	}
	c.sendJSON(http.StatusOK, jsonType, statuses[i])
	return nil
}

func (c adminCall) countOverdue() error {
	var body struct {
		overdue.Terms
		After string `json:"after"`
	}
	if err := c.readJSON(expiryBytesMax, &body); err != nil {
		return err
	} else if err := cmp.Or(c.authenticate(), checkSpelling("the prefix", body.Prefix), body.Complete()); err != nil { // a slow body can take long
		return err
	}
	service, err := c.expiries()
	if err != nil {
		return err
	}
	tally, err := service.Count(c.r.Context(), body.Terms, body.After)
	if err != nil {
		return err
	}
	c.setPresentSession()
	c.sendJSON(http.StatusOK, jsonType, tally)
	return nil
}
