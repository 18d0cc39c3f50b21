package wire

import (
	"fmt"
	"math"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A Push hands consecutive operations of one stream to its home.
type Push struct {
	// Unblock has the first operation made without waiting for those of other streams. That one may then have no write.
	Unblock bool
	// Remake, with Unblock, has it made though it is in doubt, and so perhaps a second time.
	Remake bool
	// Oldest says that the edge has no earlier operation of the stream left. The home does without those if no member has them.
	Oldest bool
	Stream causal.Origin
	Home   causal.MemberID
	// Disk is the home's Hello.Disk when the stream began. It is zero if that is unknown, or if the edge has seen the stream's receipt go back.
	Disk  uint64
	Clock causal.Clock // covers the edge's clock when each operation was written
	First uint64       // the number of Ops[0]
	Ops   []Op
	// Hashes, if there are any, are the stream's before the first operation and after each. They tell two lives of one machine apart.
	Hashes []uint64
	// Retries, if there are any, have each operation's digest, which is empty if it has no idempotency key. Only a tablet sends them.
	Retries [][]byte
	// Times, if there are any, say when each operation was saved, in Unix milliseconds by the edge's clock.
	Times []int64
	// Vouching says that the push answers a Pushed.Unshown, with such Vouchers as the edge has.
	Vouching bool
	Vouchers []Voucher
}

const (
	pushUnblock = 1 << iota
	pushOldest
	pushHashes
	pushRemake
	pushRetries
	pushVouching
	pushTimes
	pushFlagsEnd
)

// Hash returns that of the stream before the i-th operation, or zero if the edge keeps none.
func (p Push) Hash(i int) uint64 {
	if len(p.Hashes) == 0 {
		return 0
	}
	return p.Hashes[i]
}

// SavedAt returns when the i-th operation was saved, or zero if the edge has not said.
func (p Push) SavedAt(i int) int64 {
	if len(p.Times) == 0 {
		return 0
	}
	return p.Times[i]
}

// An Op is one acknowledged request of an edge's client: writes to distinct keys, which are made together.
type Op struct {
	Author string
	After  []causal.Dot // the labels of the outbox's latest earlier operations on its keys, in other streams
	Writes []Write
}

// A Write is a put, a patch or a delete whose context has been resolved.
type Write struct {
	Key      string // a record's, so a document's has its prefix
	Delete   bool
	Value    []byte
	Replaces []causal.Dot  // the names of the versions that its context had seen, in any order
	Offsets  causal.Counts // the counts that its context had seen, and its stream's sums of the fields that it increments
	// Thins has, by their versions' names, the extremes and markers that a patch makes needless. The edge chooses them,
	// since only it knows which it had. If the home cut one that is concurrent, the edge's next write would replace that unseen.
	Thins []causal.VersionCut
	// Ancestry is its context's.
	Ancestry causal.Ancestry
	Cited    []Citation
}

const (
	writeDelete = 1 << iota
	writeAncestry
	writeCited
	writeFlagsEnd
)

// Lineage returns the ancestors of w's version. live has the names in its record, and says whether w takes anything from each.
// Unless inherited is set, it leaves out what had gone before w.
func (w Write) Lineage(live map[causal.Dot]bool, inherited bool) (lineage causal.Ancestors) {
	var direct []causal.Range
	for name, taken := range live {
		if taken {
			direct = append(direct, causal.Through(name))
		}
	}
	for _, name := range w.Names() {
		if _, held := live[name]; inherited && !held {
			direct = append(direct, causal.Through(name))
		}
	}
	if lineage = lineage.With(causal.NewDotSet(direct...)...); !inherited {
		return lineage
	}
	return lineage.With(w.Ancestry.Hearsay...).With(w.Ancestry.Known...)
}

// Names returns those of the versions from which w may take something.
func (w Write) Names() []causal.Dot {
	names := slices.Clip(w.Replaces)
	for _, thin := range w.Thins {
		names = append(names, thin.Dot)
	}
	return names
}

// Pushed answers a push.
type Pushed struct {
	Made    uint64 `json:"made"`              // the stream's receipt at its home
	Waiting string `json:"waiting,omitempty"` // why the next operation was not made, if the push had it
	// InDoubt is the number of the operation that waits, if that is because nothing shows whether it has been made.
	InDoubt uint64 `json:"in_doubt,omitzero"`
	// Hash is the stream's through Made, if it has one.
	Hash uint64 `json:"hash,omitzero,string"`
	// Unshown has the labels that the waiting operation replaces, and of which the member knows no making. It asks for their vouchers.
	Unshown *causal.Clock `json:"unshown,omitzero"`
}

// Label returns that of the i-th operation.
func (p Push) Label(i int) causal.Dot {
	return causal.Dot{Origin: p.Stream, Counter: p.First + uint64(i)}
}

// Encode returns the request, which is still to be deflated.
func (p Push) Encode() []byte {
	flags := flag(p.Unblock, pushUnblock) | flag(p.Oldest, pushOldest) | flag(len(p.Hashes) > 0, pushHashes) | flag(p.Remake, pushRemake) |
		flag(len(p.Retries) > 0, pushRetries) | flag(p.Vouching, pushVouching) | flag(len(p.Times) > 0, pushTimes)
	b := codec.AppendFixed(codec.AppendUint(codec.AppendUint(nil, version), flags), uint64(p.Stream))
	b = codec.AppendList(codec.AppendUint(p.Clock.Append(codec.AppendUint(codec.AppendUint(b, p.Home), p.Disk)), p.First), p.Ops, Op.Append)
	for _, hash := range p.Hashes {
		b = codec.AppendFixed(b, hash)
	}
	for _, digest := range p.Retries {
		b = codec.AppendBytes(b, digest)
	}
	var before int64
	for _, time := range p.Times {
		b, before = codec.AppendInt(b, time-before), time
	}
	if p.Vouching {
		b = codec.AppendList(b, p.Vouchers, Voucher.Append)
	}
	return b
}

// ParsePush reads what Push.Encode wrote. The values alias data.
func ParsePush(data []byte) (Push, error) {
	r := readRequest(data, pushItemsMax)
	flags := r.Uint()
	p := Push{Stream: causal.Origin(r.Fixed()), Home: causal.ReadMember(r.Reader), Disk: r.Uint(), Clock: causal.ReadClock(r.list(1)), First: r.Uint()}
	p.Unblock, p.Oldest, p.Remake = flags&pushUnblock != 0, flags&pushOldest != 0, flags&pushRemake != 0
	if flags >= pushFlagsEnd || p.First == 0 || p.First > CounterMax {
		r.Fail()
	}
	ops := r.Count(3)
	if ops > OperationsMax {
		return Push{}, fmt.Errorf("%w: a push may have %d operations at most", ErrTooLarge, OperationsMax)
	}
	for range ops {
		op, err := readOp(r)
		if err != nil {
			return Push{}, err
		}
		p.Ops = append(p.Ops, op)
	}
	for i := 0; flags&pushHashes != 0 && i <= ops; i++ {
		p.Hashes = append(p.Hashes, r.Fixed())
	}
	for i := 0; flags&pushRetries != 0 && i < ops; i++ {
		digest := r.Bytes()
		if p.Retries = append(p.Retries, digest); len(digest) != 0 && len(digest) != RetryDigestBytes {
			r.Fail()
		}
	}
	for time := int64(0); flags&pushTimes != 0 && len(p.Times) < ops; {
		time += r.Int()
		p.Times = append(p.Times, time)
	}
	if p.Vouching = flags&pushVouching != 0; p.Vouching {
		p.Vouchers = codec.ReadList(r.list(1), dotBytes+8, ReadVoucher)
	}
	return p, r.Done()
}

// Append appends op's encoding to b.
func (op Op) Append(b []byte) []byte {
	return codec.AppendList(codec.AppendList(codec.AppendBytes(b, op.Author), op.After, causal.Dot.Append), op.Writes, Write.append)
}

// ReadOp reads what Op.Append wrote. Its only error is ErrTooLarge: r keeps any other.
func ReadOp(r *codec.Reader) (Op, error) { return readOp(&boundedReader{Reader: r, most: math.MaxInt}) }

func readOp(r *boundedReader) (Op, error) {
	op := Op{Author: string(r.Bytes()), After: codec.ReadList(r.list(1), dotBytes, causal.ReadDot)}
	writes := r.list(1).Count(5)
	if writes > WritesMax {
		return Op{}, fmt.Errorf("%w: an operation may have %d writes at most", ErrTooLarge, WritesMax)
	}
	for range writes {
		op.Writes = append(op.Writes, readWrite(r))
	}
	return op, nil
}

func (w Write) append(b []byte) []byte {
	flags := flag(w.Delete, writeDelete) | flag(!w.Ancestry.Empty(), writeAncestry) | flag(len(w.Cited) > 0, writeCited)
	b = codec.AppendBytes(codec.AppendUint(codec.AppendBytes(b, w.Key), flags), w.Value)
	b = codec.AppendList(codec.AppendList(b, w.Replaces, causal.Dot.Append), w.Offsets, func(c causal.Count, b []byte) []byte {
		return appendAmount(c.Dot.Append(codec.AppendBytes(b, c.Path)), c.Amount)
	})
	b = codec.AppendList(b, w.Thins, func(c causal.VersionCut, b []byte) []byte { return codec.AppendBytes(c.Dot.Append(b), c.Cut) })
	if flags&writeAncestry != 0 {
		b = w.Ancestry.Append(b)
	}
	if flags&writeCited != 0 {
		b = codec.AppendList(b, w.Cited, Citation.append)
	}
	return b
}

func readWrite(r *boundedReader) Write {
	key, flags := string(r.Bytes()), r.Uint()
	w := Write{Key: key, Delete: flags&writeDelete != 0, Value: r.Bytes(), Replaces: codec.ReadList(r.list(1), dotBytes, causal.ReadDot)}
	w.Offsets = codec.ReadList(r.list(2), dotBytes+3, func(r *codec.Reader) causal.Count {
		return causal.Count{Path: string(r.Bytes()), Dot: causal.ReadDot(r), Amount: readAmount(r)}
	})
	w.Thins = codec.ReadList(r.list(1), dotBytes+1, func(r *codec.Reader) causal.VersionCut {
		return causal.VersionCut{Dot: causal.ReadDot(r), Cut: causal.Cut(r.Bytes())}
	})
	if flags >= writeFlagsEnd {
		r.Fail()
	} else if flags&writeAncestry != 0 {
		w.Ancestry = causal.ReadAncestry(r.Reader)
	}
	if flags&writeCited != 0 {
		w.Cited = readCitations(r.Reader)
	}
	return w
}
