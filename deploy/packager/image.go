package main

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
)

// imageUser is the usual ID for an image's user that is not root.
const imageUser = 65532

// writeImage writes an image for `docker load` or `podman load`. It holds the binary and no operating system.
func (r *release) writeImage(arch string) (string, error) {
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: "linux", Architecture: arch, Created: v1.Time{Time: r.time}, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint:   []string{"/usr/bin/depot"},
			Cmd:          []string{"serve"},
			Env:          []string{"PATH=/usr/bin", "DEPOT_DIR=/var/lib/depot", "DEPOT_LISTEN=:7400", "DEPOT_PEER_LISTEN=:7401"},
			User:         fmt.Sprintf("%d:%[1]d", imageUser),
			ExposedPorts: map[string]struct{}{"7400/tcp": {}, "7401/tcp": {}},
			Volumes:      map[string]struct{}{"/var/lib/depot": {}},
			Labels:       r.labels(),
		},
	})
	if err != nil {
		return "", err
	}
	layer, err := r.layer(arch)
	if err != nil {
		return "", err
	}
	if image, err = mutate.AppendLayers(image, layer); err != nil {
		return "", err
	}
	tag, err := name.NewTag("depot:" + r.version)
	if err != nil {
		return "", err
	}
	path := filepath.Join(r.out, fmt.Sprintf("depot-%s-image-%s.tar", r.version, arch))
	return path, tarball.WriteToFile(path, tag, image)
}

func (r *release) labels() map[string]string {
	labels := map[string]string{}
	for key, value := range map[string]string{"title": "Depot Ledger", "description": summary, "version": r.version, "licenses": r.License, "url": r.Homepage} {
		if value != "" {
			labels["org.opencontainers.image."+key] = value
		}
	}
	return labels
}

func (r *release) layer(arch string) (v1.Layer, error) {
	var layer bytes.Buffer
	archive := tar.NewWriter(&layer)
	for _, entry := range []struct {
		name, source string // a folder has no source
		mode         int64
		owner        int
	}{
		{"tmp/", "", 0o1777, 0},
		{"usr/", "", 0o755, 0},
		{"usr/bin/", "", 0o755, 0},
		{"usr/bin/depot", r.binary(arch), 0o755, 0},
		{"NOTICES", r.notices(), 0o644, 0},
		{"var/", "", 0o755, 0},
		{"var/lib/", "", 0o755, 0},
		{"var/lib/depot/", "", 0o700, imageUser},
	} {
		var data []byte
		var err error
		if entry.source != "" {
			if data, err = os.ReadFile(entry.source); err != nil {
				return nil, err
			}
		}
		header := &tar.Header{Name: entry.name, Mode: entry.mode, Uid: entry.owner, Gid: entry.owner, Size: int64(len(data)), ModTime: r.time}
		if err := archive.WriteHeader(header); err != nil {
			return nil, err
		}
		if _, err := archive.Write(data); err != nil {
			return nil, err
		}
	}
	if err := archive.Close(); err != nil {
		return nil, err
	}
	return tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(layer.Bytes())), nil })
}
