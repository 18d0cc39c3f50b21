package cluster

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
)

// Build compiles the depot program into dir, and returns its path. The working
// directory must lie inside this module.
func Build(ctx context.Context, dir string) (string, error) {
	return build(ctx, filepath.Join(dir, "depot"), "")
}

// BuildStandIn is Build for the variant that can write as many origins: see Member.StandIn.
func BuildStandIn(ctx context.Context, dir string) (string, error) {
	return build(ctx, filepath.Join(dir, "depot-stand-in"), "standin")
}

func build(ctx context.Context, path, tags string) (string, error) {
	out, err := exec.CommandContext(ctx, "go", "build", "-tags", tags, "-o", path, "depotledger.example/depot/cmd/depot").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build depot: %w: %s", err, out)
	}
	return path, nil
}
