package cluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// The commits of the earlier releases.
const Release10, Release11 = "12efe16", "884e4637"

// Release30 is the commit of the release that this one runs beside.
const Release30 = "4a5f14a4"

// BuildRelease compiles the depot program of a commit into dir, and returns its path. It must run inside the repository.
func BuildRelease(ctx context.Context, dir, commit string) (string, error) {
	source, program := filepath.Join(dir, "source-"+commit), filepath.Join(dir, "depot-"+commit)
	defer os.RemoveAll(source)
	const script = `mkdir "$2" && git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$2" &&
		go -C "$2" build -trimpath -o "$3" ./cmd/depot`
	if out, err := exec.CommandContext(ctx, "sh", "-c", script, "sh", commit, source, program).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the program of commit %s: %w: %s", commit, err, out)
	}
	return program, nil
}
