//go:build unported

package stories

import (
	"fmt"
	"strings"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// The last increment is recovered, and its running sum has the lost one's amount.
func TestABatchThatALogHasLostIsGoneAsAWhole(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Batches1", `half of the batch: {"pads":899}`, func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 2, Memory: unflushed}, func(c *sim.Cluster) {
			a, b := c.Members[0], c.Members[1]
			a.Patch(padStock, `{"pads":1000}`, nil)
			settle(c)
			isolate(c, a)
			a.Write(replica.Op{Key: wagon, Value: []byte("pads fitted")}, replica.Op{Key: document.Prefix + padStock, Value: []byte(`{"pads":{"$inc":-100}}`)})
			fill(a, 0, 1)
			a.Patch(padStock, `{"pads":{"$inc":-1}}`, nil)
			fill(a, 0, 1)
			a.PowerCut()
			flipEntryWith(c, a, []byte("pads fitted"))
			c.Heal()
			a.Start()
			c.Await("it to answer", 100, a.Node().Ready)
			c.Converge()
			stock := string(b.Doc(padStock).Document.JSON)
			check(c, (len(b.Values(wagon)) > 0) == (stock == `{"pads":899}`), "it shows half of the batch: %s", stock)
		})
	})
}

func TestARecoveredWriteHidesTheValueBeforeOneThatWasLost(t *testing.T) {
	t.Parallel()
	loseTheWriteBetween(t, func(m *sim.Member, value string) { m.Put(wagon, value, m.Get(wagon).Context) }, func(m *sim.Member) { m.Want(wagon, "pad replaced") })
}

func TestARecoveredPatchHidesTheValueBeforeOneThatWasLost(t *testing.T) {
	t.Parallel()
	patch := func(m *sim.Member, value string) {
		m.Patch(wagon, fmt.Sprintf(`{"status":%q}`, value), m.Doc(wagon).Context)
	}
	loseTheWriteBetween(t, patch, func(m *sim.Member) {
		if m.Doc(wagon).Conflicted() {
			t.Errorf("at %s the field is in conflict with the value from two patches before", m)
		}
		m.WantDoc(wagon, `{"status":"pad replaced"}`)
	})
}

func TestARecoveredPatchLeavesTheFieldsThatOnlyALostOneHadReplaced(t *testing.T) {
	t.Parallel()
	loseThePatchBetween(t, `{"by":"Ann","status":"pad worn"}`, `{"by":"Bob","status":"pad ordered"}`, `{"status":"fit"}`, `{"by":"Ann","status":"fit"}`)
}

func TestARecoveredDeleteHidesTheFieldsBeforeAPatchThatWasLost(t *testing.T) {
	t.Parallel()
	loseThePatchBetween(t, `{"by":"Ann","status":"pad worn"}`, `{"by":"Bob","status":"pad ordered"}`, "", "")
}

func TestARecoveredNullHidesTheValueBeforeOneThatWasLost(t *testing.T) {
	t.Parallel()
	loseThePatchBetween(t, `{"by":"Ann","status":"pad worn"}`, `{"status":"pad ordered"}`, `{"status":null}`, `{"by":"Ann"}`)
}

func TestARecoveredSetHidesTheIncrementsBeforeOneThatWasLost(t *testing.T) {
	t.Parallel()
	loseThePatchBetween(t, `{"pads":{"$inc":21}}`, `{"pads":100,"status":"pad ordered"}`, `{"pads":5}`, `{"pads":5}`)
}

func TestARecoveredSetHidesThoseIncrementsThoughItsContextIsTheAnswerToTheLostOne(t *testing.T) {
	t.Parallel()
	patches := map[string]string{"pad worn": `{"pads":{"$inc":21}}`, "pad ordered": `{"pads":100,"status":"pad ordered"}`, "pad replaced": `{"pads":5}`}
	var answer causal.Context
	loseTheWriteBetween(t, func(m *sim.Member, step string) {
		answer = m.Patch(wagon, patches[step], answer)
	}, func(m *sim.Member) { m.WantDoc(wagon, `{"pads":5}`) })
}

func TestARecoveredDeleteHidesTheIncrementsBeforeASetThatWasLost(t *testing.T) {
	t.Parallel()
	loseThePatchBetween(t, `{"pads":{"$inc":21}}`, `{"pads":100,"status":"pad ordered"}`, "", "")
}

