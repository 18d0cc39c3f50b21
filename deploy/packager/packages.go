package main

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/goreleaser/nfpm/v2"
	"github.com/goreleaser/nfpm/v2/deb"
	"github.com/goreleaser/nfpm/v2/files"
	"github.com/goreleaser/nfpm/v2/rpm"
)

func (r *release) writeDeb(arch string) (string, error) {
	return r.writePackage(deb.Default, arch, "passwd")
}

func (r *release) writeRPM(arch string) (string, error) {
	return r.writePackage(rpm.DefaultRPM, arch, "/usr/sbin/useradd")
}

// writePackage writes a system package. useradd is how its format asks for that program.
func (r *release) writePackage(format nfpm.Packager, arch, useradd string) (string, error) {
	info := nfpm.WithDefaults(&nfpm.Info{
		Name: "depot", Version: r.version, Arch: arch, Platform: "linux", Section: "database", Priority: "optional",
		Description: summary, License: r.License, Homepage: r.Homepage, Maintainer: r.Maintainer, MTime: r.time,
		Overridables: nfpm.Overridables{
			Depends:  []string{useradd},
			Contents: r.contents(arch),
			Scripts:  nfpm.Scripts{PostInstall: r.source("deploy/packager/postinstall.sh"), PreRemove: r.source("deploy/packager/preremove.sh")},
			RPM:      nfpm.RPM{BuildHost: "reproducible"},
		},
	})
	path := filepath.Join(r.out, format.ConventionalFileName(info))
	var packed bytes.Buffer
	if err := format.Package(info, &packed); err != nil {
		return "", err
	}
	return path, os.WriteFile(path, packed.Bytes(), 0o644)
}

func (r *release) contents(arch string) files.Contents {
	file := func(from, to string, mode fs.FileMode) *files.Content {
		return &files.Content{Source: from, Destination: to, FileInfo: &files.ContentFileInfo{Mode: mode, MTime: r.time}}
	}
	settings := file(r.source("deploy/depot.env"), "/etc/depot.env", 0o644)
	settings.Type = files.TypeConfigNoReplace
	return files.Contents{
		file(r.binary(arch), "/usr/bin/depot", 0o755),
		file(r.source("deploy/depot.service"), "/usr/lib/systemd/system/depot.service", 0o644),
		settings,
		file(r.source("deploy/prometheus-alerts.yml"), "/usr/share/depot/prometheus-alerts.yml", 0o644),
		file(r.source("deploy/grafana-dashboard.json"), "/usr/share/depot/grafana-dashboard.json", 0o644),
		file(r.source("CHANGELOG.md"), "/usr/share/doc/depot/CHANGELOG.md", 0o644),
		file(r.notices(), "/usr/share/doc/depot/NOTICES", 0o644),
	}
}
