package mirror

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
)

const (
	// stateSuffix ends the name of the table that holds a mirror's one row of state.
	stateSuffix = "_mirror"
	// nameBytesMax keeps both names within the 63 bytes at which PostgreSQL cuts them in silence.
	nameBytesMax = 63 - len(stateSuffix)
)

// CheckName passes a name for a table. It is used as it is, with its capitals and quotes.
func CheckName(name string) error {
	if name == "" || len(name) > nameBytesMax || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("a table's name must be 1 to %d bytes of UTF-8, with no control characters", nameBytesMax)
	} else if strings.Contains(name, ".") { // which would name no schema, though it seems to
		return errors.New("a table's name must have no dot: to choose its schema, put search_path=NAME in the query of the database's URL")
	}
	return nil
}

// ErrTakenOver ends a run when a later one has claimed its table.
var ErrTakenOver = errors.New("another mirror has taken the table over")

// A table is the rows and the state of a mirror, over one connection.
type table struct {
	conn  *pgx.Conn
	rows  string // as SQL names them
	state string
	step  int64 // as this connection last left it
}

func newTable(conn *pgx.Conn, name string) *table {
	return &table{conn: conn, rows: pgx.Identifier{name}.Sanitize(), state: pgx.Identifier{name + stateSuffix}.Sanitize()}
}

func (t *table) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = t.conn.Close(ctx) // nothing is left unsaved
}

// sql puts the tables' names in a statement. Nothing else of a user's is ever in one.
func (t *table) sql(statement string) string {
	return strings.NewReplacer("{rows}", t.rows, "{state}", t.state).Replace(statement)
}

// source returns the URL of the member that the table has followed last, and its cluster. A new table has neither.
func (t *table) source(ctx context.Context) (member, cluster string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, statementTime)
	defer cancel()
	var exists bool
	err := t.conn.QueryRow(ctx, "select to_regclass($1) is not null", t.state).Scan(&exists)
	if err == nil && exists {
		err = t.conn.QueryRow(ctx, t.sql("select member, cluster from {state}")).Scan(&member, &cluster)
	}
	if errors.Is(err, pgx.ErrNoRows) {
		err = nil
	}
	return member, cluster, explain("read the table "+t.state, err)
}

// A claim makes a table one run's.
type claim struct {
	writer          string
	again           bool // the run has had it before, and must not take it back from a later one
	prefix, cluster string
}

const (
	createRows = `create table {rows} (
		key text collate "C" primary key, doc jsonb, conflicts jsonb, raw text, partial boolean not null default false
	) with (fillfactor = 80)` // so that an edited row mostly stays in its page
	// The column "made" is the table of rows. A regclass tells that from a later one of its name, and outlasts a dump.
	createState = `create table {state} (
		as_of timestamptz, scanned text, made regclass, member text not null default '', prefix text not null, cluster text not null,
		position text not null default '', session text not null default '', writer text not null default '', step bigint not null default 0)`
	// The update waits for the last save of a mirror that has just been killed, which a plain read would miss.
	takeState = `update {state} set step = step + 1, writer = $1, cluster = coalesce(nullif(cluster, ''), $3)
		where writer = $1 or not $2 returning step, position, session, scanned, prefix, cluster`
)

// claim makes the tables if they are missing, shuts out every other writer, and returns how far the rows have come.
func (t *table) claim(ctx context.Context, c claim) (at place, _ error) {
	ctx, cancel := context.WithTimeout(ctx, statementTime)
	defer cancel()
	err := pgx.BeginFunc(ctx, t.conn, func(tx pgx.Tx) error {
		if err := t.create(ctx, tx, c); err != nil {
			return err
		}
		var prefix, cluster string
		switch err := tx.QueryRow(ctx, t.sql(takeState), c.writer, c.again, c.cluster).Scan(&t.step, &at.position, &at.session, &at.scanned, &prefix, &cluster); {
		case errors.Is(err, pgx.ErrNoRows):
			return lasting{ErrTakenOver}
		case err != nil:
			return err
		case prefix != c.prefix:
			return lasting{fmt.Errorf("the table %s mirrors the prefix %q: give that, or another --table", t.rows, prefix)}
		case cluster != c.cluster:
			return lasting{fmt.Errorf("the table %s mirrors another cluster: give another --table", t.rows)}
		}
		return nil
	})
	return at, explain("claim the table "+t.rows, err)
}

