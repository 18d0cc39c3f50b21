//go:build !linux || !(amd64 || arm64)

package vfs

// Here it is left to Go to notice that a sync or a read is slow.

func (f osFile) SyncData() error     { return f.Sync() }
func (osFile) StartSync(int64) error { return nil }
