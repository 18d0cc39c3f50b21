package stories

import (
	"bytes"
	"errors"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// Three releases in a row. Their formats differ only in number here; depot-lab check --upgrade has two that really differ.
var (
	older  = format.Range{Oldest: 1, Newest: 1}
	newer  = format.Range{Oldest: 1, Newest: 2}
	newest = format.Range{Oldest: 2, Newest: 3}
)

// inBothFormats plays a story of something that the formats do differently.
func inBothFormats(t *testing.T, config sim.Config, story func(*sim.Cluster)) {
	t.Helper()
	for _, config.Formats = range []format.Range{older, format.Supported} {
		sim.Run(t, config, story)
	}
}

func tryInstall(m *sim.Member, release format.Range) error {
	m.PowerCut()
	m.Options.Formats = release
	return m.TryStart()
}

// install restarts members with a release, and lets the news spread.
func install(c *sim.Cluster, release format.Range, members ...*sim.Member) {
	c.T.Helper()
	for _, m := range members {
		c.Must(tryInstall(m, release))
	}
	c.Rounds(10)
}

func finalize(m *sim.Member) error {
	_, err := m.Node().Finalize()
	return err
}

func using(inUse int, members ...*sim.Member) func() bool {
	return every(members, func(m *sim.Member) bool { return m.Status().Format.InUse == inUse })
}

func TestAMemberCanGoBackUntilTheUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Formats: older, Members: 12}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		l := load{c: c}
		install(c, newer, c.Members[1:]...)
		l.runFor(3)
		wantError(c, "finalizing without a", finalize(b), node.ErrNotUpgraded)
		install(c, newer, a)
		l.runFor(3)
		install(c, older, b)
		settle(c)
		l.wantAt(b)

		install(c, newer, b)
		c.Must(finalize(a))
		l.run("the new format", sim.ConvergeRounds, using(2, c.Members...))
		wantError(c, "going back", tryInstall(b, older), format.ErrUnreadable)
		install(c, newer, b)
		settle(c)
		l.wantAt(b)
	})
}

func TestAnUpgradeWaitsForAMemberThatWentBackWhileItWasAway(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Formats: older, Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		install(c, newer, c.Members...)
		c.Partition(away)
		install(c, older, away)
		away.Put(wagon, "made while away", nil)
		c.Must(finalize(a)) // by its last report, it has the newer release

		fill(a, 0, 1)
		c.Rounds(200)
		check(c, len(a.Status().Expired) == 1, "it has not expired")
		check(c, using(1, a, b)() && has(b, "upgrade_waits"), "the others did not wait for it")
		wantError(c, "a pinned member going back", tryInstall(b, older), format.ErrUnreadable)
		install(c, newer, b)
		c.Heal()
		c.Rounds(30)
		c.Converge()
		a.Want(wagon, "made while away")
		check(c, using(1, c.Members...)(), "the format rose past it")

		install(c, newer, away)
		c.Await("the new format", sim.ConvergeRounds, using(2, c.Members...))
	})
}

func TestAnUpgradeWaitsForAMemberAdmittedOutOfSight(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Formats: older, Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		install(c, newer, c.Members...)
		c.Partition(b)
		joiner := c.Recruit()
		c.Must(b.Node().AddMember(c.T.Context(), joiner.Member))
		c.Must(finalize(a))
		c.Heal()
		c.Rounds(30)
		install(c, older, joiner)
		c.Converge()
		check(c, using(1, c.Members...)(), "the format rose past it")

		c.Await("its removal", sim.ConvergeRounds, remove(c, a, joiner, false))
		c.Await("the new format", sim.ConvergeRounds, using(2, c.Members[:3]...))
	})
}

func TestAnOlderReleaseIsCutOffOnceTheFormatHasRisenAndLosesNothing(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Formats: older, Members: 3}, func(c *sim.Cluster) {
		a, b, late := abc(c)
		c.Must(late.Stop())
		beforeThePin := late.Disk.Image()
		install(c, newer, c.Members...)

		// It pins, and then its disk is put back, before a and b have heard from each other.
		c.Must(b.Stop())
		c.Must(finalize(a))
		c.Rounds(5)
		late.RollBack(beforeThePin)
		late.Options.AcceptStaleData = true
		c.Partition(late)
		install(c, older, late)
		install(c, newer, b)
		c.Await("the new format", sim.ConvergeRounds, using(2, a, b))
		c.Heal()
		a.Put("new", "x", nil)
		late.Put("old", "x", nil)
		c.Rounds(30)
		late.Want("new")
		check(c, has(late, "protocol_mismatch") && has(a, "protocol_mismatch"), "nobody says why they are apart")

		install(c, newer, late)
		c.Converge()
		a.Want("old", "x")
	})
}

