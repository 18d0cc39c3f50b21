package migrate_test

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/internal/datadir/migrate"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/fixture"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/vfs"
)

// The tests of this file run the real programs of earlier releases, which they build from the repository's history.
// Unlike the fixtures, whose backups flushed their stores, those leave edits that are only in the log.

var histories = flag.Int("histories", 2, "how many random histories each old release makes")

var (
	programsDir string
	programs    sync.Map // a func() (string, error) for each commit
)

func TestMain(m *testing.M) {
	var err error
	if programsDir, err = os.MkdirTemp("", "old-programs-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(programsDir)
	m.Run()
}

func programOf(t *testing.T, commit string) string {
	build, _ := programs.LoadOrStore(commit, sync.OnceValues(func() (string, error) {
		return cluster.BuildRelease(context.Background(), programsDir, commit)
	}))
	program, err := build.(func() (string, error))()
	must(t, err)
	return program
}

// An oldCluster is processes of an earlier release. Its members diverge since only some run at a time.
type oldCluster struct {
	*cluster.Cluster
	t       *testing.T
	dir     string
	members []*cluster.Member
	answers fixture.Answers // has each key that has been written, and no answer
}

// needHistory skips a test that cannot build an earlier release, or has no time to.
func needHistory(t *testing.T, commit string) {
	if testing.Short() {
		t.Skip("it builds and runs an earlier release")
	} else if exec.Command("git", "cat-file", "-e", commit).Run() != nil && os.Getenv("CI") != "true" {
		t.Skip("it needs the repository's history")
	}
}

func foundOld(t *testing.T, commit string, members int) *oldCluster {
	needHistory(t, commit)
	t.Parallel()
	var err error
	c := &oldCluster{t: t, dir: filepath.Join(t.TempDir(), "cluster")}
	c.Cluster, err = cluster.Found(t.Context(), cluster.Config{
		Binary: programOf(t, commit), Dir: c.dir, Members: members, Flags: []string{"--gossip-interval", "25ms", "--memory", "64MiB"},
	})
	must(t, err)
	t.Cleanup(c.Close)
	c.members, c.answers = c.Members(), fixture.Answers{Values: map[string]json.RawMessage{}, Documents: map[string]json.RawMessage{}}
	c.run(c.members...)
	return c
}

// run kills every other member, and has these catch up with each other.
func (c *oldCluster) run(members ...*cluster.Member) {
	c.t.Helper()
	cluster.KillAll(slices.DeleteFunc(slices.Clone(c.members), func(m *cluster.Member) bool { return slices.Contains(members, m) }))
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Minute)
	defer cancel()
	must(c.t, cluster.StartAll(ctx, members))
	must(c.t, c.Converge(ctx, members))
}

type oldAnswer struct {
	status           int
	body             []byte
	context, session string
}

func (c *oldCluster) call(m *cluster.Member, method, path, body string, headers ...string) oldAnswer {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.t.Context(), method, m.URL+path, strings.NewReader(body))
	must(c.t, err)
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+c.Token)
	for pair := range slices.Chunk(headers, 2) {
		if pair[1] != "" {
			request.Header.Set(pair[0], pair[1])
		}
	}
	response, err := http.DefaultClient.Do(request)
	must(c.t, err)
	defer response.Body.Close()
	a := oldAnswer{status: response.StatusCode, session: response.Header.Get("Depot-Session")}
	a.body, err = io.ReadAll(response.Body)
	must(c.t, err)
	var fields struct{ Context string }
	_ = json.Unmarshal(a.body, &fields) // some answers have no body
	a.context = fields.Context
	if key, isValue := strings.CutPrefix(path, "/v1/kv/"); isValue && method != "GET" {
		c.answers.Values[key] = nil
	} else if key, isDocument := strings.CutPrefix(path, "/v1/docs/"); isDocument && method != "GET" {
		c.answers.Documents[key] = nil
	}
	return a
}

// write returns the context of the answer.
func (c *oldCluster) write(m *cluster.Member, method, path, body, context string) string {
	c.t.Helper()
	a := c.call(m, method, path, body, "Depot-Context", context)
	if a.status != http.StatusOK {
		c.t.Fatalf("%s %s at %s: %s", method, path, m.Name, a.body)
	}
	return a.context
}

