package sim

import (
	"crypto/rand"
	"io"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

const (
	// DataDir is where a member's data folder is on its disk.
	DataDir = "/data"
	// SyncTime is how long the edit log takes to sync unless Slow says otherwise.
	SyncTime = 2 * time.Millisecond
	// Roomy is the capacity of a disk that is not meant to fill.
	Roomy = 1 << 40
)

// A Disk is one member's storage. A power cut loses what was not synced.
type Disk struct {
	mu       sync.Mutex
	files    *vfstest.MemFS
	serial   string // stands for the inodes, which a copy does not share
	capacity int64
	quota    bool // the capacity does not show in the free space
	syncTime time.Duration
	slowed   map[string]time.Duration // the syncs of paths that contain some text
	traps    []*trap
	strays   []stray
	hangs    []*hang
	unhung   signal.Broadcast

	allocated     map[string]int64 // how far each file has had blocks set aside
	copiesOnWrite bool

	refusal     error // of every change and every sync
	refuseFrom  func(Op) bool
	nextRefusal error

	hasBadSectors atomic.Bool
	failingReads  atomic.Pointer[func(path string, offset int64) bool]
	looking       atomic.Int32
	noDescriptors atomic.Bool
	noInodes      atomic.Bool
	badInode      atomic.Value // a path
}

// An Op is a change that is about to be made to a disk.
type Op struct {
	Kind string // create, write, sync, rename, link, remove or mkdir
	Path string
}

// On chooses the ops of one kind whose path contains some text. An empty kind
// or text matches any.
func On(kind, text string) func(Op) bool {
	return func(op Op) bool { return (kind == "" || op.Kind == kind) && strings.Contains(op.Path, text) }
}

// Nth chooses only the n-th of the ops that chosen does, counting from 1.
func Nth(n int, chosen func(Op) bool) func(Op) bool {
	return func(op Op) bool {
		if !chosen(op) {
			return false
		}
		n--
		return n == 0
	}
}

// A trap springs once. If keep is not negative it cuts the power, and otherwise
// it fails the op.
type trap struct {
	chosen func(Op) bool
	keep   int
}

func newDisk() *Disk {
	return &Disk{files: vfstest.NewCrashableMem(), serial: rand.Text(), capacity: Roomy, syncTime: SyncTime, slowed: map[string]time.Duration{}, allocated: map[string]int64{}}
}

// FS returns the files as they are now, beneath any fault.
func (d *Disk) FS() vfs.FS {
	d.mu.Lock()
	defer d.mu.Unlock()
	return bare{d.files, d.serial}
}

// bare is a disk's files with no member running on them.
type bare struct {
	*vfstest.MemFS
	serial string
}

// Identify implements datadir.Identifier.
func (b bare) Identify(path string) (string, error) {
	if _, err := b.Stat(path); err != nil {
		return "", err
	}
	return b.serial, nil
}

// FailAt makes the next chosen op fail with an I/O error.
func (d *Disk) FailAt(chosen func(Op) bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.traps = append(d.traps, &trap{chosen, -1})
}

// CutPowerAt cuts the member's power just before the next chosen op. Each
// unsynced block and name has a chance of keepPercent to survive.
func (d *Disk) CutPowerAt(chosen func(Op) bool, keepPercent int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.traps = append(d.traps, &trap{chosen, keepPercent})
}

// Slow sets how long the edit log takes to sync.
func (d *Disk) Slow(syncTime time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.syncTime = syncTime
}

// SlowSyncs makes each sync of a file or folder whose path contains some text take so long.
func (d *Disk) SlowSyncs(text string, syncTime time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.slowed[text] = syncTime
}

// timeToSync is zero for all but the edit log, unless SlowSyncs says otherwise.
func (d *Disk) timeToSync(path string) (syncTime time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if strings.HasPrefix(path, DataDir+"/"+replica.LogDir+"/") && strings.HasSuffix(path, ".log") {
		syncTime = d.syncTime
	}
	for text, slow := range d.slowed {
		if strings.Contains(path, text) {
			syncTime = max(syncTime, slow)
		}
	}
	return syncTime
}

// SetCapacity sets how many bytes the disk holds. Past that, writes get ENOSPC.
func (d *Disk) SetCapacity(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.capacity, d.quota = bytes, false
}

// SetQuota is SetCapacity for a limit that does not show in the free space, as a user's quota does not.
func (d *Disk) SetQuota(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.capacity, d.quota = bytes, true
}

// CopyOnWrite makes every write need free space, whatever has been set aside for it, as on ZFS.
func (d *Disk) CopyOnWrite() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.copiesOnWrite = true
}

