package sim

import "depotledger.example/depot/internal/storage/vfs"

// NewDisk returns an empty disk, for a machine that is no member.
func NewDisk() *Disk { return newDisk() }

// PowerOn returns the files of one run of such a machine, and the way to cut its power.
// onCut is called when that is cut, by any means, and must not use the disk.
func (d *Disk) PowerOn(onCut func()) (files vfs.FS, cutPower func(keepPercent int)) {
	m := d.mount(onCut)
	return m, func(keepPercent int) {
		d.mu.Lock()
		defer d.mu.Unlock()
		m.cutPower(keepPercent)
	}
}

// Load puts an image on the disk of a machine whose power is off.
func (d *Disk) Load(i Image) { d.load(i) }
