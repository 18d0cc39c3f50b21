package api

import (
	"strings"
	"testing"

	"depotledger.example/depot/internal/auth/token"
)

func TestTheSameRequestFromAnotherSenderIsNeitherConfirmedNorSurelyRefused(t *testing.T) {
	d := running(t)
	for _, names := range [][2]string{{"early-shift", "late-shift"}, {"", ""}, {"", "fitter"}, {"fitter", "fitter"}} {
		holder := func(id, name string) *depot {
			return d.as(d.sign(token.Grant{ID: id, Name: name, Rights: []token.Right{token.Read, token.Write}}))
		}
		first, second, key := holder("first", names[0]), holder("second", names[1]), "job-"+names[0]+"-"+names[1]
		answer := first.put(key, "v", idempotencyHeader, key).body
		inDoubt := func(value string) bool {
			refusal := second.do("PUT", keyPath+key, value, idempotencyHeader, key).refused(422, idempotencyMismatch)
			return strings.Contains(string(refusal.body), `"in_doubt":true`)
		}
		if names[0] == "fitter" { // a renewed token
			first = second
		} else if !inDoubt("v") {
			t.Errorf("%q: what may be a retry got a sure refusal", names)
		}
		if inDoubt("w") {
			t.Errorf("%q: another request is in doubt", names)
		}
		if again := first.put(key, "v", idempotencyHeader, key).body; string(again) != string(answer) {
			t.Errorf("%q: the retry got %s, want %s", names, again, answer)
		}
	}
}