// SetReadOnly makes every change and every sync fail, as when a file system has met an error, or ends that.
func (d *Disk) SetReadOnly(readOnly bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.refusal = nil; readOnly {
		d.refusal = syscall.EROFS
	}
}

// FailWrites makes every change and every sync fail with an I/O error until Mend, as on a worn-out disk whose file system stays writable.
func (d *Disk) FailWrites() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.refusal = syscall.EIO
}

// RefuseFrom makes every change and every sync fail with an error, from the next chosen op on.
func (d *Disk) RefuseFrom(chosen func(Op) bool, refusal error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.refuseFrom, d.nextRefusal = chosen, refusal
}

// FailReads makes the chosen reads fail with an I/O error, until end or Mend. No file is changed.
func (d *Disk) FailReads(chosen func(path string, offset int64) bool) (end func()) {
	d.failingReads.Store(&chosen)
	return func() { d.failingReads.CompareAndSwap(&chosen, nil) }
}

// Look suspends FailReads until done, which must come in the same instant, so that a test can ask a replica what it holds.
func (d *Disk) Look() (done func()) {
	d.looking.Add(1)
	return func() { d.looking.Add(-1) }
}

// EveryRead chooses all reads, as a disk fails them while its link is reset.
func EveryRead(string, int64) bool { return true }

// SpoilInode makes it fail every call that names one file or folder, or anything inside it, as ext4 does when an inode's checksum is wrong.
func (d *Disk) SpoilInode(path string) { d.badInode.Store(path) }

func (d *Disk) spoiled(path string) bool {
	bad, _ := d.badInode.Load().(string)
	return bad != "" && strings.HasPrefix(path+"/", bad+"/")
}

// Paths returns those of all the files and folders in a folder, however deep.
func (d *Disk) Paths(dir string) (paths []string) {
	names, _ := d.FS().List(dir)
	slices.Sort(names)
	for _, name := range names {
		paths = append(append(paths, dir+"/"+name), d.Paths(dir+"/"+name)...)
	}
	return paths
}

// UseUpDescriptors makes it fail to open any file or folder, until end or Mend.
func (d *Disk) UseUpDescriptors() (end func()) {
	d.noDescriptors.Store(true)
	return func() { d.noDescriptors.Store(false) }
}

// UseUpInodes makes it fail to make even an empty file, as a full XFS does, until Mend.
func (d *Disk) UseUpInodes() { d.noInodes.Store(true) }

// Mend makes the disk roomy and quick again, and disarms the faults that have
// yet to strike. What has been damaged stays so.
func (d *Disk) Mend() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.capacity, d.syncTime, d.traps, d.strays, d.hangs = Roomy, SyncTime, nil, nil, nil
	clear(d.slowed)
	d.refusal, d.refuseFrom = nil, nil
	d.failingReads.Store(nil)
	d.noDescriptors.Store(false)
	d.noInodes.Store(false)
	d.unhung.Send()
}

// Used returns the bytes in the disk's files.
func (d *Disk) Used() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return used(d.files, "/")
}

func used(files vfs.FS, dir string) (bytes int64) {
	for _, f := range filesIn(files, dir) {
		bytes += f.Size
	}
	return bytes
}

