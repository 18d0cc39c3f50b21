package repair_test

import (
	"slices"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/system/declared"
)

func TestADamagedRoleThatHasChangedIsRefusedUntilItIsRepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, writer := NewDepot(t, 1, Restful), NewDepot(t, 2, Restful)
		declare := func(value string) {
			_, err := writer.Declarations().Change(t.Context(), declared.Change{Kind: declared.Roles, Name: "r", Value: []byte(value)})
			Must(t, err)
		}
		declare(`{"v":"spoilt"}`)
		d.Transfer(writer)
		_, err := d.Declarations().Current(t.Context())
		Must(t, err)
		rot(d, "spoilt")
		declare(`{"v":"narrower"}`)
		d.Replay(writer)
		_, err = d.Declarations().Current(t.Context())
		WantError(t, "the roles", err, engine.ErrDamaged)

		d.Repair(writer)
		now, err := d.Declarations().Current(t.Context())
		if Must(t, err); string(now.All(declared.Roles)[0].Latest()) != `{"v":"narrower"}` {
			t.Errorf("after the repair the role is %s", now.All(declared.Roles)[0].Values)
		}
	})
}

func TestARestartOnDamagedDeclarationsKeepsTheSchemasInForce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, writer := NewDepot(t, 1, Restful), NewDepot(t, 2, Restful)
		for _, c := range []declared.Change{
			{Kind: declared.Schemas, Name: "deleted", Value: []byte(`{}`)},
			{Kind: declared.Schemas, Name: "parts", Value: []byte(`{}`)},
			{Kind: declared.Schemas, Name: "deleted"},
			{Kind: declared.Roles, Name: "r", Value: []byte(`{"v":"spoilt"}`)},
		} {
			_, err := writer.Declarations().Change(t.Context(), c)
			Must(t, err)
			d.Transfer(writer)
			_, err = d.Declarations().Current(t.Context())
			Must(t, err)
		}
		rot(d, "spoilt")
		now, err := d.Crash().Declarations().Current(t.Context())
		WantError(t, "the declarations", err, engine.ErrDamaged)
		if schemas := now.All(declared.Schemas); len(schemas) != 1 || schemas[0].Name != "parts" {
			t.Errorf("the schemas in force are %+v", schemas)
		}
	})
}

func TestASchemaThatNoCallHasUsedIsCopiedBeforeItIsFlushed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, writer := NewDepot(t, 1, Restful), NewDepot(t, 2, Restful)
		synctest.Wait()
		_, err := writer.Declarations().Change(t.Context(), declared.Change{Kind: declared.Schemas, Name: "parts", Value: []byte(`{"v":"spoilt"}`)})
		Must(t, err)
		d.Replay(writer)
		rot(d, "spoilt")
		d = d.Crash()
		now, err := d.Declarations().Current(t.Context())
		if WantError(t, "the declarations", err, engine.ErrDamaged); len(now.All(declared.Schemas)) != 1 {
			t.Errorf("the schemas in force are %+v", now.All(declared.Schemas))
		}

		Must(t, disk.WriteFile(d.Files, d.Path("schemas.json"), []byte("spoilt too")))
		if now, _ = d.Crash().Declarations().Current(t.Context()); now != declared.Unknown {
			t.Error("a damaged copy was taken for one of no schemas")
		}
	})
}

func TestAScanOfSeveralPrefixesMeetsOnlyTheDamageWithinThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, writer := NewDepot(t, 1, Restful), NewDepot(t, 2, Restful)
		writer.Put("m/1", "spoilt", causal.Context{})
		d.Transfer(writer)
		d.Put("a/1", "v", causal.Context{})
		d.Put("z/1", "v", causal.Context{})
		rot(d, "spoilt")
		for _, reverse := range []bool{false, true} {
			got, _ := d.ScanAll(kv.Query{Within: keyset.Of("a/", "z/"), Limit: 10, Reverse: reverse})
			if slices.Sort(got); !slices.Equal(got, []string{"a/1", "z/1"}) {
				t.Errorf("around the damage it gave %q", got)
			}
			q := kv.Query{Within: keyset.Of("a/", "m/", "z/"), Limit: 10, Reverse: reverse}
			page, _, err := d.Scan(t.Context(), q)
			if Must(t, err); len(page.Items) != 1 || page.Next != page.Items[0].Key {
				t.Fatalf("the page before the damage is %+v", page)
			}
			q.After = page.Next
			_, _, err = d.Scan(t.Context(), q)
			WantError(t, "the next page", err, engine.ErrDamaged)
		}
	})
}
