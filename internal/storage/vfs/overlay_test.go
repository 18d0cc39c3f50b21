package vfs_test

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"depotledger.example/depot/internal/storage/vfs"
)

func TestAnOverlayShowsItsChangesAndMakesNoneBelow(t *testing.T) {
	const limit = 16
	dir := t.TempDir()
	path := func(names ...string) string { return filepath.Join(append([]string{dir}, names...)...) }
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	want := func(files vfs.FS, name, content string) {
		t.Helper()
		f, err := files.Open(name)
		must(err)
		data, err := io.ReadAll(f)
		if must(err, f.Close()); string(data) != content {
			t.Errorf("%s has %q, want %q", name, data, content)
		}
	}
	must(os.Mkdir(path("log"), 0o700), os.WriteFile(path("log", "a"), []byte("0123456789"), 0o600), os.WriteFile(path("log", "b"), nil, 0o600))
	files := vfs.Overlay(vfs.Default, limit)

	must(files.Rename(path("log"), path("aside")), files.MkdirAll(path("log", "new"), 0o700), files.Remove(path("aside", "b")))
	f, err := files.OpenReadWrite(path("aside", "a"))
	must(err)
	_, err = f.WriteAt([]byte("xxxx"), 8)
	_, earlier := f.WriteAt([]byte("yy"), 7)
	must(err, earlier, files.Link(path("aside", "a"), path("log", "c")))
	want(files, path("log", "c"), "0123456yyxxx")
	for folder, wanted := range map[string][]string{"log": {"c", "new"}, "aside": {"a"}} {
		if names, err := files.List(path(folder)); err != nil || !slices.Equal(slices.Sorted(slices.Values(names)), wanted) {
			t.Errorf("%s has %v, %v", folder, names, err)
		}
	}
	if _, err := files.Stat(path("log", "a")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a file that has moved away gives %v", err)
	}
	if _, err := f.Write(make([]byte, limit)); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a write past the limit gives %v", err)
	}

	must(f.Close(), files.RemoveAll(path("aside")), files.RemoveAll(path("log")))
	if usage, _ := files.GetDiskUsage(dir); usage.AvailBytes != limit {
		t.Errorf("%d bytes are free, with no file left", usage.AvailBytes)
	}
	want(vfs.Default, path("log", "a"), "0123456789")
	want(vfs.Default, path("log", "b"), "")
}
