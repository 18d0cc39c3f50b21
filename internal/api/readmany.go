package api

import (
	"cmp"
	"fmt"
	"net/http"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
)

var errTooManyKeys = tooLarge.with("a read may have at most %d keys", readKeysMax)

type keyList []string

func (keys *keyList) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	if dec.PeekKind() == 'n' {
		return dec.SkipValue()
	}
	return decodeList(dec, (*[]string)(keys), new(budget.Pace), "docs and values must be arrays of keys", readKeysMax, errTooManyKeys)
}

func (c *call) getMany() error {
	keys, docs, increments, err := c.readKeys()
	if err != nil {
		return err
	}
	after, err := c.session()
	if err != nil {
		return err
	}
	var delivered causal.Cover // an edge has only its records to go by
	if c.node != nil && len(increments) > 0 {
		delivered = c.node.Delivered()
	}
	page, at, err := c.readItems(after, keys)
	if err != nil {
		return err
	}
	defer page.Close()
	if err := c.holdPage(page.Memory()); err != nil {
		return err
	}
	c.setSession(at)
	a := c.begin(http.StatusOK, jsonType)
	a.raw(`{"docs":`).items(page.Items[:docs])
	a.raw(`,"values":`).items(page.Items[docs:])
	if lacking := c.lackingIncrements(page.Items, increments, delivered); len(lacking) > 0 {
		a.raw(`,"lacking":`).list(len(lacking), func(i int) { a.quote(lacking[i]) })
	}
	a.raw("}\n").end()
	return nil
}

// readKeys returns the body's keys as they are stored. The first so many are those of documents.
func (c *call) readKeys() (keys []string, docs int, increments []string, err error) {
	var body struct {
		Docs       keyList `json:"docs"`
		Values     keyList `json:"values"`
		Increments keyList `json:"increments"`
	}
	if err := cmp.Or(c.readJSON(batchBytesMax, &body), c.authenticate()); err != nil { // a slow body can take long
		return nil, 0, nil, err
	} else if len(body.Docs)+len(body.Values) > readKeysMax {
		return nil, 0, nil, errTooManyKeys
	} else if len(body.Increments) > 0 && len(body.Increments) != len(body.Docs) {
		return nil, 0, nil, badRequest.with("increments must have one string for each of docs")
	}
	for _, list := range [...]struct {
		name  string
		space space
		keys  keyList
	}{{"docs", documents, body.Docs}, {"values", values, body.Values}} {
		for i, key := range list.keys {
			if err := c.checkKey(key, token.Read); err != nil {
				return nil, 0, nil, fmt.Errorf("%s[%d]: %w", list.name, i, err)
			}
			keys = append(keys, list.space.stored(key))
		}
	}
	return keys, len(body.Docs), body.Increments, nil
}

// readItems counts as a read for each key, up to as many full values as its answer may hold.
func (c *call) readItems(after replica.Session, keys []string) (replica.Page, replica.Session, error) {
	weight := int64(min(len(keys)+1, replica.ManyBytesMax/valueBytesMax))
	if !c.pages.Enter(c.r.Context(), weight) {
		return replica.Page{}, replica.Session{}, errTooManyReads
	}
	defer c.pages.Leave(weight)
	return c.backend.GetMany(c.deadlines.next(), after, keys)
}
