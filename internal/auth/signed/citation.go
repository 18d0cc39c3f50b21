package signed

import (
	"encoding/binary"

	"depotledger.example/depot/internal/causal"
)

// formatCitation keeps a citation's MAC from serving for anything else.
const formatCitation = 0x72

// SignCitation returns the MAC which says that a member has given an edge a citation.
func (s *Signer) SignCitation(c causal.Citation) uint64 {
	m := s.macs.Get().(*mac)
	defer s.macs.Put(m)
	m.message = binary.BigEndian.AppendUint64(c.Head.Append(append(m.message[:0], formatCitation)), c.Common)
	return binary.BigEndian.Uint64(m.tag("", m.message))
}
