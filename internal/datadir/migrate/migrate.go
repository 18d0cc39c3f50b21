// Package migrate turns a data folder or a backup of release 1.0 or 1.1 into this release's format.
// It has the only readers of the old formats, and they never write or repair.
//
// It replays the old log by the old rules, and then converts state alone. Dots, the clock and the watermark are kept,
// so members that are migrated at different clocks catch up with each other by state deltas. The new log is empty.
// journal/migration.md has the reasons.
package migrate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
)

// ErrBeforeFirstRelease refuses a folder or a backup that no release can read.
var ErrBeforeFirstRelease = fmt.Errorf("it is from a build before release 1.0: %w; serve it with that build, "+
	"run depot export, and give the file to depot import in a new cluster", format.ErrUnreadable)

// A Refusal says why a folder cannot be migrated as it is. Nothing in it has been changed.
type Refusal struct {
	Why  error
	Step string // what the operator should do next
}

func (r *Refusal) Error() string {
	return fmt.Sprintf("it cannot be migrated, and has not been changed: %v. %s", r.Why, r.Step)
}

const (
	orSalvage = " If the others have been migrated already, move the folder away, let this member refill, " +
		"and give the folder to depot salvage. See docs/upgrade.md"
	stepWait       = "Serve it with release 1.1 until every member has caught up, take a backup there, which saves that, and try again." + orSalvage
	stepRepair     = "Serve it with release 1.1 until its status shows no damage, and try again." + orSalvage
	stepSetCounter = "Serve it with release 1.1, set that field to its true value, and try again." + orSalvage
	stepMakeRoom   = "Make room, or serve it with release 1.1 until you can"
)

func isDamage(err error) bool { return errors.Is(err, disk.ErrDamaged) || store.IsHole(err) }

func refusedIfDamaged(err error) error {
	if store.IsHole(err) {
		return &Refusal{errors.New("part of its store is damaged"), stepRepair}
	} else if isDamage(err) {
		return &Refusal{err, stepRepair}
	}
	return err
}

// FormatOf returns the format of a data folder, or zero if it has nothing that has one. It fails for one that this release can
// neither serve nor migrate. It must come before anything else judges the folder, to which another format would look like damage.
func FormatOf(files vfs.FS, dir string) (int, error) {
	names, err := files.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	switch marked := format.Marked(names); {
	case marked != 0:
		return marked, format.Check(marked)
	case slices.Contains(names, replica.StoreDir) && predatesReleases(files, files.PathJoin(dir, replica.StoreDir)):
		return 0, ErrBeforeFirstRelease
	case slices.Contains(names, replica.StoreDir) || slices.Contains(names, replica.LogDir):
		return format.Unmarked, nil
	}
	return 0, nil
}

// predatesReleases goes by the checksum of a store's manifest, which in those builds left out the format's number.
func predatesReleases(files vfs.FS, dir string) bool {
	var manifest struct {
		Checksum uint32
		State    json.RawMessage
	}
	content, err := disk.ReadFile(files, files.PathJoin(dir, "MANIFEST"))
	return err == nil && json.Unmarshal(content, &manifest) == nil && manifest.State != nil && manifest.Checksum == crc32.ChecksumIEEE(manifest.State)
}

// A Plan is what Check finds.
type Plan struct {
	Format  int
	Records int64
	// Bytes is the room that the new store needs beside the old, and Free what the disk has.
	Bytes, Free int64
	// Time is about how long the migration takes on this machine.
	Time time.Duration
	// Generation is the same at all members that can link once they are migrated.
	Generation uint64
}

// Progress is told how many records have been converted, and how many entries the old store has, which is usually a little more.
type Progress func(records, entries int64)

const (
	// diskBytesPerSecond is what a plan assumes of the disk. It is that of a slow SSD.
	diskBytesPerSecond = 150 << 20
	// spareBytes is for the small tables, the new log and the reserve that a member keeps.
	spareBytes = 16 << 20
)

