package stories

import (
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

var livesSeeds = flag.Uint64("lives", 12, "how many scenes TestTwoLivesAndADamagedLogAtRandom plays")

// A livesScene is a machine a that is resumed from a snapshot, and whose log is then damaged. Members b and e have its first life,
// and c what has spread of its second. Each letter of a life is a batch: v is a new value, and i is one with an increment. The log loses capitals.
type livesScene struct {
	common, late string // before the snapshot; d lacks the late ones, unless it has a life
	first        string
	spread, rest string // the second life
	dHas         string // "first", "second" or neither
	shadow       bool   // the disk is read-only
	storeLost    bool
	retireAfter  int
	// steps follow, before the network heals: "ab" lets two members meet, "|a" cuts one off, "0d" has one remove
	// the counter, "xd" has one delete a value of the second life, and "!a" restarts the machine on a sound disk.
	steps string
}

// A deed is one of those batches. Its increment has a decimal place of its own.
type deed struct {
	name             string
	amount           int64
	lost, unsure     bool // from the log; and from every disk
	deleted, cleared bool // its value; its increment
	precedesCleared  bool // in its life, so that the running sum which was replaced may have had it
}

type twoLives struct {
	*sim.Cluster
	deeds, second []*deed
	amount        int64
}

func (l *twoLives) member(letter byte) *sim.Member { return l.Members[letter-'a'] }

func (l *twoLives) act(letters string) []*deed {
	from := len(l.deeds)
	for _, letter := range letters {
		d := &deed{name: fmt.Sprintf("deed %02d", len(l.deeds)), lost: letter < 'a'}
		ops := []replica.Op{{Key: d.name, Value: []byte("<" + d.name + ">")}}
		if letter == 'i' || letter == 'I' {
			d.amount, l.amount = l.amount, l.amount*10
			ops = append(ops, replica.Op{Key: document.Prefix + wagon, Value: fmt.Appendf(nil, `{"n":{"$inc":%d}}`, d.amount), Blind: true})
		}
		l.Note("%s adds %d, as %s", d.name, d.amount, l.member('a').Write(ops...)[0].Dot)
		l.deeds = append(l.deeds, d)
	}
	return slices.Clone(l.deeds[from:])
}

// live ends with a machine that has no power, and no link between the holders of different lives.
func (l *twoLives) live(s livesScene) {
	a, b, c := abc(l.Cluster)
	d, e := l.member('d'), l.member('e')
	l.act(s.common)
	if settle(l.Cluster); s.dHas == "" {
		isolate(l.Cluster, d)
	}
	l.act(s.late)
	l.Converge(a, b, c, e)
	snapshot := a.Snapshot()
	if isolate(l.Cluster, c); s.dHas == "second" {
		isolate(l.Cluster, d)
	}
	l.act(s.first)
	if l.Converge(a, b, e); s.dHas == "first" {
		l.Converge(a, d)
	}
	l.Partition(d)
	isolate(l.Cluster, b, e) // which keep a link, so that they do not give way
	a.Revert(snapshot)
	l.second = l.act(s.spread)
	if s.spread != "" {
		l.Net.Mend(a, c)
		if l.Converge(a, c); s.dHas == "second" {
			l.Net.Mend(a, d)
			l.Converge(a, d)
		}
	}
	isolate(l.Cluster, a)
	for _, d := range l.act(s.rest) {
		d.unsure, l.second = d.lost, append(l.second, d)
	}
	a.PowerCut()
}

// counted returns how often a member counts a deed's increment.
func counted(m *sim.Member, d *deed) int64 {
	total, _ := strconv.ParseInt(strings.Trim(string(m.Doc(wagon).Document.JSON), `{"n:}`), 10, 64)
	return total / d.amount % 10
}

func (l *twoLives) removeCounter(m *sim.Member) {
	for _, d := range l.deeds {
		d.cleared = d.cleared || d.amount > 0 && counted(m, d) > 0
	}
	for i, d := range l.second {
		d.precedesCleared = slices.ContainsFunc(l.second[i:], func(later *deed) bool { return later.cleared })
	}
	m.Patch(wagon, `{"n":null}`, m.Doc(wagon).Context)
}

func (l *twoLives) step(step string) {
	l.Note("step %s", step)
	switch m := l.member(step[1]); step[0] {
	case '|':
		isolate(l.Cluster, m)
	case '0':
		l.removeCounter(m)
	case 'x':
		if i := slices.IndexFunc(l.second, func(d *deed) bool { return !d.lost && len(m.Values(d.name)) > 0 }); i >= 0 {
			m.Delete(l.second[i].name, m.Get(l.second[i].name).Context)
			l.second[i].deleted = true
		}
	case '!':
		m.PowerCut()
		m.Disk.Mend()
		m.Start()
	default:
		l.Net.Mend(l.member(step[0]), m)
		l.Rounds(25) // in which copies are made, and leave
	}
}

func (l *twoLives) audit(m *sim.Member) {
	for _, d := range l.deeds {
		if shown := len(m.Values(d.name)); shown > 1 || shown == 1 && d.deleted || shown == 0 && !d.deleted && !d.unsure {
			l.T.Errorf("the value of %s shows %d times", d.name, shown)
		}
		if d.amount == 0 {
			continue
		}
		if n := counted(m, d); n == 0 && !d.cleared && !d.precedesCleared && !d.unsure || n != 0 && (n != 1 || d.cleared) {
			l.T.Errorf("the increment of %s counts %d times in %s", d.name, n, m.Doc(wagon).Document.JSON)
		}
	}
}

func (s livesScene) play(t *testing.T) {
	sim.Run(t, sim.Config{Members: 5, Memory: unflushed, RetireAfter: s.retireAfter}, func(c *sim.Cluster) {
		l, a := twoLives{Cluster: c, amount: 1}, c.Members[0]
		c.Note("%+v", s)
		l.live(s)
		for _, d := range l.deeds {
			if d.lost {
				loseEntryWith(c, a, []byte("<"+d.name+">"))
			}
		}
		if s.storeLost {
			damageStore(c, a)
		}
		a.Disk.SetReadOnly(s.shadow)
		a.Start()
		for step := range strings.FieldsSeq(s.steps) {
			l.step(step)
		}
		c.Heal()
		if c.Rounds(2 * sim.ConvergeRounds); s.shadow {
			mendDisk(c, a, readOnly)
		}
		c.Rounds(2 * sim.ConvergeRounds)
		c.Converge()
		l.audit(l.member('b'))
	})
}

func playScenes(t *testing.T, scenes map[string]livesScene) {
	t.Parallel()
	for name, scene := range scenes {
		t.Run(name, scene.play)
	}
}
