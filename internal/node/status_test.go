package node_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/view/index"
)

// The metrics and the probes are made from the status and from Ready. No time passes, so nothing else reads.
func TestAStatusReadsNoMoreFromALargerStore(t *testing.T) {
	reads := func(documents int) (total int64) {
		sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
			a := c.Member("a")
			c.Must(a.Node().DeclareIndex(c.T.Context(), replica.Session{}, index.Declaration{Name: "n", Fields: []string{"/n"}}))
			for first := 0; first < documents; first += 1000 {
				ops := make([]replica.Op, 1000)
				for i := range ops {
					ops[i] = replica.Op{Key: fmt.Sprintf("%s%06d", document.Prefix, first+i), Value: []byte(`{"n":1}`)}
				}
				a.Write(ops...)
			}
			c.Rounds(60)
			synctest.Wait()
			var count atomic.Int64
			defer a.Disk.FailReads(func(path string, _ int64) (fails bool) {
				if strings.HasSuffix(path, ".sst") {
					count.Add(1)
				}
				return false
			})()
			for range 20 {
				a.Status()
				a.Node().Ready()
				synctest.Wait()
			}
			total = count.Load()
		})
		return total
	}
	small, large := reads(8000), reads(32_000)
	if small == 0 || large > small+small/2 {
		t.Errorf("twenty statuses made %d reads of a small store, and %d of a large one", small, large)
	}
}
