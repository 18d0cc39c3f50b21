package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"depotledger.example/depot/internal/storage/vfs"
)

// A slot begins with a checksum of the rest, a count of the file's writes, and the length of its contents.
const slotHeadBytes = 4 + 8 + 4

// ErrOverflow refuses contents that a slot has no room for.
var ErrOverflow = errors.New("it is larger than the room that was set aside")

// Slots is a file that is written in place, so that a disk with no room at all still takes it, unless that copies on write.
// It has two slots, which take turns: a crash leaves the old contents or the new.
type Slots struct {
	Files     vfs.FS
	Path      string
	SlotBytes int
}

// Reserve makes the file, unless it is there.
func (s Slots) Reserve() error {
	if Exists(s.Files, s.Path) {
		return nil
	}
	return WriteFile(s.Files, s.Path, make([]byte, 2*s.SlotBytes))
}

// Read returns the last contents that are sound, or nil.
func (s Slots) Read() []byte {
	contents, _, _ := s.latest()
	return contents
}

func (s Slots) latest() (contents []byte, writes uint64, _ error) {
	data, err := ReadFile(s.Files, s.Path)
	for ; len(data) >= s.SlotBytes; data = data[s.SlotBytes:] {
		count, end := binary.LittleEndian.Uint64(data[4:]), slotHeadBytes+int64(binary.LittleEndian.Uint32(data[12:]))
		if count > writes && end <= int64(s.SlotBytes) && binary.LittleEndian.Uint32(data) == crc32.ChecksumIEEE(data[4:end]) {
			contents, writes = data[slotHeadBytes:end], count
		}
	}
	return contents, writes, err
}

// Write durably replaces the contents. The file must have been reserved.
func (s Slots) Write(contents []byte) error {
	if slotHeadBytes+len(contents) > s.SlotBytes {
		return fmt.Errorf("write %d bytes to %s: %w", len(contents), s.Path, ErrOverflow)
	}
	_, writes, err := s.latest()
	if err != nil {
		return err
	}
	slot := binary.LittleEndian.AppendUint64(make([]byte, 4), writes+1)
	slot = append(binary.LittleEndian.AppendUint32(slot, uint32(len(contents))), contents...)
	binary.LittleEndian.PutUint32(slot, crc32.ChecksumIEEE(slot[4:]))
	f, err := s.Files.OpenReadWrite(s.Path)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(slot, int64(writes%2)*int64(s.SlotBytes))
	return errors.Join(err, f.SyncData(), f.Close())
}
