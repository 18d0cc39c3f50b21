//go:build linux

package main

import (
	"os"
	"os/exec"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// TestServeWhateverTheMachineDoes runs the scripts in testdata/machine. They change addresses and /etc/hosts,
// so the test runs itself again in namespaces of its own, where no packet can leave the machine.
func TestServeWhateverTheMachineDoes(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs namespaces, iproute2 and strace")
	}
	if os.Getenv("IN_OWN_NAMESPACES") == "" {
		probe := exec.Command("unshare", "-rmn", "sh", "-c", "ip link set lo up && strace -V")
		if said, err := probe.CombinedOutput(); err != nil && os.Getenv("CI") != "true" {
			t.Skipf("it needs namespaces, iproute2 and strace: %v: %s", err, said)
		}
		inner := exec.CommandContext(t.Context(), "unshare", "-rmn", "sh", "-c", `ip link set lo up && exec "$@"`, "sh",
			os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=10m")
		inner.Env = append(os.Environ(), "IN_OWN_NAMESPACES=true")
		if said, err := inner.CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, said)
		}
		return
	}
	testscript.Run(t, testscript.Params{
		Dir: "testdata/machine",
		Setup: func(env *testscript.Env) error {
			env.Setenv("GORACE", "atexit_sleep_ms=0")
			env.Setenv("DEPOT_GOSSIP_INTERVAL", "100ms")
			env.Setenv("DEPOT_CLUSTER", "hollin")
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"exits": exits, "eventually": eventually},
	})
}
