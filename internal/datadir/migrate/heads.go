package migrate

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/vfs"
)

// Vouched returns those of some heads that the log of an old folder has, with the same hash. A conversion keeps
// only each origin's last hash, so nothing else can show that the folder's unsent edits follow on from the cluster's.
func Vouched(files vfs.FS, dir string, heads []causal.Head) (same []causal.Head, _ error) {
	sought := map[causal.Dot][]causal.Head{}
	for _, head := range heads {
		sought[head.Dot] = append(sought[head.Dot], head)
	}
	compare := func(origin causal.Origin, counter uint64, hash causal.Hash) {
		for _, head := range sought[causal.Dot{Origin: origin, Counter: counter}] {
			if hash.Judge(head.Digest) == causal.Same {
				same = append(same, head)
			}
		}
	}
	err := scavengeOldLog(files, files.PathJoin(dir, replica.LogDir), func(e oldEntry) {
		if b, edits, err := parseOldBatch(e.batch); err == nil {
			compare(b.first.Origin, b.first.Counter-1, b.follows)
			compare(b.first.Origin, b.first.Counter-1+uint64(len(edits)), b.hash)
		}
	})
	return same, err
}
