package causal_test

import (
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
)

func TestTheLongestBylineSurvivesABatchAndARecord(t *testing.T) {
	name := strings.Repeat("n", causal.NameBytesMax)
	by := causal.Byline{Name: name, Edge: name, Label: causal.Dot{Origin: 1 << 63, Counter: 1 << 62}}
	sent := causal.Batch{First: causal.Dot{Origin: 5, Counter: 1}, Author: by.Encode(), Edits: []causal.Edit{{Key: "k"}}}
	b, err := causal.ParseBatch(sent.Append(nil))
	if err != nil {
		t.Fatal(err)
	}
	c, err := new(causal.Parser).Change(b.Change(0).Append(nil))
	if err != nil || causal.ParseByline(c.Adds[0].Author) != by || c.Adds[0].Name() != by.Label {
		t.Errorf("the stored version is %+v: %v", c.Adds, err)
	}
}

func TestAStreamsSumThatIsMadeAgainMergesInAnyOrderAndSendsNoRecord(t *testing.T) {
	by := causal.Byline{Edge: "quarry", Label: causal.Dot{Origin: 9, Counter: 2}}
	first := causal.Counts{{Path: "/n", Dot: by.Label, Time: 1, Author: string(by.Encode())}}
	again := causal.Counts{{Path: "/n", Dot: by.Label, Time: 2, Author: string(by.Encode())}}
	if !slices.Equal(first.Join(again), again) || !slices.Equal(again.Join(first), again) {
		t.Errorf("one order gives %v, and the other %v", first.Join(again), again.Join(first))
	}
	if h := (causal.Header{Sums: first}); h.HasSumBeyond(causal.Clock{}.Covers) {
		t.Error("every state delta would send the record")
	}
}
