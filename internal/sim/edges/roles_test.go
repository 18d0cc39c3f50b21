package edges_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/sim"
)

// grant gives the role fitter the rights read and edit to some prefixes.
func (y yard) grant(at *sim.Member, prefixes ...string) {
	role := client.Role{Name: "fitter"}
	for _, prefix := range prefixes {
		role.Grants = append(role.Grants, client.Grant{Prefix: prefix, Rights: []string{"read", "edit"}})
	}
	_, err := y.Client(at).PutRole(y.T.Context(), role)
	y.Must(err)
}

func (y yard) fitterAtQuarry() crew {
	text, _ := y.Token(token.Grant{Name: "patel", Roles: []string{"fitter"}, Claims: map[string]string{"depot": "quarry"}, Edge: "quarry"})
	return y.crew(y.quarry.ClientWith(client.Options{Token: text}))
}

func TestAnEdgeThatIsCutOffGoesByTheRolesThatItHas(t *testing.T) {
	story(t, func(y yard) {
		a, fitter := y.at(y.a), y.fitterAtQuarry()
		a.refused(client.ErrForbidden)(fitter.Get(a.ctx, wagon))
		for _, key := range []string{"staff/1", "stock/leeds/1", "stock/quarry/1", wagon} {
			a.put(key, "v", "")
		}
		y.grant(y.c, "staff/", "stock/{depot}/", "wagon/")
		y.settle()
		y.quarry.Reach()
		y.grant(y.c, "stock/{depot}/")
		y.quarry.PowerCut(0)
		y.quarry.Start()

		var got []string
		for item, err := range fitter.Scan(a.ctx, client.Query{}) {
			y.Must(err)
			got = append(got, item.Key)
		}
		if !slices.Equal(got, []string{"stock/quarry/1", wagon}) {
			y.T.Fatalf("the scan gave %q, and not what both the role and the edge have", got)
		}
		a.refused(client.ErrNotHeld)(fitter.Get(a.ctx, "staff/1"))
		a.refused(client.ErrForbidden)(fitter.Get(a.ctx, "stock/leeds/1"))
		a.refused(client.ErrForbidden)(fitter.Delete(a.ctx, wagon, fitter.get(wagon).Context))
		fitter.replace(wagon, "made while it was allowed")

		y.quarry.Reach(y.a)
		y.settle()
		a.want(wagon, "made while it was allowed")
		a.refused(client.ErrForbidden)(fitter.Get(a.ctx, wagon))
	})
}

func TestAParentThatIsBehindGivesNoRoleBackItsGrants(t *testing.T) {
	story(t, func(y yard) {
		a, fitter := y.at(y.a), y.fitterAtQuarry()
		y.grant(y.a, "")
		y.settle()
		y.Partition(y.a)
		y.Must(a.DeleteRole(a.ctx, "fitter"))
		y.Rounds(3)
		y.quarry.Reach(y.b)
		for range 12 {
			y.Rounds(10)
			a.refused(client.ErrForbidden)(fitter.Get(a.ctx, wagon))
		}
		y.Heal()
		y.quarry.MoveTo(y.b)
		a.refused(client.ErrForbidden)(fitter.Get(a.ctx, wagon))
	})
}

func TestAnEdgeGivesUpARoleThatEveryMemberHasLost(t *testing.T) {
	story(t, func(y yard) {
		y.Partition(y.a)
		y.grant(y.a, "")
		y.Rounds(3)
		y.fitterAtQuarry().want(wagon)
		y.a.Wipe()
		y.Net.Reset(y.a, y.b) // or the edit that the cut has held up could still arrive
		y.Net.Reset(y.a, y.c)
		y.Heal()
		y.a.Start()
		y.settle()
		fitter := y.fitterAtQuarry()
		fitter.refused(client.ErrForbidden)(fitter.Get(fitter.ctx, wagon))
	})
}

