package keepers

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/system/declared"
)

func TestFilesAreSpreadEvenlyAndANewKeeperMovesOnlyItsShare(t *testing.T) {
	after := Rule{Copies: 2}
	for id := range causal.MemberID(5) {
		after.Members = append(after.Members, roster.Member{ID: id + 1, Name: fmt.Sprint("depot-", id)})
	}
	before := Rule{Copies: 2, Members: after.Members[:4]}
	const files = 5000
	held := map[causal.MemberID]int{}
	for n := range files {
		id := fileref.ID{byte(n), byte(n >> 8)}
		for _, keeper := range after.Keepers(id) {
			if held[keeper]++; keeper != 5 && !slices.Contains(before.Keepers(id), keeper) {
				t.Fatalf("a file moves from %v to %v", before.Keepers(id), after.Keepers(id))
			}
		}
	}
	for _, m := range after.Members {
		if even := files * 2 / 5; held[m.ID] < even*9/10 || held[m.ID] > even*11/10 {
			t.Errorf("the members hold %v", held)
		}
	}
}

func TestConcurrentDeclarationsKeepTheLongestWaitAndForgetNoHolder(t *testing.T) {
	var e declared.Entry
	for _, d := range []Declaration{
		{Members: []string{"a", "b"}, KeepDeleted: "90d", Former: []string{"z"}},
		{Members: []string{"b", "c"}, KeepDeleted: "1h"},
	} {
		value, _ := json.Marshal(d)
		e.Values = append(e.Values, value)
	}
	if got := fmt.Sprint(Settle(e)); got != "{ [b c] 0 90d [a z]}" {
		t.Errorf("they settle as %s", got)
	}
	next := Declaration{Members: []string{"a"}, Former: []string{"forged"}}
	if next.Succeed(e); !slices.Equal(next.Former, []string{"b", "c", "z"}) {
		t.Errorf("the former keepers are %v", next.Former)
	}
}
