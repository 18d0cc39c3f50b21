package edges_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/seal"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
)

func (c crew) seal(key, patch string) client.Result {
	c.t.Helper()
	made, err := c.Seal(c.ctx, key, json.RawMessage(patch), c.doc(key).ETag)
	c.must(err)
	return made
}

func (c crew) seals(key string) []client.Seal {
	c.t.Helper()
	seals, err := c.Seals(c.ctx, key)
	c.must(err)
	return seals
}

// wantSeal checks a key's one seal, which is in force.
func (c crew) wantSeal(key, signed string, differs ...string) {
	c.t.Helper()
	seals, doc := c.seals(key), c.doc(key)
	if len(seals) != 1 || string(seals[0].Doc) != signed || !seals[0].InForce || !slices.Equal(seals[0].Differs, differs) ||
		!doc.Sealed || doc.Amended != (differs != nil) {
		text, _ := json.Marshal([]any{doc, seals})
		c.t.Fatalf("got %s, want the seal %s, and differences at %q", text, signed, differs)
	}
}

func (c crew) listed() (keys []string) {
	c.t.Helper()
	for doc, err := range c.ScanDocs(c.ctx, client.Query{ConflictsOnly: true}) {
		c.must(err)
		keys = append(keys, doc.Key)
	}
	return keys
}

func TestAnEdgesUnseenEditAmendsASealAndItsNextIsRefused(t *testing.T) {
	story(t, func(y yard) {
		york, quarry := y.at(y.a), y.atQuarry()
		const scrapped = "wagon/8"
		york.patch(wagon, `{"tread":31}`, "")
		york.patch(scrapped, `{"tread":31}`, "")
		y.settle()
		y.quarry.Reach()
		quarry.patch(wagon, `{"tread":22}`, quarry.doc(wagon).Context)
		_, err := quarry.DeleteDoc(quarry.ctx, scrapped, quarry.doc(scrapped).Context)
		quarry.must(err)
		york.seal(wagon, `{"status":"closed"}`)
		york.seal(scrapped, `{}`)
		y.quarry.Reach(y.a, y.b)
		y.settle()
		y.Rounds(30)

		y.at(y.c).wantSeal(wagon, `{"status":"closed","tread":31}`, "/tread")
		y.at(y.c).wantSeal(scrapped, `{"tread":31}`, "/tread")
		for _, site := range []crew{york, y.at(y.c), quarry} {
			if keys := site.listed(); !slices.Equal(keys, []string{wagon, scrapped}) || !site.doc(wagon).Amended {
				t.Errorf("the conflicts are %q", keys)
			}
		}
		seen := quarry.doc(wagon)
		quarry.refused(client.ErrSealed)(quarry.Patch(quarry.ctx, wagon, json.RawMessage(`{"_seal":null}`), seen.Context))
		quarry.refused(client.ErrSealed)(quarry.DeleteDoc(quarry.ctx, wagon, seen.Context))
		quarry.refused(client.ErrMemberOnly)(quarry.DeleteSealed(quarry.ctx, wagon, seen.Context))
		quarry.refused(client.ErrMemberOnly)(quarry.Seal(quarry.ctx, wagon, nil, seen.ETag))
		quarry.refused(client.ErrMemberOnly)(quarry.Seals(quarry.ctx, wagon))
		quarry.refused(client.ErrBadRequest)(quarry.Patch(quarry.ctx, "wagon/9", seen.Doc, ""))

		text, _ := y.Token(token.Grant{Rights: []token.Right{token.Read, token.Seal}})
		signer := y.crew(y.ClientWith(y.a, client.Options{Token: text}))
		signer.refused(client.ErrSealed)(signer.Seal(signer.ctx, wagon, nil, york.doc(wagon).ETag))
		york.seal(wagon, `{}`)
		york.seal(scrapped, `{"tread":31}`)
		y.settle()
		if keys := append(y.at(y.c).listed(), quarry.listed()...); keys != nil {
			t.Errorf("once they are sealed again, the conflicts are %q", keys)
		}
	})
}

// An edge of release 3.0 takes any value for _seal, and no member may refuse its write.
func TestAMarkThatAnEdgeHasWrittenSealsNothing(t *testing.T) {
	story(t, func(y yard) {
		by := causal.Byline{Name: "crew", Edge: "siding", Label: causal.Dot{Origin: 1 << 63, Counter: 1}}
		forged := seal.Marked([]byte(`{"tread":22}`), []byte(`{"tread":22}`))
		edit := causal.Edit{Key: document.Prefix + wagon, Value: forged, Author: string(by.Encode())}
		y.Must(y.a.Node().Replica().KV().Amend(y.T.Context(), []causal.Edit{edit}, func() error { return nil }))
		y.at(y.a).add(1) // which syncs the log
		y.settle()
		for _, site := range []crew{y.at(y.c), y.atQuarry()} {
			if doc := site.doc(wagon); doc.Sealed || !doc.Exists() {
				t.Errorf("the document is %+v", doc)
			}
		}
	})
}

