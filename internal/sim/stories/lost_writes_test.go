package stories

import (
	"fmt"
	"strings"
	"testing"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// A step is one write to the wagon, or to the document of that name.
type step func(*sim.Member)

func patching(patch string) step {
	return func(m *sim.Member) { m.Patch(wagon, patch, m.Doc(wagon).Context) }
}
func putting(value string) step {
	return func(m *sim.Member) { m.Put(wagon, value, m.Get(wagon).Context) }
}
func deleting(m *sim.Member) { m.Delete(document.Prefix+wagon, m.Doc(wagon).Context) }

// restarted makes a step under a new origin.
func restarted(s step) step { return func(m *sim.Member) { m.Node().Replica().Renew(); s(m) } }

func steps(all ...step) step {
	return func(m *sim.Member) {
		for _, s := range all {
			s(m)
		}
	}
}

// everyField patches 2,500 fields alike, in a batch whose other key does not compress.
func everyField(value, key string) step {
	fields := make([]string, 2500)
	for i := range fields {
		fields[i] = fmt.Sprintf(`"%04d":%s`, i, value)
	}
	return func(m *sim.Member) {
		patch := replica.Op{Key: document.Prefix + wagon, Value: []byte("{" + strings.Join(fields, ",") + "}"), Context: m.Doc(wagon).Context}
		m.Write(patch, replica.Op{Key: key, Value: []byte("x")})
	}
}

// shown describes the wagon and its document.
func shown(m *sim.Member) string {
	doc := m.Doc(wagon)
	return fmt.Sprintf("%q %s, in conflict: %t", m.Values(wagon), doc.Document.JSON, doc.Conflicted())
}

// In each scene a stable write is replaced at a depot that is cut off, and that is replaced in turn. Damage then strikes the middle one,
// which has the text "pad ordered". Every member must show what the depot did after all three, or if both copies are lost, after the first.
func TestDamageToAWriteBetweenTwoOthersBringsBackNothingThatItReplaced(t *testing.T) {
	t.Parallel()
	worn, counted := patching(`{"by":"Ann","status":"pad worn"}`), patching(`{"pads":{"$inc":21}}`)
	ordered, set := patching(`{"by":"Bob","status":"pad ordered"}`), patching(`{"pads":100,"status":"pad ordered"}`)
	fit, long := patching(`{"status":"fit"}`), func(value string) step {
		return restarted(patching(fmt.Sprintf(`{%q:%q}`, strings.Repeat("s", 300), value)))
	}
	overwrites := []step{putting("pad ordered")}
	for i := range 200 {
		overwrites = append(overwrites, putting(key(i)))
	}
	for name, scene := range map[string]struct{ first, middle, last step }{
		"values":                        {putting("pad worn"), putting("pad ordered"), putting("fit")},
		"a long run of values":          {putting("pad worn"), steps(overwrites...), putting("fit")},
		"fields":                        {worn, ordered, fit},
		"a delete of the document":      {worn, ordered, deleting},
		"a null":                        {worn, ordered, patching(`{"status":null}`)},
		"fields of several origins":     {worn, restarted(ordered), restarted(fit)},
		"a field that is only seen":     {worn, restarted(patching(`{"status":null,"note":"pad ordered"}`)), restarted(fit)},
		"long paths of several origins": {long("pad worn"), long("pad ordered"), long("fit")},
		"a field among thousands":       {steps(everyField("0", "first"), worn), ordered, fit},
		"a counter that is set":         {counted, set, patching(`{"pads":5}`)},
		"a counter that is set thrice":  {counted, steps(set, patching(`{"pads":200}`)), patching(`{"pads":5}`)},
		"a counter that is deleted":     {counted, set, deleting},
		"thousands of counters":         {everyField(`{"$inc":21}`, "first"), everyField("100", "pad ordered"), everyField("5", "last")},
		"a batch with an increment": {counted, func(m *sim.Member) {
			m.Write(replica.Op{Key: wagon, Value: []byte("pad ordered")}, replica.Op{Key: document.Prefix + wagon, Value: []byte(`{"pads":{"$inc":-100}}`)})
		}, patching(`{"pads":{"$inc":-1}}`)},
	} {
		for _, fault := range []string{"one copy", "the whole window", "both copies"} {
			t.Run(name+", "+fault, func(t *testing.T) {
				t.Parallel()
				sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
					a := c.Members[0]
					scene.first(a)
					settle(c)
					before := shown(a)
					isolate(c, a)
					scene.middle(a)
					fill(a, 0, 500)
					scene.last(a)
					want := shown(a)
					a.PowerCut()
					switch flipEntryWith(c, a, []byte("pad ordered")); fault {
					case "the whole window":
						loseTheWindow(c, a)
					case "both copies":
						flipIn(a, logStreams[1], []byte("pad ordered"))
						want = before
					}
					c.Heal()
					a.Start()
					c.Converge()
					check(c, shown(a) == want, "it shows %.300s, want %.300s", shown(a), want)
					check(c, has(a, "log_unreadable") == (fault == "both copies"), "it says %v", a.Status().Conditions)
				})
			})
		}
	}
}