// An Image is a disk at one moment, as a power cut would have left it.
type Image struct {
	files  *vfstest.MemFS
	serial string
}

// Image takes a snapshot of the disk's blocks. The member may be running.
func (d *Disk) Image() Image {
	d.mu.Lock()
	defer d.mu.Unlock()
	return Image{afterCut(d.files, 0), d.serial}
}

// Copied returns the image as a copy of the data folder would be: the same
// bytes in other inodes, which a node can notice.
func (i Image) Copied() Image { return Image{i.files, rand.Text()} }

func (d *Disk) load(i Image) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files, d.serial = afterCut(i.files, 0), i.serial
}

func afterCut(files *vfstest.MemFS, keepPercent int) *vfstest.MemFS {
	return files.Crash(keepPercent, mathrand.Uint64())
}

// A mount is one run of one member's hold on its disk. After a power cut the run
// carries on for a moment with files that nobody will see again.
type mount struct {
	*vfstest.MemFS
	disk  *Disk
	onCut func()
}

func (d *Disk) mount(onCut func()) *mount {
	d.mu.Lock()
	defer d.mu.Unlock()
	return &mount{d.files, d, onCut}
}

// cutPower needs Disk.mu.
func (m *mount) cutPower(keepPercent int) {
	if m.disk.files == m.MemFS {
		m.onCut() // first, so that nothing is sent or acknowledged that the disk lacks
		m.disk.files = afterCut(m.MemFS, keepPercent)
		m.disk.unhung.Send()
	}
}

// do makes a change that needs some more bytes, unless a fault gets in its way.
func (m *mount) do(op Op, bytes int, change func() error) error {
	if m.disk.spoiled(op.Path) {
		return syscall.EBADMSG
	}
	d := m.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.refuseFrom != nil && d.files == m.MemFS && d.refuseFrom(op) {
		d.refusal, d.refuseFrom = d.nextRefusal, nil
	}
	if d.refusal != nil && d.files == m.MemFS {
		return d.refusal
	}
	for i, t := range d.traps {
		if d.files != m.MemFS || !t.chosen(op) {
			continue
		}
		if d.traps = append(d.traps[:i], d.traps[i+1:]...); t.keep < 0 {
			return syscall.EIO
		}
		m.cutPower(t.keep)
		break
	}
	if bytes > 0 && m.free() < int64(bytes) {
		return syscall.ENOSPC
	}
	return change()
}

func (m *mount) free() int64 {
	if m.disk.capacity == Roomy || m.disk.files != m.MemFS {
		return Roomy
	}
	return max(0, m.disk.capacity-used(m.MemFS, "/"))
}

func (m *mount) GetDiskUsage(string) (vfs.DiskUsage, error) {
	m.disk.mu.Lock()
	defer m.disk.mu.Unlock()
	if m.disk.quota {
		return vfs.DiskUsage{TotalBytes: Roomy, AvailBytes: Roomy}, nil
	}
	total, free := uint64(m.disk.capacity), uint64(m.free())
	return vfs.DiskUsage{TotalBytes: total, AvailBytes: free}, nil
}

// Identify implements datadir.Identifier.
func (m *mount) Identify(path string) (string, error) {
	if m.disk.spoiled(path) {
		return "", syscall.EBADMSG
	}
	m.disk.mu.Lock()
	defer m.disk.mu.Unlock()
	return bare{m.MemFS, m.disk.serial}.Identify(path)
}

func (m *mount) Lock(name string) (lock io.Closer, err error) {
	err = m.do(Op{"create", name}, 0, func() error { lock, err = m.MemFS.Lock(name); return err })
	m.disk.mu.Lock()
	defer m.disk.mu.Unlock()
	if err != nil && err == m.disk.refusal { // a lock needs no write
		return m.MemFS.Lock(name)
	}
	return lock, err
}
