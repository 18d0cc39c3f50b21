package versus

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

// postgres's replica is a logical subscriber, since only that kind can take writes of its own. A batch is one statement.
type postgres struct {
	pair
	toWriter, toReplica *pgxpool.Pool
}

// nobody is the user that PostgreSQL gets in place of root, as whom it does not run.
const nobody = 65534

func unprivileged(command ...string) []string {
	if os.Getuid() != 0 {
		return command
	}
	return append([]string{"setpriv", "--reuid", fmt.Sprint(nobody), "--regid", fmt.Sprint(nobody), "--clear-groups", "--pdeathsig", "QUIT"}, command...)
}

func initDatabase(ctx context.Context, s server) error {
	if os.Getuid() == 0 {
		if err := os.Chown(s.dir, nobody, nobody); err != nil {
			return err
		}
	}
	command := unprivileged("initdb", "-D", s.dir, "-U", "postgres", "-A", "trust", "--locale=C", "-E", "UTF8", "--no-sync")
	if said, err := exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("initdb: %w\n%s", err, said)
	}
	return nil
}

// serve starts a server with an empty table, and then runs a statement there.
func (p *postgres) serve(ctx context.Context, s server, statement string, settings ...string) (*pgxpool.Pool, int, error) {
	command := unprivileged("postgres", "-D", s.dir, "-h", s.address.Addr().String(), "-p", fmt.Sprint(clientPort), "-k", "")
	for _, setting := range append(settings, "shared_buffers=1280MB", "checkpoint_timeout=30min", "max_wal_size=6GB", "wal_init_zero=off") {
		command = append(command, "-c", setting)
	}
	pool, err := pgxpool.New(ctx, fmt.Sprintf("postgres://postgres@%s?sslmode=disable", s.address))
	if err != nil {
		return nil, 0, err
	}
	// After SIGKILL its shared memory would stay.
	pid, err := p.start(ctx, s, command, syscall.SIGQUIT, func() error { return pool.Ping(ctx) })
	p.atClose(pool.Close)
	if err == nil {
		_, err = pool.Exec(ctx, "create table records (key text primary key, value text) with (fillfactor = 90)")
	}
	if err == nil {
		_, err = pool.Exec(ctx, statement)
	}
	return pool, pid, err
}

func (p *postgres) startWriter(ctx context.Context) (err error) {
	if err := p.lay(clientPort); err != nil {
		return err
	} else if err := errors.Join(initDatabase(ctx, p.writer), initDatabase(ctx, p.replica)); err != nil {
		return err
	}
	p.toWriter, _, err = p.serve(ctx, p.writer, "create publication edits for all tables", "wal_level=logical", "fsync=off", "full_page_writes=off")
	return err
}

func (p *postgres) startReplica(ctx context.Context) (pid int, err error) {
	subscribe := fmt.Sprintf("create subscription edits connection 'postgres://postgres@%s' publication edits with (binary = true)", p.link)
	p.toReplica, pid, err = p.serve(ctx, p.replica, subscribe, "wal_compression=lz4", "wal_retrieve_retry_interval=200ms")
	return pid, err
}

func (p *postgres) write(ctx context.Context, keys, values []string) error {
	_, err := p.toWriter.Exec(ctx, "insert into records select * from unnest($1::text[], $2::text[]) on conflict (key) do update set value = excluded.value", keys, values)
	return err
}

func (p *postgres) read(ctx context.Context, key string) (value string, err error) {
	err = p.toReplica.QueryRow(ctx, "select value from records where key = $1", key).Scan(&value)
	return value, err
}

func (p *postgres) scan(ctx context.Context, visit func(key, value string)) error {
	rows, _ := p.toReplica.Query(ctx, "select key, value from records") // the rows carry any error
	var key, value string
	_, err := pgx.ForEachRow(rows, []any{&key, &value}, func() error { visit(key, value); return nil })
	return err
}
