package fault

import (
	"fmt"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/recorder/rig"
)

// resync expires a member, and interrupts its slow resync again and again in the middle of large records.
// Just below each of those is a key that it wrote while away, and that was deleted at another member.
func resync(h *hand, m *rig.Member) {
	if m.Leaving.Load() || !h.first("resync") {
		return
	}
	defer h.note("resync", m, "")()
	heal := h.isolate(m)
	cl, other := h.scripted("photographer"), h.other(m)
	for i := range 3 {
		key := fmt.Sprintf("w/%d/%d", h.Number, i)
		write, remove := cl.NewRequest(), cl.NewRequest()
		write.Put(key)
		cl.Write(m, write)
		if seen := cl.Get(m, false, key); seen.Entry != 0 {
			remove.Delete(key, seen)
			cl.Write(other, remove)
		}
		for range 3 {
			photo := cl.NewRequest()
			photo.PutLarge(key + "/photos")
			cl.Write(other, photo)
		}
	}
	rig.Within(8*time.Second, func() bool { s := h.c.Status(other); return s != nil && slices.Contains(s.Expired, m.Name) })
	h.sleep(1000, 1000) // for the others to trim
	defer h.c.Net.Slow(m.Name, 400<<10)()
	heal()
	for range 5 {
		if h.sleep(600, 1500); h.oneIn(3) {
			end := h.note("kill", m, "while it resyncs")
			h.c.Kill(m)
			h.c.Start(m)
			end()
		} else {
			mend := h.c.Net.Cut(false, m.Name)
			h.sleep(200, 200)
			mend()
		}
	}
}

// So many counters, each changed in so many runs, are too many for a context to name at once.
const (
	stockCounters = 2000
	stockRuns     = 10
)

// stock increments each counter of a large document in several runs, while one member is cut off.
// It then sets some of those counters, and may delete the document.
func stock(h *hand, m *rig.Member) {
	if h.stocks.Add(1) > 2 { // every survey reads them
		return
	}
	defer h.note("stock", m, "")()
	defer h.isolate(m)()
	cl, key := h.scripted("storekeeper"), fmt.Sprintf("e/stock/%d", h.stocks.Load())
	var fields []string
	for i := range stockCounters {
		fields = append(fields, fmt.Sprintf("number-of-part-%04d", i))
	}
	amount := int64(1)
	for range stockRuns {
		o, r := h.other(m), cl.NewRequest()
		end := h.note("restart", o, "to begin a run")
		h.c.Stop(o)
		h.c.Start(o)
		end()
		rig.Within(3*time.Second, func() bool { return cl.Get(o, false, key).Entry != 0 })
		r.Increment(key, fields, amount)
		cl.Write(o, r)
		amount *= 4
	}
	h.sleep(1000, 1000)
	at, set := h.other(m), cl.NewRequest()
	if seen := cl.Get(at, true, key); seen.Entry != 0 {
		h.rng.Shuffle(len(fields), func(i, j int) { fields[i], fields[j] = fields[j], fields[i] })
		set.SetCounters(key, fields[:50], amount, seen)
		cl.Write(at, set)
	}
	if seen := cl.Get(at, true, key); seen.Entry != 0 && h.oneIn(2) {
		remove := cl.NewRequest()
		remove.DeleteDocument(key, seen)
		cl.Write(at, remove)
		cl.Get(at, true, key)
	}
}

// awayRestarts draw more origins than it takes to make a baseline at once.
const awayRestarts = 80

// away keeps a member from the others while their clients write under many origins, none of which can become stable.
// With a short retention it then expires, and the others trim past it.
func away(h *hand, m *rig.Member) {
	if h.absences.Add(1) > 2 { // each outlasts its phase
		return
	}
	defer h.note("away", m, "")()
	defer h.isolate(m)()
	cl := h.scripted("visitor")
	for range awayRestarts {
		o := h.other(m)
		end := h.note("restart", o, "to begin a run")
		h.c.Stop(o)
		h.c.Start(o)
		end()
		rig.Within(3*time.Second, func() bool { return cl.Get(o, false, "z/away").Entry != 0 })
		w := cl.NewRequest()
		w.Replace("z/away", cl.Get(o, false, "z/away"))
		cl.Write(o, w)
	}
	h.sleep(7000, 7000) // for a tick, and the baseline that comes with it
}
