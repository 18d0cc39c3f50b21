package migrate

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
)

const oldHashBytes = 7

// The flags of an old version, of a version that an edit replaces, and of one in a context.
const (
	oldTombstone = 1 << 1
	oldInherited = 1 << 2
	oldHasCut    = 1 << 3
	oldHasHash   = 1 << 5
	oldTruncated = 1 << 6
)

// An oldCut names parts of a patch: by number, in a bitmap of those that stay, or by descriptions of their paths.
// The empty one is of the whole version.
type oldCut string

// split returns the bitmap, which is empty if no part is named by its number, and the scopes that are described.
func (c oldCut) split() (stay string, scopes []causal.Scope) {
	if c == "" || c[0]&1 == 0 {
		return string(c), nil
	}
	r := codec.NewReader([]byte(c[1:]))
	for stay = string(r.Bytes()); r.More(); {
		if d := r.Bytes(); len(d) > 0 { // the empty description only makes an edit wait
			scopes = append(scopes, causal.Scope{Path: string(d[1:]), Inside: d[0] == '<'})
		}
	}
	return stay, scopes
}

// numbers reports whether a bitmap takes a part. Its first bit is a flag.
func numbers(stay string, part int) bool {
	at := (part + 1) / 8
	return stay != "" && (at >= len(stay) || stay[at]&(1<<((part+1)%8)) == 0)
}

func within(path string, s causal.Scope) bool {
	below, found := strings.CutPrefix(path, s.Path)
	return found && (below == "" || s.Inside && below[0] == '/')
}

// A removal takes a cut from a version. The mark tells that from another edit under its dot, unless it is zero.
type removal struct {
	dot  causal.Dot
	mark uint64
	cut  oldCut
}

// readMarked reads a dot and its mark. A zero ahead of the counter says that the mark is a hash.
func readMarked(r *codec.Reader) (m removal, hashed bool) {
	m.dot = causal.Dot{Origin: causal.Origin(r.Fixed()), Counter: r.Uint()}
	if hashed = m.dot.Counter == 0; hashed {
		m.dot.Counter = r.Uint()
	}
	m.mark = readMark(r, hashed)
	return m, hashed
}

func readMark(r *codec.Reader, hashed bool) uint64 {
	if hashed {
		return r.Narrow(oldHashBytes)
	}
	return r.Narrow(2)
}

// markOf returns that of a batch's versions, which in format 1 is some bits of its time.
func markOf(hash causal.Hash, time int64) uint64 {
	if hash != 0 {
		return uint64(hash)
	}
	return max(1, uint64(uint16(time)))
}

func readFlags(r *codec.Reader) (flags uint64, cut oldCut) {
	if flags = r.Uint(); flags&oldHasCut != 0 {
		cut = oldCut(r.Bytes())
	}
	return flags, cut
}

// readLine reads a version's ancestors, and visits those that it replaced whole.
func readLine(r *codec.Reader, visit func(causal.Dot)) {
	for range r.Count(1) {
		ancestor, hashed := readMarked(r)
		if hashed {
			if generation := r.Narrow(1); generation == 0 {
				ancestor.cut, _ = oldCut(r.Bytes()), r.Narrow(1)
			}
			r.Narrow(1) // how far back its parents are
		}
		if ancestor.cut == "" {
			visit(ancestor.dot)
		}
	}
}

// readPending reads an entry of the table of removals whose versions had not arrived.
func readPending(value []byte) (key string, m removal, _ error) {
	r := codec.NewReader(value)
	r.Uint() // it is a list of one
	key = string(r.Bytes())
	hashed := key == ""
	if hashed {
		key = string(r.Bytes())
	}
	m = removal{dot: causal.ReadDot(r), cut: oldCut(r.Bytes()), mark: readMark(r, hashed)}
	return key, m, damaged("a pending removal", r)
}

