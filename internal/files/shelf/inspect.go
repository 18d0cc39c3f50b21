package shelf

import (
	"errors"
	"fmt"
	"io"
)

// Each visits the copies on a shelf, with their bytes unchecked. It goes on after an error, and returns them all.
// Another process may be using the store.
func (s *Store) Each(on Shelf, visit func(Label, io.Reader) error) error {
	var failures []error
	for shard := 0; shard < Shards && s.Used(); shard++ {
		names, err := s.Names(on, shard)
		failures = append(failures, err)
		for _, name := range names {
			if err := s.visit(on, name, visit); err != nil && err != ErrAbsent {
				failures = append(failures, fmt.Errorf("the file %s: %w", name.ID, err))
			}
		}
	}
	return errors.Join(failures...)
}

func (s *Store) visit(on Shelf, name Name, visit func(Label, io.Reader) error) error {
	c, err := s.Open(on, name)
	if err != nil {
		return err
	}
	defer c.Close()
	label, _, err := c.Header()
	if err != nil {
		return err
	}
	return visit(label, c.Bytes(label.Ref))
}