// Another depot goes on with its sum, so no cut could stand for the lost offset.
func TestIncrementsCountExactlyBesideASetThatWasRecoveredOverLostOnes(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		b.Patch(wagon, `{"pads":{"$inc":21}}`, nil)
		settle(c)
		isolate(c, a)
		for _, patch := range []string{`{"pads":100,"status":"pad ordered"}`, `{"pads":200,"status":"pad sent"}`, `{"pads":5}`} {
			a.Patch(wagon, patch, a.Doc(wagon).Context)
			fill(a, 0, 1)
		}
		b.Patch(wagon, `{"pads":{"$inc":1}}`, nil)
		a.PowerCut()
		flipEntryWith(c, a, []byte("pad ordered"))
		flipEntryWith(c, a, []byte("pad sent"))
		c.Heal()
		a.Start()
		c.Await("it to answer", 100, a.Node().Ready)
		c.Converge()
		b.WantDoc(wagon, `{"pads":6}`)
	})
}

func TestARecoveredPatchHidesTheValueBeforeALostOneOfAnotherOrigin(t *testing.T) {
	t.Parallel()
	for name, step := range map[string]struct{ lost, last, want string }{
		"its parent":           {`{"status":"pad ordered"}`, `{"status":"fit"}`, `{"by":"Ann","status":"fit"}`},
		"one that it had seen": {`{"status":null,"note":"pad ordered"}`, `{"status":"fit"}`, `{"by":"Ann","status":"fit"}`},
	} {
		t.Run(name, func(t *testing.T) {
			patches := map[string]string{"pad worn": `{"by":"Ann","status":"pad worn"}`, "pad ordered": step.lost, "pad replaced": step.last}
			loseTheWriteBetween(t, func(m *sim.Member, value string) {
				m.Node().Replica().Renew() // as a restart does
				m.Patch(wagon, patches[value], m.Doc(wagon).Context)
			}, func(m *sim.Member) {
				if m.Doc(wagon).Conflicted() {
					t.Errorf("at %s the field is in conflict with the value from two patches before", m)
				}
				m.WantDoc(wagon, step.want)
			})
		})
	}
}

// The first patch has so many fields that no cut of it is repeated, so the last only waits for it.
func TestARecoveredPatchCutsAVersionThatItHadOnlyWaitedFor(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		isolate(c, c.Members[2])
		var fields []string
		for i := range 2400 {
			fields = append(fields, fmt.Sprintf(`"f%d":0`, i))
		}
		b.Patch(wagon, `{"status":"pad worn",`+strings.Join(fields, ",")+"}", nil)
		c.Await("it to arrive", 100, func() bool { return len(a.Doc(wagon).Context) > 0 })
		isolate(c, a)
		for _, status := range []string{"pad ordered", "fit"} {
			a.Patch(wagon, fmt.Sprintf(`{"status":%q}`, status), a.Doc(wagon).Context)
			fill(a, 0, 1)
		}
		a.PowerCut()
		flipEntryWith(c, a, []byte("pad ordered"))
		c.Heal()
		a.Start()
		c.Await("it to answer", 100, a.Node().Ready)
		c.Converge()
		shown := b.Doc(wagon)
		check(c, !shown.Conflicted() && strings.Contains(string(shown.Document.JSON), `"fit"`), "the field has %v", shown.Document.Conflicts)
	})
}

func TestARecoveredSetHidesTheIncrementsOfVeryManySumsBeforeOneThatWasLost(t *testing.T) {
	t.Parallel()
	each := func(value string) string {
		fields := make([]string, 2500)
		for i := range fields {
			fields[i] = fmt.Sprintf(`"%04d":%s`, i, value)
		}
		return "{" + strings.Join(fields, ",") + "}"
	}
	patches := map[string]string{"pad worn": each(`{"$inc":21}`), "pad ordered": each("100"), "pad replaced": each("5")}
	bugtest.ExpectFailure(t, "Ancestors4", `a counter is 26`, func(t *testing.T) {
		loseTheWriteBetween(t, func(m *sim.Member, step string) {
			m.Write(replica.Op{Key: document.Prefix + wagon, Value: []byte(patches[step]), Context: m.Doc(wagon).Context}, replica.Op{Key: step, Value: []byte("x")})
		}, func(m *sim.Member) {
			if strings.Contains(string(m.Doc(wagon).Document.JSON), ":26") {
				t.Errorf("at %s a counter is 26", m)
			}
		})
	})
}

func TestARecoveredPatchOfLongPathsHidesTheValueBeforeALostOneOfAnotherOrigin(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Ancestors4", "is in conflict", func(t *testing.T) { loseAWholePatchOfAnotherOrigin(t, strings.Repeat("s", 300)) })
}