// create refuses a table that no mirror has made, since a scan would delete its rows.
func (t *table) create(ctx context.Context, tx pgx.Tx, c claim) error {
	var hasRows, hasState bool
	if _, err := tx.Exec(ctx, "select pg_advisory_xact_lock(hashtext($1))", t.state); err != nil { // two mirrors may start at once
		return err
	} else if err := tx.QueryRow(ctx, "select to_regclass($1) is not null, to_regclass($2) is not null", t.rows, t.state).Scan(&hasRows, &hasState); err != nil {
		return err
	} else if hasRows && !hasState {
		return lasting{fmt.Errorf("there is a table %s already, and no %s to show that it is a mirror: drop it, or give another --table", t.rows, t.state)}
	} else if hasRows {
		if err := t.checkNotReplaced(ctx, tx); err != nil {
			return err
		}
	}
	var statements pgx.Batch
	if !hasState {
		if _, err := tx.Exec(ctx, t.sql(createState)); err != nil {
			return err
		}
	}
	statements.Queue(t.sql("insert into {state} (prefix, cluster, writer) select $1, $2, $3 where not exists (select from {state})"), c.prefix, c.cluster, c.writer)
	if !hasRows {
		statements.Queue(t.sql(createRows))
		statements.Queue(t.sql("update {state} set position = '', as_of = null, made = to_regclass($1)"), t.rows)
	}
	return tx.SendBatch(ctx, &statements).Close()
}

// checkNotReplaced refuses a table that has taken the name of the mirror's own: somebody else's, or an old copy.
func (t *table) checkNotReplaced(ctx context.Context, tx pgx.Tx) error {
	var isOwn bool
	err := tx.QueryRow(ctx, t.sql("select exists (select from {state} where made = to_regclass($1))"), t.rows).Scan(&isOwn)
	if err == nil && !isOwn {
		return lasting{fmt.Errorf("%s does not show that a mirror made the present table %s: drop that, or give another --table", t.state, t.rows)}
	}
	return err
}

// savePage is one statement, so a mirror that is paused or cut off holds no lock. It changes no row unless the step is as expected.
const savePage = `
	with stepped as (
		update {state} set step = step + 1, member = $2, position = $3, session = $4, scanned = $5,
			as_of = coalesce(now() - $6::interval, as_of)
		where step = $1 returning step
	), written as (
		insert into {rows} as old_row (key, doc, conflicts, raw, partial)
		select key, doc::jsonb, conflicts::jsonb, raw, partial
		from unnest($7::text[], $8::text[], $9::text[], $10::text[], $11::boolean[]) as page(key, doc, conflicts, raw, partial)
		where exists (select from stepped)
		on conflict (key) do update set doc = excluded.doc, conflicts = excluded.conflicts, raw = excluded.raw, partial = excluded.partial
		where (old_row.doc, old_row.conflicts, old_row.raw, old_row.partial) is distinct from (excluded.doc, excluded.conflicts, excluded.raw, excluded.partial)
	), deleted as (
		delete from {rows} where key = any($12::text[]) and exists (select from stepped)
	), swept as (
		delete from {rows} where key > $13::text and ($14::text is null or key <= $14)
			and key not in (select unnest($7::text[])) and exists (select from stepped)
	)
	select step from stepped`

// save writes a page that a member has given, and the place after it, or nothing.
func (t *table) save(ctx context.Context, member string, p page) error {
	ctx, cancel := context.WithTimeout(ctx, statementTime)
	defer cancel()
	err := t.write(ctx, member, p)
	if isBadValue(err) {
		if err = t.keepRefusedRaw(ctx, p.rows); err == nil {
			err = t.write(ctx, member, p)
		}
	}
	if errors.Is(err, pgx.ErrNoRows) {
		return lasting{ErrTakenOver}
	}
	return explain("write the table "+t.rows, err)
}

func (t *table) write(ctx context.Context, member string, p page) error {
	var keys, deleted []string
	var docs, conflicts, raws [][]byte
	var partial []bool
	for i := range p.rows {
		if r := &p.rows[i]; r.isDeleted() {
			deleted = append(deleted, r.key)
		} else {
			keys, docs, conflicts = append(keys, r.key), append(docs, r.doc), append(conflicts, r.conflicts)
			raws, partial = append(raws, r.raw), append(partial, r.partial)
		}
	}
	var age *time.Duration // which the server takes from its own clock
	if !p.asOf.IsZero() {
		age = new(time.Since(p.asOf))
	}
	var after, until *string
	if p.swept != nil {
		after, until = &p.swept.after, p.swept.until
	}
	return t.conn.QueryRow(ctx, t.sql(savePage), t.step, member, p.next.position, p.next.session, p.next.scanned, age,
		keys, docs, conflicts, raws, partial, deleted, after, until).Scan(&t.step)
}

// isBadValue reports whether PostgreSQL has refused some data, as jsonb does "\u0000" and 1e999999.
func isBadValue(err error) bool { return errorClass(err) == "22" || errorClass(err) == "54" }

// keepRefusedRaw finds the rows that jsonb refuses, by halves. The server is asked, since its limits differ from version to version.
func (t *table) keepRefusedRaw(ctx context.Context, rows []row) error {
	var texts [][]byte
	for i := range rows {
		texts = append(texts, rows[i].doc, rows[i].conflicts)
	}
	switch _, err := t.conn.Exec(ctx, "select count(value::jsonb) from unnest($1::text[]) as value", texts); {
	case !isBadValue(err):
		return err
	case len(rows) == 1:
		rows[0].keepRaw()
		return nil
	}
	if err := t.keepRefusedRaw(ctx, rows[:len(rows)/2]); err != nil {
		return err
	}
	return t.keepRefusedRaw(ctx, rows[len(rows)/2:])
}
