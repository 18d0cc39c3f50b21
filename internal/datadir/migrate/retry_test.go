package migrate_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"depotledger.example/depot/internal/lab/cluster"
)

func TestAMigratedKeyAnswersNoOtherRequestThatHasAnOldContext(t *testing.T) {
	for _, commit := range []string{cluster.Release10, cluster.Release11} {
		t.Run(commit, func(t *testing.T) {
			c := foundOld(t, commit, 1)
			old := c.members[0]
			type write struct{ method, path, body, context string }
			var writes []write
			// Each context is the last write's answer, and the first has more parents than it can list.
			for range 300 {
				c.write(old, "PUT", valuePath("wagon/7"), "a sibling", "")
			}
			seen := map[string]string{valuePath("wagon/7"): decode[struct{ Context string }](t, c.call(old, "GET", valuePath("wagon/7"), "").body).Context}
			for i := range 8 {
				for _, w := range []write{
					{method: "PUT", path: valuePath("wagon/7"), body: "fit"},
					{method: "PATCH", path: documentPath("stock"), body: []string{`{"n":{"$inc":1}}`, `{"n":5}`}[i%2]},
				} {
					w.context = seen[w.path]
					answer := c.call(old, w.method, w.path, w.body, "Depot-Context", w.context, "Idempotency-Key", fmt.Sprint(len(writes)))
					seen[w.path], writes = decode[struct{ Context string }](t, answer.body).Context, append(writes, w)
				}
			}
			m := c.kill()[0]
			m.start()
			for i, w := range writes {
				send := func(key int) (int, string) {
					answer := m.call(w.method, w.path, w.body, "Depot-Context", w.context, "Idempotency-Key", fmt.Sprint(key%len(writes)))
					return answer.Code, answer.Body.String()
				}
				if code, body := send(i); code != http.StatusOK {
					t.Errorf("the retry of write %d got %s", i, body)
				}
				for _, other := range []int{i + 1, i + 4} { // of another key, and with only another context
					if _, body := send(other); !strings.Contains(body, "outcome_unknown") {
						t.Errorf("write %d, under the key of write %d, got %s", i, other, body)
					}
				}
			}
		})
	}
}
