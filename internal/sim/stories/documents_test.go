package stories

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// eachRepair plays a story for each way in which a member that was cut off can catch up.
// outlast is to be called while the member is away, after the story's own edits.
func eachRepair(t *testing.T, story func(c *sim.Cluster, outlast func(away *sim.Member))) {
	for name, config := range map[string]sim.Config{
		"replay":      {Members: 3},
		"state delta": {Members: 3, LogLimit: tinyLog, Memory: tinyMemory},
		"full resync": {Members: 3, LogLimit: tinyLog, Memory: tinyMemory, Retention: shortRetention},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, config, func(c *sim.Cluster) {
				var returned *sim.Member
				story(c, func(away *sim.Member) {
					returned = away
					fill(c.Members[0], 0, 600)
					fill(away, 600, 600)
					c.Sleep(2 * shortRetention)
				})
				s := returned.Status()
				check(c, (s.Repair.StateDeltas > 0) == (name != "replay") && (s.FullResyncs > 0) == (name == "full resync"), "it caught up by %+v", s.Repair)
			})
		})
	}
}

func wantEverywhere(c *sim.Cluster, key, want string) {
	c.T.Helper()
	for _, m := range c.Up() {
		m.WantDoc(key, want)
	}
}

func TestYorkAndLeedsBothKeepTheirEdits(t *testing.T) {
	eachRepair(t, func(c *sim.Cluster, outlast func(*sim.Member)) {
		york, _, leeds := abc(c)
		york.Patch(wagon, `{"pads":"worn","status":"running","note":"","owner":"Hollin"}`, causal.Context{})
		c.Converge()
		c.Partition(leeds)
		york.Patch(wagon, `{"pads":"new","note":"pads done"}`, york.Doc(wagon).Context)
		leeds.Patch(wagon, `{"status":"stopped","note":"hot axle box"}`, leeds.Doc(wagon).Context)
		outlast(leeds)
		c.Heal()
		settle(c)
		wantEverywhere(c, wagon, `{"owner":"Hollin","pads":"new","status":"stopped"} /note "pads done" "hot axle box"`)
	})
}

func TestARemovedPartDoesNotComeBack(t *testing.T) {
	eachRepair(t, func(c *sim.Cluster, outlast func(*sim.Member)) {
		york, _, leeds := abc(c)
		york.Patch(wagon, `{"parts":{"axle":true,"door":true,"pad":true}}`, causal.Context{})
		york.Patch("wagon/8", `{"parts":{"axle":true}}`, causal.Context{})
		c.Converge()
		c.Partition(leeds)
		york.Patch(wagon, `{"parts":{"door":null}}`, york.Doc(wagon).Context)
		york.Patch(wagon, `{"parts":{"hose":true}}`, york.Doc(wagon).Context) // so nothing is left of the patch that removed it
		york.Delete(document.Prefix+"wagon/8", york.Doc("wagon/8").Context)
		leeds.Patch(wagon, `{"parts":{"wheel":true,"pad":null}}`, leeds.Doc(wagon).Context)
		leeds.Patch("wagon/8", `{"parts":{"wheel":true}}`, leeds.Doc("wagon/8").Context)
		outlast(leeds)
		c.Heal()
		settle(c)
		wantEverywhere(c, wagon, `{"parts":{"axle":true,"hose":true,"wheel":true}}`)
		wantEverywhere(c, "wagon/8", `{"parts":{"wheel":true}}`)
	})
}

// Leeds goes on adding to a sum that York has replaced, for longer than anyone waits for it.
func TestAStocktakeReplacesOnlyTheIncrementsThatItSaw(t *testing.T) {
	eachRepair(t, func(c *sim.Cluster, outlast func(*sim.Member)) {
		york, _, leeds := abc(c)
		for range 5 {
			leeds.Patch("stock", `{"pads":{"$inc":1},"hoses":{"$inc":1}}`, causal.Context{})
		}
		settle(c)
		c.Partition(leeds)
		york.Patch("stock", `{"pads":100}`, york.Doc("stock").Context)
		leeds.Patch("stock", `{"pads":{"$inc":1},"hoses":{"$inc":1}}`, causal.Context{})
		outlast(leeds)
		york.Patch("stock", `{"hoses":{"$inc":10}}`, causal.Context{})
		c.Heal()
		settle(c)
		wantEverywhere(c, "stock", `{"hoses":16,"pads":101}`)
	})
}

