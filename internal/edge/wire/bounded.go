package wire

import (
	"fmt"

	"depotledger.example/depot/internal/codec"
)

// An item of a list takes a few bytes of a request, and over a hundred of its parent's memory. So their number is bounded too.
const (
	// pushItemsMax is more than the largest operation that an edge accepts can name.
	pushItemsMax = 1_000_000
	// pullItemsMax leaves out the hashes, and is several times what the clocks of the largest cluster have.
	pullItemsMax = 300_000
)

// A boundedReader counts the items in a request's lists before they are read.
type boundedReader struct {
	*codec.Reader
	items, most int
}

// list counts the list that comes next, with each item as so many, and returns the reader for it. That has failed if there are too many.
func (r *boundedReader) list(weight int) *codec.Reader {
	ahead := *r.Reader
	if r.items += weight * ahead.Count(1); r.items > r.most {
		r.Fail()
	}
	return r.Reader
}

// Done is that of a codec.Reader, or ErrTooLarge.
func (r *boundedReader) Done() error {
	if r.items > r.most {
		return fmt.Errorf("%w: this request's lists may have %d items in all", ErrTooLarge, r.most)
	}
	return r.Reader.Done()
}

// Items counts those in a pull's lists, apart from its hashes.
func (p Pull) Items() int {
	items := len(p.Clock) + len(p.Streams)
	if p.Declared != nil {
		items += len(p.Declared.Written)
	}
	if p.Guess != nil {
		items += len(p.Guess.Since)
	}
	return items
}
