package client

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
)

func sampleBackup(t *testing.T) []byte {
	var whole bytes.Buffer
	archive := tar.NewWriter(&whole)
	for _, entry := range []tar.Header{{Name: "cluster/c"}, {Name: "store/1.sst", Size: 700}, {Name: "depot-backup-v2"}} {
		if err := archive.WriteHeader(&entry); err != nil {
			t.Fatal(err)
		}
		archive.Write(make([]byte, entry.Size))
	}
	archive.Close()
	return whole.Bytes()
}

func TestABackupWithoutItsLastEntryIsAnError(t *testing.T) {
	const trailerBytes = 1024
	whole := sampleBackup(t)
	for cut := range len(whole) - trailerBytes {
		if _, err := copyBackup(io.Discard, bytes.NewReader(whole[:cut])); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("cut at %d of %d bytes: %v", cut, len(whole), err)
		}
	}
	if _, err := copyBackup(io.Discard, strings.NewReader(strings.Repeat("<p>Sign in</p>", 100))); err == nil {
		t.Error("a gateway's page passed for a backup")
	}
	var kept bytes.Buffer
	if n, err := copyBackup(&kept, bytes.NewReader(whole)); err != nil || n != int64(len(whole)) || !bytes.Equal(kept.Bytes(), whole) {
		t.Errorf("copied %d of %d bytes: %v", n, len(whole), err)
	}
}

// A failingOnce writer loses one write, and takes the rest.
type failingOnce struct{ writesLeft int }

func (w *failingOnce) Write(p []byte) (int, error) {
	if w.writesLeft--; w.writesLeft == -1 {
		return len(p), io.ErrClosedPipe
	}
	return len(p), nil
}

func TestABackupReportsAnyWriteThatFails(t *testing.T) {
	for n := 0; ; n++ {
		w := &failingOnce{writesLeft: n}
		_, err := copyBackup(w, bytes.NewReader(sampleBackup(t)))
		if w.writesLeft >= 0 {
			return
		} else if !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("write %d failed, and the copy gave %v", n, err)
		}
	}
}
