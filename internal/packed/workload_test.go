package packed_test

import (
	"bytes"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/frame"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/seed"
	"depotledger.example/depot/internal/packed"
)

const origins = 600

// workload returns the lab's patches from 600 origins, of documents that have had so many each, and a packer that
// has seen those before. They are stamped at 25,000 a second, and have an author and a dictionary.
func workload(patchesEach int) (batches [][]byte, p *packed.Packer) {
	const documents, count = 4000, 30_000
	patcher := seed.NewPatcher(records.Catalog{Seed: 1, Records: documents, Values: records.Documents}, 200, origins)
	p, hashes := packed.NewPacker(new(packed.Codebook)), map[causal.Origin]causal.Hash{}
	for n := range patchesEach*documents + count {
		b, _ := causal.ParseBatch(patcher.Make(patcher.Draw()))
		b.Time, b.Author, b.Needs = 1<<40+int64(n/25), []byte("admin"), causal.Dot{Origin: 1 << 40, Counter: 1}
		for i := range b.Edits[0].Awaits {
			b.Edits[0].Awaits[i].Stamp = b.Time - 1_600_000 // as among 40 million documents
		}
		b.Follows = hashes[b.First.Origin]
		plain := b.Append(nil)
		hashes[b.First.Origin], batches = causal.HashOf(plain), append(batches, plain)
	}
	for _, plain := range batches[len(batches)-count:][:count/3] {
		_, _, _ = p.Pack(nil, plain)
	}
	p.Renew()
	return batches[len(batches)-count*2/3:], p
}

func TestThePackedWorkloadIsAboutAsShortAsALinksFrames(t *testing.T) {
	for _, patchesEach := range []int{0, 20} {
		batches, p := workload(patchesEach)
		var plainBytes, packedBytes, linkBytes, blockBytes int
		link, block := frame.Encoder{}, frame.Encoder{Short: true}
		for n, plain := range batches {
			b, follows, _ := p.Pack(nil, plain)
			if got, err := p.Codebook().Unpack(nil, b, follows); err != nil || !bytes.Equal(got, plain) {
				t.Fatalf("%x came back as %x: %v", plain, got, err)
			} else if n%200 == 0 {
				block.Reset()
			}
			plainBytes, packedBytes = plainBytes+len(plain), packedBytes+1+len(b) // with its length
			linkBytes, blockBytes = linkBytes+len(link.Append(nil, plain)), blockBytes+len(block.Append(nil, plain))
		}
		each := func(bytes int) float64 { return float64(bytes) / float64(len(batches)) }
		t.Logf("after %d patches: %.1f bytes plain, %.1f packed, %.1f in a link's frames, %.1f in a block's",
			patchesEach, each(plainBytes), each(packedBytes), each(linkBytes), each(blockBytes))
		t.Logf("the codebook has %d bytes", len(p.Codebook().Append(nil)))
		if packedBytes > linkBytes*8/7 {
			t.Error("want at most a seventh more than in a link's frames")
		}
	}
}

func BenchmarkWorkload(b *testing.B) {
	batches, p := workload(20)
	book, all, room := p.Codebook(), make([][]byte, len(batches)), make([]byte, 0, 1<<10)
	for i, plain := range batches {
		all[i], _, _ = p.Pack(nil, plain)
	}
	var encoder frame.Encoder
	for name, step := range map[string]func(i int){
		"pack":   func(i int) { _, _, _ = p.Pack(room, batches[i]) },
		"unpack": func(i int) { _, _ = book.Unpack(room, all[i], 1) },
		"origin": func(i int) { book.Origin(all[i]) },
		"frame":  func(i int) { encoder.Append(room, batches[i]) },
	} {
		b.Run(name, func(b *testing.B) {
			for n := 0; b.Loop(); n++ {
				step(n % len(batches))
			}
		})
	}
}
