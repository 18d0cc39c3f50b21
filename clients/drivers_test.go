//go:build linux

package clients_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"depotledger.example/depot/internal/console/browsertest"
)

// python builds the wheel, and runs the driver with only that on its path.
func python(t *testing.T, _ *stage) driver {
	const interpreter = "/usr/bin/python3" // for which the system's packages are installed
	need(t, "Python with its build module", interpreter, "-c", "import build, setuptools, wheel")
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS("python")))
	run(t, dir, interpreter, "-m", "build", "--wheel", "--no-isolation")
	wheel := filepath.Join(dir, "dist", "depot_ledger-"+version(t)+"-py3-none-any.whl")
	return overPipes(t, exec.Command("env", "PYTHONPATH="+wheel, interpreter, "testdata/driver.py"))
}

func node(t *testing.T, _ *stage) driver {
	return overPipes(t, exec.Command("node", filepath.Join(installPackage(t), "driver.mjs")))
}

// browser runs the same driver in a page whose origin is not the member's.
func browser(t *testing.T, s *stage) driver {
	s.pages.Handle("/", http.FileServer(http.Dir(installPackage(t))))
	s.pages.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, `<!doctype html><script type="importmap">{"imports": {"depot-ledger": "/node_modules/depot-ledger/dist/index.js"}}</script>`)
	})
	tab := browsertest.NewTab(t)
	must(t, chromedp.Do(tab, chromedp.Navigate(s.site.URL)))
	return func(q request) (a answer) {
		ctx, cancel := context.WithTimeout(tab, 2*patience)
		defer cancel()
		line, _ := json.Marshal(q)
		script := `import("/driver.mjs").then((driver) => driver.answer(JSON.stringify(` + string(line) + `)))`
		text, err := chromedp.Run(ctx, chromedp.Evaluate[string](script, chromedp.EvalAwaitPromise))
		if err == nil {
			err = json.Unmarshal([]byte(text), &a)
		}
		return withError(a, err)
	}
}

// installOnce packs the TypeScript client, and installs it in a project.
var installOnce = sync.OnceValues(func() (project string, _ error) {
	const script = `mkdir "$0/source" "$0/project"
		cp -r package.json package-lock.json tsconfig.json README.md src "$0/source"
		cd "$0/source"; npm ci --prefer-offline --no-audit; npm pack
		cd "$0/project"; npm install --no-audit --prefix . "$0/source/depot-ledger-$(cat "$1").tgz"`
	version, err := filepath.Abs(versionFile)
	if err != nil {
		return "", err
	}
	install := exec.Command("sh", "-ec", script, sharedDir, version)
	install.Dir = "js"
	if out, err := install.CombinedOutput(); err != nil {
		return "", fmt.Errorf("install the TypeScript client: %w\n%s", err, out)
	}
	return filepath.Join(sharedDir, "project"), nil
})

// installPackage returns a project of the test's own, which has the TypeScript client installed beside the driver.
func installPackage(t *testing.T) string {
	need(t, "Node and npm", "npm", "--version")
	installed, err := installOnce()
	must(t, err)
	project := t.TempDir()
	run(t, ".", "cp", "-a", installed+"/.", "testdata/driver.mjs", project)
	return project
}

const versionFile = "../cmd/depot/VERSION"

// version is the program's. A package's file is named for its own, so a test that looks for it holds the two together.
func version(t *testing.T) string {
	text, err := os.ReadFile(versionFile)
	must(t, err)
	return strings.TrimSpace(string(text))
}

func overPipes(t *testing.T, cmd *exec.Cmd) driver {
	in, err := cmd.StdinPipe()
	must(t, err)
	out, err := cmd.StdoutPipe()
	must(t, err)
	cmd.Stderr = os.Stderr
	must(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	answers := json.NewDecoder(out)
	return func(q request) (a answer) {
		defer time.AfterFunc(2*patience, func() { _ = cmd.Process.Kill() }).Stop()
		err := json.NewEncoder(in).Encode(q)
		if err == nil {
			err = answers.Decode(&a)
		}
		return withError(a, err)
	}
}

func withError(a answer, err error) answer {
	if err != nil {
		a.Error = err.Error()
	}
	return a
}

// need skips the test on a machine where the command fails, unless that is CI's.
func need(t *testing.T, what string, command ...string) {
	if err := exec.Command(command[0], command[1:]...).Run(); err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("CI needs %s: %v", what, err)
	} else if err != nil {
		t.Skipf("this needs %s: %v", what, err)
	}
}

func run(t *testing.T, dir string, command ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", command, err, out)
	}
}
