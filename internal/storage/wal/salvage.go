package wal

import (
	"errors"
	"io/fs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// Salvage calls keep, in order, with every batch of member that can still be
// read from the closed and possibly damaged log in dir.
func Salvage(files vfs.FS, dir string, member causal.MemberID, keep func(causal.Batch) error) error {
	packer := newPacker(packedFast)
	seen := causal.Clock{}
	for _, name := range []string{keptDir, windowDir} {
		s := stream{files: files, dir: files.PathJoin(dir, name)}
		firsts, err := listSegments(files, s.dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, first := range firsts {
			data, err := disk.ReadFile(files, s.path(first))
			if err != nil && len(data) == 0 {
				return err
			}
			for _, b := range packer.readable(data) {
				if b.First.Origin.Member() != member || seen.Covers(b.First) {
					continue
				}
				seen.Raise(b.Last())
				if err := keep(b); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// readable returns the batches in the intact blocks of a segment.
func (p packer) readable(data []byte) (batches []causal.Batch) {
	for h, payload := range intactBlocks(data) {
		entries, _ := p.unpack(h, payload) // an index or a bad block gives none
		for _, e := range entries {
			if b, err := causal.ParseBatch(e.Batch); err == nil {
				batches = append(batches, b)
			}
		}
	}
	return batches
}
