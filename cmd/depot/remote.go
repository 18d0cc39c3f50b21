package main

import (
	"fmt"
	"os"
	"os/user"
	"strings"
	"time"

	"depotledger.example/depot/client"
)

// remote is the flags of every command that talks to a member.
type remote struct {
	URL      string        `env:"DEPOT_URL" default:"http://127.0.0.1:7400" group:"Connection" help:"The member to talk to."`
	Token    string        `env:"DEPOT_TOKEN" group:"Connection" help:"A bearer token. Without one, the authority in --cluster signs one that lasts five minutes."`
	CA       string        `env:"DEPOT_CA" placeholder:"FILE" predictor:"file" group:"Connection" help:"The cluster authority's certificate, for https without --cluster."`
	RetryFor time.Duration `env:"DEPOT_RETRY_FOR" default:"5s" group:"Connection" help:"How long to retry a member that is busy or out of reach."`
	// JSON is for scripts to parse, and is off since people read the plain form. The gain was not measured, and there is no journal entry.
	JSON bool `help:"Print JSON, one object a line."`
	authorityDir
}

// ProvideClient is called by the parser, for a command whose Run takes a client.
func (r *remote) ProvideClient() (*client.Client, error) { return r.connectTo(r.URL) }

func (r *remote) connectTo(url string) (*client.Client, error) {
	opts := client.Options{Token: strings.TrimSpace(r.Token), RetryFor: r.RetryFor, NoRetry: r.RetryFor <= 0}
	authority, err := r.load()
	switch {
	case opts.Token == "" && err != nil:
		return nil, fail(exitDenied, "export DEPOT_TOKEN=TOKEN, or --token; on the operator's machine, --cluster DIR", "no token was given")
	case opts.Token == "":
		name := operator()
		opts.CA, opts.NewToken = authority.Roots(), func() (string, error) { return authority.BriefToken(name) }
	case err == nil && r.CA == "":
		// A token needs no cluster folder, so naming one must not stop a company's certificate from being trusted.
		opts.CA, opts.SystemRoots = authority.Roots(), true
	}
	if r.CA != "" {
		if opts.CA, err = os.ReadFile(r.CA); err != nil {
			return nil, fmt.Errorf("read --ca: %w", err)
		}
	}
	c, err := client.New(url, opts)
	if err != nil {
		return nil, &failure{err: err, code: exitUsage}
	}
	return c, nil
}

// operator returns the name that the authority's own writes are made under.
func operator() string {
	if u, err := user.Current(); err == nil {
		return u.Username
	}
	return "admin"
}

// confirm says what has been done to something, unless doing it failed.
func (r *remote) confirm(t *terminal, done, name string, err error) error {
	if err != nil {
		return err
	} else if r.JSON {
		return t.json(map[string]string{done: name})
	}
	t.printf("%s %s\n", done, name)
	return nil
}
