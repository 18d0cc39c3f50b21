package transfer

// These are for the tests that run whole replicas, which cannot be inside this package.

const (
	PartRecordsMax = partRecordsMax
)

func (s *Snapshot) SendWithoutSkipping(ask Ask, after string, send func(Part) error) error {
	return s.pass(s.store.Records(keyAfter(after)), ask, false, after, send)
}
