package main

import (
	"os/exec"
	"strings"
	"testing"
)

// Functions stand in for every program that the script runs, on a machine that has the group and not the user.
func TestThePackagesScriptUsesAGroupThatExists(t *testing.T) {
	const machine = `PATH=
getent() { [ "$1" = group ]; }
groupadd() { return 9; }
useradd() { case "$*" in *--user-group*) return 9;; esac; echo "$*"; }
install() { :; }
systemctl() { :; }
. ../../deploy/packager/postinstall.sh`
	if said, err := exec.Command("sh", "-c", machine).CombinedOutput(); err != nil || !strings.Contains(string(said), "--gid depot") {
		t.Errorf("it ends with %v, and has said %q", err, said)
	}
}
