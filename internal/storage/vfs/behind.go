package vfs

// behindBytes of a growing file are left alone, since its last pages may still change.
const behindBytes = 1 << 20

// WriteBehind wraps a new file so that it goes to the disk in steps as it grows.
// One sync of all of it would hold up the log's syncs for as long as it took.
func WriteBehind(f File, stepBytes int64) File { return &behindFile{File: f, step: stepBytes} }

type behindFile struct {
	File
	step, size, started int64
}

func (f *behindFile) Write(p []byte) (int, error) {
	const pageBytes = 4 << 10
	n, err := f.File.Write(p)
	f.size += int64(n)
	if upTo := (f.size - behindBytes) / pageBytes * pageBytes; err == nil && upTo-f.started >= f.step {
		f.started, err = upTo, f.StartSync(upTo)
	}
	return n, err
}
