package workload

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"time"

	"depotledger.example/depot/internal/lab/recorder/rig"
)

// fillerPrefix begins the keys of Fill, which are not recorded.
const fillerPrefix = "b/filler/"

// Fill writes some number of random values of one size at a member, to widen the gap of another that is cut off.
func (l *Load) Fill(at *rig.Member, values, size int) {
	const batchOps, batchBytes = 1000, 512 << 10
	for values > 0 {
		var ops []map[string]string
		for batch := l.fillers.Add(1); values > 0 && len(ops) < batchOps && len(ops)*size < batchBytes; values-- {
			value := make([]byte, 0, size)
			for len(value) < size {
				value = append(value, rand.Text()...)
			}
			key := fmt.Sprintf("%s%d/%d", fillerPrefix, batch, len(ops))
			ops = append(ops, map[string]string{"op": "put", "key": key, "value": string(value[:size])})
		}
		body, err := json.Marshal(map[string]any{"ops": ops})
		rig.Must(err)
		rig.Within(10*time.Second, func() bool { return l.c.Call(at.Process.Load(), "POST", "/v1/batch", body, nil).Status == 200 })
	}
}
