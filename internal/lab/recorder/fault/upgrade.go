package fault

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/recorder/rig"
)

const (
	// UpgradeMembers and UpgradeEdges are how many an upgrade's script needs.
	UpgradeMembers, UpgradeEdges = 4, 2
	// UpgradeLogLimit holds the replayEdits that make a gap wide enough for a replay, and not the overflowMiB that
	// force a state delta.
	UpgradeLogLimit, replayEdits, overflowMiB = "4MiB", 30_000, 10

	// The level before the upgrade, and after it.
	oldLevel, newLevel = 3, 4
	// slowLineRate, in bytes a second, makes such a state delta last some seconds.
	slowLineRate = 2 << 20
	// stepLimit is how long any step may take before the run fails.
	stepLimit = 30 * time.Second
)

// An Upgrade is the script of a rolling upgrade, as docs/upgrade.md has it, with the mishaps that the guide allows for.
// A step that does not have its documented outcome is recorded as a broken promise.
type Upgrade struct {
	hand
	earlier, later string // the two programs
}

// NewUpgrade pins every site to the earlier program, and gives the operator the later one.
func (in *Injector) NewUpgrade(earlier, later string, seed uint64) *Upgrade {
	for _, site := range slices.Concat(in.c.Members(), in.c.Edges) {
		site.Program = earlier
	}
	in.c.Binary = later
	return &Upgrade{hand{Injector: in, rng: rand.New(rand.NewPCG(seed, 1))}, earlier, later}
}

// Stages returns the script in parts, each of which leaves all sites running and linked.
// inflict makes a phase of the run's random faults.
func (u *Upgrade) Stages(inflict func(*Phase)) (stages []func(*Phase)) {
	mixed := func() { u.install(u.c.Members()[1], u.later); inflict(u.Phase) }
	for _, stage := range []func(){u.firstMember, u.goBack, mixed, u.allButOne, u.raise, u.lastEdge} {
		stages = append(stages, func(ph *Phase) { u.Phase = ph; stage() })
	}
	return stages
}

// firstMember upgrades one member and its edge, and has that member catch up in every way from the earlier release.
func (u *Upgrade) firstMember() {
	m := u.c.Members()[0]
	u.install(u.c.Edges[0], u.later)
	u.install(m, u.later)
	u.catchUpEveryWay(m)
}

// goBack returns those two to the earlier release, with all that the later one has written, and then upgrades them again.
// The member changes its release three times during one state delta.
func (u *Upgrade) goBack() {
	m, edge := u.c.Members()[0], u.c.Edges[0]
	for _, site := range []*rig.Member{edge, m} {
		heal := u.isolate(site) // so that the earlier release must send the later one's edits from its disk
		u.sleep(500, 500)
		u.install(site, u.earlier)
		heal()
	}
	defer u.install(edge, u.later)
	u.await(m, "answers after going back", isReady)
	u.scrub(m)
	u.await(m, "finds its folder sound", func(s *rig.Status) bool { return s.Damage.Found == 0 && !s.Says("log_damaged") })

	mend := u.beginLongStateDelta(m)
	defer mend()
	for _, program := range []string{u.later, u.earlier, u.later} { // each finds what the other has staged
		u.await(m, "is in a state delta", inStateDelta)
		u.sleep(300, 300)
		u.install(m, program)
	}
}

// beginLongStateDelta makes a member need a state delta, and slows its line until mend is called.
func (u *Upgrade) beginLongStateDelta(m *rig.Member) (mend func()) {
	defer u.isolate(m)()
	u.install(m, m.Program) // or a silent cut would only hold the bytes of its links
	u.overflowLog(u.c.Members()[2])
	noted, fast := u.note("slowline", m, "for a long state delta"), u.c.Net.Slow(m.Name, slowLineRate)
	return func() { fast(); noted() }
}

// allButOne leaves one member on the earlier release, and has it catch up in every way from the later one.
func (u *Upgrade) allButOne() {
	members := u.c.Members()
	last := len(members) - 1
	for _, m := range members[2:last] {
		u.installThroughPowerCut(m)
	}
	u.catchUpEveryWay(members[last])
}

// raise raises the level while one member is in a state delta, and another is cut off on the earlier release.
// That straggler then comes back.
func (u *Upgrade) raise() {
	members := u.c.Members()
	at, receiver, straggler := members[0], members[1], members[len(members)-1]
	u.await(at, "answers", isReady)
	said, err := u.c.CLI(at.Process.Load(), "cluster", "upgrade")
	u.expect(at, err != nil && strings.Contains(said, straggler.Name), "a raise did not wait for the straggler: "+said)

	defer u.note("cut", straggler, "as a straggler")()
	healStraggler := u.isolate(straggler)
	mend := u.beginLongStateDelta(receiver)
	u.await(receiver, "begins a state delta", inStateDelta)
	u.c.Say("raise the level at %s", at.Name)
	said, err = u.c.CLI(at.Process.Load(), "cluster", "upgrade", "--without", straggler.Name)
	u.expect(at, err == nil, "the raise was refused: "+said)
	u.await(receiver, "adopts the level", atNewLevel)
	mend()
	for _, m := range members[:len(members)-1] {
		u.await(m, "adopts the level", atNewLevel)
	}
	u.refuseToGoBack(at)

	healStraggler()
	u.await(straggler, "names the cause", func(s *rig.Status) bool { return s.Says("protocol_mismatch") })
	cl := u.scripted("crew")
	w := cl.NewRequest()
	w.Put("z/straggler")
	e, _ := cl.Write(straggler, w)
	u.expect(straggler, e != nil && e.Code == "", "the straggler took no write")
	u.await(straggler, "keeps its edits", func(s *rig.Status) bool {
		return isReady(s) && s.Unsent > 0 && s.Format.InUse == oldLevel
	})
	u.install(straggler, u.later)
	u.await(straggler, "adopts the level", atNewLevel)
}

