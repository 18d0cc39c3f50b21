package causal

import (
	"slices"

	"depotledger.example/depot/internal/codec"
)

// Columns are Deltas in key order, encoded so that like lies with like.
// See journal/state-deltas-in-columns.md.
type Columns struct {
	Shapes  []byte // keys, counts, origins and authors
	Numbers []byte // counters, times, lengths and the rarer parts of headers
	Values  []byte
}

// Size returns the bytes in all the columns.
func (c Columns) Size() int { return len(c.Shapes) + len(c.Numbers) + len(c.Values) }

// Origins returns the list by which columns name origins. Both ends of a
// transfer take it from the snapshot's clock.
func (c Clock) Origins() []Origin {
	origins := make([]Origin, 0, len(c))
	for o, counter := range c {
		if counter > 0 {
			origins = append(origins, o)
		}
	}
	slices.Sort(origins)
	return origins
}

// A ColumnWriter encodes Deltas.
type ColumnWriter struct {
	Columns
	Origins []Origin
	key     string // the last written
	time    int64
	// guesses has, by a hash of an origin, where in Origins it may be. A search would take a tenth of a sender's time.
	guesses [1 << guessBits]uint16
}

const guessBits = 12

// Reset begins new columns in the memory of the last.
func (w *ColumnWriter) Reset() {
	w.Columns, w.key, w.time = Columns{w.Shapes[:0], w.Numbers[:0], w.Values[:0]}, "", 0
}

// Add appends a Delta.
func (w *ColumnWriter) Add(d Delta) {
	w.begin(d.Key)
	flags := d.flags() | flag(d.Through != Dot{}, deltaSplit)
	if w.Shapes = codec.AppendUint(w.Shapes, uint64(len(d.Lacked))<<deltaFlagBits|flags); flags&deltaSplit != 0 {
		w.dot(d.Through)
	}
	for i := range d.Lacked {
		w.version(&d.Lacked[i])
	}
	w.dots(d.Shared)
	w.Shapes = codec.AppendUint(w.Shapes, len(d.Cuts))
	for _, c := range d.Cuts {
		w.dot(c.Dot)
		w.Shapes = codec.AppendBytes(w.Shapes, c.Cut)
	}
	w.header(&d.Header)
}

func (w *ColumnWriter) begin(key string) {
	shared := sharedPrefix(w.key, key)
	w.Shapes, w.key = codec.AppendBytes(codec.AppendUint(w.Shapes, shared), key[shared:]), key
}

func (w *ColumnWriter) version(v *Version) {
	w.dot(v.Dot)
	w.Numbers, w.time = codec.AppendUint(codec.AppendInt(w.Numbers, v.Time-w.time), len(v.Value)), v.Time
	w.Shapes, w.Values = codec.AppendBytes(v.appendState(w.Shapes), v.Author), append(w.Values, v.Value...)
}

const (
	deltaSplit    = 1 << headerFlagBits
	deltaFlagBits = headerFlagBits + 1
)

// header puts Gone in the columns, since most records have one while a member is away. The rest is as it is stored. It changes h.
func (w *ColumnWriter) header(h *Header) {
	if len(h.Gone) > 0 {
		w.Shapes = codec.AppendUint(w.Shapes, len(h.Gone))
	}
	for _, d := range h.Gone {
		w.dot(d.Dot)
		w.Numbers = codec.AppendInt(w.Numbers, w.time-d.Stamp)
	}
	h.Gone = nil
	w.Numbers = h.append(w.Numbers, w.time)
}

func (w *ColumnWriter) dot(d Dot) {
	w.origin(d.Origin)
	w.Numbers = codec.AppendUint(w.Numbers, d.Counter)
}

// origin gives an origin's place in the list, from 1, or else 0 and the origin.
func (w *ColumnWriter) origin(o Origin) {
	guess := &w.guesses[uint64(o)*0x9e3779b97f4a7c15>>(64-guessBits)]
	if i := int(*guess); i < len(w.Origins) && w.Origins[i] == o {
		w.Shapes = codec.AppendUint(w.Shapes, i+1)
	} else if i, listed := slices.BinarySearch(w.Origins, o); listed {
		w.Shapes, *guess = codec.AppendUint(w.Shapes, i+1), uint16(i)
	} else {
		w.Shapes = codec.AppendFixed(append(w.Shapes, 0), uint64(o))
	}
}

