package nodestate

import (
	"errors"

	"depotledger.example/depot/internal/storage/disk"
)

// Scrub reads the file, and writes it again if it is damaged.
func (f *File) Scrub() (damaged bool, _ error) {
	if !errors.Is(disk.Load(f.files, f.path(), new(State)), disk.ErrDamaged) {
		return false, nil
	}
	f.Change(func(*State) {})
	return true, f.Save()
}
