package workload

import (
	"time"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
)

// GuardedStep makes a write that the member may have to refuse: one with a condition, or one under a used key.
func (cl *Client) GuardedStep() {
	switch m, n := cl.anyMember(), cl.Rng.IntN(20); {
	case m.Idle.Load():
	case n == 0:
		cl.reuseKey()
	case n == 1:
		cl.repeat()
	default:
		cl.writeConditionally(m)
	}
}

// writeConditionally reads a record, and has one writer, or two at the same instant, change it on a condition.
func (cl *Client) writeConditionally(m *rig.Member) {
	docs, key, edit := false, KeyOf("v", cl.Rng.IntN(HotValues)), cl.editValue
	if cl.Rng.IntN(2) == 0 {
		docs, key, edit = true, KeyOf("d", cl.Rng.IntN(HotDocs)), cl.editDoc
	}
	read := cl.Get(m, docs, key)
	if read.Entry == 0 {
		return
	}
	requests, writers := []*Request{cl.NewRequest()}, []*Client{cl}
	if cl.Rng.IntN(2) == 0 {
		rival := cl.NewClient(cl.name+"-rival", cl.Rng.Uint64(), nil)
		rival.Stopped = cl.Stopped
		requests, writers = append(requests, cl.NewRequest()), append(writers, rival)
	}
	for _, r := range requests {
		if cl.Rng.IntN(3) == 0 { // a batch, whose first op must not be made if its second is refused
			cl.AddEntry(r)
		}
		// Now and then a writer expects nothing in spite of what it has read.
		r.condition = &record.Condition{Read: read.Entry, Op: len(r.ops), Absent: read.tag == "" || cl.Rng.IntN(8) == 0}
		if r.condition.Absent {
			edit(r, key, Context{})
			continue
		}
		edit(r, key, read)
		if r.tag = read.tag; cl.Rng.IntN(2) == 0 {
			r.contexts[r.condition.Op] = "" // the tag stands for it
		}
	}
	rig.Each(len(writers), func(i int) { writers[i].Write(m, requests[i]) })
}

// reuseKey sends a new write under the idempotency key of one that the same disk has answered.
func (cl *Client) reuseKey() {
	if len(cl.past) == 0 {
		return
	}
	old, r := cl.past[0], cl.NewRequest()
	if cl.past = cl.past[1:]; time.Since(old.first) < 9*time.Minute {
		cl.AddEntry(r)
		r.encode()
		r.member, r.life, r.reuses = old.member, old.life, old.Number
		cl.Attempt(r)
	}
}
