package roster

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
)

func TestTheSameRecordsMakeTheSameRosterInAnyOrder(t *testing.T) {
	founders := []Member{{ID: 1, Name: "a"}, {ID: 9, Name: "b"}}
	replacement := Member{ID: 5, Name: "b"}
	values, keys := [][]byte{[]byte("a later version's record")}, map[string]bool{}
	for _, f := range []Fact{{Leaving: 9}, {Drained: 9, Edits: causal.Clock{7: 3}.Append(nil)}, {Removed: 9}, {Admitted: &replacement}, {Revoked: "9"}} {
		key, value := f.Record()
		if !Reserved(key) || keys[key] {
			t.Fatalf("%+v has the key %q", f, key)
		}
		values, keys[key] = append(values, value), true
	}
	rapid.Check(t, func(t *rapid.T) {
		r := New(founders, rapid.Permutation(values).Draw(t, "values"))
		named, _ := r.Named("b")
		edits, _ := r.Drained(9)
		if !slices.Equal(r.Members(), []Member{founders[0], replacement}) || named != replacement || r.Name(9) != "b" {
			t.Fatalf("the members are %v, and b is %v", r.Members(), named)
		}
		if !r.Leaving(9) || !r.Removed(9) || edits.Total() != 3 || !r.Revoked("9") || r.Leaving(1) {
			t.Fatal("a fact was missed")
		}
	})
}

func TestConcurrentMovesEndAlikeInAnyOrderAndALaterOneWins(t *testing.T) {
	founders := []Member{{ID: 1, Name: "york", Address: "old:1"}}
	fact := func(m Move) []byte { _, value := Fact{Moved: &m}.Record(); return value }
	before := New(founders, nil)
	one, other := fact(before.NextMove(1, "one:1")), fact(before.NextMove(1, "other:1"))
	both := New(founders, [][]byte{one, other})
	if got := New(founders, [][]byte{other, one}).Members()[0]; got != both.Members()[0] || got.Address == "old:1" {
		t.Errorf("one order gives %v, and the other %v", got, both.Members()[0])
	}
	if got := New(founders, [][]byte{fact(both.NextMove(1, "last:1")), one, other}).Members()[0]; got.Address != "last:1" {
		t.Errorf("after a later move, york is at %s", got.Address)
	}
}
