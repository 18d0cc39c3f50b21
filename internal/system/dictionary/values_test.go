package dictionary_test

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
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/dict"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/system/dictionary"
	"depotledger.example/depot/internal/view/feed"
	"depotledger.example/depot/internal/view/watch"
)

// faulty returns a peer's batch, whose value claims to be that long under zstd.
func faulty(key string, length int) []byte {
	const tagZstd = 0xfe
	value := append(codec.AppendUint([]byte{tagZstd}, length), "no frame"...)
	return causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(2, 1), Counter: 1}, Edits: []causal.Edit{{Key: key, Value: value}}}.Append(nil)
}

func TestAnEditThatDeclaresTooLongAValueIsNeverLogged(t *testing.T) {
	d := NewDepot(t, 1)
	_, err := d.Deliver(t.Context(), [][]byte{faulty(Wagon, envelope.BytesMax+1)})
	if WantError(t, "a delivery", err, codec.ErrMalformed); d.Log().Head() > 0 {
		t.Error("it is in the log")
	}
}

// A digest hashes what a Stored scan returns.
func TestAStoredScanHasEveryValueAsItsOriginEncodedItUntilLevel4(t *testing.T) {
	level3 := func(o *replica.Options) { o.Format = format.At(format.Previous) }
	york, leeds := NewDepot(t, 1, Roomy, level3), NewDepot(t, 2, Roomy, level3)
	var want []string
	for i := range 1000 { // the last key is wide, and has more than an item holds
		value := strings.Repeat("pad ", i%60) + rand.Text()
		if i >= 700 {
			for range 80 {
				value += rand.Text()
			}
		}
		york.Put(Numbered(min(i/2, 350)), value, causal.Context{})
		want = append(want, value)
	}
	leeds.Replay(york)
	stored := func(d *Depot) (envelopes [][]byte) {
		page, _, err := d.Scan(d.Context(), kv.Query{Limit: 1000, Stored: true})
		Must(t, err)
		defer page.Close()
		for _, item := range page.Items {
			for v, err := range item.All() {
				Must(t, err)
				envelopes = append(envelopes, v.Value)
			}
		}
		return envelopes
	}
	var got []string
	for _, e := range stored(leeds) {
		value, err := leeds.Dictionaries().Values().Decode(e)
		Must(t, err)
		got = append(got, string(value))
	}
	if !slices.Equal(got, want) || !reflect.DeepEqual(stored(york), stored(leeds)) || len(stored(york)[59]) >= len(want[59]) {
		t.Error("the envelopes are not those that were written")
	}
	Must(t, leeds.Format().Raise())
	if !slices.EqualFunc(stored(leeds), want, func(got []byte, want string) bool { return string(got) == want }) {
		t.Error("at level 4 the values are not decoded")
	}
}

func TestAStoredScanFailsWithoutTheDictionaryThatAReadWouldNeed(t *testing.T) {
	const tagCoded = 0xfd
	d := NewDepot(t, 1)
	edit := causal.Edit{Key: Wagon, Value: []byte{tagCoded, 1, 2, 3, 4, 100, 0}}
	d.MustDeliver(causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(2, 1), Counter: 1}, Edits: []causal.Edit{edit}}.Append(nil))
	_, _, err := d.Scan(d.Context(), kv.Query{Stored: true})
	WantError(t, "the scan", err, envelope.ErrUndecodable)
}

// No loss is accepted here, which would declare it again by itself.
func TestADictionaryGoesFromMemoryToAFileAndFromThereToTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sample := [][]byte{[]byte("the left brake pad is worn"), []byte("the right brake pad is worn")}
		trained, err := envelope.ParseDictionary(append(codec.AppendFixed(nil, 1), dict.Train(sample, func() {})...))
		Must(t, err)
		d := NewDepot(t, 1)
		d.Dictionaries().Remember(trained)
		time.Sleep(dictionary.RecheckEvery + 2*d.Opts.Round)
		if synctest.Wait(); d.Dictionaries().File(trained.ID) == nil {
			t.Fatal("it has no file")
		}

		d = d.Crash()
		Must(t, d.Dictionaries().Restore(d.Context()))
		declared, err := d.Dictionaries().Declared(d.Context())
		if Must(t, err); declared[trained.ID].Value == nil {
			t.Error("it has not been declared again")
		}
	})
}

func TestAValueThatCannotBeDecodedCostsOnlyItsKeyUntilItIsDeleted(t *testing.T) {
	for _, space := range []string{"", document.Prefix} {
		d, ctx := NewDepot(t, 1), t.Context()
		watcher, _, err := d.Watch(ctx, space, engine.Session{})
		Must(t, err)
		d.MustDeliver(faulty(space+"b", 100))
		d.MustWrite(kv.Op{Key: space + "a", Value: []byte(`{"n":1}`)}, kv.Op{Key: space + "c", Value: []byte(`{"n":1}`)})

		var changes []watch.Change
		for len(changes) < 3 {
			more, err := watcher.Next(ctx)
			Must(t, err)
			changes = append(changes, more...)
		}
		if !changes[0].Reset || changes[2].Item.Key != space+"c" {
			t.Errorf("a watch gave %+v", changes)
		}
		first, _, err := d.Scan(ctx, kv.Query{Prefix: space, Limit: 10})
		Must(t, err)
		_, _, err = d.Scan(ctx, kv.Query{Prefix: space, After: first.Next, Limit: 10})
		met, _ := errors.AsType[dictionary.Undecodable](err)
		rest, _, err := d.Scan(ctx, kv.Query{Prefix: space, After: met.Key, Limit: 10})
		if Must(t, err); len(first.Items) != 1 || met.Key != space+"b" || len(rest.Items) != 1 {
			t.Fatalf("a scan gave %+v, then %+v, then %+v", first, met, rest)
		}
		_, _, err = d.Get(ctx, met.Key)
		WantError(t, "a read", err, envelope.ErrUndecodable)
		if d.MustWrite(kv.Op{Key: met.Key, Delete: true, Context: met.Context}); d.MustGet(met.Key).Exists() {
			t.Error("it has not been deleted")
		}
	}
}

func TestAPatchThatCannotBeParsedCostsOnlyItsDocumentUntilItIsDeleted(t *testing.T) {
	d, ctx := NewDepot(t, 1), t.Context()
	d.Patch(`{"sound":1}`, causal.Context{})
	d.MustDeliver(causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(2, 1), Counter: 1}, Edits: []causal.Edit{{Key: WorldDocument, Value: []byte(`{"cut short`)}}}.Append(nil))
	page, _, err := d.Feed().Read(ctx, feed.Query{Limit: 10})
	if Must(t, err); !page.Edits[1].Unreadable {
		t.Errorf("the feed gives %+v", page.Edits[1])
	}
	_, _, err = d.Get(ctx, WorldDocument)
	met, named := errors.AsType[dictionary.Undecodable](err)
	if !named {
		t.Fatalf("a read gives %v", err)
	}
	d.MustWrite(kv.Op{Key: met.Key, Delete: true, Context: met.Context})
	if got := d.MustGet(WorldDocument).Document.JSON; string(got) != `{"sound":1}` {
		t.Errorf("the document is %s", got)
	}
}
