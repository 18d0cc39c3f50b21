//go:build linux

package main

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// blocksOf returns the blocks of commands in a page.
func blocksOf(t *testing.T, page string) (blocks []string) {
	text, err := os.ReadFile("../../" + page)
	if err != nil {
		t.Fatal(err)
	}
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(text), -1) {
		blocks = append(blocks, block[1])
	}
	return blocks
}

// readmeBlock returns the README's block of commands that holds text.
func readmeBlock(t *testing.T, text string) string {
	for _, block := range blocksOf(t, "README.md") {
		if strings.Contains(block, text) {
			return block
		}
	}
	t.Fatalf("no commands in the README hold %q", text)
	return ""
}

// shell runs a script at the top of the module, in a process group of its own,
// as a terminal would.
func shell(t *testing.T, script string) *exec.Cmd {
	if testing.Short() {
		t.Skip("builds the program, and needs bash")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute) // it may have to compile everything
	cmd := exec.CommandContext(ctx, "bash", "-e", "-c", script)
	cmd.Dir, cmd.Stderr = "../..", t.Output()
	cmd.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = patience
	t.Cleanup(func() {
		if cancel(); t.Failed() && cmd.Process != nil {
			_ = cmd.Cancel() // whatever is still running
			_ = cmd.Wait()
		}
	})
	return cmd
}

func TestTheReadmesDemoServesItsConsoleAndCleansUp(t *testing.T) {
	t.Parallel()
	cmd := shell(t, readmeBlock(t, "depot demo")) // it takes other ports if its own are in use
	stdout, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	var welcome string
	for lines := bufio.NewScanner(stdout); !strings.Contains(welcome, "Ctrl-C") && lines.Scan(); {
		welcome += lines.Text() + "\n"
	}
	found := regexp.MustCompile(`(?s)(http://\S+)/#token=(\S+).*\(cat (\S+)/admin/token\)`).FindStringSubmatch(welcome)
	if found == nil {
		t.Fatalf("the demo named no console and no folder:\n%s", welcome)
	}
	address, token, dir := found[1], found[2], found[3]
	wantPage(t, address+"/", "", "Depot Ledger")
	wantPage(t, address+"/v1/docs/wagon/7", token, "brake_pads")

	_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGINT)
	_, _ = io.Copy(io.Discard, stdout)
	_ = cmd.Wait() // go run reports an interrupt as a failure
	if _, err := os.Stat(dir); err == nil {
		t.Errorf("Ctrl-C left %s behind", dir)
	}
}

func wantPage(t *testing.T, url, token, text string) {
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); !strings.Contains(string(body), text) {
		t.Errorf("%s gave no %q:\n%s", url, text, body)
	}
}

// follow runs a page's commands, and returns what they print.
func follow(t *testing.T, blocks ...string) string {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("the commands need curl")
	}
	// The program is built outside the checkout.
	bin := t.TempDir()
	script := strings.NewReplacer("-o bin/", "-o "+bin+"/", "$PWD/bin", bin).Replace(strings.Join(blocks, "\n"))
	out, err := shell(t, withFreePorts(t, script)+"wait").Output()
	if err != nil {
		t.Fatalf("%v:\n%s", err, out)
	}
	return string(out)
}

func TestTheReadmesFirstWriteIsReadBack(t *testing.T) {
	t.Parallel()
	out := follow(t, readmeBlock(t, "go build"), readmeBlock(t, "cluster init"))
	if !strings.Contains(out, `"doc":{"pads":"worn","status":"running"},"conflicts":[]}`) {
		t.Errorf("the read does not show the write:\n%s", out)
	}
	if !regexp.MustCompile(`wagon/7 +"new" +"running"`).MatchString(out) {
		t.Errorf("the query does not show the update:\n%s", out)
	}
}

func TestTheTutorialsTwoDepotsEndWithEveryEdit(t *testing.T) {
	t.Parallel()
	out := follow(t, blocksOf(t, "docs/tutorial.md")...)
	_, since, _ := strings.Cut(out, "/status has 2 values")
	for _, want := range []string{
		`from york .*"fit"`,
		`from leeds .*"stopped"`,
		`"pads": "new",\s+"spare_pads": 4,\s+"status": "stopped",\s+"wheel": "cracked"`,
	} {
		if !regexp.MustCompile(want).MatchString(since) {
			t.Errorf("the reads do not show the conflict, and then %s:\n%s", want, out)
		}
	}
}

func TestTheModellingGuidesExamplesDoWhatItSays(t *testing.T) {
	t.Parallel()
	start, _, _ := strings.Cut(readmeBlock(t, "cluster init"), "kill ")
	out := follow(t, readmeBlock(t, "go build"), start, strings.Join(blocksOf(t, "docs/data-model.md"), ""), "kill $!\n")
	for _, want := range []string{
		`/wagon\npart/BP-1 +"B0042" +"2027-01-20" +"21"\nVALUE`,
		`"fit" +1\n(.*\n)?"stopped" +1\n`,
		`"exams": 2,\s+"km": 130500,\s+"parts": \{\s+"AX-9": true,\s+"BP-1": true`,
		`\nsaved 3 writes\nit has been moved already\nKEY .*\nwagon/22 .*\n$`,
	} {
		if !regexp.MustCompile(want).MatchString(out) {
			t.Errorf("the output lacks %s:\n%s", want, out)
		}
	}
}

func TestTheAccessGuidesExamplesDoWhatItSays(t *testing.T) {
	t.Parallel()
	start, _, _ := strings.Cut(readmeBlock(t, "cluster init"), "kill ")
	out := follow(t, readmeBlock(t, "go build"), signedOn(t), start, strings.Join(blocksOf(t, "docs/access.md"), ""), "kill $!\n")
	for _, want := range []string{
		"not York's\n",
		`{"prefix":"stock/{depot}/","rights":["write"]}`,
		`"author":"j.patel@hollin.example"`,
		"shut out\n",
		`"path":"/inspect_due"`,
	} {
		if !strings.Contains(out, want) {
			t.Errorf("the output lacks %s:\n%s", want, out)
		}
	}
}

// withFreePorts also moves the script to a loopback address that nothing else
// uses, where no outgoing call can take a port while its depot is down.
func withFreePorts(t *testing.T, script string) string {
	host := net.IPv4(127, 1, byte(os.Getpid()>>8), byte(os.Getpid())).String()
	moved := map[string]string{}
	var held []net.Listener
	script = regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllStringFunc(script, func(address string) string {
		if moved[address] == "" {
			listener, err := net.Listen("tcp", host+":0")
			if err != nil {
				t.Fatal(err)
			}
			held, moved[address] = append(held, listener), listener.Addr().String()
		}
		return moved[address]
	})
	for _, listener := range held {
		listener.Close()
	}
	return script
}

func TestTheGuidesEdgeHandsOverAWriteThatItTookOffline(t *testing.T) {
	t.Parallel()
	out := follow(t, append(blocksOf(t, "docs/tutorial.md")[:1], blocksOf(t, "docs/edges.md")...)...)
	if !regexp.MustCompile(`(?s)pending +york .* j.patel +patch +stock/quarry/pads.*"count": 6`).MatchString(out) {
		t.Errorf("the write was not pending, and then at York:\n%s", out)
	}
}
