package stories

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/sim"
)

func firstStatus(a *sim.Member) { a.Patch(wagon, `{"status":"pad worn"}`, causal.Context{}) }

// patchAhead has a tablet carry a context to a depot that is cut off from all others, and patch one of the two fields that it saw.
// It returns what another tablet then reads there, which is only that patch.
func patchAhead(c *sim.Cluster, from, cutOff *sim.Member) causal.Context {
	settle(c)
	isolate(c, cutOff)
	from.Patch(wagon, `{"by":"Ann","status":"pad worn"}`, causal.Context{})
	cutOff.Patch(wagon, `{"status":"pad ordered"}`, from.Doc(wagon).Context)
	return cutOff.Doc(wagon).Context
}

func TestAContextOfAPatchThatWasMadeAheadReplacesOnlyWhatThatCut(t *testing.T) {
	for name, story := range map[string]struct {
		at    int
		shows string
	}{"where its parent is": {0, `{"by":"Ann"}`}, "where that has yet to come": {2, ""}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, cutOff := abc(c)
				m := c.Members[story.at]
				m.Delete(document.Prefix+wagon, patchAhead(c, a, cutOff))
				m.WantDoc(wagon, story.shows)
				c.Heal()
				c.Converge()
				b.WantDoc(wagon, `{"by":"Ann"}`)
			})
		})
	}
}

// The depot has the increments that the first set replaced, and not that set. Another field can be written meanwhile, and more is added.
func TestASetOverOneThatHasNotComeIsExact(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, cutOff := abc(c)
		countPads(cutOff)
		settle(c)
		isolate(c, cutOff)
		a.Patch(wagon, `{"pads":100}`, a.Doc(wagon).Context)
		cutOff.Patch(wagon, `{"pads":{"$inc":1}}`, causal.Context{})
		seen := cutOff.Patch(wagon, `{"status":"fit"}`, a.Doc(wagon).Context)
		cutOff.WantDoc(wagon, `{"pads":22,"status":"fit"}`)
		cutOff.Patch(wagon, `{"pads":5}`, seen)
		cutOff.WantDoc(wagon, `{"pads":6,"status":"fit"}`)
		c.Heal()
		c.Converge()
		b.WantDoc(wagon, `{"pads":6,"status":"fit"}`)
	})
}
