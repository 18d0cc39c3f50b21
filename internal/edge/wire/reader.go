package wire

import (
	"bufio"
	"compress/zlib"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// frameBytesMax has room for the largest header that a record can have.
const frameBytesMax = 64 << 20

// A Reader decodes a pull's answer.
type Reader struct {
	in *bufio.Reader

	origins []causal.Origin
	key     string
	time    int64
}

// NewReader waits for an answer's first bytes.
func NewReader(body io.Reader) (*Reader, error) {
	in, err := zlib.NewReader(body)
	if err != nil {
		return nil, err
	}
	return &Reader{in: bufio.NewReader(in)}, nil
}

// Next waits for a frame, which the caller may keep. No answer has an end of its own, so each ends with an error.
func (d *Reader) Next() (Frame, error) {
	kind, err := binary.ReadUvarint(d.in)
	if err != nil {
		return nil, err
	}
	size, err := binary.ReadUvarint(d.in)
	if err != nil {
		return nil, err
	} else if size > frameBytesMax {
		return nil, fmt.Errorf("%w: a frame of %d bytes", ErrTooLarge, size)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(d.in, body); err != nil {
		return nil, err
	}
	return d.parse(kind, body)
}

func (d *Reader) parse(kind uint64, body []byte) (frame Frame, _ error) {
	r := codec.NewReader(body)
	switch kind {
	case kindHello:
		var h Hello
		err := json.Unmarshal(body, &h)
		return h, err
	case kindStale:
		return Stale(body), nil
	case kindChanges:
		var changes Changes
		for r.More() {
			changes = append(changes, d.change(r))
		}
		frame = changes
	case kindSkipped:
		skipped := Skipped{Clock: d.clock(r), Sketch: readHashes(r)}
		if frame = skipped; len(skipped.Sketch) == 0 || len(skipped.Sketch)%3 != 0 {
			r.Fail()
		}
	case kindCommit:
		frame = d.commit(r)
	case kindStable:
		frame = Stable(d.clock(r))
	default:
		r.Fail()
	}
	return frame, r.Done()
}

func (d *Reader) commit(r *codec.Reader) Commit {
	flags := r.Uint()
	c := Commit{Install: flags&commitInstall != 0, Lost: flags&commitLost != 0, GivenUp: flags&commitGivenUp != 0, Position: r.Bytes(), Clock: d.clock(r)}
	c.ReceiptDots = map[causal.Origin]causal.Dot{}
	receipts := codec.ReadList(r, 4, func(r *codec.Reader) causal.Dot {
		label := d.dot(r)
		c.ReceiptDots[label.Origin] = d.dot(r)
		return label
	})
	c.Receipts, c.Hashes, c.LagMS = causal.Clock{}, map[causal.Origin]uint64{}, int64(r.Uint())
	for _, receipt := range receipts {
		if c.Receipts.Raise(receipt); flags&commitHashes != 0 {
			c.Hashes[receipt.Origin] = r.Fixed()
		}
	}
	return c
}

func (d *Reader) change(r *codec.Reader) (c Change) {
	flags, shared := r.Uint(), r.Uint()
	if flags >= changeFlagsEnd || shared > uint64(len(d.key)) {
		r.Fail()
		return c
	}
	d.key = d.key[:shared] + string(r.Bytes())
	if c.Key, c.Whole = d.key, flags&changeWhole != 0; flags&changeAdds != 0 {
		c.Adds = codec.ReadList(r, 6, d.version)
	}
	if flags&changeRemoves != 0 {
		c.Removes = codec.ReadList(r, 2, d.dot)
	}
	if flags&changeCuts != 0 {
		c.Cuts = codec.ReadList(r, 3, func(r *codec.Reader) causal.VersionCut {
			return causal.VersionCut{Dot: d.dot(r), Cut: causal.Cut(r.Bytes())}
		})
	}
	if flags&changeCounts != 0 {
		c.Sums, c.Offsets = codec.ReadList(r, 8, d.sum), codec.ReadList(r, 5, d.offset)
	}
	if flags&changeBans != 0 {
		c.Bans = codec.ReadList(r, 4, d.ban)
	}
	if flags&changeVouchers != 0 {
		c.Vouchers = codec.ReadList(r, 10, func(r *codec.Reader) Voucher { return Voucher{d.dot(r), r.Fixed()} })
	}
	for i := 0; flags&changeSavedAt != 0 && i < len(c.Sums); i++ {
		by := causal.ParseByline(c.Sums[i].Author)
		by.SavedAt = c.Sums[i].Time - r.Int()
		c.Sums[i].Author = string(by.Encode())
	}
	return c
}

func (d *Reader) origin(r *codec.Reader) causal.Origin {
	if k := r.Uint(); k > uint64(len(d.origins)) {
		r.Fail()
	} else if k > 0 {
		return d.origins[k-1]
	}
	o := causal.Origin(r.Fixed())
	if len(d.origins) < originsMax {
		d.origins = append(d.origins, o)
	}
	return o
}

func (d *Reader) dot(r *codec.Reader) causal.Dot {
	return causal.Dot{Origin: d.origin(r), Counter: r.Uint()}
}

func (d *Reader) clock(r *codec.Reader) causal.Clock {
	clock := causal.Clock{}
	for range r.Count(2) {
		clock.Raise(d.dot(r))
	}
	return clock
}

func (d *Reader) stamp(r *codec.Reader) int64 {
	d.time += r.Int()
	return d.time
}

func (d *Reader) version(r *codec.Reader) causal.Version {
	flags := r.Uint()
	if flags >= versionFlagsEnd {
		r.Fail()
	}
	v, by := causal.Version{Dot: d.dot(r), Time: d.stamp(r)}, causal.Byline{Name: string(r.Bytes())}
	if flags&versionLabel != 0 {
		by.Label, by.Edge, by.Remade = d.dot(r), string(r.Bytes()), flags&versionRemade != 0
	}
	if flags&versionCut != 0 {
		v.Cut = causal.Cut(r.Bytes())
	}
	var ancestry causal.Ancestry
	if flags&versionAncestors != 0 {
		if ancestry.Known = codec.ReadList(r, 3, d.span); len(ancestry.Known) > causal.AncestorsMax {
			r.Fail()
		}
	}
	if flags&versionSavedAt != 0 {
		by.SavedAt = v.Time - r.Int()
	}
	v.Author, v.Value = by.EncodeWith(ancestry), r.Bytes()
	return v
}

func (d *Reader) span(r *codec.Reader) causal.Range {
	return causal.Range{Origin: d.origin(r), After: r.Uint(), Through: r.Uint()}
}

func (d *Reader) offset(r *codec.Reader) causal.Count {
	return causal.Count{Path: string(r.Bytes()), Dot: d.dot(r), Amount: readAmount(r)}
}

func (d *Reader) sum(r *codec.Reader) causal.Count {
	c := d.offset(r)
	c.Time = d.stamp(r)
	c.Author = string(causal.Byline{Name: string(r.Bytes()), Edge: string(r.Bytes()), Label: c.Dot}.Encode())
	return c
}

func (d *Reader) ban(r *codec.Reader) (ban causal.Ban) {
	ban.Path, ban.Inside = string(r.Bytes()), r.Bool()
	ban.Dots = codec.ReadList(r, 3, d.span)
	ban.Until = codec.ReadList(r, 2, func(r *codec.Reader) causal.Deadline {
		return causal.Deadline{Origin: d.origin(r), Stamp: int64(r.Uint())}
	})
	ban.Firsts = codec.ReadList(r, 4, func(r *codec.Reader) causal.First { return causal.First{Label: d.dot(r), Dot: d.dot(r)} })
	return ban
}
