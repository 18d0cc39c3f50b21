package stories

import (
	"fmt"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/sim"
)

// countAndDelete adds about 2 MB to the header of the stock's record.
func countAndDelete(m *sim.Member, round int) {
	var fields []string
	for i := range 1000 {
		fields = append(fields, fmt.Sprintf(`"%s-%d-%d%s":{"$inc":1}`, m, round, i, strings.Repeat("p", 945)))
	}
	m.Patch(padStock, "{"+strings.Join(fields, ",")+"}", causal.Context{})
	m.Delete(document.Prefix+padStock, m.Doc(padStock).Context)
}

func TestARecordWhoseHeaderIsLargerThanAnyBatchIsCopiedAndRepaired(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Memory: 256 << 20}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		wantHeader := func() {
			record, err := b.Node().Replica().Store().Get(document.Prefix + padStock)
			check(c, err == nil && len(record.Sums) == 18_000 && len(record.Change().Append(nil)) > wire.FrameBytesMax, "it has %d sums: %v", len(record.Sums), err)
		}
		c.Partition(a)
		for round := range 9 {
			countAndDelete(a, round)
			countAndDelete(b, round)
		}
		c.Heal()
		settle(c)

		b.PowerCut()
		b.Wipe()
		b.Start()
		c.Await("its refill", sim.ConvergeRounds, b.Node().Ready)
		wantHeader()

		rotAt(b, 50)
		scrub(c, b)
		c.Await("its repair", sim.ConvergeRounds, func() bool { return b.Status().Damage.RepairedParts > 0 && sound(b) })
		wantHeader()
	})
}
