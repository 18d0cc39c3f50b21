package rig

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// Command runs a program, for a minute at most, and returns its output.
func Command(name string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	out, err := exec.CommandContext(ctx, name, args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s %s: %w: %s", filepath.Base(name), strings.Join(args, " "), err, bytes.TrimSpace(out))
	}
	return string(out), err
}

// MustCommand is Command for one that may not fail.
func MustCommand(name string, args ...string) string {
	out, err := Command(name, args...)
	Must(err)
	return out
}

// Within polls until a condition holds, and says whether it did.
func Within(limit time.Duration, holds func() bool) bool {
	for end := time.Now().Add(limit); !holds(); time.Sleep(Round / 2) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

// Must ends the process with status 2 on an error: the recorder has failed, and not the store.
func Must(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "the recorder failed:", err)
		os.Exit(2)
	}
}

// Each calls a function n times at once, and waits for all.
func Each(n int, do func(i int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { do(i) })
	}
	all.Wait()
}
