package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"depotledger.example/depot/internal/lab/load"
)

// addCounter checks the counter that a storm of documents has incremented, and gives
// its context's size. The replicas are known to be equal.
func (r *rig) addCounter(ctx context.Context, o outcome) error {
	var counted, inDoubt, writers int64
	for _, result := range o.Results {
		counted, inDoubt, writers = counted+result.Counted, inDoubt+result.CountedInDoubt, writers+min(result.Counted, 1)
	}
	began := time.Now()
	doc, err := r.clients[len(r.clients)-1].GetDoc(ctx, load.CounterKey)
	if err != nil {
		return err
	}
	var fields struct{ Count int64 }
	if err := json.Unmarshal(doc.Doc, &fields); err != nil {
		return err
	}
	if fields.Count < counted || fields.Count > counted+inDoubt {
		return fmt.Errorf("the run with seed %d was wrong: %d increments, and %d in doubt, left %.200s", r.Seed, counted, inDoubt, doc.Doc)
	}
	o.Add("counter_read", float64(time.Since(began))/float64(time.Millisecond), "ms")
	o.Add("counter_increments", float64(counted), "")
	o.Add("counter_writers", float64(writers), "")
	o.Add("counter_context", float64(len(doc.Context)), "bytes")
	return nil
}