func TestARoleChangedOnBothSidesOfACutGrantsOnlyWhatBothChangesDid(t *testing.T) {
	story(t, func(y yard) {
		a, fitter := y.at(y.a), y.fitterAtQuarry()
		wantEverywhere := func(grants string, versions int) {
			y.Heal()
			y.settle()
			for _, m := range y.Up() {
				role, err := y.Client(m).GetRole(a.ctx, "fitter")
				if y.Must(err); fmt.Sprint(role.Grants) != grants || len(role.Concurrent) != versions {
					y.T.Fatalf("%s has %+v, want %s from %d versions", m, role, grants, versions)
				}
			}
		}
		y.Partition(y.a)
		y.grant(y.a, "stock/", "wagon/")
		y.grant(y.c, "stock/{depot}/", "staff/")
		wantEverywhere("[{stock/{depot}/ [read edit]}]", 2)
		fitter.want("stock/quarry/1")
		a.refused(client.ErrForbidden)(fitter.Get(a.ctx, wagon))

		y.Partition(y.a)
		y.Must(y.Client(y.c).DeleteRole(a.ctx, "fitter"))
		y.Rounds(5)
		y.grant(y.a, "")
		wantEverywhere("[]", 2)
		a.refused(client.ErrForbidden)(fitter.Get(a.ctx, "stock/quarry/1"))

		backup := y.b.Backup()
		y.grant(y.c, "wagon/")
		y.settle()
		y.b.Restore(backup)
		y.b.Start()
		wantEverywhere("[{wagon/ [read edit]}]", 0)
		fitter.want(wagon)
	})
}

func TestAnEdgeKeepsAMegabyteOfRoles(t *testing.T) {
	story(t, func(y yard) {
		a := y.at(y.a)
		wide := slices.Repeat([]client.Grant{{Prefix: strings.Repeat("x", 1000), Rights: []string{"read"}}}, 60)
		for i := range 16 {
			_, err := a.PutRole(a.ctx, client.Role{Name: fmt.Sprint(i), Grants: wide})
			y.Must(err)
		}
		y.grant(y.a, "wagon/")
		y.settle()
		y.quarry.Reach()
		y.quarry.Restart()
		y.fitterAtQuarry().want(wagon)
	})
}

// requireKind declares a schema for the stock.
func (y yard) requireKind() {
	_, err := y.Client(y.a).PutSchema(y.T.Context(), client.Schema{Name: "stock", Prefix: "stock/", Schema: []byte(`{"required":["kind"]}`)})
	y.Must(err)
}

func TestAMemberWhoseDeclarationsAreDamagedGrantsNoRoleAndGoesOnSaving(t *testing.T) {
	loneStory(t, func(y yard) {
		y.grant(y.a, "")
		y.requireKind()
		y.settle()
		y.damage(roster.PolicyPrefix)
		y.a.Start()
		y.Rounds(30)
		text, _ := y.Token(token.Grant{Roles: []string{"fitter"}})
		a, atMember, atEdge := y.at(y.a), y.crew(y.ClientWith(y.a, client.Options{Token: text, NoRetry: true})), y.fitterAtQuarry()
		a.refused(client.ErrDamaged)(atMember.Get(a.ctx, wagon))
		a.refused(client.ErrInvalid)(a.Patch(a.ctx, "stock/leeds/1", map[string]int{"n": 1}, ""))
		a.patch("stock/leeds/1", `{"kind":"pad"}`, "")
		a.refused(client.ErrInvalid)(atEdge.Patch(a.ctx, "stock/quarry/1", map[string]int{"n": 1}, ""))
		atEdge.put(wagon, "saved by the role that the edge has", "")

		y.a.Node().Scrub()
		y.Rounds(10)
		y.a.Import(y.GiveUp(y.a))
		y.Rounds(60)
		a.refused(client.ErrForbidden)(y.fitterAtQuarry().Get(a.ctx, wagon))
		y.grant(y.a, "")
		y.Rounds(10)
		y.fitterAtQuarry().want(wagon, "saved by the role that the edge has")
	})
}

func TestAnEdgeThatIsCutOffKeepsToItsSchemasAndItsEarlierWritesStand(t *testing.T) {
	story(t, func(y yard) {
		crew := y.atQuarry()
		y.quarry.Reach()
		y.requireKind()
		crew.patch("stock/quarry/1", `{"n":1}`, "")
		y.quarry.Reach(y.a)
		y.settle()
		if doc, err := y.at(y.c).GetDoc(crew.ctx, "stock/quarry/1"); err != nil || string(doc.Doc) != `{"n":1}` {
			y.T.Fatalf("the members have %s, %v", doc.Doc, err)
		}
		y.quarry.Reach()
		y.quarry.Restart()
		crew.refused(client.ErrInvalid)(y.atQuarry().Patch(crew.ctx, "stock/quarry/2", map[string]int{"n": 1}, ""))
	})
}
