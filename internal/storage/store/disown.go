package store

import "depotledger.example/depot/internal/codec"

// DisownPast forgets every earlier incarnation and idempotency record, as if damage had taken them. No session
// and no retry then vouches for a write from before. No batch may be committed meanwhile.
func (s *Store) DisownPast() error {
	b := s.NewBatch()
	for _, side := range sides {
		ended, _, err := s.mirrored.leftOf([]byte{side, tableIncarnations}, []byte{side, tableIncarnations + 1})
		if err != nil {
			return err
		}
		for key := range ended {
			b.set([]byte(key), nil)
		}
	}
	b.set([]byte{tableForgotten}, codec.AppendUint(nil, untilNextIncarnation))
	b.Commit(0)
	s.Idempotency.BeginEra(s.Idempotency.Era() + 2) // records last for their own era and the next
	s.Idempotency.Doubt()
	return nil
}
