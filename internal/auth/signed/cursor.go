package signed

const formatCursor = 0x71

// Cursor signs the place at which a query's next page begins. It is encrypted, since
// it may name a document that the query has passed over, and that its token may not read.
func (s *Signer) Cursor(place []byte) string {
	m := s.macs.Get().(*mac)
	defer s.macs.Put(m)
	m.message = append(append(m.message[:0], formatCursor), place...)
	m.message = append(m.message, m.tag("", m.message)...)
	s.crypt(m, m.message)
	return encoding.EncodeToString(m.message)
}

// OpenCursor returns the place in text, if Cursor made that.
func (s *Signer) OpenCursor(text string) (place []byte, ok bool) {
	m := s.macs.Get().(*mac)
	defer s.macs.Put(m)
	raw := m.decode(text)
	if raw != nil {
		s.crypt(m, raw)
	}
	payload, ok := m.open(formatCursor, "", raw)
	return append(place, payload...), ok
}
