//go:build linux

// Package postgrestest runs a real PostgreSQL server for a test. It listens only on a socket in its own folder.
package postgrestest

import (
	"context"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// Password is that of the user postgres.
	Password = "s3cret-of-the-test"
	// nobody is the user that the server gets in place of root, as whom it does not run.
	nobody   = 65534
	patience = 3 * time.Minute
)

// A Server ends with its test.
type Server struct {
	URL     string // with the password
	t       testing.TB
	dir     string
	process *exec.Cmd
	ended   chan struct{}
}

// Start skips the test if PostgreSQL is not on the PATH, except in CI.
func Start(t testing.TB) *Server {
	if _, err := exec.LookPath("postgres"); err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	dir, err := os.MkdirTemp("", "pg-") // t.TempDir is private, and too long for a socket's path
	s := &Server{t: t, dir: dir, URL: "postgres://postgres:" + Password + "@/postgres?host=" + url.QueryEscape(dir)}
	s.must(err)
	t.Cleanup(func() {
		s.Kill()
		s.must(os.RemoveAll(dir))
	})
	passwordFile := filepath.Join(dir, "password")
	if s.must(os.WriteFile(passwordFile, []byte(Password), 0o644)); os.Getuid() == 0 {
		s.must(os.Chown(dir, nobody, nobody))
	}
	initdb := s.command("initdb", "-D", "data", "-U", "postgres", "-A", "password", "--pwfile", passwordFile, "--locale=C", "-E", "UTF8", "--no-sync")
	if said, err := initdb.CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, said)
	}
	s.Restart()
	return s
}

func (s *Server) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *Server) command(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(name, args...)
	cmd.Dir, cmd.SysProcAttr = s.dir, new(syscall.SysProcAttr)
	if os.Getuid() == 0 {
		cmd.SysProcAttr.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
	}
	return cmd
}

// Restart starts a server that has been killed, and returns once it answers.
func (s *Server) Restart() {
	log, err := os.Create(filepath.Join(s.dir, "log"))
	s.must(err)
	defer log.Close()
	// Its processes are killed, and never its machine, so it loses nothing by not syncing.
	s.process = s.command("postgres", "-D", "data", "-h", "", "-k", s.dir, "-c", "fsync=off", "-c", "shared_buffers=16MB")
	s.process.Stderr, s.process.SysProcAttr.Pdeathsig = log, syscall.SIGQUIT
	started := make(chan error)
	s.ended = make(chan struct{})
	go func() {
		defer close(s.ended)
		runtime.LockOSThread() // the server is signalled when the thread that started it ends, and another goroutine could end that
		err := s.process.Start()
		if started <- err; err == nil {
			_ = s.process.Wait() // it only ever ends by a signal
		}
	}()
	s.must(<-started)
	for giveUp := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		conn, err := pgx.Connect(context.Background(), s.URL)
		if err == nil {
			s.must(conn.Close(context.Background()))
			return
		} else if time.Now().After(giveUp) {
			said, _ := os.ReadFile(log.Name())
			s.t.Fatalf("PostgreSQL does not answer: %v\n%s", err, said)
		}
	}
}

// Kill ends the server at once, so that it must recover from its log. SIGKILL would leave its shared memory behind.
func (s *Server) Kill() {
	if s.process != nil && s.process.Process != nil {
		_ = s.process.Process.Signal(syscall.SIGQUIT) // it may have ended
		<-s.ended
		s.process = nil
	}
}

// Query runs a statement over a connection of its own, and returns the text of each row's one column.
func (s *Server) Query(statement string, args ...any) ([]string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	conn, err := pgx.Connect(ctx, s.URL)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	rows, _ := conn.Query(ctx, statement, args...) // the rows carry any error
	return pgx.CollectRows(rows, pgx.RowTo[string])
}