func (c *oldCluster) answersOf(m *cluster.Member) fixture.Answers {
	a := fixture.Answers{Values: map[string]json.RawMessage{}, Documents: map[string]json.RawMessage{}}
	for key := range c.answers.Values {
		a.Values[key] = c.call(m, "GET", valuePath(key), "").body
	}
	for key := range c.answers.Documents {
		a.Documents[key] = c.call(m, "GET", documentPath(key)+"?sources=true", "").body
	}
	return a
}

// kill ends every member, and returns this release with a copy of each one's folder. Their answers are those that
// release 1.1 then gives: first at each member alone, and then once all have caught up.
func (c *oldCluster) kill() []*member {
	cluster.KillAll(c.members)
	f := &fixture.Fixture{Dir: c.dir}
	for _, m := range c.members {
		m.Install(programOf(c.t, cluster.Release11))
		f.Members = append(f.Members, fixture.Member{Name: m.Name})
	}
	members := membersOf(c.t, f)
	for i, m := range c.members {
		c.run(m)
		members[i].old.Own = c.answersOf(m)
	}
	c.run(c.members...)
	for i, m := range c.members {
		members[i].old.Agreed = c.answersOf(m)
	}
	cluster.KillAll(c.members)
	return members
}

// A history writes at random, with contexts that were read or returned at any member and any earlier time.
type history struct {
	*oldCluster
	*rand.Rand
	contexts map[string][]string // by path
	counts   bool
}

// patch returns one that sets, removes and increments fields, some of which are inside others.
func (h history) patch(depth int) string {
	var fields []string
	for _, name := range []string{"a", "b", "n"} {
		value := fmt.Sprint(h.IntN(1000))
		switch n := h.IntN(10); {
		case n < 5:
			continue
		case n < 9 && name == "n" && h.counts:
			value = fmt.Sprintf(`{"$inc":%d}`, h.IntN(20)-5)
		case n == 5:
			value = "null"
		case n < 8 && depth < 2:
			value = h.patch(depth + 1)
		}
		fields = append(fields, fmt.Sprintf("%q:%s", name, value))
	}
	return "{" + strings.Join(fields, ",") + "}"
}

// step makes one read or write, which the old program may refuse.
func (h history) step(m *cluster.Member, keys int) {
	key := fmt.Sprint("k", h.IntN(1+h.IntN(keys))) // so some keys have many edits, and most have few
	method, path, body := "PUT", valuePath(key), fmt.Sprint(h.Uint32())
	if h.IntN(3) > 0 {
		method, path, body = "PATCH", documentPath(key), h.patch(0)
	}
	var context string
	switch earlier := h.contexts[path]; h.IntN(6) {
	case 0:
	case 1, 2:
		context = h.call(m, "GET", path, "").context
		h.contexts[path] = append(earlier, context)
	default:
		if len(earlier) > 0 {
			context = earlier[len(earlier)-1-h.IntN(min(3, len(earlier)))]
		}
	}
	if context != "" && h.IntN(6) == 0 {
		method, body = "DELETE", ""
	}
	if a := h.call(m, method, path, body, "Depot-Context", context); a.status == http.StatusOK {
		h.contexts[path] = append(h.contexts[path], a.context)
	}
}

// play makes some edits in each of some phases, in most of which only one or two members run.
func (h history) play(phases int) {
	for phase := range phases {
		running := slices.Clone(h.members)
		h.Shuffle(len(running), func(i, j int) { running[i], running[j] = running[j], running[i] })
		if phase%5 != 4 || phase > phases-5 { // or all run, so that edits become stable and origins are retired
			running = running[:1+h.IntN(2)]
		}
		h.run(running...)
		for range 100 {
			h.step(running[h.IntN(len(running))], 200)
		}
	}
}

// stopFolding does as the guide asks of a cluster of release 1.0: it runs 1.1 everywhere, until every member passes the check.
func (h history) stopFolding() {
	h.run(h.members...)
	await(h.t, "a counter has been folded", func() bool {
		plan, err := migrate.Check(h.t.Context(), vfs.Default, h.members[0].DataDir(), nil)
		h.call(h.members[0], "GET", documentPath("k0"), "") // a read has it look at the record
		return plan.Generation != 0 || err != nil && strings.Contains(err.Error(), "fold")
	})
	cluster.KillAll(h.members)
	for _, m := range h.members {
		m.Install(programOf(h.t, cluster.Release11))
	}
	h.run(h.members...)
	for _, m := range h.members {
		await(h.t, m.Name+" can be migrated", func() bool {
			h.call(m, "GET", "/v1/backup", "")
			plan, err := migrate.Check(h.t.Context(), vfs.Default, m.DataDir(), nil)
			if err == nil && plan.Generation == 0 {
				h.t.Fatal("no counter was folded")
			} else if err != nil && strings.Contains(err.Error(), "set that field") {
				h.t.Skipf("this history is rightly refused: %v", err)
			}
			return err == nil
		})
	}
	clear(h.contexts) // a write with one of those could replace part of a fold, and be refused again
}

