package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"depotledger.example/depot/client"
)

func edited(stored string, change func(*client.Draft) error) (string, error) {
	return sends(`{"context":"seen","doc":`+stored+`}`, func(depot *client.Client) error {
		_, err := depot.Edit(context.Background(), "k", change)
		return err
	})
}

func TestEditSendsEachChangeOrRefusesIt(t *testing.T) {
	const stored = `{"axles":[{"n":1},{"n":2,"id":9007199254740993}],"brakes":{"pads":"worn","by":"jo"},"visits":4},
		"conflicts":[{"path":"/status"},{"path":"/doors/left"}]`
	const second = `{"n":2,"id":9007199254740993}`
	type draft = *client.Draft
	for i, c := range []struct {
		change func(draft) error
		sends  string
		err    error
	}{
		{func(d draft) error { return d.Set("/brakes/pads", "worn") }, ``, nil},
		{func(d draft) error { return d.Set("/brakes/pads", "<new>") }, `{"brakes":{"pads":"<new>"}}`, nil},
		{func(d draft) error { return d.Set("/brakes", brakes{"new"}) }, `{"brakes":{"by":null,"pads":"new"}}`, nil},
		{func(d draft) error { return d.Set(client.Path("set", "a/b"), true) }, `{"set":{"a/b":true}}`, nil},
		{func(d draft) error { return d.Set("/km", client.Max(7)) }, `{"km":{"$max":7}}`, nil},
		{func(d draft) error { return d.Set("/log/-", "in") }, `{"log":["in"]}`, nil},
		{func(d draft) error { return d.Remove("/brakes") }, `{"brakes":null}`, nil},
		{func(d draft) error { return errors.Join(d.Remove("/no/such"), d.Remove("/axles/2")) }, ``, nil},
		{func(d draft) error { return d.Remove("/axles/0") }, `{"axles":[` + second + `]}`, nil},
		{func(d draft) error { return d.Insert("/axles/1", 7) }, `{"axles":[{"n":1},7,` + second + `]}`, nil},
		{func(d draft) error { return d.Add("/axles/0/n", 2) }, `{"axles":[{"n":3},` + second + `]}`, nil},
		{func(d draft) error { return errors.Join(d.Add("/visits", 2), d.Add("/visits", 3)) }, `{"visits":{"$inc":5}}`, nil},
		{func(d draft) error { return errors.Join(d.Set("/visits", 0), d.Add("/visits", 3)) }, `{"visits":3}`, nil},
		{func(d draft) error { return d.Add("/stock/pads", -1) }, `{"stock":{"pads":{"$inc":-1}}}`, nil},

		{func(d draft) error { return d.Set("/status", "fit") }, ``, client.ErrUnseenConflict},
		{func(d draft) error { return d.Remove("/doors") }, ``, client.ErrUnseenConflict},
		{func(d draft) error { return d.Set("brakes", 1) }, ``, client.ErrBadRequest},
		{func(d draft) error { return d.Set("/a~b", 1) }, ``, client.ErrBadRequest},
		{func(d draft) error { return d.Set("/pad-\xe4", 1) }, ``, client.ErrBadRequest},
		{func(d draft) error { return d.Set("", 1) }, ``, client.ErrUnseenConflict},
		{func(d draft) error { return d.Set("/axles/2", 1) }, ``, client.ErrBadRequest},
		{func(d draft) error { return d.Set("/axles/01/n", 1) }, ``, client.ErrBadRequest},
		{func(d draft) error { return d.Set("/visits/york", 1) }, ``, client.ErrBadRequest},
		{func(d draft) error { return d.Add("/brakes/pads", 1) }, ``, client.ErrBadRequest},
		{func(d draft) error { return d.Set("/axles/0/n", client.Inc(1)) }, ``, client.ErrBadRequest},
	} {
		if sent, err := edited(stored, c.change); sent != c.sends || !errors.Is(err, c.err) {
			t.Errorf("case %d sent %s, and returned %v; want %s and %v", i, sent, err, c.sends, c.err)
		}
	}
}

func TestEditMovesAValueWithAllItsFieldsAndDigits(t *testing.T) {
	sent, err := edited(`{"front":{"id":9007199254740993,"km":5}}`, func(d *client.Draft) error {
		var part json.RawMessage
		added := d.Add("/front/km", 2)
		_, err := d.Get("/front", &part)
		return errors.Join(added, err, d.Set("/scrap/-", part), d.Remove("/front"))
	})
	if sent != `{"front":null,"scrap":[{"id":9007199254740993,"km":7}]}` || err != nil {
		t.Errorf("it sent %s, and returned %v", sent, err)
	}
}

func TestEditBeginsAMissingDocument(t *testing.T) {
	sent, err := edited(`null`, func(d *client.Draft) error { return d.Set("/status", "new") })
	if sent != `{"status":"new"}` || err != nil {
		t.Errorf("it sent %s, and returned %v", sent, err)
	}
}

func TestEditSendsThePatchThatMakesItsDraft(t *testing.T) {
	const stored = `{"a":{"a":1,"b":[{"a":2},[3,null]]},"b":[4,{"b":{"a":5}}],"0":"x"}`
	names := []string{"a", "b", "0", "1", "-"}
	values := []any{6, "y", nil, []int{}, []int{7}, map[string]int{"a": 8}}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var want any
		sent, err := edited(stored, func(d *client.Draft) error {
			for range 6 {
				path := ""
				for range 1 + random.IntN(3) {
					path += "/" + names[random.IntN(len(names))]
				}
				var before, after json.RawMessage
				d.Get("", &before)
				step := []func(string, any) error{d.Set, d.Insert, func(p string, _ any) error { return d.Remove(p) }}
				err := step[random.IntN(len(step))](path, values[random.IntN(len(values))])
				if d.Get("", &after); err != nil && string(before) != string(after) {
					return fmt.Errorf("a refused step at %s changed %s to %s", path, before, after)
				}
			}
			_, err := d.Get("", &want)
			return err
		})
		var doc any
		var patch any = map[string]any{}
		json.Unmarshal([]byte(stored), &doc)
		json.Unmarshal([]byte(sent), &patch)
		if got := merged(doc, patch); err != nil || !reflect.DeepEqual(got, merged(nil, want)) {
			t.Errorf("seed %d sent %s, and returned %v; want %v", seed, sent, err, want)
		}
	}
}