// An oldVersion has its cuts beside it, and none in the embedded Version.
type oldVersion struct {
	causal.Version
	mark uint64
	cuts []oldCut
	// stored, unless it is nil, has the value, which is in a wide record.
	stored *io.SectionReader
}

func (v *oldVersion) load() ([]byte, error) {
	if v.stored == nil {
		return v.Value, nil
	}
	value := make([]byte, v.stored.Size())
	_, err := io.ReadFull(io.NewSectionReader(v.stored, 0, v.stored.Size()), value)
	return value, err
}

// An oldRecord is the versions of one key. It does not hold the values of a wide record.
type oldRecord map[causal.Dot]oldVersion

// fold applies the changes that are left in r. Each removes, then cuts, and then adds.
func (record oldRecord) fold(r *codec.Reader, stored *io.SectionReader) error {
	for r.More() {
		shape := r.Uint()
		for range r.Fitting(shape>>1, 1) {
			delete(record, causal.ReadDot(r))
		}
		if shape&1 != 0 {
			for range r.Count(1) {
				record.take(causal.ReadDot(r), oldCut(r.Bytes()))
			}
		}
		for range r.Count(1) {
			v := readOldVersion(r)
			if held, found := record[v.Dot]; !found || held.mark != v.mark {
				v.stored = stored
				record[v.Dot] = v
			}
		}
	}
	return damaged("a record", r)
}

func readOldVersion(r *codec.Reader) (v oldVersion) {
	v.Dot, v.Time, v.Author = causal.ReadDot(r), int64(r.Uint()), r.Bytes()
	flags, cut := readFlags(r)
	if v.Tombstone = flags&oldTombstone != 0; cut != "" {
		v.cuts = []oldCut{cut}
	}
	var hash causal.Hash
	if flags&oldHasHash != 0 {
		hash = causal.Hash(r.Narrow(oldHashBytes))
	}
	readLine(r, func(causal.Dot) {})
	v.mark, v.Value = markOf(hash, v.Time), r.Bytes()
	return v
}

// foldWide applies an operand of a wide record. A long one has an element for each dot: three lengths, a change and its value.
func (record oldRecord) foldWide(o lsm.Operand) error {
	if !o.Long {
		return record.fold(codec.NewReader(o.Value), nil)
	}
	from := bufio.NewReader(io.NewSectionReader(o.Stored, 0, o.Stored.Size()))
	for at := int64(0); at < o.Stored.Size(); {
		lengths, _ := from.Peek(3 * binary.MaxVarintLen32) // it is short at the end, and the reads below report any error
		r := codec.NewReader(lengths)
		changeBytes, valueBytes, _ := int64(uint32(r.Uint())), int64(uint32(r.Uint())), r.Uint()
		lengthsBytes := int64(len(lengths) - len(r.Rest()))
		valueAt := at + lengthsBytes + changeBytes
		if at = valueAt + valueBytes; r.Failed() || at > o.Stored.Size() {
			return fmt.Errorf("a wide record: %w", disk.ErrDamaged)
		}
		head := make([]byte, lengthsBytes+changeBytes)
		if _, err := io.ReadFull(from, head); err != nil {
			return err
		} else if _, err := from.Discard(int(valueBytes)); err != nil {
			return err
		}
		if err := record.fold(codec.NewReader(head[lengthsBytes:]), io.NewSectionReader(o.Stored, valueAt, valueBytes)); err != nil {
			return err
		}
	}
	return nil
}

func (record oldRecord) take(d causal.Dot, cut oldCut) {
	if v, held := record[d]; held && cut != "" {
		v.cuts = append(v.cuts, cut)
		record[d] = v
	} else {
		delete(record, d)
	}
}

// remove carries out a removal. After a fork its version may have another origin of the same member, and is known by its mark.
func (record oldRecord) remove(m removal, forked bool) {
	if v, held := record[m.dot]; held && (m.mark == 0 || v.mark == m.mark) {
		record.take(m.dot, m.cut)
		return
	}
	if forked {
		for d, v := range record {
			if v.mark == m.mark && d.Counter == m.dot.Counter && d.Origin.Member() == m.dot.Origin.Member() {
				record.take(d, m.cut)
			}
		}
	}
}