func TestMembersOfRandomHistoriesAgreeAsTheOldProgramDoes(t *testing.T) {
	for _, kind := range []string{"1.1", "1.0 without counters", "1.0 with folds, then 1.1"} {
		for seed := range *histories {
			t.Run(fmt.Sprint(kind, "/", seed), func(t *testing.T) {
				commit := cluster.Release10
				if kind == "1.1" {
					commit = cluster.Release11
				}
				h := history{foundOld(t, commit, 4), rand.New(rand.NewPCG(uint64(seed), 0)), map[string][]string{}, kind != "1.0 without counters"}
				if h.play(16); kind == "1.0 with folds, then 1.1" {
					h.stopFolding()
					h.play(6)
				}
				members := h.kill()
				for _, m := range members {
					m.start()
					m.shows(m.old.Own)
					m.stop()
				}
				for range 3 { // so that some catch up by way of others
					a, b := members[h.IntN(2)], members[2+h.IntN(2)]
					a.start()
					b.start()
					converge(t, a, b)
					a.stop()
					b.stop()
				}
				for _, m := range members {
					m.start()
				}
				converge(t, members...)
				for _, m := range members {
					m.shows(m.old.Agreed)
				}
			})
		}
	}
}

// A write names only some of a long run of overwrites, and removes each on its arrival. The old program keeps nothing of
// those. A member that lacks them must still lose a value from the middle of the run, and so must one that has learnt
// of that write only since the migration.
func TestWritesOfWhichNothingIsLeftStillRemove(t *testing.T) {
	c := foundOld(t, cluster.Release10, 5) // format 2 refuses such a write
	author, remover, holder := c.members[0], c.members[1], c.members[2]
	path := valuePath("wagon")
	for _, running := range [][]*cluster.Member{c.members[:4], {author}} { // the fifth keeps it all from becoming stable
		c.run(running...)
		for i := range 40 {
			c.write(author, "PUT", path, fmt.Sprint(i), c.call(author, "GET", path, "").context)
		}
		c.run(running...)
	}
	ahead := c.call(author, "GET", path, "").context
	c.run(remover)
	c.write(remover, "PUT", path, "last", ahead)
	c.run(remover, holder)
	c.run(holder, author)
	members := c.kill()
	siblings := func(a fixture.Answers) int { return len(decode[record](t, a.Values["wagon"]).Siblings) }
	if own, agreed := siblings(members[1].old.Own), siblings(members[1].old.Agreed); own != 2 || agreed != 1 {
		t.Fatalf("with the old program, the remover has %d siblings, and comes to %d", own, agreed)
	}
	for _, pair := range [][]*member{{members[3], members[1]}, {members[3], members[2]}, {members[1], members[2]}} {
		pair[0].start()
		pair[1].start()
		if converge(t, pair...); pair[1] == members[2] {
			pair[0].shows(pair[0].old.Agreed)
		}
		pair[0].stop()
		pair[1].stop()
	}
}

func (c *oldCluster) status(m *cluster.Member) status {
	return decode[status](c.t, c.call(m, "GET", "/v1/status", "").body)
}

// retireAfter is how many of a member's ended origins the old program lets gather before it retires them.
const retireAfter = 4

// writeInRuns has a member write a key in each of some runs, and waits until that is stable.
func (c *oldCluster) writeInRuns(m *cluster.Member, key string, runs int) {
	for range runs {
		m.Kill()
		c.run(c.members...)
		c.write(m, "PUT", valuePath(key), "first", c.call(m, "GET", valuePath(key), "").context)
		c.write(m, "DELETE", valuePath("run"), "", c.write(m, "PUT", valuePath("run"), "", ""))
		await(c.t, "the run's edits are stable", func() bool { return c.status(m).Tombstones == 0 })
	}
	c.call(m, "GET", "/v1/backup", "") // which saves the watermark
}

