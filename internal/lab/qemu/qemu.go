// Package qemu runs a small Linux guest under software emulation, so that a real program can be resumed from a
// snapshot of its memory. The guest's files are all in that memory. It needs QEMU, a static busybox and cpio.
package qemu

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// initScript runs the caller's lines, and then obeys the serial line.
const initScript = `#!/busybox sh
/busybox mkdir -p /bin /proc /sys /dev
/busybox --install -s /bin
mount -t proc none /proc; mount -t sysfs none /sys; mount -t devtmpfs none /dev
ip link set lo up
stty -echo
%s
echo; echo "@ 0"
while read -r line; do eval "$line"; code=$?; echo; echo "@ $code"; done
`

// A Machine is a guest's kernel and files, and the image that holds its snapshots.
type Machine struct {
	Kernel string
	Dir    string // which Build makes
	Stderr io.Writer
}

// Build makes the machine. files has, by its name in the guest's root, each file or folder to copy there.
// The guest runs some lines of shell as it boots.
func (m Machine) Build(ctx context.Context, files map[string]string, lines string) error {
	busybox, err := exec.LookPath("busybox")
	if err != nil {
		return err
	}
	root := filepath.Join(m.Dir, "root")
	err = errors.Join(
		os.MkdirAll(root, 0o700),
		os.WriteFile(filepath.Join(root, "init"), fmt.Appendf(nil, initScript, lines), 0o700),
		command(ctx, root, "cp", busybox, "busybox"))
	for name, path := range files {
		err = errors.Join(err, command(ctx, "", "cp", "-a", path, filepath.Join(root, name)))
	}
	return errors.Join(err,
		command(ctx, root, "sh", "-c", "find . | cpio -o -H newc > ../initrd"),
		command(ctx, m.Dir, "qemu-img", "create", "-f", "qcow2", "snapshot.qcow2", "16M"))
}

func command(ctx context.Context, dir, name string, args ...string) error {
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, out)
	}
	return nil
}

// A Guest is one process of QEMU, whose serial line and monitor share its standard input.
type Guest struct {
	qemu *exec.Cmd
	in   io.Writer
	out  *bufio.Scanner
}

// Boot starts the machine, with more flags for QEMU, and returns when it has run its lines. It has no network unless those give it one.
func (m Machine) Boot(ctx context.Context, flags ...string) (*Guest, error) {
	g, err := m.start(ctx, flags)
	if err != nil {
		return nil, err
	}
	if _, err := g.await(); err != nil {
		g.Kill()
		return nil, err
	}
	return g, nil
}

// Resume starts a new QEMU from a snapshot. The flags must be those of Boot.
func (m Machine) Resume(ctx context.Context, snapshot string, flags ...string) (*Guest, error) {
	g, err := m.start(ctx, append([]string{"-loadvm", snapshot}, flags...))
	if err != nil {
		return nil, err
	}
	if _, err := g.Run("true"); err != nil {
		g.Kill()
		return nil, err
	}
	return g, nil
}

func (m Machine) start(ctx context.Context, flags []string) (*Guest, error) {
	qemu := exec.CommandContext(ctx, "qemu-system-x86_64", append([]string{
		"-accel", "tcg", "-cpu", "max", "-m", "512", "-nodefaults", "-display", "none", "-serial", "mon:stdio",
		"-drive", "if=none,file=snapshot.qcow2", "-kernel", m.Kernel, "-initrd", "initrd", "-append", "console=ttyS0 quiet loglevel=1",
	}, flags...)...)
	qemu.Dir, qemu.Stderr = m.Dir, m.Stderr
	in, inErr := qemu.StdinPipe()
	out, outErr := qemu.StdoutPipe()
	if err := errors.Join(inErr, outErr, qemu.Start()); err != nil {
		return nil, err
	}
	return &Guest{qemu, in, bufio.NewScanner(out)}, nil
}

// Kill ends QEMU. Its snapshots stay.
func (g *Guest) Kill() {
	_ = g.qemu.Process.Kill() // it may have ended
	_ = g.qemu.Wait()         // the error says only that it was killed
}

// await returns what the guest prints until its command ends.
func (g *Guest) await() (string, error) {
	var said strings.Builder
	for g.out.Scan() {
		switch line := strings.TrimSpace(g.out.Text()); {
		case line == "@ 0":
			return said.String(), nil
		case strings.HasPrefix(line, "@ "):
			return "", fmt.Errorf("a command failed in the guest: %s", &said)
		default:
			said.WriteString(line + "\n")
		}
	}
	return "", fmt.Errorf("the guest has ended: %s", &said)
}

// Run runs a line of shell in the guest, and returns what it prints.
func (g *Guest) Run(line string) (string, error) {
	if _, err := io.WriteString(g.in, line+"\n"); err != nil {
		return "", err
	}
	return g.await()
}

// Monitor gives QEMU a command, such as savevm or loadvm, and waits until the guest answers again.
func (g *Guest) Monitor(command string) error {
	said, err := g.Run("\x01c" + command + "\n\x01ctrue") // Ctrl-A c switches between the two
	if strings.Contains(said, "Error") {
		return fmt.Errorf("%s: %s", command, said)
	}
	return err
}
