package seed

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/storage/envelope"
)

// fieldNames are those of the workload's documents, in the order of a seeded document's parts.
var fieldNames = strings.Fields("job part serial action status depot technician odometer time note")

const fieldCount = 10

// A holder is the part that has a field's value: the serial of its edit above partBits, and its number. Zero is the seeded part.
type holder uint32

const partBits = 2

// A Patcher makes the edits that depots would make of seeded documents, if each had seen all the edits before its own.
// It remembers which part holds each field, in 40 bytes a document, and so is ten times as quick as a member, which must read.
type Patcher struct {
	catalog    records.Catalog
	origins    []causal.Origin // which take turns
	follows    []causal.Hash   // the last batch of each
	random     *rand.Rand
	dictionary *envelope.Dictionary
	codec      *envelope.Codec
	holders    [][fieldCount]holder
	stamps     []int64          // of the edits, by serial
	sums       map[[2]int32]int // of the increments, by document and origin
	terms      patcherTerms
}

// NewPatcher returns one for the documents that Write has seeded. It writes as so many origins of one member.
func NewPatcher(catalog records.Catalog, member causal.MemberID, origins int) *Patcher {
	p := &Patcher{
		catalog: catalog, random: rand.New(rand.NewPCG(catalog.Seed, 2)), dictionary: train(catalog), codec: envelope.NewCodec(nil),
		holders: make([][fieldCount]holder, catalog.Records), stamps: []int64{writtenAt}, sums: map[[2]int32]int{},
	}
	p.terms.values, p.terms.frontier.Clock = map[[2]int32]string{}, causal.Clock{}
	p.Annotate(nil)
	for range origins {
		origin := causal.NewOrigin(member, p.random.Uint64())
		p.origins, p.follows = append(p.origins, origin), append(p.follows, causal.FirstLink(origin))
	}
	return p
}

// Draw returns a document's number, and the workload's next patch of it. The hot records get a tenth of those.
func (p *Patcher) Draw() (record int, patch []byte) {
	if record = p.random.IntN(p.catalog.Records); p.random.IntN(10) == 0 {
		record = p.catalog.Hot(p.random.Uint64())
	}
	return record, p.catalog.Patch(p.catalog.Key(record), records.NewID(0, len(p.stamps)))
}

// Make returns the encoded batch of a patch, which may set four of a document's fields and then increment its counter by one.
func (p *Patcher) Make(record int, patch []byte) []byte {
	serial, holders := len(p.stamps), &p.holders[record]
	turn := serial % len(p.origins)
	edit := causal.Edit{Key: document.Prefix + p.catalog.Key(record).String(), Value: p.codec.Append(nil, patch, p.dictionary)}
	var replaced []int // serials
	for name := range document.Members(patch) {
		if name == records.Counter {
			at := [2]int32{int32(record), int32(turn)}
			p.sums[at]++
			edit.Sums = causal.Counts{{Path: "/" + name, Amount: causal.Amount{Low: int64(p.sums[at])}}}
			continue
		}
		held := &holders[slices.Index(fieldNames, name)]
		replaced = append(replaced, int(*held>>partBits))
		*held = holder(serial<<partBits | (len(replaced) - 1))
	}
	slices.Sort(replaced)
	for _, earlier := range slices.Compact(replaced) {
		edit.Awaits = append(edit.Awaits, p.cut(record, earlier))
	}
	slices.SortFunc(edit.Awaits, func(a, b causal.Awaited) int { return a.Dot.Compare(b.Dot) })

	p.stamps = append(p.stamps, max(time.Now().UnixMilli(), p.stamps[serial-1]))
	batch := causal.Batch{First: p.dot(record, serial), Time: p.stamps[serial], Edits: []causal.Edit{edit}, Follows: p.follows[turn]}
	p.annotate(&batch, record, patch)
	encoded := batch.Append(nil)
	p.follows[turn] = causal.HashOf(encoded)
	return encoded
}

func (p *Patcher) dot(record, serial int) causal.Dot {
	if serial == 0 {
		return causal.Dot{Origin: causal.NewOrigin(1, p.catalog.Seed), Counter: uint64(record) + 1}
	}
	return causal.Dot{Origin: p.origins[serial%len(p.origins)], Counter: uint64((serial-1)/len(p.origins)) + 1}
}

// cut returns what leaves an earlier version of a document with only the fields that it still holds.
func (p *Patcher) cut(record, serial int) causal.Awaited {
	var stays [fieldCount]bool
	for field, held := range p.holders[record] {
		if held == 0 && serial == 0 {
			stays[field] = true
		} else if int(held>>partBits) == serial {
			stays[held&(1<<partBits-1)] = true
		}
	}
	if stays == [fieldCount]bool{} {
		return causal.Awaited{Dot: p.dot(record, serial), Effect: causal.Drops, Stamp: p.stamps[serial]}
	}
	return causal.Awaited{Dot: p.dot(record, serial), Effect: causal.Cuts, Cut: causal.CutParts(fieldCount, func(part int) bool { return !stays[part] })}
}