func (c *oldCluster) awaitSweep(m *cluster.Member) {
	await(c.t, "the old program has swept its origins", func() bool { return disk.Exists(vfs.Default, filepath.Join(m.DataDir(), "retired.json")) })
	c.call(m, "GET", "/v1/backup", "") // which saves that
}

// A read at a migrated member must cover what its unstable versions have replaced, though their lines of ancestors have gone.
// That takes no room for the origins that were retired.
func TestAContextFromAheadReplacesWhatAnOldWriteHad(t *testing.T) {
	c := foundOld(t, cluster.Release11, 3)
	ahead := c.members[0]
	const runs = 24
	c.writeInRuns(ahead, "pad0", 1)
	c.writeInRuns(ahead, "other", runs)
	c.awaitSweep(ahead)
	c.run(c.members...)
	c.run(ahead)
	c.write(ahead, "PUT", valuePath("pad0"), "second", c.call(ahead, "GET", valuePath("pad0"), "").context)
	members := c.kill()
	members[0].start()
	context := decode[struct{ Context string }](t, members[0].call("GET", valuePath("pad0"), "").Body.Bytes()).Context
	members[0].stop()
	if listed := runs * 12; len(context) >= listed {
		t.Errorf("the context has %d bytes, and a list of the retired origins would take %d", len(context), listed)
	}
	members[1].start()
	if answer := members[1].call("PUT", valuePath("pad0"), "third", "Depot-Context", context); answer.Code != http.StatusOK {
		t.Fatal(answer.Body)
	}
	check := func(m *member) {
		if got := decode[record](t, m.call("GET", valuePath("pad0"), "").Body.Bytes()).Siblings; len(got) != 1 || got[0].Value != "third" {
			t.Errorf("%s has %+v, want only the third value", m.name, got)
		}
	}
	check(members[1])
	members[0].start()
	members[2].start()
	converge(t, members...)
	for _, m := range members {
		check(m)
	}
}

func TestMembersThatHadRetiredDifferentOriginsNeedNoFullResync(t *testing.T) {
	for _, level := range []int{format.Previous, format.Current} { // each has its own link
		t.Run(fmt.Sprint(level), func(t *testing.T) { meetWithDifferentRetirements(t, level) })
	}
}

func meetWithDifferentRetirements(t *testing.T, level int) {
	c := foundOld(t, cluster.Release11, 3)
	c.writeInRuns(c.members[0], "pad", retireAfter+1)
	c.awaitSweep(c.members[0])
	alone := c.members[1]
	c.writeInRuns(alone, "wheel", retireAfter)
	before := c.status(alone).Edits
	cluster.KillAll(c.members)
	c.run(alone)
	await(t, "the origins are retired", func() bool { return c.status(alone).Edits > before })
	members := c.kill()
	for _, m := range members {
		if m.start(); level == format.Current {
			must(t, m.node.Format().Raise())
		}
		m.stop()
	}
	for _, m := range members {
		m.start()
	}
	converge(t, members...)
	for _, m := range members {
		m.shows(m.old.Agreed)
		if n := m.node.Status().FullResyncs; n > 0 {
			t.Errorf("%s has had %d full resyncs", m.name, n)
		}
	}
	if made := members[0].node.Replica().Clock().OfMember(replica.Migrator); len(made) != 2 {
		t.Errorf("the migrations made the retirements %v, want two different ones", made)
	}
}