// lastEdge upgrades the edges that have served on the earlier release under parents of the new level.
func (u *Upgrade) lastEdge() {
	u.sleep(1000, 1000)
	for _, e := range u.c.Edges[1:] {
		heal := u.isolate(e) // so that its outbox is not empty
		u.sleep(500, 500)
		u.install(e, u.later)
		heal()
	}
	u.sleep(500, 500)
}

// install restarts a site with a program.
func (u *Upgrade) install(site *rig.Member, program string) {
	defer u.note("restart", site, "with "+filepath.Base(program))()
	u.c.Stop(site)
	site.Program = program
	u.c.Start(site)
	u.await(site, "starts", func(*rig.Status) bool { return true })
}

// installThroughPowerCut ends the earlier release by a power cut, and then the later one's first start.
// A disk that is a plain folder cannot lose power, so there the process is only killed.
func (u *Upgrade) installThroughPowerCut(m *rig.Member) {
	defer u.note("power", m, "before and during its upgrade")()
	for _, pause := range []int{u.rng.IntN(60), 300 + u.rng.IntN(300), 0} {
		if u.c.Disk == "ext4" {
			u.cutPower(m)
		} else {
			u.c.Kill(m)
		}
		m.Program = u.later
		u.c.Start(m)
		u.sleep(pause, pause)
	}
	u.await(m, "answers after the power cut", isReady)
}

// catchUpEveryWay makes a member need a replay, a state delta and the repair of a range.
func (u *Upgrade) catchUpEveryWay(m *rig.Member) {
	u.await(m, "answers", isReady)
	u.sleep(500, 500)
	heal := u.isolate(m)
	u.install(m, m.Program) // or a silent cut would only hold the bytes of its links
	u.load.Fill(u.other(m), replayEdits, 1)
	u.sleep(300, 300) // for those to reach the rest
	heal()
	u.await(m, "has a replay", func(s *rig.Status) bool { return s.Repair.Replays > 0 && s.CatchUp.Kind == "" })

	heal = u.isolate(m)
	u.install(m, m.Program)
	u.overflowLog(u.other(m))
	heal()
	u.await(m, "has a state delta", func(s *rig.Status) bool { return s.Repair.StateDeltas > 0 && s.CatchUp.Kind == "" })

	u.await(m, "repairs a range", func(s *rig.Status) bool {
		if s.Damage.Found == 0 { // a compaction may have replaced the table before it was read
			u.damaged("flip", m, u.c.Record.Now(), u.flipAny(filepath.Join(m.Data(), "store", "*.sst")))
			u.scrub(m)
			return false
		}
		return s.Damage.Ranges == 0
	})
}

// overflowLog writes more at a member than the logs hold.
func (u *Upgrade) overflowLog(at *rig.Member) {
	u.load.Fill(at, overflowMiB<<4, 64<<10)
	u.sleep(500, 500) // for the logs to drop their oldest part
}

func (u *Upgrade) scrub(m *rig.Member) {
	u.c.Call(m.Process.Load(), "POST", "/v1/scrub", nil, nil)
	u.await(m, "ends a scrub", func(s *rig.Status) bool { return !s.Scrub.Running })
}

// refuseToGoBack demands that the earlier release keeps out of a folder that has been raised.
func (u *Upgrade) refuseToGoBack(m *rig.Member) {
	defer u.note("restart", m, "to try the earlier release")()
	u.c.Stop(m)
	said, err := rig.Command(u.earlier, "serve", "--dir", m.Dir(), "--listen", "127.0.0.1:0")
	u.expect(m, err != nil && strings.Contains(said, "install the later release"), "the earlier release said: "+said)
	u.c.Start(m)
}

func isReady(s *rig.Status) bool    { return s.State == "ready" }
func atNewLevel(s *rig.Status) bool { return s.Format.InUse == newLevel }
func inStateDelta(s *rig.Status) bool {
	return s.CatchUp.Kind == "state_delta"
}

// await demands that a site's status comes to meet a condition.
func (u *Upgrade) await(site *rig.Member, what string, holds func(*rig.Status) bool) {
	var s *rig.Status
	met := rig.Within(stepLimit, func() bool { s = u.c.Status(site); return s != nil && holds(s) })
	u.expect(site, met, fmt.Sprintf("waited %v until it %s: %+v", stepLimit, what, s))
}

func (u *Upgrade) expect(site *rig.Member, met bool, otherwise string) {
	if !met {
		u.c.Say("%s: %s", site.Name, otherwise)
		u.c.Problem("R25", "", "upgrade-step", site, otherwise)
	}
}