// Check reads all of a data folder, and says whether it would be migrated. It changes nothing and takes no lock,
// so the old program may be serving the folder. With a Refusal for want of room it also returns the plan.
func Check(ctx context.Context, files vfs.FS, dir string, progress Progress) (plan Plan, err error) {
	if plan.Format, err = FormatOf(files, dir); err != nil || plan.Format >= format.Previous || !hasReplica(files, dir) {
		return plan, err
	}
	if err := tryWrite(files, dir); disk.Unwritable(files, dir, err) && !errors.Is(err, fs.ErrPermission) { // another user may be asking
		return plan, &Refusal{fmt.Errorf("its disk takes no writes: %w", err), "Repair the disk, and try again"}
	}
	began := time.Now()
	s, err := openLive(files, dir)
	if err != nil {
		return plan, err
	}
	defer s.close()
	var size tally
	if plan.Records, err = s.convert(ctx, &size, s.reporter(progress)); err != nil {
		return plan, err
	}
	plan.Bytes, plan.Generation = size.bytes+s.localBytes()+spareBytes, s.events.generation()
	plan.Time = time.Since(began)*4/3 + time.Duration(plan.Bytes)*(time.Second/diskBytesPerSecond)
	usage, err := files.GetDiskUsage(dir)
	if plan.Free = int64(usage.AvailBytes); err == nil && plan.Free < plan.Bytes {
		return plan, &Refusal{fmt.Errorf("it needs %d MiB more on its disk", (plan.Bytes-plan.Free)>>20+1), stepMakeRoom}
	}
	return plan, nil
}

func tryWrite(files vfs.FS, dir string) error {
	trial := files.PathJoin(dir, "check"+disk.TempSuffix)
	return errors.Join(disk.WriteFile(files, trial, []byte{0}), disk.RemoveAll(files, trial))
}

// openLive opens a folder that may be in use. A file that the old program removes meanwhile looks like damage, and does so only once.
func openLive(files vfs.FS, dir string) (s *source, err error) {
	const attempts = 3
	for attempt := 1; ; attempt++ {
		s, err = openSource(files, dir, false)
		if attempt == attempts || err == nil && len(s.tree.Holes()) == 0 {
			return s, err
		} else if err == nil {
			s.close()
		}
	}
}

// hasReplica errs towards yes, so that an error is met by whoever reads the folder next.
func hasReplica(files vfs.FS, dir string) bool {
	names, err := files.List(dir)
	return slices.ContainsFunc(names, isOldData) || err != nil && !errors.Is(err, fs.ErrNotExist)
}

func (s *source) reporter(progress Progress) func(int64) {
	entries := int64(s.tree.Entries())
	return func(records int64) {
		if progress != nil {
			progress(records, max(records, entries))
		}
	}
}

// localBytes is about what the retries' records take, on both sides.
func (s *source) localBytes() (n int64) {
	_ = s.each(oldRetries, func(key, note []byte) { n += int64(len(key) + len(note)) }) // the migration does without any that are lost
	for _, note := range s.tail.notes {
		n += int64(len(note))
	}
	return 2 * n
}

// Salvaged describes a folder that Scratch has converted.
type Salvaged struct {
	// Member is the one that served it last, or zero.
	Member causal.MemberID
	// Suspect are the keys whose records cannot be compared with the cluster's, in order.
	Suspect []store.Range
	// Forked are the origins whose dots may have named two edits.
	Forked []causal.Origin
	// Beyond are the edits that the store has past a gap, and that its clock therefore does not cover.
	Beyond causal.DotSet
}

// Scratch converts all that can be read of an old folder, even one that is refused, into a store and an empty log in scratch.
// It has the edits of every log, also past a gap, at which the clock stays. generation is the one with which the cluster was migrated.
func Scratch(ctx context.Context, files vfs.FS, dir, scratch string, generation uint64, progress Progress) (Salvaged, error) {
	s, err := openSource(files, dir, true)
	if err != nil {
		return Salvaged{}, err
	}
	defer s.close()
	if _, err = s.build(ctx, files.PathJoin(scratch, replica.StoreDir), s.reporter(progress)); err != nil {
		return Salvaged{}, err
	} else if err := createLog(files, files.PathJoin(scratch, replica.LogDir), 0, s.position); err != nil {
		return Salvaged{}, err
	}
	if generation != s.events.generation() && generation != s.stableEvents.generation() {
		s.suspect = []store.Range{{}} // it may have any record that the cluster has since lost or folded
	}
	last, _ := s.number(oldOrigin)
	return Salvaged{causal.Origin(last).Member(), s.suspect, s.forked(), causal.NewDotSet(s.tail.beyond...)}, nil
}
