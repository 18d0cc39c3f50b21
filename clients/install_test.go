//go:build linux

package clients_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// An installer puts a client in an empty project, from a git repository.
// It returns a command that sets the status of wagon/7 to "stopped".
type installer func(t *testing.T, repository, project string) []string

func TestEachInstalledClientSavesAnEditThatAnotherDepotReads(t *testing.T) {
	t.Parallel()
	repository := commitWorkingTree(t)
	for name, install := range map[string]installer{
		"the program from git": programFromGit, "python from git": pythonFromGit, "node from git": nodeFromGit,
		"go from git": goFromGit, "go from an archive": goFromArchive,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			project := t.TempDir()
			example := install(t, repository, project)
			s := newStage(t)
			run(t, project, append([]string{"env", "DEPOT_URL=" + s.york.URL, "DEPOT_TOKEN=" + s.Token}, example...)...)
			for deadline := time.Now().Add(patience); ; time.Sleep(10 * time.Millisecond) {
				wagon, err := s.leeds.GetDoc(t.Context(), "wagon/7")
				if must(t, err); strings.Contains(string(wagon.Doc), `"status":"stopped"`) {
					return
				} else if time.Now().After(deadline) {
					t.Fatalf("Leeds shows %s", wagon.Doc)
				}
			}
		})
	}
}

// commitWorkingTree returns a new repository with the project's files as they are now.
func commitWorkingTree(t *testing.T) string {
	need(t, "git", "git", "--version")
	repository := t.TempDir()
	run(t, repository, "git", "init", "--bare", "--initial-branch=main")
	git := []string{"git", "--git-dir", repository, "--work-tree", ".", "-c", "user.name=test", "-c", "user.email=test@hollin.example", "-c", "gc.auto=0", "-c", "maintenance.auto=false"}
	run(t, "..", append(git, "add", "--all")...)
	run(t, "..", append(git, "commit", "--no-gpg-sign", "--message", "the working tree")...)
	return repository
}

// saveExample writes the first block of a language in a README to a file, between two pieces of text.
func saveExample(t *testing.T, readme, language, path, before, after string) {
	text, err := os.ReadFile(readme)
	must(t, err)
	_, rest, _ := strings.Cut(string(text), "```"+language+"\n")
	code, _, _ := strings.Cut(rest, "```")
	must(t, os.WriteFile(path, []byte(before+code+after), 0o600))
}

func programFromGit(t *testing.T, repository, project string) []string {
	run(t, project, "git", "clone", "file://"+repository, "depot-ledger")
	run(t, project, "env", "GOBIN="+project, "go", "install", "-C", "depot-ledger", "-trimpath", "./cmd/depot")
	run(t, project, "sh", "-c", `./depot version | grep -F "depot $0"`, version(t))
	return []string{"./depot", "patch", "wagon/7", `{"status": "stopped"}`}
}

func pythonFromGit(t *testing.T, repository, project string) []string {
	const interpreter = "/usr/bin/python3"
	need(t, "Python with pip", interpreter, "-c", "import setuptools, wheel, pip")
	run(t, project, interpreter, "-m", "pip", "install", "--no-index", "--no-build-isolation", "--target", ".", "git+file://"+repository+"#subdirectory=clients/python")
	run(t, project, "test", "-d", "depot_ledger-"+version(t)+".dist-info")
	saveExample(t, "python/README.md", "python", filepath.Join(project, "example.py"), "", "")
	return []string{interpreter, "example.py"}
}

func nodeFromGit(t *testing.T, repository, project string) []string {
	need(t, "Node and npm", "npm", "--version")
	run(t, project, "npm", "install", "--prefer-offline", "--no-audit", "--prefix", ".", "git+file://"+repository)
	run(t, project, "npm", "ls", "depot-ledger@"+version(t))
	saveExample(t, "js/README.md", "js", filepath.Join(project, "example.mjs"), "", "")
	return []string{"node", "example.mjs"}
}

func goFromGit(t *testing.T, repository, project string) []string {
	// Go asks git for an https address, and git is told to read the local repository in its place.
	const address = "git.hollin.example/depot-ledger"
	return goProject(t, project, address+".git/client@main",
		"GOPRIVATE="+address+".git", "GOMODCACHE="+t.TempDir(), "GOFLAGS=-modcacherw", "GIT_ALLOW_PROTOCOL=file:https",
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url.file://"+repository+".insteadOf", "GIT_CONFIG_VALUE_0=https://"+address)
}

func goFromArchive(t *testing.T, repository, project string) []string {
	run(t, project, "git", "--git-dir", repository, "archive", "--prefix", "depot-client/", "--output", "depot-client.tar.gz", "HEAD:client")
	run(t, project, "tar", "xf", "depot-client.tar.gz")
	return goProject(t, project, "./depot-client")
}

// goProject makes a module that takes the client from a source.
func goProject(t *testing.T, project, source string, environment ...string) []string {
	saveExample(t, "../client/README.md", "go", filepath.Join(project, "main.go"), `package main
import ("context"; "errors"; "os"; "depotledger.example/depot/client")
func main() { if err := example(context.Background()); err != nil { panic(err) } }
func example(ctx context.Context) error {
`, "return err }")
	goTool := func(args ...string) []string {
		return slices.Concat([]string{"env", "GOPROXY=off", "GOTOOLCHAIN=local"}, environment, []string{"go"}, args)
	}
	run(t, project, goTool("mod", "init", "yard")...)
	run(t, project, goTool("mod", "edit", "-require", "depotledger.example/depot/client@v0.0.0", "-replace", "depotledger.example/depot/client="+source)...)
	run(t, project, goTool("mod", "tidy")...)
	return goTool("run", ".")
}
