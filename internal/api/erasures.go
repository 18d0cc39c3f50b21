package api

import (
	"cmp"
	"net/http"

	"depotledger.example/depot/internal/erase"
)

const (
	erasuresPath = "/v1/erasures"
	// erasureBytesMax has room for a key, however it is escaped.
	erasureBytesMax = 8 << 10
)

type erasureBody struct {
	Key    *string `json:"key"`
	Prefix *string `json:"prefix"`
	AtMost *int    `json:"at_most"`
	Apply  bool    `json:"apply"`
}

// erasures checks a scope.
func (c adminCall) erasures(key, prefix *string) (_ *erase.Service, scope erase.Scope, err error) {
	switch {
	case (key == nil) == (prefix == nil):
		err = badRequest.with("give either a key or a prefix")
	case key != nil && *key == "":
		err = badKey.with("the key is empty")
	case key != nil:
		scope.Key, err = *key, checkSpelling("the key", *key)
	case *prefix == "":
		err = badRequest.with("the prefix is empty, and nothing erases every key")
	default:
		scope.Prefix, err = *prefix, checkSpelling("the prefix", *prefix)
	}
	after, badSession := c.session()
	if err = cmp.Or(err, badSession); err != nil {
		return nil, scope, err
	}
	service, err := c.node.Erasures(after)
	return service, scope, err
}

func (c adminCall) erase() error {
	var body erasureBody
	if err := c.readJSON(erasureBytesMax, &body); err != nil {
		return err
	} else if err := c.authenticate(); err != nil { // a slow body can take long
		return err
	}
	service, scope, err := c.erasures(body.Key, body.Prefix)
	req := erase.Request{Scope: scope, AtMost: *cmp.Or(body.AtMost, new(erase.RecordsMax)), Author: c.grant.Name, TokenID: c.grant.ID}
	var outcome erase.Outcome
	switch {
	case err != nil:
	case req.AtMost < 0 || req.AtMost > erase.RecordsMax:
		err = badRequest.with("at_most must be from 0 to %d; delete the records of a larger prefix first, or erase it in parts", erase.RecordsMax)
	case !body.Apply:
		c.pace.Wait(func() { outcome, err = service.Survey(c.r.Context(), scope) })
	case body.Prefix != nil && body.AtMost == nil:
		err = badRequest.with("to erase a prefix, give at_most: how many records you expect. A call without apply counts them")
	default:
		c.audit("began an erasure", "key", scope.Key, "prefix", scope.Prefix)
		c.pace.Wait(func() { outcome, err = service.Erase(c.r.Context(), req) })
	}
	if err != nil {
		return err
	}
	c.setPresentSession()
	c.sendJSON(http.StatusOK, jsonType, struct {
		Applied bool `json:"applied"`
		erase.Outcome
	}{body.Apply, outcome})
	return nil
}

func (c adminCall) reportErasure() error {
	given := func(name string) *string {
		if !c.parameters.Has(name) {
			return nil
		}
		return new(c.parameters.Get(name))
	}
	service, scope, err := c.erasures(given("key"), given("prefix"))
	var report erase.Report
	if err == nil {
		c.pace.Wait(func() { report, err = service.Report(c.r.Context(), scope) })
	}
	if err != nil {
		return err
	}
	c.setPresentSession()
	c.sendJSON(http.StatusOK, jsonType, report)
	return nil
}