func TestLinksOfTheEarlierFormatEndBeforeTheNewOneIsUsed(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Formats: older, Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		install(c, newer, a, b)
		// Nobody has admitted the stranger yet, so it is not waited for.
		stranger := c.Recruit()
		install(c, older, stranger)
		check(c, stranger.Status().Neighbours > 0, "it has no link to lose")
		c.Must(finalize(a))
		c.Await("the new format", sim.ConvergeRounds, using(2, a, b))
		c.Rounds(1)
		check(c, stranger.Status().Neighbours == 0, "it is still linked")
	})
}

func TestAnEmptyDiskLearnsTheFormatBeforeItIsFilled(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Formats: older, Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		install(c, newer, c.Members...)
		c.Must(finalize(a))
		c.Await("the new format", sim.ConvergeRounds, using(2, c.Members...))
		a.Put(wagon, "x", nil)

		b.Wipe()
		c.Must(tryInstall(b, newest))
		c.Await("a link", sim.ConvergeRounds, func() bool { return b.Status().Neighbours > 0 })
		check(c, using(2, b)(), "it has a link, and not the format")
		c.Converge()
		wantError(c, "an older release", tryInstall(b, older), format.ErrUnreadable)
	})
}

func TestAContextOfTheNewFormatMarksTheFolderBeforeItsWrite(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Formats: older}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		a.Put(wagon, "fit", nil)
		settle(c)
		install(c, newer, a, b)
		settle(c)
		c.Must(b.Stop())
		before := b.Disk.Image()
		b.Start()
		c.Await("the finalization", sim.ConvergeRounds, func() bool { return finalize(a) == nil })
		c.Await("the new format", sim.ConvergeRounds, using(2, a, b))
		c.Partition(b)
		b.RollBack(before)
		b.Start()
		c.Await("it to be ready", sim.ConvergeRounds, b.Node().Ready)

		b.Put("other", "x", b.Put("other", "x", nil))
		check(c, using(1, b)(), "its own context has raised the format")
		b.Put(wagon, "mended", a.Put(wagon, "cracked wheel", a.Get(wagon).Context))
		b.PowerCut()
		check(c, errors.Is(tryInstall(b, older), format.ErrUnreadable), "the older release is let into a folder that has hashes")
		install(c, newer, b)
		c.Heal()
		c.Converge()
		a.Want(wagon, "mended")
	})
}

func TestABackupOfALaterFormatIsRefused(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		later := format.Range{Oldest: format.Supported.Newest, Newest: format.Supported.Newest + 1}
		install(c, later, a, b)
		c.Must(finalize(a))
		c.Await("the new format", sim.ConvergeRounds, using(later.Newest, a, b))
		a.Put(wagon, "x", nil)
		b.Wipe()
		wantError(c, "restoring it", node.RestoreOn(b.Disk.FS(), sim.DataDir, b.Options.Identity, bytes.NewReader(a.Backup())), format.ErrUnreadable)
	})
}

func TestAReleaseTooFarAheadIsRefusedAndMovesNobody(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Formats: older, Members: 3}, func(c *sim.Cluster) {
		a, b, last := abc(c)
		install(c, newer, a, b)
		b.Put(wagon, "x", nil)
		c.Converge()
		wantError(c, "skipping a release", tryInstall(b, newest), format.ErrUnreadable)
		install(c, newer, b)
		b.Want(wagon, "x")

		b.Wipe()
		install(c, newest, b)
		install(c, newest, b)
		check(c, has(b, "protocol_mismatch") && using(1, a, b, last)(), "its empty disk was let in")
	})
}

