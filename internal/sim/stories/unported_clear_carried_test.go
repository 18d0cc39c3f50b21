//go:build unported

package stories

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/sim"
)

// The version that the tablet saw has been replaced by the time it is renamed, so no record says where it went.
func TestAContextFromAResumedMachineIsTakenOnceTheForkIsMended(t *testing.T) {
	for name, key := range map[string]string{"a value": wagon, "a document": document.Prefix + wagon} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				write := func(m *sim.Member, value string, seen causal.Context) {
					if key == wagon {
						m.Put(wagon, value, seen)
					} else {
						m.Patch(wagon, fmt.Sprintf(`{"status":%q}`, value), seen)
					}
				}
				var seen causal.Context
				liveTwice(c, func(a *sim.Member) { write(a, "common", nil) }, func(a *sim.Member) { fill(a, 0, 10) }, func(a *sim.Member) {
					for _, value := range []string{"pad worn", "pad ordered", "pad replaced"} {
						seen = a.Get(key).Context
						write(a, value, seen)
					}
				})
				mend(c)
				for _, m := range c.Members {
					check(c, deleteOrBeRefused(c, m, key, seen), "%s has every edit, and refuses the context", m)
				}
				c.Converge()
				if key == wagon {
					b.Want(wagon, "pad replaced")
				} else {
					a.WantDoc(wagon, `{"status":"pad replaced"}`)
				}
			})
		})
	}
}

func TestAContextFromAResumedMachineIsTakenThoughTheTrailsHaveExpired(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Ancestors5", "has every edit, and refuses the context", func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
			var seen causal.Context
			liveTwice(c, func(a *sim.Member) { a.Put(wagon, "common", nil) }, func(a *sim.Member) { fill(a, 0, 10) }, func(a *sim.Member) {
				for _, value := range []string{"pad worn", "pad ordered", "pad replaced"} {
					seen = a.Get(wagon).Context
					a.Put(wagon, value, seen)
				}
			})
			mend(c)
			forgetTrails(c, c.Members...)
			mend(c)
			for _, m := range c.Members {
				check(c, deleteOrBeRefused(c, m, wagon, seen), "%s has every edit, and refuses the context", m)
			}
		})
	})
}

// One depot has the lost life's first patch, and gets the tablet's before anybody knows of the fork.
func TestAPatchAtAResumedMachineNamesTheLineOfItsLostLife(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		firstStatus(a)
		settle(c)
		snapshot := a.Snapshot()
		a.Patch(wagon, `{"status":"pad ordered"}`, a.Doc(wagon).Context)
		c.Converge()
		isolate(c, a)
		a.Patch(wagon, `{"status":"pad replaced"}`, a.Doc(wagon).Context)
		seen := a.Doc(wagon).Context
		a.Revert(snapshot)
		fill(a, 0, 10)
		a.Patch(wagon, `{"status":"fit"}`, seen)
		mend(c)
		check(c, !b.Doc(wagon).Conflicted(), "the field is in conflict with the value from two patches before")
	})
}

// Each write to the counter is another power of two, so the total says just which are left. The context is read at any step of either life.
func TestASetAfterAForkIsMendedReplacesWhatItSawAtAnyStepOfEitherLife(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				type reading struct {
					context causal.Context
					saw     int
				}
				var readings []reading
				var shared, all, replaced int
				draw := rand.New(rand.NewPCG(seed, 0))
				life := func(sets bool) func(*sim.Member) {
					return func(a *sim.Member) {
						saw := shared
						for range 1 + draw.IntN(4) {
							amount := all + 1
							if all += amount; sets && draw.IntN(3) == 0 {
								a.Patch(wagon, `{"km":0}`, a.Doc(wagon).Context)
								replaced |= saw
							}
							a.Patch(wagon, fmt.Sprintf(`{"km":{"$inc":%d}}`, amount), nil)
							saw |= amount
							readings = append(readings, reading{a.Doc(wagon).Context, saw})
						}
						if shared == 0 {
							shared = saw
						}
					}
				}
				liveTwice(c, life(false), life(seed%4 == 1), life(seed%4 >= 2))
				mend(c)
				for range 3 {
					r, m := readings[draw.IntN(len(readings))], c.Members[draw.IntN(3)]
					m.Patch(wagon, `{"km":null}`, r.context)
					c.Converge()
					want := `{}`
					if replaced |= r.saw; all != replaced {
						want = fmt.Sprintf(`{"km":%d}`, all&^replaced)
					}
					if got := string(m.Doc(wagon).Document.JSON); got != want && (got != "" || all != replaced) {
						t.Fatalf("%s shows %s, want %s", m, got, want)
					}
				}
			})
		})
	}
}