func TestAContextThatHasSeenASealIsRefusedWhereTheSealHasYetToArrive(t *testing.T) {
	story(t, func(y yard) {
		york, leeds := y.at(y.a), y.at(y.c)
		york.patch(wagon, `{"tread":31}`, "")
		y.settle()
		y.Partition(y.c)
		for _, seen := range []client.Context{york.seal(wagon, `{}`).Context, york.doc(wagon).Context} {
			leeds.refused(client.ErrSealed)(leeds.DeleteDoc(leeds.ctx, wagon, seen))
			leeds.refused(client.ErrSealed)(leeds.Patch(leeds.ctx, wagon, json.RawMessage(`{"tread":22}`), seen))
		}
	})
}

func TestACreatorsContextReplacesNothingThatHasYetToArrive(t *testing.T) {
	story(t, func(y yard) {
		y.Partition(y.c)
		seen := y.at(y.a).put(wagon, "31 mm", "")
		text, _ := y.Token(token.Grant{Rights: []token.Right{token.Create}})
		y.crew(y.ClientWith(y.c, client.Options{Token: text})).put(wagon, "22 mm", seen)
		y.Heal()
		y.settle()
		y.at(y.b).want(wagon, "22 mm", "31 mm")
		text, _ = y.Token(token.Grant{Rights: []token.Right{token.Create}, Edge: "quarry"})
		gauge := y.crew(y.quarry.ClientWith(client.Options{Token: text}))
		gauge.put("wagon/8", "30 mm", "")
		gauge.refused(client.ErrPreconditionFailed)(gauge.Put(gauge.ctx, wagon, nil, ""))
	})
}

func TestSealsSurviveABackupAndASalvage(t *testing.T) {
	story(t, func(y yard) {
		y.at(y.a).seal(stock, `{"n":4}`)
		y.at(y.a).patch(wagon, `{"tread":31}`, "")
		y.settle()
		backup := y.b.Backup()
		y.Partition(y.c)
		y.at(y.c).seal(wagon, `{"status":"closed"}`)
		signed := y.at(y.c).seals(wagon)[0]
		y.Sleep(time.Minute)
		folder := y.c.SetAside()
		y.Heal()
		y.Converge()
		if y.at(y.c).doc(wagon).Sealed {
			t.Fatal("the seal has left its member, so there is nothing to salvage")
		}
		y.a.Salvage(folder)
		y.settle()
		y.at(y.b).wantSeal(wagon, string(signed.Doc))
		if kept := y.at(y.b).seals(wagon)[0]; kept.Member != "c" || kept.Author != "admin" || !kept.Time.Equal(signed.Time) {
			t.Errorf("the seal was %+v, and is %+v", signed, kept)
		} else if !y.atQuarry().doc(wagon).Sealed {
			t.Error("the edge does not take the salvaged mark for one")
		}

		y.quarry.PowerCut(0)
		for _, m := range y.Members {
			m.Restore(backup)
			m.Options.AcceptStaleData = true
		}
		for _, m := range y.Members {
			m.Start()
		}
		y.Converge()
		y.at(y.c).wantSeal(stock, `{"n":4}`)
	})
}

func TestAnArchiveHasThePatchThatSealedADocument(t *testing.T) {
	story(t, func(y yard) {
		york := y.at(y.a)
		_, err := york.SetArchives(york.ctx, client.Archives{Members: []string{"b"}})
		york.must(err)
		y.Rounds(10)
		york.seal(wagon, `{"tread":31}`)
		y.Rounds(10)
		for page, err := range york.History(york.ctx, client.HistoryQuery{}) {
			if york.must(err); len(page.Edits) != 1 || page.Edits[0].Op != "patch" || len(page.Gaps) > 0 {
				t.Errorf("the history is %+v", page)
			}
		}
		past, err := york.GetDocAt(york.ctx, wagon, time.Now().Add(-time.Second))
		if york.must(err); !past.Sealed || past.Amended {
			t.Errorf("the document was %+v", past)
		}
	})
}

func TestSealsAndTheirRolesNeedLevel4(t *testing.T) {
	t.Parallel()
	edges.Run(t, sim.Config{Members: 2, Level: format.Previous}, func(w *edges.World) {
		w.Converge()
		york := yard{World: w}.at(w.Members[0])
		york.refused(client.ErrUpgradeRequired)(york.Seal(york.ctx, wagon, json.RawMessage(`{"tread":31}`), ""))
		for _, right := range []string{"create", "seal", "amend"} {
			role := client.Role{Name: "signer", Grants: []client.Grant{{Rights: []string{"read", right}}}}
			york.refused(client.ErrUpgradeRequired)(york.PutRole(york.ctx, role))
		}
		for _, m := range w.Members {
			w.Must(m.Node().Format().Raise())
		}
		york.seal(wagon, `{"tread":31}`)
	})
}