func TestRetriesSessionsAndRevocationsOutliveAMigration(t *testing.T) {
	for _, commit := range []string{cluster.Release10, cluster.Release11} {
		t.Run(commit, func(t *testing.T) {
			c := foundOld(t, commit, 2)
			old := c.members[0]
			c.run(old)
			type write struct {
				method, path, body, context string
				answer                      oldAnswer
			}
			var writes []write
			for i := range 2 { // a start flushes the first round's records, and the second's are only in the log
				old.Kill()
				c.run(old)
				seen := c.write(old, "PUT", valuePath(fmt.Sprint("pad", i)), "first", "")
				for _, w := range []write{
					{method: "PUT", path: valuePath(fmt.Sprint("pad", i)), body: "second", context: seen},
					{method: "PATCH", path: documentPath("stock"), body: `{"n":{"$inc":1}}`},
				} {
					w.answer = c.call(old, w.method, w.path, w.body, "Depot-Context", w.context, "Idempotency-Key", fmt.Sprint(len(writes)))
					writes = append(writes, w)
				}
			}
			created, err := c.Depot(t.Context(), "token", "create", "--name", "thief", "--cluster", c.dir, "--json")
			must(t, err)
			stolen := decode[struct{ Token, ID string }](t, created)
			_, err = c.Depot(t.Context(), "token", "revoke", stolen.ID, "--url", old.URL, "--token", c.Token)
			must(t, err)

			m := c.kill()[0]
			c.run(old)
			unseen := c.call(old, "PUT", valuePath("later"), "").session // of a later disk than was migrated
			m.start()
			for i, w := range writes {
				got := m.call(w.method, w.path, w.body, "Depot-Context", w.context, "Idempotency-Key", fmt.Sprint(i), "Depot-Session", w.answer.session)
				if want := text(withoutContext(t, w.answer.body)); text(withoutContext(t, got.Body.Bytes())) != want {
					t.Errorf("a retry of %s %s got %s, and the first attempt %s", w.method, w.path, got.Body, want)
				}
			}
			m.shows(m.old.Own)
			problem := func(code string, headers ...string) {
				t.Helper()
				if got := m.call("PUT", valuePath("pad0"), "", headers...).Body.String(); !strings.Contains(got, `"`+code+`"`) {
					t.Errorf("a write with %q got %s, want %s", headers, got, code)
				}
			}
			problem("bad_context", "Depot-Context", writes[0].answer.context)
			problem("bad_context", "Depot-Context", writes[0].answer.context, "Idempotency-Key", "new")
			problem("outcome_unknown", "Idempotency-Key", "0") // with another value
			problem("unauthenticated", "Authorization", "Bearer "+stolen.Token)
			m.shows(m.old.Own)
			problem("syncing", "Depot-Session", unseen)
		})
	}
}

func TestALogIsRefusedJustIfItHasLostWhatWasSynced(t *testing.T) {
	c := foundOld(t, cluster.Release11, 2)
	c.run(c.members[0])
	const writes = 20
	for i := range writes {
		c.write(c.members[0], "PUT", valuePath(fmt.Sprint("k", i)), strings.Repeat("x", 40), "")
	}
	m := c.kill()[0]
	sound := m.disk
	files := slices.Sorted(maps.Keys(contents(t, sound, dataDir+"/log/window")))
	last := filepath.Join(dataDir, "log/window", files[len(files)-1])
	flip := func(percent int) func([]byte) []byte {
		return func(b []byte) []byte { b[len(b)*percent/100] ^= 1; return b }
	}
	for name, damage := range map[string]struct {
		change  func([]byte) []byte
		witness bool // is left as it was, and is otherwise taken back as by a power cut
		refusal string
	}{
		"a torn end":                      {change: func(b []byte) []byte { return append(b, "DLG\x02 cut short"...) }},
		"zeros at the end":                {change: func(b []byte) []byte { return append(b, make([]byte, 1000)...) }},
		"an end that is missing":          {func(b []byte) []byte { return b[:len(b)/2] }, true, "lost entries"},
		"a flipped bit in the middle":     {flip(50), false, "lost entries"},
		"a flipped bit in the last block": {flip(99), false, "lost entries"},
	} {
		t.Log(name)
		m.disk = sound.Crash(100, 0)
		if disktest.Rewrite(t, m.disk, last, damage.change); !damage.witness {
			must(t, cmp.Or(m.disk.Remove(dataDir+"/log/synced"), m.disk.Remove(dataDir+"/log/witnessed")))
		}
		if damage.refusal == "" {
			m.start()
			m.shows(m.old.Own)
			m.stop()
		} else {
			m.refused(damage.refusal, "depot salvage")
		}
	}
}