func TestTheFixesThatNeedFormat2HoldBeforeTheUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	for bug, c := range map[string]struct {
		test   func(*testing.T)
		reason string
	}{
		"C13":        {TestAnEditOverOneBranchSparesTheOtherWhateverItsTime, `want "over it" and "second life"`},
		"C8":         {TestWritesSurviveThoughCopiesCarryTheirDots, `lacks "first life"`},
		"Stranded4":  {TestWritesLeaveAShadowThoughItsLogCannotShowWhichLifeItIsOf, "for the write to leave"},
		"Stranded7":  {func(t *testing.T) { recoverBesideOneMember(t, false) }, `"second life" at b is|with equal clocks`},
		"Stranded12": {TestARecoveredIncrementShowsThatAnotherLifeHasGoneOnWithItsSum, "deed 01 counts 0 times"},
		"C14":        {TestADeleteThatCannotHideEveryOlderValueIsRefusedUntilTheEditsHaveCome, "is shown an older value"},
		"C14 ahead":  {TestADeleteLeavesNoValueFromBeforeAnAncestorThatWasMadeAhead, "is shown an older value"},
		"Ancestors4": {TestARecoveredPatchHidesTheValueBeforeOneThatWasLost, "is in conflict"},
		"Forks4":     {recoverBesideAnOriginThatReleaseOneRetired, `at b is \[\]`},
		"Forks7":     {TestABranchThatIsRenamedTwiceFromOneBatchDoesNotGetItsOldNameBack, "with equal clocks"},
		"Holes2":     {TestEditsThatCameWithAHoleCountAsNoCopy, "counts none as unsent"},
		"O1":         {TestARemovedMemberSaysThatItHoldsWritesWhichCameAfterItsDrain, "its disk may go"},
		"P4":         {TestAnAcceptedLossUndoesNoRemovalThatWasInNoDamagedBlock, "the deleted record is back"},
		"K1":         {TestAHubIsRepairedThoughOneDepotTookItsHoleWhileTheOtherWasAway, "for the damage to be repaired"},
		"Holes4":     {TestAGoodCopyThatComesBackLateEndsAHoleThatHasSpread, "which had a good copy, refuses"},
		"Disks4":     {TestASectorThatRecoversLateEndsItsHole, "keys are still refused"},
		"Holes3":     {TestMembersAgreeOnTheWriteOfAnOldDiskThatHasHeardOfALoss, "with equal clocks"},
		"Trust8":     {TestARefilledDiskWaitsForTheEditsOfALeaseHolderOnASlowLine, "it answered from an old disk"},
		"Trust17":    {TestEditsThatALeaseHolderHasAreNotUnsent, "beside a lease it counts 1 unsent"},
		"Trust24":    {TestARefilledDiskTakesNoQueuedReportForAFreshOne, "it answered without its write"},
		"Trust26":    {TestARefilledDiskWaitsForAWriteInALogThatWasSetAside, "it answered without the write"},
		"Disks52":    {TestARetryIsMadeOnceThoughAPowerCutTookWhatAReadOnlyStartHadRead, "it counts 0 unsent|made 2 times"},
		"K8":         {TestARevocationReachesAFullMemberAndThoseBehindIt, "for the revocation"},
		"Tokens1":    {TestARestartForgetsNoRevocationThatCameWithoutItsRecord, "for the revocation"},
		"M4":         {TestAMemberThatMissedADepotsReturnDoesNotCountFromTheOutageBefore, "cost it a resync"},
		"Clients2":   {TestAWriterThatCannotReadIsNotShownWhereARunningSumOverflows, "its context tells"},
		"D9":         {TestIncrementsLeaveLittleMoreInTheTrailsThanTheirOwnText, "bytes of patches have left"},
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			bugtest.ExpectFailure(t, "Upgrade1", c.reason, func(t *testing.T) {
				sim.UseFormats(t, older)
				t.Run("in format 1", c.test)
			})
		})
	}
}

func TestACounterThatIsSetTwiceIsExactBeforeTheUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Formats: older}, func(c *sim.Cluster) {
		a, cutOff := c.Members[0], c.Members[1]
		a.Patch(wagon, `{"pads":{"$inc":10}}`, nil)
		settle(c)
		c.Partition(cutOff)
		a.Patch(wagon, `{"pads":100}`, a.Doc(wagon).Context)
		carried := causal.ReadContext(codec.NewReader(a.Doc(wagon).Context.Append(nil))) // as a client's is
		set := replica.Request{Ops: []replica.Op{{Key: document.Prefix + wagon, Value: []byte(`{"pads":5}`), Context: carried}}}
		if _, _, err := cutOff.Node().Write(c.T.Context(), replica.Session{}, set); errors.Is(err, causal.ErrTooFarAhead) {
			cutOff.WantDoc(wagon, `{"pads":10}`)
		} else {
			c.Must(err)
			cutOff.WantDoc(wagon, `{"pads":5}`)
		}
	})
}
