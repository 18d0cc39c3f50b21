package migrate_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

func TestAMigratedKeyAnswersNoOtherRequestThatHasAnOldContext(t *testing.T) {
	needHistory(t, cluster.Release11)
	t.Parallel()
	bugtest.ExpectFailure(t, "Lead3b", `the write got 200, and was not made`, func(t *testing.T) {
		t.Run("1.1", func(t *testing.T) {
			c := foundOld(t, cluster.Release11, 1)
			old := c.members[0]
			seen := c.write(old, "PUT", valuePath("wagon/8"), "fit", "")
			c.call(old, "PUT", valuePath("wagon/7"), "fit", "Idempotency-Key", "17")
			m := c.kill()[0]
			m.start()
			answer := m.call("PUT", valuePath("wagon/8"), "stopped", "Depot-Context", seen, "Idempotency-Key", "17")
			now := decode[record](t, m.call("GET", valuePath("wagon/8"), "").Body.Bytes())
			if answer.Code == http.StatusOK && now.Siblings[0].Value != "stopped" {
				t.Error("the write got 200, and was not made")
			}
		})
	})
}

func TestASalvageEntersTheUnsentEditsOfFormat1(t *testing.T) {
	bugtest.ExpectFailure(t, "Ops2b", `it only lists map\[.*unsent at york`, func(t *testing.T) {
		_, members := unpack(t, "1.0-killed")
		york := members[0]
		members[1].start()
		members[2].start()
		york.refill()
		converge(t, members...)
		if listed := york.salvageOwn(); len(listed) > 0 {
			t.Fatalf("it only lists %q", listed)
		}
		converge(t, members...)
		york.showsBut(nil)
	})
}

func TestAMemberThatIsRestoredFromAnOldBackupRepairsWhatItsPeersHave(t *testing.T) {
	bugtest.ExpectFailure(t, "Ops6b", `leeds, whose disk is sound, answers .*damaged`, func(t *testing.T) {
		f, members := unpack(t, "1.1-killed")
		york, leeds := members[0], members[1]
		york.disk = disktest.New()
		must(t, datadir.Restore(york.disk, dataDir, york.id, bytes.NewReader(read(t, f.Backup(york.name))), nil))
		must(t, york.tryStart(true))
		york.stop()
		york.damageRecords()
		leeds.start()
		members[2].start()
		converge(t, members[1:]...)
		york.start()
		york.node.Scrub()
		converge(t, members...)
		await(t, "leeds has no damage, or finds no copy", func() bool {
			return len(leeds.node.Damaged()) == 0 || strings.Contains(leeds.call("GET", "/v1/status", "").Body.String(), `"code":"no_good_copy"`)
		})
		if answer := leeds.call("GET", "/v1/kv?limit=1", ""); answer.Code != http.StatusOK {
			t.Fatalf("leeds, whose disk is sound, answers %s", answer.Body)
		}
	})
}
