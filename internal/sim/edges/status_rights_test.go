package edges_test

import (
	"errors"
	"strings"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/token"
)

func TestAnEdgesStatusNamesOnlyThePrefixesThatItsTokenMayRead(t *testing.T) {
	story(t, func(y yard) {
		text, _ := y.Token(token.Grant{Name: "clerk", Rights: []token.Right{token.Read}, Prefix: "stock/", Edge: "quarry"})
		status, err := y.quarry.ClientWith(client.Options{Token: text}).Status(y.T.Context())
		y.Must(err)
		if shown := string(status.Document); strings.Contains(shown, "wagon/") || !strings.Contains(shown, `"prefixes":["stock/"]`) {
			y.T.Errorf("its status ends %s", shown[strings.Index(shown, `"edge":`):])
		}
		text, _ = y.Token(token.Grant{Name: "clerk", Rights: []token.Right{token.Read}, Prefix: "payroll/", Edge: "quarry"})
		if _, err = y.quarry.ClientWith(client.Options{Token: text}).Get(y.T.Context(), "payroll/1"); !errors.Is(err, client.ErrNotHeld) || strings.Contains(err.Error(), "wagon/") {
			y.T.Errorf("a key that it does not hold gives %v", err)
		}
	})
}