func TestAWideDocumentKeepsItsCutsAndItsCounters(t *testing.T) {
	c := foundOld(t, cluster.Release11, 2)
	path, random := documentPath("manual"), rand.New(rand.NewPCG(1, 2))
	patch := func(i int) string {
		return fmt.Sprintf(`{"n":{"$inc":%d},"last":%d,"page-%d":%s}`, i, i, i, text(random.Perm(1000)))
	}
	for round, running := range [][]*cluster.Member{c.members, c.members[:1], c.members[1:], c.members[1:]} {
		c.run(running...)
		for i := range 30 {
			c.write(running[0], "PATCH", path, patch(30*round+i), c.call(running[0], "GET", path, "").context)
		}
		if round < 3 { // so that the record is wide in a table, and has more in the log
			c.call(running[0], "GET", "/v1/backup", "")
		}
	}
	members := c.kill()
	for _, m := range members {
		m.start()
		m.shows(m.old.Own)
		m.stop()
	}
	members[0].start()
	members[1].start()
	converge(t, members...)
	members[0].shows(members[0].old.Agreed)
	members[1].shows(members[1].old.Agreed)
}

// This one has the real disk, on which a member can tell its folder from a copy.
func TestAMemberIsTrustedOnceMigratedAndCanGoBack(t *testing.T) {
	c := foundOld(t, cluster.Release11, 2)
	m := c.members[0]
	c.run(m)
	position := func() string {
		return decode[struct{ Next string }](t, c.call(m, "GET", "/v1/changes?after=now", "").body).Next
	}
	behind := position()
	c.write(m, "PUT", valuePath("pad"), "worn", "")
	atTheEnd, want := position(), text(withoutContext(t, c.call(m, "GET", valuePath("pad"), "").body))
	shows := func() {
		t.Helper()
		if got := text(withoutContext(t, c.call(m, "GET", valuePath("pad"), "").body)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	m.Kill()
	program, err := cluster.Build(t.Context(), t.TempDir())
	must(t, err)
	m.Install(program)
	c.run(m) // which it could not if it waited for the other member
	shows()
	c.write(m, "PUT", valuePath("wheel"), "new", "")
	if got := c.call(m, "GET", "/v1/changes?after="+atTheEnd, "").body; !strings.Contains(string(got), "wheel") {
		t.Errorf("a reader at the end of the old feed got %s", got)
	}
	if got := c.call(m, "GET", "/v1/changes?after="+behind, "").body; !strings.Contains(string(got), "position_gone") {
		t.Errorf("a reader that was behind got %s", got)
	}

	m.Kill()
	m.Install(programOf(t, cluster.Release11))
	if err := m.Start(t.Context()); err == nil || !strings.Contains(err.Error(), "install the later release") {
		t.Fatalf("the old program on the migrated folder: got %v", err)
	}
	aside := m.DataDir() + ".2.0"
	must(t, cmp.Or(os.Rename(m.DataDir(), aside), os.Rename(filepath.Join(aside, migrate.OldDir), m.DataDir())))
	must(t, m.Start(t.Context()))
	if state := c.status(m).State; state != "syncing" {
		t.Errorf("with its old folder, the member is %s", state)
	}
	c.run(c.members...)
	shows()
}

func TestAHoleIsRefusedUntilItsLossHasBeenAccepted(t *testing.T) {
	c := foundOld(t, cluster.Release11, 1)
	old, random := c.members[0], rand.New(rand.NewPCG(1, 2))
	for i := range 60 {
		c.write(old, "PUT", valuePath(fmt.Sprint("k", i)), text(random.Perm(300)), "")
	}
	c.call(old, "GET", "/v1/backup", "") // which flushes them
	old.Kill()
	store := filepath.Join(old.DataDir(), "store")
	tables := contents(t, vfs.Default, store)
	largest := slices.MaxFunc(slices.Sorted(maps.Keys(tables)), func(a, b string) int { return len(tables[a]) - len(tables[b]) })
	disktest.Flip(t, vfs.Default, filepath.Join(store, largest), len(tables[largest])/2)
	c.run(old)
	c.answersOf(old) // which finds the damage
	check := func() (migrate.Plan, error) {
		c.call(old, "GET", "/v1/backup", "")
		return migrate.Check(t.Context(), vfs.Default, old.DataDir(), nil)
	}
	if _, err := check(); err == nil || !strings.Contains(err.Error(), "shows no damage") {
		t.Fatalf("with a hole: got %v", err)
	}
	await(t, "the loss is accepted", func() bool {
		_, err := c.Depot(t.Context(), "damage", "accept", "--data-loss", "--url", old.URL, "--token", c.Token)
		return err == nil
	})
	await(t, "the folder passes, in a later generation", func() bool {
		plan, err := check()
		return err == nil && plan.Generation != 0
	})
	m := c.kill()[0]
	m.start()
	m.shows(m.old.Own)
}
