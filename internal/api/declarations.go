package api

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/system/declared"
)

// A declarable is a kind of declaration as the API serves it: a list at /v1/KIND, and GET, PUT and DELETE of /v1/KIND/NAME.
type declarable struct {
	kind     declared.Kind
	bytesMax int // of a PUT's body
	// check returns the JSON object to store for a PUT's body, or a refusal. The body has no "name".
	check func(c *call, body []byte) ([]byte, error)
	// checkDelete, unless it is nil, may refuse a DELETE.
	checkDelete func(c adminCall) error
	// settle returns the JSON object that is in force, given an entry's concurrent versions.
	settle func(declared.Entry) []byte
}

var declarables = []declarable{roleDeclarations, issuerDeclarations, schemaDeclarations, keeperDeclarations}

func (d declarable) listPath() string { return "/v1/" + string(d.kind) }

func declarationRoutes() (all []route) {
	for _, d := range declarables {
		all = append(all,
			route{method: "GET", path: d.listPath(), right: token.Admin, handle: admin(d.list)},
			route{method: "GET", path: d.listPath() + "/", right: token.Admin, handle: admin(d.get)},
			route{method: "PUT", path: d.listPath() + "/", right: token.Admin, handle: admin(d.put)},
			route{method: "DELETE", path: d.listPath() + "/", right: token.Admin, handle: admin(d.delete)})
	}
	return all
}

// A declaration is an entry as clients see it. A PUT takes the same form, so that what was read can be sent back.
type declaration struct {
	Name string         `json:"name"`
	Body jsontext.Value `json:",embed"`
	// Concurrent has the versions from which Body was settled, if there are several. A delete is null.
	Concurrent []jsontext.Value `json:"concurrent,omitempty"`
}

func (d declarable) show(e declared.Entry) declaration {
	shown := declaration{Name: e.Name, Body: d.settle(e)}
	if len(e.Values) > 1 || e.Deleted {
		for _, v := range e.Values {
			shown.Concurrent = append(shown.Concurrent, jsontext.Value(v))
		}
	}
	if e.Deleted {
		shown.Concurrent = append(shown.Concurrent, jsontext.Value("null"))
	}
	return shown
}

// declarations returns those in force, if this member has all that the client has seen of it.
func (c adminCall) declarations() (*declared.Snapshot, error) {
	after, err := c.session()
	if err = cmp.Or(err, c.backend.CheckSession(after), c.checkCurrent()); err != nil {
		return nil, err
	}
	return c.backend.Declared(c.deadlines.next())
}

func (d declarable) list(c adminCall) error {
	now, err := c.declarations()
	if err != nil {
		return err
	}
	shown := []declaration{}
	for _, e := range now.All(d.kind) {
		shown = append(shown, d.show(e))
	}
	c.sendJSON(http.StatusOK, jsonType, map[declared.Kind]any{d.kind: shown})
	return nil
}

func (d declarable) get(c adminCall) error {
	now, err := c.declarations()
	if err != nil {
		return err
	}
	e, found := now.Named(d.kind, c.subject)
	if !found {
		return declared.ErrNotDeclared
	}
	c.sendJSON(http.StatusOK, jsonType, d.show(e))
	return nil
}

func (d declarable) put(c adminCall) error {
	given := declaration{Name: c.subject}
	if err := c.readJSON(d.bytesMax, &given); err != nil {
		return err
	} else if given.Name != c.subject {
		return badRequest.with("the body must be an object, and any name in it must be the path's")
	} else if len(given.Body) == 0 {
		given.Body = jsontext.Value("{}")
	}
	value, err := d.check(c.call, slices.Clone(given.Body))
	if err != nil {
		return err
	} else if err := d.change(c, value); err != nil {
		return err
	}
	c.audit("changed a declaration", "kind", d.kind, "name", c.subject)
	c.sendJSON(http.StatusOK, jsonType, declaration{Name: c.subject, Body: value})
	return nil
}

func (d declarable) delete(c adminCall) error {
	if d.checkDelete != nil {
		if err := d.checkDelete(c); err != nil {
			return err
		}
	}
	if err := d.change(c, nil); err != nil {
		return err
	}
	c.audit("deleted a declaration", "kind", d.kind, "name", c.subject)
	c.w.WriteHeader(http.StatusNoContent)
	return nil
}

func (d declarable) change(c adminCall, value []byte) error {
	after, err := c.session()
	if err = cmp.Or(err, c.authenticate()); err != nil { // a slow body can take long
		return err
	}
	at, err := c.node.Declare(c.deadlines.next(), after, declared.Change{Kind: d.kind, Name: c.subject, Value: value, Author: c.grant.Name})
	c.setSession(at)
	return err
}
