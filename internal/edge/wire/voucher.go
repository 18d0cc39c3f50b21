package wire

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// AcceptVouchers is the Accept header of a pull whose answer may have vouchers.
const AcceptVouchers = ContentType + "; vouchers=1"

// A Voucher is a member's signed word that a stream's operations have been made up to a label. An edge gets one with the records
// that name the label. If the members then lose that making, only a push that has the voucher may ban the label.
type Voucher struct {
	Label causal.Dot
	MAC   uint64
}

// Append appends v's encoding in a push to b.
func (v Voucher) Append(b []byte) []byte { return codec.AppendFixed(v.Label.Append(b), v.MAC) }

// ReadVoucher reads what Voucher.Append wrote.
func ReadVoucher(r *codec.Reader) Voucher { return Voucher{causal.ReadDot(r), r.Fixed()} }

// VouchWith has each later change bring the vouchers that the answer has yet to give. vouch says false of a name that is no label.
func (w *Writer) VouchWith(vouch func(name causal.Dot) (Voucher, bool)) {
	w.vouch, w.vouched = vouch, causal.Clock{}
}

// vouchersFor returns those for all that a write which has seen a change may name.
func (w *Writer) vouchersFor(c *Change) (vouchers []Voucher) {
	if w.vouch == nil {
		return nil
	} else if len(w.vouched) >= originsMax {
		clear(w.vouched)
	}
	add := func(name causal.Dot) {
		if w.vouched.Covers(name) {
			return
		} else if v, isLabel := w.vouch(name); isLabel {
			w.vouched.Raise(name)
			vouchers = append(vouchers, v)
		}
	}
	for i := range c.Adds {
		add(c.Adds[i].Name())
		for _, r := range c.Adds[i].Ancestry().Known {
			add(r.Last())
		}
	}
	for _, counts := range [...]causal.Counts{c.Sums, c.Offsets} {
		for _, count := range counts {
			add(count.Dot)
		}
	}
	return vouchers
}
