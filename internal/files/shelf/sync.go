package shelf

import "depotledger.example/depot/internal/storage/disk"

// SyncShard makes the removals from one shard of every shelf durable.
func (s *Store) SyncShard(shard int) error {
	for _, on := range All {
		if dir := s.shardPath(on, shard); disk.Exists(s.opts.FS, dir) {
			if err := disk.SyncDir(s.opts.FS, dir); err != nil {
				return explain(err)
			}
		}
	}
	return nil
}