func TestTwoHundredDecrementsOfAThousandLeaveEightHundred(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		a.Patch("stock", `{"pads":1000}`, causal.Context{})
		c.Converge()
		take := replica.Request{Ops: []replica.Op{{Key: document.Prefix + "stock", Value: []byte(`{"pads":{"$inc":-1}}`), Blind: true}}}
		for _, n := range []int{120, 80} {
			var crews sync.WaitGroup
			for i := range n {
				m := []*sim.Member{a, a, b}[i%3].Node()
				crews.Go(func() {
					if _, _, err := m.Write(c.T.Context(), replica.Session{}, take); err != nil {
						c.T.Error(err)
					}
				})
			}
			crews.Wait()
			a.PowerCut()
			a.Start()
			c.Converge()
		}
		wantEverywhere(c, "stock", `{"pads":800}`)
	})
}

func TestATabletCarriesItsContextToADepotThatLacksTheDocument(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		york, _, leeds := abc(c)
		c.Partition(york)
		seen := york.Patch(wagon, `{"status":"running","brakes":{"pads":"worn"},"owner":"Hollin"}`, causal.Context{})
		leeds.Patch(wagon, `{"status":"stopped","brakes":null}`, seen)
		leeds.PowerCut()
		leeds.Start()
		c.Heal()
		settle(c)
		wantEverywhere(c, wagon, `{"owner":"Hollin","status":"stopped"}`)
	})
}

func TestAPatchsContextKeepsWhatItsReplicaNeverHad(t *testing.T) {
	for _, own := range []bool{true, false} { // a writer's own delete is kept by another rule too
		sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
			york, crewe, leeds := abc(c)
			c.Partition(crewe)
			york.Patch(wagon, `{"status":"old"}`, causal.Context{})
			c.Sleep(time.Minute)
			leeds.WantDoc(wagon, `{"status":"old"}`)
			c.Partition(york)
			// A tablet goes round the three depots, and never reads again.
			seen := york.Delete(document.Prefix+wagon, york.Doc(wagon).Context)
			if !own {
				seen = york.Doc(wagon).Context
			}
			seen = crewe.Patch(wagon, `{"pads":"new"}`, seen)
			leeds.Patch(wagon, `{"status":"new"}`, seen)
			leeds.WantDoc(wagon, `{"status":"new"}`)
			c.Heal()
			settle(c)
			wantEverywhere(c, wagon, `{"pads":"new","status":"new"}`)
		})
	}
}

func TestAStocktakeReplacesASumThatWasGoneWhereItsContextPassed(t *testing.T) {
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		york, crewe, leeds := abc(c)
		york.Patch(wagon, `{"stock":{"$inc":1}}`, causal.Context{})
		york.Patch(wagon, `{"stock":{"$inc":2}}`, causal.Context{})
		c.Converge()
		seen := leeds.Doc(wagon).Context
		c.Partition(crewe)
		crewe.Patch(wagon, `{"stock":null}`, crewe.Doc(wagon).Context)
		seen = crewe.Patch(wagon, `{"pads":"new"}`, seen)
		leeds.Patch(wagon, `{"stock":100}`, seen)
		leeds.WantDoc(wagon, `{"stock":100}`)
		c.Heal()
		settle(c)
		wantEverywhere(c, wagon, `{"pads":"new","stock":100}`)
	})
}

func TestAPatchsContextKeepsWhatItsReplicaNeverHadHoweverOftenItIsUsed(t *testing.T) {
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		york, crewe, leeds := abc(c)
		settle(c)
		isolate(c, crewe)
		york.Patch(wagon, `{"status":"old"}`, causal.Context{})
		c.Converge(york, leeds)
		isolate(c, york)
		york.Delete(document.Prefix+wagon, york.Doc(wagon).Context)
		seen := york.Doc(wagon).Context
		for range 32 {
			seen = crewe.Patch(wagon, `{"pads":"new"}`, seen)
		}
		c.Net.Mend(crewe, leeds)
		c.Converge(crewe, leeds)
		leeds.Patch(wagon, `{"status":"new"}`, seen)
		leeds.WantDoc(wagon, `{"pads":"new","status":"new"}`)
	})
}

func TestAPatchsContextRemembersAValueWhoseDeleteHasNotComeHoweverOftenItIsUsed(t *testing.T) {
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		york, crewe, _ := abc(c)
		var renewed []string
		for i := range 16 {
			york.Patch(wagon, fmt.Sprintf(`{"axle%02d":"old"}`, i), causal.Context{})
			renewed = append(renewed, fmt.Sprintf(`"axle%02d":"new"`, i))
		}
		settle(c)
		isolate(c, crewe)
		york.Delete(document.Prefix+wagon, york.Doc(wagon).Context)
		seen := york.Doc(wagon).Context
		for range 32 {
			seen = crewe.Patch(wagon, `{"pads":"new"}`, seen)
		}
		check(c, len(seen.Seen) <= 2, "the context has grown to %d ranges", len(seen.Seen))
		crewe.Patch(wagon, "{"+strings.Join(renewed, ",")+"}", seen)
		crewe.WantDoc(wagon, "{"+strings.Join(renewed, ",")+`,"pads":"new"}`)
	})
}
