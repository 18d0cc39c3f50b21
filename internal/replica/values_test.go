package replica

import (
	"crypto/rand"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/dict"
	"depotledger.example/depot/internal/storage/envelope"
)

// faulty returns a peer's batch, whose value claims to be that long under zstd.
func faulty(key string, length int) []byte {
	const tagZstd = 0xfe
	value := append(codec.AppendUint([]byte{tagZstd}, length), "no frame"...)
	return causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(2, 1), Counter: 1}, Edits: []causal.Edit{{Key: key, Value: value}}}.Append(nil)
}

func TestAnEditThatDeclaresTooLongAValueIsNeverLogged(t *testing.T) {
	d := newDepot(t, 1)
	_, err := d.Deliver(t.Context(), [][]byte{faulty(wagon, envelope.BytesMax+1)})
	if wantError(t, "a delivery", err, codec.ErrMalformed); d.Log().Head() > 0 {
		t.Error("it is in the log")
	}
}

// A digest hashes what a Stored scan returns.
func TestAStoredScanHasEveryValueAsItsOriginEncodedIt(t *testing.T) {
	york, leeds := newDepot(t, 1, roomy), newDepot(t, 2, roomy)
	var want []string
	for i := range 1000 { // the last key is wide, and has more than an item holds
		value := strings.Repeat("pad ", i%60) + rand.Text()
		if i >= 700 {
			for range 80 {
				value += rand.Text()
			}
		}
		york.put(numbered(min(i/2, 350)), value, causal.Context{})
		want = append(want, value)
	}
	leeds.replay(york)
	stored := func(d *depot) (envelopes [][]byte) {
		page, _, err := d.Scan(d.ctx, Query{Limit: 1000, Stored: true})
		must(t, err)
		defer page.Close()
		for _, item := range page.Items {
			for v, err := range item.All() {
				must(t, err)
				envelopes = append(envelopes, v.Value)
			}
		}
		return envelopes
	}
	var got []string
	for _, e := range stored(leeds) {
		value, err := leeds.values.Decode(e)
		must(t, err)
		got = append(got, string(value))
	}
	if !slices.Equal(got, want) || !reflect.DeepEqual(stored(york), stored(leeds)) || len(stored(york)[59]) >= len(want[59]) {
		t.Error("the envelopes are not those that were written")
	}
}

func TestAStoredScanFailsWithoutTheDictionaryThatAReadWouldNeed(t *testing.T) {
	const tagCoded = 0xfd
	d := newDepot(t, 1)
	edit := causal.Edit{Key: wagon, Value: []byte{tagCoded, 1, 2, 3, 4, 100, 0}}
	d.deliver(causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(2, 1), Counter: 1}, Edits: []causal.Edit{edit}}.Append(nil))
	_, _, err := d.Scan(d.ctx, Query{Stored: true})
	wantError(t, "the scan", err, envelope.ErrUndecodable)
}

// No loss is accepted here, which would declare it again by itself.
func TestADictionaryGoesFromMemoryToAFileAndFromThereToTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sample := [][]byte{[]byte("the left brake pad is worn"), []byte("the right brake pad is worn")}
		dictionary, err := envelope.ParseDictionary(append(codec.AppendFixed(nil, 1), dict.Train(sample, func() {})...))
		must(t, err)
		d := newDepot(t, 1)
		d.dictionaries.parsed.Store(dictionary.ID, dictionary)
		time.Sleep(recheckEvery + 2*d.opts.Round)
		if synctest.Wait(); d.dictionaries.file(dictionary.ID) == nil {
			t.Fatal("it has no file")
		}

		d = d.crash()
		must(t, d.Dictionaries().Restore(d.ctx))
		declared, err := d.dictionaries.declared(d.ctx)
		if must(t, err); declared[dictionary.ID].Value == nil {
			t.Error("it has not been declared again")
		}
	})
}

func TestAValueThatCannotBeDecodedCostsOnlyItsKeyUntilItIsDeleted(t *testing.T) {
	for _, space := range []string{"", document.Prefix} {
		d, ctx := newDepot(t, 1), t.Context()
		watcher, _, err := d.Watch(ctx, space, Session{})
		must(t, err)
		d.deliver(faulty(space+"b", 100))
		d.write(Op{Key: space + "a", Value: []byte(`{"n":1}`)}, Op{Key: space + "c", Value: []byte(`{"n":1}`)})

		var changes []Change
		for len(changes) < 3 {
			more, err := watcher.Next(ctx)
			must(t, err)
			changes = append(changes, more...)
		}
		if !changes[0].Reset || changes[2].Item.Key != space+"c" {
			t.Errorf("a watch gave %+v", changes)
		}
		first, _, err := d.Scan(ctx, Query{Prefix: space, Limit: 10})
		must(t, err)
		_, _, err = d.Scan(ctx, Query{Prefix: space, After: first.Next, Limit: 10})
		met, _ := errors.AsType[Undecodable](err)
		rest, _, err := d.Scan(ctx, Query{Prefix: space, After: met.Key, Limit: 10})
		if must(t, err); len(first.Items) != 1 || met.Key != space+"b" || len(rest.Items) != 1 {
			t.Fatalf("a scan gave %+v, then %+v, then %+v", first, met, rest)
		}
		_, _, err = d.Get(ctx, met.Key)
		wantError(t, "a read", err, envelope.ErrUndecodable)
		if d.write(Op{Key: met.Key, Delete: true, Context: met.Context}); d.get(met.Key).Exists() {
			t.Error("it has not been deleted")
		}
	}
}

func TestAPatchThatCannotBeParsedCostsOnlyItsDocumentUntilItIsDeleted(t *testing.T) {
	d, ctx := newDepot(t, 1), t.Context()
	d.patch(`{"sound":1}`, causal.Context{})
	d.deliver(causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(2, 1), Counter: 1}, Edits: []causal.Edit{{Key: worldDocument, Value: []byte(`{"cut short`)}}}.Append(nil))
	page, _, err := d.Feed().Read(ctx, FeedQuery{Limit: 10})
	if must(t, err); !page.Edits[1].Unreadable {
		t.Errorf("the feed gives %+v", page.Edits[1])
	}
	_, _, err = d.Get(ctx, worldDocument)
	met, named := errors.AsType[Undecodable](err)
	if !named {
		t.Fatalf("a read gives %v", err)
	}
	d.write(Op{Key: met.Key, Delete: true, Context: met.Context})
	if got := d.get(worldDocument).Document.JSON; string(got) != `{"sound":1}` {
		t.Errorf("the document is %s", got)
	}
}
