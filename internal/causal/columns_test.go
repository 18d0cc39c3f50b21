package causal_test

import (
	"reflect"
	"testing"

	"depotledger.example/depot/internal/causal"
)

func TestOneValueIsSentAsItsDeltaWouldBe(t *testing.T) {
	var short, long causal.ColumnWriter
	for i, want := range []causal.Version{
		{Dot: someDots[0], Time: 5000, Author: []byte("crew"), Value: []byte("pad replaced")},
		{Dot: someDots[1], Time: 1000, Value: []byte{}},
	} {
		key, record := wagon+string(rune('a'+i)), causal.Record{Versions: []causal.Version{want}}
		var v causal.Version
		if !v.ParseOneValue(record.Change().Append(nil)) {
			t.Fatalf("%+v is not one value", want)
		}
		short.AddOneValue(key, &v)
		long.Add(causal.NewDelta(key, record, causal.Cover{}))
	}
	if !reflect.DeepEqual(short, long) {
		t.Errorf("the columns are %v, want %v", short.Columns, long.Columns)
	}
}
