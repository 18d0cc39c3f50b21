package edges_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/token"
)

// A ban is something that member c imposes, and a call that it must then stop.
type ban struct {
	name    string
	impose  func() error
	try     func() error
	refusal error
}

// bans prepares one of each kind, to be tried at the edge of that name, or at member a.
func (y yard) bans(edge string) []ban {
	c, audience, own := y.at(y.c), "depot", func(name string) string { return name + edge }
	if edge != "" {
		audience += "/edge/" + edge
	}
	at := func(text string) *client.Client {
		if edge != "" {
			return y.quarry.ClientWith(client.Options{Token: text, NoRetry: true})
		}
		return y.ClientWith(y.a, client.Options{Token: text, NoRetry: true})
	}
	read := func(text string) func() error {
		return func() error { _, err := at(text).Get(c.ctx, wagon); return err }
	}
	setRole := func(name, prefix string) error {
		_, err := c.PutRole(c.ctx, client.Role{Name: own(name), Grants: []client.Grant{{Prefix: prefix, Rights: []string{"read"}}}})
		return err
	}
	holder := func(role string) string {
		y.Must(setRole(role, "wagon/"))
		text, _ := y.Token(token.Grant{Roles: []string{own(role)}, Edge: edge})
		return text
	}
	person := func(issuer, name string) string {
		declaration, err := y.at(y.a).GetIssuer(c.ctx, "hollin")
		y.Must(err)
		declaration.Name, declaration.Issuer = own(issuer), own(issuer)
		_, err = c.PutIssuer(c.ctx, declaration)
		y.Must(errors.Join(err, setRole("staff", "wagon/")))
		claims := jwt.MapClaims{"iss": own(issuer), "aud": audience, "exp": time.Now().Add(time.Hour).Unix(), "sub": name, "groups": own("staff")}
		text, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(providerKey)
		y.Must(err)
		return text
	}
	rights := token.Grant{Rights: []token.Right{token.Read, token.Write}, Edge: edge}
	stolen, id := y.Token(rights)
	writer, _ := y.Token(rights)
	return []ban{
		{"a revocation", func() error { return y.c.Node().Revoke(c.ctx, id) }, read(stolen), client.ErrUnauthenticated},
		{"a block", func() error { return c.Block(c.ctx, "jo") }, read(person("kept", "jo")), client.ErrUnauthenticated},
		{"a deleted issuer", func() error { return c.DeleteIssuer(c.ctx, own("gone")) }, read(person("gone", "sam")), client.ErrUnauthenticated},
		{"a deleted role", func() error { return c.DeleteRole(c.ctx, own("gone")) }, read(holder("gone")), client.ErrForbidden},
		{"a narrowed role", func() error { return setRole("narrowed", "stock/") }, read(holder("narrowed")), client.ErrForbidden},
		{"a schema", func() error {
			_, err := c.PutSchema(c.ctx, client.Schema{Name: "stock", Prefix: "stock/", Schema: []byte(`{"required":["kind"]}`)})
			return err
		}, func() error {
			invalid, err := at(writer).Validate(c.ctx, client.Candidate{Key: "stock/1", Doc: struct{}{}})
			if len(invalid) > 0 {
				return client.ErrInvalid
			}
			return err
		}, client.ErrInvalid},
	}
}

func (y yard) wantInForce(bans []ban) {
	y.T.Helper()
	for i, b := range bans {
		if err := b.try(); !errors.Is(err, b.refusal) {
			y.T.Errorf("ban %d, %s: got %v, want %v", i, b.name, err, b.refusal)
		}
	}
}

func TestEachBanHoldsAtEachLinkedSiteInEachState(t *testing.T) {
	for name, bring := range map[string]func(yard){
		"all is well":        func(yard) {},
		"the member is full": func(y yard) { y.fillDisk(y.a) },
		"its only neighbour is full": func(y yard) {
			y.Net.Cut(y.a, y.c)
			y.fillDisk(y.b)
		},
		"both are full, and the member has a declaration of its own": func(y yard) {
			y.Net.Cut(y.a, y.c)
			y.fillDisk(y.b)
			y.grant(y.a, "")
			y.fillDisk(y.a)
		},
		"the member is catching up": func(y yard) {
			y.Partition(y.a)
			y.Rounds(30)
			y.at(y.c).fill(0, 10_000)
			y.Net.Shape(y.a, y.b, time.Millisecond, 8<<10)
			y.Net.Shape(y.a, y.c, time.Millisecond, 8<<10)
			y.Heal()
			y.Await("it to catch up", 60, func() bool { return y.a.Status().CatchUp != nil })
		},
		"the edge is full": func(y yard) { y.quarry.Disk.SetCapacity(y.quarry.Disk.Used()) },
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(y yard) {
				y.quarry.Reach(y.a)
				y.declareIssuer()
				bans := append(y.bans(""), y.bans("quarry")...)
				y.settle()
				for _, b := range bans {
					y.Must(b.try())
				}
				bring(y)
				for _, b := range bans {
					y.Must(b.impose())
				}
				y.Rounds(30)
				y.wantInForce(bans)
				y.Partition(y.a)
				y.Rounds(200)
				y.wantInForce(bans)
			})
		})
	}
}

func TestADeclarationThatWasOnlyHeardOfOutlivesARestartAndEndsOnceItIsLost(t *testing.T) {
	story(t, func(y yard) {
		y.declareIssuer()
		y.grant(y.a, "")
		y.settle()
		y.Net.Cut(y.a, y.c)
		y.fillDisk(y.b)
		y.Must(y.Client(y.c).Block(y.T.Context(), "jo"))
		y.Rounds(30)
		y.c.Wipe()
		y.Must(y.b.Stop())
		y.a.PowerCut()
		y.a.Start()
		y.Await("it to be ready", 60, y.a.Node().Ready)
		jo := y.signedOn(y.a, "jo", "fitter")
		jo.refused(client.ErrUnauthenticated)(jo.Get(jo.ctx, wagon))

		y.b.Disk.SetCapacity(1 << 40)
		y.Heal()
		y.b.Start()
		y.c.Start()
		y.Rounds(300)
		jo.want(wagon)
		y.atQuarry().put(wagon, "v", "")
		y.settle()
	})
}

func TestAMemberThatCannotGetTheDeclarationsRefusesRolesOnlyWhileItIsLinked(t *testing.T) {
	story(t, func(y yard) {
		y.grant(y.a, "")
		y.settle()
		y.Partition(y.a)
		y.fillDisk(y.a)
		y.Rounds(30)
		for i := range 8 {
			role := client.Role{Name: fmt.Sprint(i)}
			for range 60 {
				role.Grants = append(role.Grants, client.Grant{Prefix: fmt.Sprint(rand.Perm(250)), Rights: []string{"read"}})
			}
			_, err := y.Client(y.c).PutRole(y.T.Context(), role)
			y.Must(err)
		}
		y.Net.Shape(y.a, y.b, time.Millisecond, 2<<10)
		y.Net.Shape(y.a, y.c, time.Millisecond, 2<<10)
		y.Heal()
		text, _ := y.Token(token.Grant{Roles: []string{"fitter"}})
		answers := func(want error) func() bool {
			return func() bool {
				_, err := y.ClientWith(y.a, client.Options{Token: text, NoRetry: true}).Get(y.T.Context(), wagon)
				return errors.Is(err, want)
			}
		}
		y.Await("a refusal", 150, answers(client.ErrSyncing))
		y.at(y.a).want(wagon)
		y.Partition(y.a)
		y.Await("it to go by what it has", 150, answers(nil))
	})
}
