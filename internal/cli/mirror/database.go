package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	connectTime = 10 * time.Second
	// statementTime ends the wait for a server that has gone silent, or for somebody's lock on the table.
	statementTime = 2 * time.Minute
)

// A Database says how to connect to one.
type Database struct{ config *pgx.ConnConfig }

// ParseDatabase reads a URL, and PostgreSQL's usual variables and password file. No error of this package shows the URL.
func ParseDatabase(url string) (*Database, error) {
	scheme, rest, _ := strings.Cut(url, "://")
	if scheme != "postgres" && scheme != "postgresql" {
		return nil, errors.New("the database must be a URL such as postgres://user@host/name")
	}
	// Otherwise part of a password would be taken for a host or a database, and errors name those.
	if at := strings.LastIndexByte(rest, '@'); at >= 0 && strings.ContainsAny(rest[:at], "/?#@") {
		return nil, errors.New("in the database's URL, write a password's / ? # and @, and any later @, as %2F %3F %23 and %40")
	}
	config, err := pgx.ParseConfig(url)
	if err != nil { // which quotes the URL, and cannot find the password in a malformed one
		return nil, errors.New("the database's URL is malformed, or has a setting or names a file that cannot be used")
	}
	if config.ConnectTimeout == 0 {
		config.ConnectTimeout = connectTime
	}
	if config.RuntimeParams["application_name"] == "" {
		config.RuntimeParams["application_name"] = "depot mirror"
	}
	config.RuntimeParams["client_encoding"] = "UTF8"
	// A plan that was kept from when the table was empty would read all of it for each page.
	config.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe
	return &Database{config}, nil
}

func (d *Database) open(ctx context.Context, name string) (*table, error) {
	conn, err := pgx.ConnectConfig(ctx, d.config)
	if err != nil {
		return nil, explain("connect to PostgreSQL", err)
	}
	t := newTable(conn, name)
	if encoding := conn.PgConn().ParameterStatus("server_encoding"); encoding != "UTF8" {
		t.close()
		return nil, lasting{fmt.Errorf("the database's encoding is %s, and documents need UTF8", encoding)}
	}
	return t, nil
}

// errorClass returns the first two characters of the code of PostgreSQL's refusal, or nothing if err is not one.
func errorClass(err error) string {
	if refusal, refused := errors.AsType[*pgconn.PgError](err); refused && len(refusal.Code) > 2 {
		return refusal.Code[:2]
	}
	return ""
}

// passingClasses are those of a lost connection, a standby, a deadlock, a full disk, a lock, a shutdown and a system error.
var passingClasses = []string{"", "08", "25", "40", "53", "55", "57", "58"}

// explain says what was being done, and marks an error that will not pass.
func explain(doing string, err error) error {
	if err == nil || isLasting(err) {
		return err
	} else if err = fmt.Errorf("%s: %w", doing, err); !slices.Contains(passingClasses, errorClass(err)) {
		return lasting{err}
	}
	return err
}
