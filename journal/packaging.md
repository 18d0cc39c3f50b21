# Releases are built by one Go program

2027-01-05. In force.

**The problem.** There was nothing to install, and a build without a tag called itself `devel`.

**Options.** `dpkg-deb`, `rpmbuild` and a Dockerfile are the usual tools. They need three programs and a container engine on
whatever machine makes a release, and each needs its own care to leave out the time and the host's name. GoReleaser does all
of it, but takes its version from a tag, and builds images with Docker. So `deploy/packager` calls the two libraries that do
the work there, nFPM and go-containerregistry. It is a module of its own, so that the product's `go.mod` does not gain them.

The version is a file, `cmd/depot/VERSION`, which the binary embeds. Every file's time is the commit's.

**What was checked.** `scripts/test-package` builds twice, in different folders, and compares all nine files. It then installs
the .deb, serves a write and a read as the package's user, and purges it. Once, by hand: `rpm` installed the .rpm into an empty
root without its scripts, QEMU ran the arm64 binary's `version`, and `skopeo` read the image. **The image has not been run by a
container engine, nor the unit by a running systemd:** the test machines have neither.

A purge leaves `/var/lib/depot`, against Debian's habit, since it may hold the only copy of an edit.
