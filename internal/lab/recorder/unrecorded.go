package recorder

import (
	"math/rand/v2"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
	"depotledger.example/depot/internal/lab/recorder/workload"
)

// This file has what the loads of files, seals, undo and permits share. Their calls are not recorded. Each judges its own keys
// at a survey, and records only counts and broken promises.

// count adds one to a figure of the report.
func (r *run) count(what string) {
	r.c.Record.Add(&record.Entry{Kind: record.KindFault, What: "(" + what + ")"})
}

// atEachMember repeats a step at every member until it is stopped, with random pauses whose mean is gap.
// Each load has a stream of random numbers of its own.
func (r *run) atEachMember(stream int, gap time.Duration, stopped func() bool, step func(*rig.Member, *rand.Rand)) {
	members := r.c.Members()
	rig.Each(len(members), func(i int) {
		rng := rand.New(rand.NewPCG(r.opt.Seed, uint64(stream<<32+r.surveys<<16+i)))
		for ; !stopped(); time.Sleep(time.Duration(rng.ExpFloat64() * float64(gap))) {
			if !members[i].Idle.Load() {
				step(members[i], rng)
			}
		}
	})
}

// The streams of atEachMember.
const (
	fileStream = iota
	sealStream
	undoStream
	permitStream
)

// losses are what has been destroyed between two surveys.
type losses struct {
	// records has the members that have lost some records, and disks those that have lost their files too.
	records, disks []string
	// expired has the members that another has listed as expired.
	expired []string
	// possible says that damage may have left some records with no good copy.
	possible bool
	// givenUp has the keys that the whole cluster has lost.
	givenUp []record.Range
}

// lossesIn returns those that some entries tell of.
func (r *run) lossesIn(entries []*record.Entry, possible bool) losses {
	lost := losses{possible: possible}
	for _, e := range entries {
		named := func(m *rig.Member) bool { return m.Name == e.Member }
		switch {
		case e.What == record.ListedAsExpired:
			lost.expired = append(lost.expired, e.Member)
		case e.Kind == record.KindGiveUp:
			lost.givenUp = append(lost.givenUp, e.Ranges...)
		case e.Kind == record.KindDamage && e.What == "dictionary":
			lost.givenUp = append(lost.givenUp, record.Range{}) // any value may have needed it
		case e.Kind == record.KindLife && e.What != "join" && !slices.ContainsFunc(r.c.Edges, named):
			lost.records = append(lost.records, e.Member)
			keepsFiles := slices.Contains([]string{"logflip", "logloss", "fileflip", "manifests", "giveup"}, e.What)
			if !keepsFiles && !slices.Contains(lost.disks, e.Member) {
				lost.disks = append(lost.disks, e.Member)
			}
		}
	}
	return lost
}

// mayHaveTaken reports whether a write that a member has acknowledged since the last survey may be gone.
func (l losses) mayHaveTaken(member string) bool {
	return l.possible || slices.Contains(l.records, member)
}

// An outcome is what a client knows of its write.
type outcome int

const (
	inDoubt outcome = iota // also while it is under way
	acknowledged
	refused
)

func outcomeOf(a rig.Answer) outcome {
	switch {
	case a.Status/100 == 2:
		return acknowledged
	case a.Status/100 == 4 || a.Status == 503:
		return refused
	}
	return inDoubt
}

// A reading is the answer about one document or value, which may be missing.
type reading struct {
	workload.Listed
	ETag            string
	Sealed, Amended bool
}

func (r *run) read(p *rig.Process, docs bool, key string) (it reading, ok bool) {
	a := r.c.Call(p, "GET", workload.PathOf(docs)+"/"+key, nil, nil)
	ok = a.Problem.Code == "" && workload.Decode(a.Body, &it) == nil
	return it, ok
}

// readSettled is read at a member that has no reason to refuse.
func (r *run) readSettled(m *rig.Member, docs bool, key string) (it reading, ok bool) {
	if !rig.Within(100*rig.Round, func() bool { it, ok = r.read(m.Process.Load(), docs, key); return ok }) {
		r.c.Problem("B3", "", "unread", m, "a read of "+key+" was refused for 100 quiet rounds")
	}
	return it, ok
}
