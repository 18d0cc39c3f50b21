package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/load"
)

// foldedContextMax is room for a few entries, where a counter that is not folded has one for each writer.
const foldedContextMax = 256

// addCounter checks the counter that a storm of documents has incremented, and gives
// its context's size then and once it is folded. The replicas are known to be equal.
func (r *rig) addCounter(ctx context.Context, o outcome) error {
	var counted, inDoubt, writers int64
	for _, result := range o.Results {
		counted, inDoubt, writers = counted+result.Counted, inDoubt+result.CountedInDoubt, writers+min(result.Counted, 1)
	}
	reader := r.clients[len(r.clients)-1]
	read := func() (doc client.Document, err error) {
		var fields struct{ Count int64 }
		if doc, err = reader.GetDoc(ctx, load.CounterKey); err == nil {
			err = json.Unmarshal(doc.Doc, &fields)
		}
		if err == nil && (fields.Count < counted || fields.Count > counted+inDoubt) {
			err = fmt.Errorf("the run with seed %d was wrong: %d increments, and %d in doubt, left %.200s", r.Seed, counted, inDoubt, doc.Doc)
		}
		return doc, err
	}
	began := time.Now()
	doc, err := read()
	if err != nil {
		return err
	}
	o.Add("counter_read", float64(time.Since(began))/float64(time.Millisecond), "ms")
	o.Add("counter_increments", float64(counted), "")
	o.Add("counter_writers", float64(writers), "")
	o.Add("counter_context", float64(len(doc.Context)), "bytes")

	r.say("waiting for the counter to be folded")
	for len(doc.Context) > foldedContextMax && time.Since(began) < r.Patience {
		time.Sleep(r.Round)
		if doc, err = read(); err != nil {
			return err
		}
	}
	o.Add("counter_context_folded", float64(len(doc.Context)), "bytes").Targets(foldedContextMax, 0)
	o.Add("counter_folded_after", time.Since(began).Seconds(), "s")
	return nil
}