// inOrder appends the versions to a list, in dot order.
func (record oldRecord) inOrder(list []oldVersion) []oldVersion {
	list = slices.AppendSeq(list, maps.Values(record))
	slices.SortFunc(list, func(a, b oldVersion) int { return a.Dot.Compare(b.Dot) })
	return list
}

// An oldBatch is all of one but its edits.
type oldBatch struct {
	follows causal.Hash // the hash of the batch before, or zero
	first   causal.Dot
	// original is the dot that its first edit was made as. It differs from first in a copy.
	original causal.Dot
	time     int64
	author   []byte
	hash     causal.Hash
}

// An oldEdit gives a key a value or a tombstone, in place of some versions.
type oldEdit struct {
	key, value []byte
	tombstone  bool
	replaces   []removal
	// parents are those of replaces that the batch's hash includes.
	parents []removal
}

func readOldEdit(r *codec.Reader) (e oldEdit) {
	const tombstone, hasSums = 1 << 0, 1 << 2
	for range r.Count(1) {
		m, _ := readMarked(r)
		var flags uint64
		if flags, m.cut = readFlags(r); flags&oldInherited == 0 {
			e.parents = append(e.parents, m)
		}
		e.replaces = append(e.replaces, m)
	}
	flags := r.Uint()
	if e.tombstone = flags&tombstone != 0; flags&hasSums != 0 {
		r.Bytes()
	}
	e.key, e.value = r.Bytes(), r.Bytes()
	return e
}

// parseOldBatch also returns each edit's encoding, and copies all that it returns.
func parseOldBatch(encoded []byte) (b *oldBatch, edits [][]byte, _ error) {
	const hashMin = 1 << 32 // a batch of format 1 follows something lower
	r := codec.NewReader(bytes.Clone(encoded))
	b = &oldBatch{first: causal.ReadDot(r), time: int64(r.Uint())}
	follows := r.Uint()
	if b.original = causal.ReadOptionalDot(r); b.original.Counter == 0 {
		b.original = b.first
	}
	_, b.author = causal.ReadOptionalDot(r), r.Bytes() // the first is its dictionary
	h := oldHasher(follows).add(0).add(uint64(b.time)).addBytes(b.author)
	for range r.Count(1) {
		rest := r.Rest()
		h = h.addEdit(readOldEdit(r))
		edits = append(edits, rest[:len(rest)-len(r.Rest())])
	}
	if follows >= hashMin {
		b.follows, b.hash = causal.Hash(follows), max(causal.Hash(h>>(64-8*oldHashBytes)), hashMin)
	}
	if len(edits) == 0 {
		r.Fail()
	}
	return b, edits, damaged("a batch", r)
}

// An oldHasher works out the hash of a batch of format 2, by which members can still tell two lives of its origin apart.
type oldHasher uint64

func (h oldHasher) add(n uint64) oldHasher {
	h = h ^ oldHasher(n) + 0x9e3779b97f4a7c15
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb
	return h ^ h>>31
}

func (h oldHasher) addBytes(b []byte) oldHasher {
	length, last := len(b), uint64(0)
	for ; len(b) >= 8; b = b[8:] {
		h = h.add(binary.LittleEndian.Uint64(b))
	}
	for _, c := range b {
		last = last<<8 | uint64(c)
	}
	return h.add(last).add(uint64(length))
}

func (h oldHasher) addEdit(e oldEdit) oldHasher {
	h = h.addBytes(e.key).addBytes(e.value)
	for _, p := range e.parents {
		h = h.add(p.dot.Counter).add(p.mark).addBytes([]byte(p.cut))
	}
	shape := uint64(len(e.parents)) << 8
	if e.tombstone {
		shape |= oldTombstone
	}
	return h.add(shape)
}
