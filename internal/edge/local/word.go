package local

import (
	"errors"
	"os"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/storage/disk"
)

// An operator's word reaches the edge in files, since the edge may be running or not.

// Unblock lets the operations that are in the outbox now be made without waiting for any other edge's. Those in doubt
// still wait.
func (o *Outbox) Unblock() error { return o.allow(unblockFile) }

// Remake is Unblock, and has those in doubt made too. One that had been made and replaced then shows again.
func (o *Outbox) Remake() error { return o.allow(remakeFile) }

// SetAside has the edge keep, and not make, each operation that is in the outbox now and that its home finds in doubt.
// It also accepts the loss of those that the edge has found damaged, and ends its report of orphans.
func (o *Outbox) SetAside() error {
	return errors.Join(o.allow(asideFile), o.leave(acceptedFile, o.state.lastLoss()))
}

// allow leaves a file, which the edge reads when a home next says that an operation is waiting.
func (o *Outbox) allow(file string) error {
	through := causal.Clock{}
	for id, s := range o.state.Outbox.Streams {
		through[id] = s.Last
	}
	return o.leave(file, through)
}

// leave saves a file for the edge to read.
func (o *Outbox) leave(file string, contents any) error {
	path := o.folder.Path(file)
	if err := disk.Save(o.folder.FS, path, contents); err != nil {
		return err
	}
	_ = os.Chmod(path, 0o644) // the edge may run as another user. Not every file system has modes
	return nil
}

// Word returns what the operator has allowed for a stream.
func (s *Store) Word(id causal.Origin) outbox.Word {
	allowed := func(file string) uint64 {
		var through causal.Clock
		if path := s.Path(file); disk.Exists(s.FS, path) {
			if err := disk.Load(s.FS, path, &through); err != nil {
				s.Logger.Error("cannot read what has been unblocked", "error", err)
			}
		}
		return through[id]
	}
	return outbox.Word{Unblock: allowed(unblockFile), Remake: allowed(remakeFile), SetAside: allowed(asideFile)}
}

// EndRemaking takes back the operator's word to remake.
func (s *Store) EndRemaking() error { return disk.RemoveAll(s.FS, s.Path(remakeFile)) }