func (w *ColumnWriter) dots(dots []Dot) {
	w.Shapes = codec.AppendUint(w.Shapes, len(dots))
	for _, d := range dots {
		w.dot(d)
	}
}

// Each calls visit with every Delta, whose values alias c, and which lasts until visit returns.
// It stops at the first error, which is codec.ErrMalformed if a ColumnWriter did not make c.
func (c Columns) Each(origins []Origin, visit func(*Delta) error) error {
	r := columnReader{shapes: codec.NewReader(c.Shapes), numbers: codec.NewReader(c.Numbers), values: c.Values, origins: origins}
	for d := new(Delta); r.shapes.More(); {
		if r.delta(d); !r.sound() {
			return codec.ErrMalformed
		}
		if err := visit(d); err != nil {
			return err
		}
	}
	if len(r.values) > 0 {
		return codec.ErrMalformed
	}
	return r.numbers.Done()
}

// A columnReader decodes what a ColumnWriter wrote.
type columnReader struct {
	shapes, numbers *codec.Reader
	values          []byte
	origins         []Origin
	key             string
	keys            codec.Texts
	time            int64
	lacked          []Version // of the last Delta
	// These are likewise.
	gone   []Dropped
	shared []Dot
	cut    []VersionCut
}

func (r *columnReader) delta(d *Delta) {
	*d = Delta{}
	if shared, rest := r.shapes.Uint(), r.shapes.Bytes(); shared <= uint64(len(r.key)) {
		d.Key = r.keys.Join(r.key[:shared], rest)
	}
	r.key = d.Key
	flags := r.shapes.Uint()
	if flags&deltaSplit != 0 {
		d.Through = r.dot()
	}
	r.lacked = r.lacked[:0]
	for n := flags >> deltaFlagBits; n > 0 && r.sound(); n-- {
		r.lacked = append(r.lacked, r.version())
	}
	d.Lacked = tail(r.lacked, 0)
	d.Shared, d.Cuts = r.dots(), r.cuts()
	r.header(&d.Header, flags)
	ordered := inOrder(d.Lacked, d.Last(), Version.dot) && inOrder(d.Shared, d.Last(), Dot.dot) &&
		inOrder(d.Cuts, d.Last(), VersionCut.dot) && rising(d.Gone, Dropped.compare)
	if d.Key == "" || !ordered {
		r.shapes.Fail()
	}
}

func (r *columnReader) sound() bool { return !r.shapes.Failed() && !r.numbers.Failed() }

func (r *columnReader) header(h *Header, flags uint64) {
	if flags&headerGone != 0 {
		r.gone = r.gone[:0]
		for n := r.shapes.Uint(); n > 0 && r.sound(); n-- {
			r.gone = append(r.gone, Dropped{r.dot(), r.time - r.numbers.Int()})
		}
		h.Gone = tail(r.gone, 0)
	}
	h.read(r.numbers, flags&^headerGone, r.time, nil)
}

func (r *columnReader) version() Version {
	v := Version{Dot: r.dot()}
	v.readState(r.shapes)
	v.Author = readAuthor(r.shapes)
	step, length := r.numbers.Int(), r.numbers.Uint()
	if r.time += step; length > uint64(len(r.values)) {
		r.shapes.Fail()
		return v
	}
	v.Time, v.Value, r.values = r.time, r.values[:length:length], r.values[length:]
	return v
}

func (r *columnReader) origin() Origin {
	switch place := r.shapes.Uint(); {
	case place == 0:
		return Origin(r.shapes.Fixed())
	case place <= uint64(len(r.origins)):
		return r.origins[place-1]
	}
	r.shapes.Fail()
	return 0
}

func (r *columnReader) dot() Dot {
	d := Dot{r.origin(), r.numbers.Uint()}
	if !d.Valid() {
		r.shapes.Fail()
	}
	return d
}

func (r *columnReader) cuts() []VersionCut {
	r.cut = r.cut[:0]
	for n := r.shapes.Uint(); n > 0 && r.sound(); n-- {
		r.cut = append(r.cut, VersionCut{Dot: r.dot(), Cut: Cut(r.shapes.Bytes())})
	}
	return tail(r.cut, 0)
}

func (r *columnReader) dots() []Dot {
	r.shared = r.shared[:0]
	for n := r.shapes.Uint(); n > 0 && r.sound(); n-- {
		r.shared = append(r.shared, r.dot())
	}
	return tail(r.shared, 0)
}
