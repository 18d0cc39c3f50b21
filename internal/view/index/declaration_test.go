package index_test

import "testing"

func TestDeclaringAnIndexAgainSurvivesAConcurrentDelete(t *testing.T) {
	withDepot(t, func(t *testing.T, york *depot) {
		leeds := newDepot(t, 2)
		york.declare("by-n", "/n")
		leeds.Replay(york.Depot)
		must(t, leeds.indexes.Drop(t.Context(), "by-n"))
		york.declare("by-n", "/n")
		york.Replay(leeds.Depot)
		leeds.Replay(york.Depot)
		if len(york.built()) != 1 || len(leeds.built()) != 1 {
			t.Errorf("York has %+v, and Leeds has %+v", york.built(), leeds.built())
		}
	})
}
