//go:build linux

package clients_test

import (
	"context"
	"encoding/json"
	"errors"
	"strings"

	"depotledger.example/depot/client"
)

// renewals gives the client a function that returns each of some tokens in turn, and then keeps to the last. For an empty one it fails.
func renewals(u *user) {
	connect := func(seconds float64, tokens ...string) {
		u.do(request{Call: "connect", URL: u.proxy.URL, Tokens: tokens, RetrySeconds: seconds})
	}
	issue := func() (issued grant) {
		out, err := u.Depot(u.t.Context(), "token", "create", "--cluster", u.AdminDir()+"/..", "--rights", "read,write", "--json")
		must(u.t, errors.Join(err, json.Unmarshal(out, &issued)))
		return issued
	}
	add := request{Call: "patch", Key: "renewed/count", Patch: raw(`{"n":{"$inc":1}}`)}
	connect(patience.Seconds(), "stale", u.Token)
	u.do(add)
	connect(patience.Seconds(), "")
	u.refused("unauthenticated", add)
	connect(patience.Seconds(), "stale", "staler", u.Token)
	u.refused("unauthenticated", request{Call: "get", Key: "k"})
	u.proxy.next(loseAnswer, revoke)
	u.do(add)
	u.want("the count", u.do(request{Call: "get_doc", Key: add.Key}).Doc, raw(`{"n":2}`))

	// A watch outlasts its token, and a provider that is slow to give another, and misses nothing.
	york, err := u.Client(u.york)
	must(u.t, err)
	first, second := issue(), issue()
	connect(patience.Seconds(), first.Token, first.Token, "", first.Token, u.Token)
	u.do(request{Call: "watch", Key: "renewed/"})
	must(u.t, york.RevokeToken(u.t.Context(), first.ID))
	_, err = york.Put(u.t.Context(), "renewed/1", []byte("one"), "")
	must(u.t, err)
	u.wantValues(u.do(request{Call: "next"}), "one")

	connect(impatience.Seconds(), second.Token)
	u.do(request{Call: "watch", Key: "renewed/"})
	must(u.t, york.RevokeToken(u.t.Context(), second.ID))
	u.refused("unauthenticated", request{Call: "next"})
}

func declarations(u *user) {
	for kind, body := range map[string]string{
		"role":   `{"grants":[{"prefix":"stock/{depot}/","rights":["write"]}]}`,
		"issuer": `{"issuer":"https://login.hollin.example","audience":"depot","jwks":{"keys":[]},"roles_claim":"roles","name_claim":"email"}`,
		"schema": `{"prefix":"checked/","schema":{"required":["kind"]}}`,
	} {
		named := `{"name":"n1",` + body[1:]
		u.want("the "+kind+" and the list", u.do(request{Call: "declare", Kind: kind, Key: "n1", Patch: raw(body)}).Doc, raw("["+named+",["+named+"]]"))
		if kind == "schema" {
			refusal := u.refused("invalid", request{Call: "patch", Key: "checked/1", Patch: raw(`{"a":1}`)})
			finding := u.do(request{Call: "validate", Key: "checked/2", Patch: raw(`{"a":1}`)})
			u.want("what is invalid", []string{refusal.Key, refusal.Path, finding.Key, finding.Path}, []string{"checked/1", "/kind", "checked/2", "/kind"})
		}
		u.do(request{Call: "undeclare", Kind: kind, Key: "n1"})
		u.refused("not_found", request{Call: "undeclare", Kind: kind, Key: "n1"})
		u.refused("bad_request", request{Call: "undeclare", Kind: kind, Key: "../members/leeds"})
	}
	const person = "Zoë O'Neil/100%?@hollin.example"
	u.want("the blocks", u.do(request{Call: "block", Key: person}).Keys, []string{person})
	u.want("the blocks", len(u.do(request{Call: "unblock", Key: strings.ToUpper(person)}).Keys), 0)
}

func inTurn(tokens []string) func() (string, error) {
	if tokens == nil {
		return nil
	}
	return func() (string, error) {
		token := tokens[0]
		if tokens = tokens[min(1, len(tokens)-1):]; token == "" {
			return "", errors.New("the provider is out of reach")
		}
		return token, nil
	}
}

// declare puts a declaration, and answers with it and the list, as they are then read.
func declare[T any](d *goDriver, q request, put func(context.Context, T) (T, error),
	get func(context.Context, string) (T, error), list func(context.Context) ([]T, error),
) (answer, error) {
	var given T
	parseErr := json.Unmarshal(append([]byte(`{"name":"`+q.Key+`",`), q.Patch[1:]...), &given)
	_, putErr := put(d.ctx, given)
	one, getErr := get(d.ctx, q.Key)
	all, listErr := list(d.ctx)
	both, _ := json.Marshal([]any{one, all})
	return answer{Doc: both}, errors.Join(parseErr, putErr, getErr, listErr)
}

func (d *goDriver) access(q request) (a answer, err error) {
	switch q.Call + " " + q.Kind {
	case "declare role":
		return declare(d, q, d.PutRole, d.GetRole, d.Roles)
	case "declare issuer":
		return declare(d, q, d.PutIssuer, d.GetIssuer, d.Issuers)
	case "declare schema":
		return declare(d, q, d.PutSchema, d.GetSchema, d.Schemas)
	case "undeclare role":
		return a, d.DeleteRole(d.ctx, q.Key)
	case "undeclare issuer":
		return a, d.DeleteIssuer(d.ctx, q.Key)
	case "undeclare schema":
		return a, d.DeleteSchema(d.ctx, q.Key)
	case "validate ":
		findings, err := d.Validate(d.ctx, client.Candidate{Key: q.Key, Doc: q.Patch})
		for _, f := range findings {
			a.Key, a.Path = f.Key, f.Path
		}
		return a, err
	case "block ":
		err = d.Block(d.ctx, q.Key)
	case "unblock ":
		err = d.Unblock(d.ctx, q.Key)
	}
	if err == nil {
		a.Keys, err = d.Blocks(d.ctx)
	}
	return a, err
}
