package sim

import (
	"fmt"
	"reflect"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
)

// Doc reads a document.
func (m *Member) Doc(key string) replica.Item {
	m.cluster.T.Helper()
	return m.Get(document.Prefix + key)
}

// Patch changes a document in place of what seen has seen, and returns the writer's context.
func (m *Member) Patch(key, patch string, seen causal.Context) causal.Context {
	m.cluster.T.Helper()
	text, err := document.CheckPatch([]byte(patch))
	m.cluster.Must(err)
	return m.Write(replica.Op{Key: document.Prefix + key, Value: text, Context: seen, Blind: reflect.ValueOf(seen).IsZero()})[0].Context
}

// WantDoc checks a document's text, and then each conflict as its path and its values in the order of their members.
func (m *Member) WantDoc(key, want string) {
	m.cluster.T.Helper()
	if got := describe(m.Doc(key).Document); got != want {
		m.cluster.T.Fatalf("%q at %s is %.300s, want %.300s", key, m, got, want)
	}
}

func describe(v document.View) string {
	text := string(v.JSON)
	for _, c := range v.Conflicts {
		text += " " + c.Path
		for _, value := range c.Values {
			text += fmt.Sprintf(" %s", value.JSON)
		}
	}
	return text
}
