package fault

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"depotledger.example/depot/internal/lab/check/history"
)

// A Guard calls spoil once one of the peers holds all that the member does, and keeps clients away
// from the member until it returns. It reports false if no peer did in time.
type Guard func(ctx context.Context, member string, peers []string, spoil func()) bool

// rot is the flipped bits that a disk may still hold.
type rot struct {
	inStore bool
	// since is when the first was flipped in a file whose loss makes the disk an old one, or zero.
	since history.Time
}

// flip flips one bit in any of a member's files, at a moment when a spared member has a good copy
// of everything. So no write is ever excused by it.
func (in *Injector) flip(ctx context.Context, v *victim, s step, spared []int) (err error) {
	var peers []string
	for _, i := range spared {
		peers = append(peers, in.victims[i].Name)
	}
	in.guard(ctx, v.Name, peers, func() {
		if s.action == flipAtRest {
			err = in.do(ctx, v, step{action: stop})
		}
		if err == nil {
			err = in.flipAnywhere(v, rand.New(rand.NewPCG(s.dice, 0)))
		}
	})
	if s.action == flipAtRest && !v.down && err == nil {
		err = in.do(ctx, v, step{action: stop}) // a start follows, flip or none
	}
	return err
}

// flipAnywhere gives each file the same chance, however small. The store gets one flip between two
// surveys, since two could take both copies of what no peer has, such as an idempotency record.
func (in *Injector) flipAnywhere(v *victim, dice *rand.Rand) error {
	var names []string
	_ = fs.WalkDir(os.DirFS(v.DataDir()), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && !(v.rot.inStore && inStore(name)) {
			names = append(names, name)
		}
		return nil // files come and go as they are listed
	})
	for _, i := range dice.Perm(len(names)) {
		at := in.record.Now()
		offset, err := flipBit(filepath.Join(v.DataDir(), names[i]), dice)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errBlank) {
			continue
		}
		v.rot.inStore = v.rot.inStore || inStore(names[i])
		if v.rot.since == 0 && agesDisk(names[i]) {
			v.rot.since = at
		}
		in.note("flip in "+strings.TrimRight(strings.Split(names[i], "/")[0], "-0123456789"), v.Index)
		in.record.Add(history.Entry{Flip: &history.Flip{Member: v.Name, At: at, File: names[i], Offset: offset}})
		return err
	}
	return nil
}

// inStore reports whether a file may be the store's. A snapshot's are links to those.
func inStore(name string) bool {
	return strings.HasPrefix(name, "store/") || strings.HasPrefix(name, "snapshots/")
}

// agesDisk reports whether damage to a file is documented to make the disk count as an old one.
func agesDisk(name string) bool {
	return strings.HasPrefix(name, "log/") || !strings.Contains(name, "/")
}

var errBlank = errors.New("the file holds only zeros")

// flipBit flips a bit in place, before any zeros that only reserve space.
func flipBit(path string, dice *rand.Rand) (offset int64, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	if content = bytes.TrimRight(content, "\x00"); len(content) == 0 {
		return 0, errBlank
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return 0, err
	}
	offset = dice.Int64N(int64(len(content)))
	_, err = file.WriteAt([]byte{content[offset] ^ 1<<dice.IntN(8)}, offset)
	return offset, errors.Join(err, file.Close())
}

// restoreRot notes that a snapshot has brought back the flips that it was taken with.
func (in *Injector) restoreRot(v *victim) {
	if v.keptRot == (rot{}) {
		return
	}
	at := in.record.Now()
	in.record.Add(history.Entry{Flip: &history.Flip{Member: v.Name, At: at, File: "its snapshot"}})
	v.rot.inStore = v.rot.inStore || v.keptRot.inStore
	if v.rot.since == 0 && v.keptRot.since != 0 {
		v.rot.since = at
	}
}

// expose restarts a member that may have a flip in a file which is read only at a start.
func (in *Injector) expose(ctx context.Context, v *victim) error {
	if v.rot.since == 0 {
		return nil
	}
	if err := in.do(ctx, v, step{action: kill}); err != nil {
		return err
	}
	return in.do(ctx, v, step{action: start})
}

// Surveyed says that a survey began at that time, after scrubbing, so that no flip is still to be found.
func (in *Injector) Surveyed(at history.Time) {
	for _, v := range in.victims {
		if v.rot.since != 0 {
			in.record.Add(history.Entry{Loss: &history.Loss{Member: v.Name, Kept: history.Never, From: v.rot.since, Until: at - 1}})
		}
		v.rot = rot{}
	}
}
