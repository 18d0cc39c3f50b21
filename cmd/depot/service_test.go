//go:build linux

package main

import (
	"bufio"
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// readUnit returns the words of each setting in the systemd unit, for a member in dir.
func readUnit(t *testing.T, dir string) map[string][]string {
	text, err := os.ReadFile("../../deploy/depot.service")
	if err != nil {
		t.Fatal(err)
	}
	unit := map[string][]string{}
	for line := range strings.Lines(strings.NewReplacer("/var/lib/depot", dir, "/usr/bin/", "", ":7400", ":0").Replace(string(text))) {
		name, value, _ := strings.Cut(line, "=")
		unit[name] = append(unit[name], strings.Fields(value)...)
	}
	return unit
}

func TestTheUnitLetsAMemberReadTheHypervisorsClock(t *testing.T) {
	unit := readUnit(t, "")
	if len(unit["PrivateDevices"]) > 0 || !slices.Equal(unit["DevicePolicy"], []string{"closed"}) || !slices.Equal(unit["DeviceAllow"], []string{"/dev/vmclock0", "r"}) {
		t.Errorf("it has PrivateDevices=%v, DevicePolicy=%v and DeviceAllow=%v", unit["PrivateDevices"], unit["DevicePolicy"], unit["DeviceAllow"])
	}
}

func TestTheUnitServesAndIsLeftStoppedOnlyByABadSetting(t *testing.T) {
	dir := t.TempDir()
	wantExit(t.Context(), t, 0, strings.NewReader("york 127.0.0.1:1"), "cluster", "init", dir, "--members", "-")
	unit := readUnit(t, filepath.Join(dir, "york"))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	service := func(settings ...string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, "sh", "-c", "ulimit -c 0; exec "+strings.Join(unit["ExecStart"], " "))
		cmd.Env = slices.Concat(unit["Environment"], settings, []string{"PATH=" + os.Getenv("PATH"), "DEPOT_PEER_LISTEN=127.0.0.1:0"})
		return cmd
	}
	leftStopped := func(cmd *exec.Cmd) bool {
		return slices.Contains(unit["RestartPreventExitStatus"], strconv.Itoa(cmd.ProcessState.ExitCode()))
	}

	mistyped := service("DEPOT_MEMORY=lots")
	if said, _ := mistyped.CombinedOutput(); !leftStopped(mistyped) {
		t.Errorf("after a bad setting it would be started again for ever: %v: %s", mistyped.ProcessState, said)
	}

	member := service()
	log, err := member.StderrPipe()
	if err == nil {
		err = member.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	var said string
	for lines := bufio.NewScanner(log); !strings.Contains(said, "msg=serving") && lines.Scan(); {
		said += lines.Text() + "\n"
	}
	if !strings.Contains(said, "url=https://") {
		t.Errorf("it does not serve the depot's clients:\n%s", said)
	}
	_ = member.Process.Signal(syscall.SIGQUIT) // which Go ends as it does a panic
	_, _ = io.Copy(io.Discard, log)
	if _ = member.Wait(); leftStopped(member) {
		t.Errorf("after a crash it would be left stopped: %v", member.ProcessState)
	}
}
