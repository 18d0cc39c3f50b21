package api

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/seal"
)

const (
	sealPath = "/v1/seals/"
	// seals is the space of what was signed.
	seals space = seal.Prefix

	// amendParameter lets a delete remove a sealed document. The right alone does not, since every admin has it.
	amendParameter = "amend"
	// sealBodyMax fits the largest patch, and the object around it.
	sealBodyMax = valueBytesMax + 1<<10
)

func sealRoutes() []route {
	return []route{
		{method: "GET", path: sealPath, right: token.Read, handle: (*call).getSeals},
		{method: "POST", path: sealPath, right: token.Seal, handle: writing(writeCall.seal),
			headers: terms{copiesHeader, ifMatchHeader, ifNoneMatchHeader}},
		{method: "GET", path: "/v1/seals", space: seals, right: token.Read, handle: paged((*call).scan),
			query: terms{"prefix", "after", "until", "limit", "keys_only", "reverse"}},
	}
}

func (c writeCall) seal() error {
	if err := cmp.Or(c.checkKey(c.subject, token.Seal), c.node.Replica().Format().Require("a seal")); err != nil {
		return err
	}
	op := replica.Op{Key: documents.stored(c.subject), Blind: true}
	var err error
	if op.If, err = c.precondition(c.subject, c.headerCondition()); err != nil {
		return err
	} else if op.If == nil || op.If.Exists && op.If.Tags == nil {
		return contextRequired.with("a seal must say what was read: send the document's ETag in %s, or %s: * to create it",
			ifMatchHeader, ifNoneMatchHeader)
	}
	if err := c.readSealPatch(&op); err != nil {
		return err
	}
	here := c.node.MemberName(c.node.Replica().Options().Member)
	ops := replica.SealOps(op, replica.Sealing{Member: here, Time: c.backend.Now().UnixMilli()})
	results, status, err := c.write(ops)
	if err != nil {
		return err
	}
	a := c.begin(status, jsonType)
	a.result(op.Key, replica.Result{Dot: results[1].Dot, Context: results[0].Context})
	a.raw("\n").end()
	return nil
}

// readSealPatch gives an op the body's patch, or else an empty one.
func (c writeCall) readSealPatch(op *replica.Op) error {
	body := struct {
		Patch jsontext.Value `json:"patch"`
	}{Patch: jsontext.Value("{}")}
	text, err := c.readBody(sealBodyMax)
	if err == nil && len(text) > 0 {
		err = parseJSON(text, &body)
	}
	if err == nil {
		err = op.SetPatch(body.Patch)
	}
	switch {
	case err != nil:
		return err
	case seal.NamesMark(op.Value):
		return badRequest.with("sealing writes %s itself: leave it out of the patch", document.MarkField)
	case !op.If.Exists && !op.Changes():
		return badRequest.with("a seal that creates its document needs a patch with some fields")
	}
	return nil
}

// confineSeal is confine for the patch of a seal.
func (c writeCall) confineSeal(op *replica.Op, key string) error {
	needed := []token.Right{token.Seal}
	if op.If.Exists {
		needed = append(needed, token.Read)
	}
	if op.Changes() && op.If.Exists {
		needed = append(needed, token.Edit)
	} else if op.Changes() {
		needed = append(needed, token.Create)
	}
	for _, right := range needed {
		if !c.access.Keys(right).Has(key) {
			return outside(c.access, right)
		}
	}
	op.Amends = c.access.Keys(token.Amend).Has(key)
	return nil
}

// amends reports whether a delete asks to remove its document even if that is sealed.
func (c writeCall) amends() (bool, error) {
	if c.parameters == nil {
		return false, nil
	}
	q := c.query()
	amends := q.flag(amendParameter)
	if amends && c.node == nil {
		return false, needsMember("a delete of a sealed document")
	}
	return amends, q.err
}

// getSeals reads a document and its seals at one moment, and compares them.
func (c *call) getSeals() error {
	after, err := c.session()
	if err = cmp.Or(c.checkKey(c.subject, token.Read), err); err != nil {
		return err
	}
	page, at, err := c.readItems(after, []string{seals.stored(c.subject), documents.stored(c.subject)})
	if err != nil {
		return err
	}
	defer page.Close()
	if err := c.holdPage(page.Memory()); err != nil {
		return err
	}
	c.setSession(at)
	a := c.begin(http.StatusOK, jsonType)
	a.seals(page.Items[0], &page.Items[1].Document)
	a.raw("\n").end()
	return nil
}

// seals writes a key's, and compares each with its document unless that is nil.
// Those that the item holds in memory come oldest first, and any others follow as they are stored.
func (a *answer) seals(it replica.Item, now *document.View) {
	it.Siblings = slices.SortedStableFunc(slices.Values(it.Siblings), func(a, b causal.Version) int {
		return cmp.Compare(seal.TimeOf(a.Value), seal.TimeOf(b.Value))
	})
	a.raw(`{"key":`).quote(clientKey(it.Key)).raw(`,"seals":[`)
	comma := ""
	for v, err := range it.All() {
		var s seal.Seal
		if err == nil {
			s, err = seal.Parse(v.Value)
		}
		if err != nil {
			a.abort(err)
		}
		a.raw(comma).seal(&v, s, now)
		if comma = ","; !a.spill() {
			break
		}
	}
	a.raw("]}")
}

func (a *answer) seal(v *causal.Version, s seal.Seal, now *document.View) {
	a.raw("{").dot(v.Dot).raw(`,"doc":`).json(s.Doc)
	if now != nil {
		differs := s.Differs(*now)
		a.raw(`,"in_force":`).raw(strconv.FormatBool(s.InForce(*now)))
		a.raw(`,"differs":`).list(len(differs), func(i int) { a.quote(differs[i]) })
	}
	a.raw(`,"member":`).quote(s.Member).raw(`,"author":`).quote(causal.ParseByline(v.Author).Name)
	a.buf = append(appendTime(a.raw(`,"time":"`).buf, time.UnixMilli(s.Time).UTC()), `"}`...)
}

// sealed writes the members of an item that only a sealed document has.
func (a *answer) sealed(v document.View) {
	if v.Marks == nil {
		return
	} else if a.raw(`,"sealed":true`); seal.Amended(v) {
		a.raw(`,"amended":true`)
	}
}
