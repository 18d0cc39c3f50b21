// Command packager builds a release: for each processor a static binary, a .deb,
// an .rpm and a container image. The same commit and Go version give the same bytes.
//
// It is a module of its own, so that the product does not depend on its
// libraries. scripts/package runs it.
package main

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

const summary = "Replicated key-value and document store that never loses a concurrent edit"

// A release is one version of the source, and the folder that its files go to.
type release struct {
	// The owner sets these in deploy/project.json.
	License, Homepage, Maintainer string

	root, out string
	version   string
	time      time.Time // of every file
}

func main() {
	root := flag.String("root", "../..", "the repository")
	out := flag.String("out", "dist", "the folder to write to, inside the repository unless absolute")
	arches := flag.String("arch", "amd64,arm64", "the processors to build for")
	flag.Parse()
	if err := run(*root, *out, strings.Split(*arches, ",")); err != nil {
		fmt.Fprintln(os.Stderr, "package:", err)
		os.Exit(1)
	}
}

func run(root, out string, arches []string) error {
	r, err := readRelease(root, out)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(r.out, 0o755); err != nil {
		return err
	}
	if err := r.writeNotices(); err != nil {
		return fmt.Errorf("gather the libraries' notices: %w", err)
	}
	files := []string{r.notices()}
	for _, arch := range arches {
		for _, write := range []func(arch string) (string, error){r.writeBinary, r.writeDeb, r.writeRPM, r.writeImage} {
			file, err := write(arch)
			if err != nil {
				return fmt.Errorf("build for %s: %w", arch, err)
			}
			files = append(files, file)
		}
	}
	return r.writeChecksums(files)
}

func readRelease(root, out string) (r *release, err error) {
	r = &release{out: out}
	if r.root, err = filepath.Abs(root); err != nil {
		return nil, err
	}
	if !filepath.IsAbs(out) {
		r.out = r.source(out)
	}
	project, err := os.ReadFile(r.source("deploy/project.json"))
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(project, r); err != nil {
		return nil, fmt.Errorf("read deploy/project.json: %w", err)
	}
	version, err := os.ReadFile(r.source("cmd/depot/VERSION"))
	if err != nil {
		return nil, err
	}
	r.version = strings.TrimSpace(string(version))
	r.time, err = r.sourceDate()
	return r, err
}

// sourceDate returns SOURCE_DATE_EPOCH, or else the time of the commit.
func (r *release) sourceDate() (_ time.Time, err error) {
	epoch := os.Getenv("SOURCE_DATE_EPOCH")
	if epoch == "" {
		if epoch, err = r.command(nil, "git", "log", "-1", "--format=%ct"); err != nil {
			return time.Time{}, fmt.Errorf("outside a git checkout, set SOURCE_DATE_EPOCH: %w", err)
		}
	}
	seconds, err := strconv.ParseInt(strings.TrimSpace(epoch), 10, 64)
	return time.Unix(seconds, 0).UTC(), err
}

func (r *release) source(path string) string { return filepath.Join(r.root, path) }

// command runs a program in the repository, and returns its output.
func (r *release) command(env []string, name string, args ...string) (string, error) {
	cmd := exec.Command(name, args...)
	cmd.Dir, cmd.Env, cmd.Stderr = r.root, append(os.Environ(), env...), os.Stderr
	out, err := cmd.Output()
	return string(out), err
}

func goEnv(arch string) []string {
	return []string{"CGO_ENABLED=0", "GOOS=linux", "GOARCH=" + arch, "GOAMD64=v1", "GOARM64=v8.0"}
}

func (r *release) binary(arch string) string {
	return filepath.Join(r.out, fmt.Sprintf("depot-%s-linux-%s", r.version, arch))
}

func (r *release) writeBinary(arch string) (string, error) {
	_, err := r.command(goEnv(arch), "go", "build", "-trimpath", "-ldflags=-s -w", "-o", r.binary(arch), "./cmd/depot")
	return r.binary(arch), err
}

// writeChecksums writes and prints a list that `sha256sum -c` can check.
func (r *release) writeChecksums(files []string) error {
	var list []byte
	for _, file := range files {
		data, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		list = fmt.Appendf(list, "%x  %s\n", sha256.Sum256(data), filepath.Base(file))
	}
	fmt.Printf("%s", list)
	return os.WriteFile(filepath.Join(r.out, "SHA256SUMS"), list, 0o644)
}
