package health

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

const day = 24 * time.Hour

func judge(change func(*Facts)) []Condition {
	f := Facts{Now: time.Unix(1e9, 0), Retention: 7 * day}
	f.CertificateExpiry = f.Now.Add(365 * day)
	f.RetentionSetting = f.Retention
	change(&f)
	return Judge(f)
}

func TestEachTroubleIsOneConditionThatSaysWhatToDo(t *testing.T) {
	for want, change := range map[string]func(*Facts){
		"":                               func(*Facts) {},
		"disk_failed critical":           func(f *Facts) { f.Failure, f.DiskFull = errors.New("I/O error"), true },
		"clock_wrong warning":            func(f *Facts) { f.ClockWrong = true },
		"disk_full critical":             func(f *Facts) { f.DiskFull = true },
		"stale_disk warning":             func(f *Facts) { f.Stale, f.Refused = "it was empty", true },
		"resync_needed warning":          func(f *Facts) { f.Refused = true },
		"catching_up warning":            func(f *Facts) { f.Incomplete = true },
		"retention_differs warning":      func(f *Facts) { f.RetentionSetting = day },
		"falling_behind warning":         func(f *Facts) { f.Line = Line{Falling: true, Needs: 2e6, Gets: 1e5} },
		"thin_line info":                 func(f *Facts) { f.Line.Outlet = "d002" },
		"edits_not_leaving warning":      func(f *Facts) { f.Stranded, f.Unsent = true, 7 },
		"transfer_too_large critical":    func(f *Facts) { f.NoRoom = errors.New("it would not fit") },
		"member_leaving info":            func(f *Facts) { f.Leaving = true },
		"member_removed critical":        func(f *Facts) { f.Leaving, f.Removed, f.Isolated = true, true, true },
		"no_peers warning":               func(f *Facts) { f.Isolated, f.Holding = true, []string{"everyone"} },
		"certificate_expiring warning":   func(f *Facts) { f.CertificateExpiry = f.Now.Add(89 * day) },
		"certificate_expiring critical":  func(f *Facts) { f.CertificateExpiry = f.Now.Add(13 * day) },
		"trimming_waits info":            func(f *Facts) { f.Holding, f.HeldFor = []string{"d204"}, 3*day },
		"trimming_waits warning":         func(f *Facts) { f.Holding, f.HeldFor = []string{"d204"}, 4*day },
		"members_expired warning":        func(f *Facts) { f.Expired = []string{"d204"} },
		"members_unreachable info":       func(f *Facts) { f.Absent = []Absence{{"d204", f.Now}} },
		"release_too_old critical":       func(f *Facts) { f.TooOld = []string{"d204"} },
		"protocol_mismatch warning":      func(f *Facts) { f.OtherProtocol = []string{"d204"} },
		"removal_incomplete warning":     func(f *Facts) { f.Owing = []string{"d204"} },
		"removal_reopened warning":       func(f *Facts) { f.Reopened = []string{"d204"} },
		"log_unreadable critical":        func(f *Facts) { f.StrandedLogs = []string{"salvage-0000"} },
		"dots_used_twice critical":       func(f *Facts) { f.Fork = Fork{Author: "d204", Peers: []string{"d7"}} },
		"edits_in_doubt critical":        func(f *Facts) { f.Doubts = []string{"1479db0a9bd-36"} },
		"writes_in_escrow critical":      func(f *Facts) { f.Suspect = []string{"escrow-1f"} },
		"hashes_awaited info":            func(f *Facts) { f.Unjudged = []string{"salvage-0000"} },
		"member_cloned critical":         func(f *Facts) { f.Cloned = true },
		"copied_removed_member critical": func(f *Facts) { f.Stale, f.Tainted = "it was restored", []string{"d204"} },
		"log_damaged warning":            func(f *Facts) { f.LogDamaged = true },
		"retries_in_doubt warning":       func(f *Facts) { f.RetriesInDoubt = true },
		"salvage_waits warning":          func(f *Facts) { f.RecoveringEdits = true },
		"not_listening warning":          func(f *Facts) { f.Network.ListenError = errors.New("the port is taken") },
		"index_failing warning":          func(f *Facts) { f.FailingIndexes = []string{"by-batch"} },
		"expiry_stalled warning":         func(f *Facts) { f.Expiries.Stalled = Expiry{"permits", "it is waiting for d204"} },
		"expiry_late warning":            func(f *Facts) { f.Expiries.Late = Expiry{"permits", "the clocks have leapt"} },
		"index_behind warning":           func(f *Facts) { f.IndexLag = time.Minute },
		"packets_dropped info":           func(f *Facts) { f.Network.Narrow = []string{"leeds:7401"} },
		"bbr_missing info":               func(f *Facts) { f.WithoutBBR = true },
	} {
		var got string
		for _, c := range judge(change) {
			if got += fmt.Sprint(c.Code, " ", c.Severity); c.Problem == "" || c.Consequence == "" || c.Action == "" {
				t.Errorf("%+v leaves something unsaid", c)
			}
		}
		if got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestWaitingForManyMembersFitsInASentence(t *testing.T) {
	c := judge(func(f *Facts) { f.Holding, f.HeldFor = strings.Fields("d204 a b c d e f"), 11*time.Hour })[0]
	said := c.Problem + c.Consequence + c.Action
	for _, want := range []string{"d204, a, b, c, d and 2 more", "for 11h", "d204 expires in 157h", "depot member remove d204"} {
		if !strings.Contains(said, want) {
			t.Errorf("%q does not say %q", said, want)
		}
	}
}

func TestAShortAbsenceIsNoCauseToSuggestAForcedRemoval(t *testing.T) {
	for _, held := range []time.Duration{0, time.Hour} {
		if c := judge(func(f *Facts) { f.Holding, f.HeldFor = []string{"d204"}, held })[0]; strings.Contains(c.Action, "remove") {
			t.Errorf("after %v: %s", held, c.Action)
		}
	}
}

func TestAMemberThatHasForkedIsNotToldToAcceptStaleData(t *testing.T) {
	for _, c := range judge(func(f *Facts) {
		f.Stale, f.Fork = "a peer is ahead", Fork{Author: "d204", Peers: []string{"d7"}, Own: true}
	}) {
		if strings.Contains(c.Action, "--accept-stale-data") {
			t.Errorf("%s says: %s", c.Code, c.Action)
		}
	}
}
