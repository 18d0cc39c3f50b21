package wire

import (
	"bytes"
	"encoding/json"
	"io"
	"slices"

	"github.com/klauspost/compress/zlib"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

const (
	// changesBytes is where a frame of changes ends. One change can make it longer.
	changesBytes = 64 << 10
	// compressionLevel trades a parent's processor for an edge's line. Each edge's match table has left the cache
	// by its next flush, and that of level 2 is four times as large, to save one byte of a change.
	compressionLevel = 1
)

// A Writer encodes a pull's answer. It keeps its first error, and writes nothing after that.
type Writer struct {
	out     *zlib.Writer
	err     error
	changes []byte // the frame that is being filled

	origins map[causal.Origin]uint64
	key     string
	time    int64

	vouch   func(causal.Dot) (Voucher, bool) // nil if the edge takes no vouchers
	vouched causal.Clock

	// SavedAt has the later changes include each write's [causal.Byline.SavedAt].
	SavedAt bool
}

// NewWriter begins an answer.
func NewWriter(w io.Writer) *Writer {
	out, _ := zlib.NewWriterLevel(w, compressionLevel) // the level is valid
	return &Writer{out: out, origins: map[causal.Origin]uint64{}}
}

// Flush lets the reader decode all that has been written.
func (w *Writer) Flush() error {
	if w.endChanges(); w.err == nil {
		w.err = w.out.Flush()
	}
	return w.err
}

func (w *Writer) endChanges() {
	if len(w.changes) > 0 {
		w.Ping()
	}
}

// Ping writes the changes so far as a frame, even if there are none.
func (w *Writer) Ping() {
	w.frame(kindChanges, w.changes)
	if w.changes = w.changes[:0]; cap(w.changes) > 2*changesBytes {
		w.changes = nil
	}
}

func (w *Writer) frame(kind int, body []byte) {
	if kind != kindChanges {
		w.endChanges()
	}
	w.write(frameHeader(kind, len(body)))
	w.write(body)
}

func frameHeader(kind, size int) []byte { return codec.AppendUint(codec.AppendUint(nil, kind), size) }

func (w *Writer) write(b []byte) {
	if w.err == nil {
		_, w.err = w.out.Write(b)
	}
}

// Hello writes that frame.
func (w *Writer) Hello(h Hello) {
	if h.Revoked == nil {
		h.Revoked = []string{}
	}
	body, _ := json.Marshal(h) // a Hello always has a JSON form
	w.frame(kindHello, body)
}

// Stale writes that frame.
func (w *Writer) Stale(s Stale) { w.frame(kindStale, s) }

// Skipped writes that frame, which can have megabytes, and calls yield between its pieces.
func (w *Writer) Skipped(s Skipped, yield func()) {
	w.err = w.Flush() // noise would spoil the codes of a block that it shared with records
	b := codec.AppendUint(w.dots(nil, s.Clock.Dots()), len(s.Sketch))
	w.write(append(frameHeader(kindSkipped, len(b)+8*len(s.Sketch)), b...))
	for cells := range slices.Chunk(s.Sketch, changesBytes/8) {
		b = b[:0]
		for _, cell := range cells {
			b = codec.AppendFixed(b, cell)
		}
		w.write(b)
		yield()
	}
}

// Stable writes that frame.
func (w *Writer) Stable(s Stable) { w.frame(kindStable, w.dots(nil, causal.Clock(s).Dots())) }

// Commit writes that frame.
func (w *Writer) Commit(c Commit) {
	flags := flag(c.Install, commitInstall) | flag(c.Lost, commitLost) | flag(len(c.Hashes) > 0, commitHashes) | flag(c.GivenUp, commitGivenUp)
	receipts := c.Receipts.Dots()
	b := w.dots(codec.AppendBytes(codec.AppendUint(nil, flags), c.Position), c.Clock.Dots())
	b = codec.AppendList(b, receipts, func(label causal.Dot, b []byte) []byte { return w.dot(w.dot(b, label), c.ReceiptDots[label.Origin]) })
	b = codec.AppendUint(b, c.LagMS)
	for i := 0; len(c.Hashes) > 0 && i < len(receipts); i++ {
		b = codec.AppendFixed(b, c.Hashes[receipts[i].Origin])
	}
	w.frame(kindCommit, b)
}

// Change adds c to a frame of changes.
func (w *Writer) Change(c *Change) {
	flags := flag(c.Whole, changeWhole) | flag(len(c.Adds) > 0, changeAdds) | flag(len(c.Removes) > 0, changeRemoves) |
		flag(len(c.Cuts) > 0, changeCuts) | flag(len(c.Sums)+len(c.Offsets) > 0, changeCounts) | flag(len(c.Bans) > 0, changeBans)
	vouchers := w.vouchersFor(c)
	dated := w.SavedAt && slices.ContainsFunc(c.Sums, func(sum causal.Count) bool { return savedAt(sum) > 0 })
	flags |= flag(len(vouchers) > 0, changeVouchers) | flag(dated, changeSavedAt)
	shared := 0
	for shared < min(len(w.key), len(c.Key)) && w.key[shared] == c.Key[shared] {
		shared++
	}
	b := codec.AppendBytes(codec.AppendUint(codec.AppendUint(w.changes, flags), shared), c.Key[shared:])
	if w.key = c.Key; flags&changeAdds != 0 {
		b = codec.AppendUint(b, len(c.Adds))
		for i := range c.Adds {
			b = w.version(b, &c.Adds[i])
		}
	}
	if flags&changeRemoves != 0 {
		b = w.dots(b, c.Removes)
	}
	if flags&changeCuts != 0 {
		b = codec.AppendList(b, c.Cuts, func(c causal.VersionCut, b []byte) []byte { return codec.AppendBytes(w.dot(b, c.Dot), c.Cut) })
	}
	if flags&changeCounts != 0 {
		b = codec.AppendList(codec.AppendList(b, c.Sums, w.sum), c.Offsets, w.offset)
	}
	if flags&changeBans != 0 {
		b = codec.AppendList(b, c.Bans, w.ban)
	}
	if flags&changeVouchers != 0 {
		b = codec.AppendList(b, vouchers, func(v Voucher, b []byte) []byte { return codec.AppendFixed(w.dot(b, v.Label), v.MAC) })
	}
	for i := 0; dated && i < len(c.Sums); i++ {
		b = codec.AppendInt(b, c.Sums[i].Time-savedAt(c.Sums[i]))
	}
	if w.changes = b; len(b) >= changesBytes {
		w.endChanges()
	}
}

func savedAt(sum causal.Count) int64 { return causal.ParseByline(sum.Author).SavedAt }

func (w *Writer) origin(b []byte, o causal.Origin) []byte {
	if k, known := w.origins[o]; known {
		return codec.AppendUint(b, k)
	} else if len(w.origins) < originsMax {
		w.origins[o] = uint64(len(w.origins) + 1)
	}
	return codec.AppendFixed(append(b, 0), uint64(o))
}

func (w *Writer) dot(b []byte, d causal.Dot) []byte {
	return codec.AppendUint(w.origin(b, d.Origin), d.Counter)
}

func (w *Writer) dots(b []byte, dots []causal.Dot) []byte {
	b = codec.AppendUint(b, len(dots))
	for _, d := range dots {
		b = w.dot(b, d)
	}
	return b
}

func (w *Writer) stamp(b []byte, time int64) []byte {
	b, w.time = codec.AppendInt(b, time-w.time), time
	return b
}

func (w *Writer) version(b []byte, v *causal.Version) []byte {
	var by causal.Byline // of an edge's write
	if bytes.IndexByte(v.Author, 0) >= 0 {
		by = causal.ParseByline(v.Author)
	}
	labelled, dated := by.Edge != "", w.SavedAt && by.SavedAt > 0
	ancestors := v.Ancestry().Known
	flags := flag(labelled, versionLabel) | flag(v.Cut != "", versionCut) | flag(labelled && v.Remade(), versionRemade) | flag(len(ancestors) > 0, versionAncestors)
	b = w.stamp(w.dot(codec.AppendUint(b, flags|flag(dated, versionSavedAt)), v.Dot), v.Time)
	if labelled {
		b = codec.AppendBytes(w.dot(codec.AppendBytes(b, by.Name), by.Label), by.Edge)
	} else {
		name, _, _ := bytes.Cut(v.Author, []byte{0})
		b = codec.AppendBytes(b, name)
	}
	if v.Cut != "" {
		b = codec.AppendBytes(b, v.Cut)
	}
	if len(ancestors) > 0 {
		b = codec.AppendList(b, ancestors, w.span)
	}
	if dated {
		b = codec.AppendInt(b, v.Time-by.SavedAt)
	}
	return codec.AppendBytes(b, v.Value)
}

func (w *Writer) span(r causal.Range, b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(w.origin(b, r.Origin), r.After), r.Through)
}

func (w *Writer) offset(c causal.Count, b []byte) []byte {
	return appendAmount(w.dot(codec.AppendBytes(b, c.Path), c.Dot), c.Amount)
}

func (w *Writer) sum(c causal.Count, b []byte) []byte {
	by := causal.ParseByline(c.Author)
	return codec.AppendBytes(codec.AppendBytes(w.stamp(w.offset(c, b), c.Time), by.Name), by.Edge)
}

func (w *Writer) ban(ban causal.Ban, b []byte) []byte {
	b = codec.AppendList(codec.AppendBool(codec.AppendBytes(b, ban.Path), ban.Inside), ban.Dots, w.span)
	b = codec.AppendList(b, ban.Until, func(d causal.Deadline, b []byte) []byte {
		return codec.AppendUint(w.origin(b, d.Origin), d.Stamp)
	})
	return codec.AppendList(b, ban.Firsts, func(f causal.First, b []byte) []byte { return w.dot(w.dot(b, f.Label), f.Dot) })
}
