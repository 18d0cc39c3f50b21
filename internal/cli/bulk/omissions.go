package bulk

import (
	"errors"
	"fmt"
	"sync"
)

// namedMax keeps an error readable.
const namedMax = 20

// omissions are the records that were left out, so that one of them does not hold back the rest.
type omissions struct {
	mu    sync.Mutex
	named []error
	count int
	tell  func(error) // unless nil, it is given each one, and none is named
}

func (o *omissions) add(why error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.count++; o.tell != nil {
		o.tell(why)
	} else if o.count <= namedMax {
		o.named = append(o.named, why)
	}
}

// err says how many there are and names the first of them, or is nil if there are none.
func (o *omissions) err(what string) error {
	if o.count == 0 {
		return nil
	} else if o.named == nil {
		return fmt.Errorf("left out %d of the %s, and no other", o.count, what)
	}
	return fmt.Errorf("left out %d of the %s, and no other: %w", o.count, what, errors.Join(o.named...))
}
