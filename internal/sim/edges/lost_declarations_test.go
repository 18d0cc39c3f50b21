package edges_test

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/system/declared"
)

var providerKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func (y yard) declareIssuer() {
	public, err := jose.JSONWebKey{Key: providerKey.Public()}.MarshalJSON()
	y.Must(err)
	keys := client.KeySet{Keys: []json.RawMessage{public}}
	_, err = y.Client(y.a).PutIssuer(y.T.Context(), client.Issuer{Name: "hollin", Issuer: "hollin", Audience: "depot", JWKS: keys})
	y.Must(err)
}

// signedOn returns a person who has a provider's token with one role.
func (y yard) signedOn(at *sim.Member, person, role string) crew {
	claims := jwt.MapClaims{"iss": "hollin", "aud": "depot", "exp": time.Now().Add(time.Hour).Unix(), "sub": person, "groups": role}
	text, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(providerKey)
	y.Must(err)
	return y.crew(y.ClientWith(at, client.Options{Token: text, NoRetry: true}))
}

func TestASalvageKeepsWhatAFolderForbadeAndGrantsNothing(t *testing.T) {
	story(t, func(y yard) {
		a, c := y.at(y.a), y.at(y.c)
		y.declareIssuer()
		y.grant(y.a, "wagon/", "staff/")
		y.Must(a.Block(a.ctx, "ali"))
		a.put(wagon, "v", "")
		y.settle()

		y.Partition(y.c)
		y.Must(c.Block(a.ctx, "jo"))
		y.Must(c.Unblock(a.ctx, "ali"))
		y.grant(y.c, "wagon/", "stock/")
		_, err := c.PutRole(a.ctx, client.Role{Name: "guest", Grants: []client.Grant{{Rights: []string{"read"}}}})
		y.Must(err)
		_, err = c.PutSchema(a.ctx, client.Schema{Name: "stock", Prefix: "stock/", Schema: []byte(`{"required":["kind"]}`)})
		y.Must(err)
		folder := y.c.SetAside()
		y.Net.Reset(y.c, y.a) // or the edits that the cut has held up could still arrive
		y.Net.Reset(y.c, y.b)
		y.Heal()
		y.Converge()
		y.signedOn(y.a, "jo", "fitter").want(wagon, "v")

		got := y.b.Salvage(folder)
		y.Converge()
		for _, m := range y.Members {
			sam := y.signedOn(m, "sam", "fitter")
			sam.want(wagon, "v")
			a.refused(client.ErrForbidden)(sam.Get(a.ctx, "staff/1"))
			a.refused(client.ErrForbidden)(sam.Get(a.ctx, "stock/1"))
			a.refused(client.ErrForbidden)(y.signedOn(m, "sam", "guest").Get(a.ctx, wagon))
			a.refused(client.ErrUnauthenticated)(y.signedOn(m, "jo", "fitter").Get(a.ctx, wagon))
			a.refused(client.ErrUnauthenticated)(y.signedOn(m, "ali", "fitter").Get(a.ctx, wagon))
			a.refused(client.ErrInvalid)(y.at(m).Patch(a.ctx, "stock/1", map[string]int{"n": 1}, ""))
		}
		for _, name := range []string{"roles/fitter", "roles/guest", `"ali"`} {
			if !slices.ContainsFunc(got.Warnings, func(w string) bool { return strings.Contains(w, name) }) {
				y.T.Errorf("no warning names %s: %q", name, got.Warnings)
			}
		}

		// What the operator then settles stays settled.
		y.Must(a.Unblock(a.ctx, "jo"))
		y.grant(y.a, "wagon/", "staff/")
		y.settle()
		y.b.Salvage(folder)
		y.signedOn(y.b, "jo", "fitter").want("staff/1")
	})
}

func TestASalvageShutsOutAgainAPersonWhomTheRestoreOfEveryMemberLetIn(t *testing.T) {
	loneStory(t, func(y yard) {
		y.declareIssuer()
		y.grant(y.a, "")
		backup := y.a.Backup()
		y.Must(y.Client(y.a).Block(y.T.Context(), "jo"))
		folder := y.a.SetAside()
		y.a.Restore(backup)
		y.a.Options.AcceptStaleData = true
		y.a.Start()
		y.a.Salvage(folder)
		jo := y.signedOn(y.a, "jo", "fitter")
		jo.refused(client.ErrUnauthenticated)(jo.Get(jo.ctx, wagon))
	})
}

func TestGivingUpTheBlocksLetsNobodyIn(t *testing.T) {
	loneStory(t, func(y yard) {
		a := y.at(y.a)
		y.declareIssuer()
		y.grant(y.a, "")
		const people = 600 // who fill several of the store's blocks, so the damage spares the issuer
		for i := range people {
			y.Must(a.Block(a.ctx, fmt.Sprint("leaver ", i)))
		}
		y.damage(declared.Blocks.Keys().From + "4")
		y.a.Start()
		y.a.Node().Scrub()
		y.Rounds(10)
		y.a.GiveUp()
		y.Await("it to be ready", 60, y.a.Node().Ready)
		a = y.at(y.a)
		if left, err := a.Blocks(a.ctx); err != nil || len(left) == people {
			y.T.Fatalf("%d people are still shut out: %v", len(left), err)
		} else if _, err := a.GetIssuer(a.ctx, "hollin"); err != nil {
			y.T.Fatal(err)
		}
		for i := range people {
			a.refused(client.ErrUnauthenticated)(y.signedOn(y.a, fmt.Sprint("leaver ", i), "fitter").Get(a.ctx, wagon))
		}
		y.declareIssuer()
		y.signedOn(y.a, "sam", "fitter").want(wagon)
	})
}
