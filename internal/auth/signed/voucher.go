package signed

import (
	"encoding/binary"

	"depotledger.example/depot/internal/causal"
)

// formatVoucher keeps a voucher's MAC from serving for a context or a session.
const formatVoucher = 0x71

// Vouch returns the MAC which says that some member has made an edge's write. It is short, since each guess takes a call to a member.
func (s *Signer) Vouch(label causal.Dot) uint64 {
	m := s.macs.Get().(*mac)
	defer s.macs.Put(m)
	m.message = label.Append(append(m.message[:0], formatVoucher))
	return binary.BigEndian.Uint64(m.tag("", m.message))
}
