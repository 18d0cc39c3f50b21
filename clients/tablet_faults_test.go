//go:build linux

package clients_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/shaper"
)

var (
	tabletSeed   = flag.Uint64("tablet.seed", 1, "the seed of the tablet's faults")
	tabletFaults = flag.Int("tablet.faults", 30, "how many faults the tablet meets")
)

// A tally is what two crews have told the test, which checks each report as it comes.
type tally struct {
	t       *testing.T
	mu      sync.Mutex
	begun   map[string]int            // each crew's last job
	saved   map[string]bool           // the acknowledged jobs, as crew/job
	counted map[string]int            // how many of those each crew has
	shown   map[string]map[string]int // the totals that each crew last read
}

func (c *tally) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	var told struct {
		Crew, Error string
		Job         int
		Total       map[string]int
	}
	if json.NewDecoder(r.Body).Decode(&told) != nil {
		return // its tab has been killed
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	crew := told.Crew
	if told.Error != "" {
		c.t.Errorf("crew %s: %s", crew, told.Error)
	}
	if c.begun[crew] = max(c.begun[crew], told.Job); told.Total == nil {
		return
	}
	c.saved[fmt.Sprint(crew, "/", told.Job)] = true
	if c.counted[crew]++; told.Total[crew] < c.counted[crew] || told.Total[crew] > told.Job {
		c.t.Errorf("crew %s has begun %d saves and ended %d, and is shown %d", crew, told.Job, c.counted[crew], told.Total[crew])
	}
	for field, before := range c.shown[crew] {
		if told.Total[field] < before {
			c.t.Errorf("crew %s saw %s go back from %d to %d", crew, field, before, told.Total[field])
		}
	}
	c.shown[crew] = told.Total
}

func (c *tally) progress(crew string) (begun, saved int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.begun[crew], c.counted[crew]
}

// Two tabs and a member write without a pause, while links, members, tabs and the browser fail.
func TestATabletLosesNothingAndCountsNothingTwiceUnderFaults(t *testing.T) {
	t.Parallel()
	y := newYard(t, newTabletStage(t), "van")
	told := &tally{t: t, begun: map[string]int{}, saved: map[string]bool{}, counted: map[string]int{}, shown: map[string]map[string]int{}}
	y.pages.Handle("/told", told)
	crews, tabs := []string{"a", "b"}, map[string]*tab{}
	hire := func(crews ...string) {
		for _, crew := range crews {
			tabs[crew] = y.openTab()
			begun, _ := told.progress(crew)
			tabs[crew].run(fmt.Sprintf(`await tablet.ready(); globalThis.working = (await import("/tablet/crew.mjs")).work(%q, %d)`, crew, begun+1))
		}
	}
	mend := func() {
		y.Network.Heal()
		for _, r := range []*radio{y.toYork, y.toLeeds} {
			r.setUp(true)
			r.losesAnswers.Store(false)
			r.pullBytesMax.Store(0)
		}
	}
	hire(crews...)

	draw, atMembers := rand.New(rand.NewPCG(*tabletSeed, 0)), 0
	radio := func() *radio { return []*radio{y.toYork, y.toLeeds}[draw.IntN(2)] }
	faults := []func(){
		mend, mend, mend,
		func() { radio().setUp(false) },
		func() { radio().loseAnswers(true) },
		func() { radio().pullBytesMax.Store(1 + draw.Int64N(8<<10)) },
		func() { y.Network.Isolate(shaper.Reset, 0) },
		func() {
			member := y.Members()[draw.IntN(2)]
			member.Kill()
			y.Network.Heal()
			must(t, member.Start(t.Context()))
		},
		func() {
			crew := crews[draw.IntN(2)]
			tabs[crew].close()
			hire(crew)
		},
		func() {
			y.killBrowser()
			y.startBrowser()
			hire(crews...)
		},
	}
	for i := range *tabletFaults {
		if i%len(faults) == 0 {
			draw.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
		}
		faults[i%len(faults)]()
		_, before := told.progress("a")
		goal := before + 20 + draw.IntN(80)
		y.await("more saves", func() bool {
			_, err := y.leeds.Patch(t.Context(), "van/total", raw(`{"all":{"$inc":1}}`), "")
			must(t, err)
			atMembers++
			_, saved := told.progress("a")
			return saved >= goal || t.Failed()
		})
	}
	mend()
	for _, tab := range tabs {
		tab.run(`globalThis.stopped = true; await working; await tablet.flush()`)
	}
	y.converge()

	// A save that was never acknowledged may have been made, but only whole and once.
	want := map[string]int{"all": atMembers}
	for item, err := range y.leeds.Scan(t.Context(), client.Query{Prefix: "van/job/"}) {
		must(t, err)
		name := strings.TrimPrefix(item.Key, "van/job/")
		y.want("the values of "+name, len(item.Siblings), 1)
		var job int
		fmt.Sscan(name[2:], &job)
		want[name[:1]]++
		want["all"], want["highest"] = want["all"]+1, max(want["highest"], job)
		delete(told.saved, name)
	}
	y.want("the acknowledged saves that are lost", told.saved, map[string]bool{})
	total, _ := json.Marshal(want)
	y.wantEverywhere(tabs["a"], "total", string(total))
	for _, crew := range crews {
		y.wantEverywhere(tabs[crew], crew, fmt.Sprintf(`{"job":%d,"saves":%d}`, told.begun[crew], want[crew]))
	}
	tabs["a"].run(`await eventually(() => stated("kept"), 0)`)
	t.Logf("the totals are %s, after %d pulls at York and %d at Leeds", total, y.toYork.pulls.Load(), y.toLeeds.pulls.Load())
}
