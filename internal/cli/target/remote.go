// Package target opens what a command acts on: a running member, a member's folder, or the cluster's authority.
package target

import (
	"fmt"
	"os"
	"os/user"
	"strings"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/terminal"
)

// Remote is the flags of every command that talks to a member.
type Remote struct {
	URL      string        `env:"DEPOT_URL" default:"http://127.0.0.1:7400" group:"Connection" help:"The member to talk to."`
	Token    string        `env:"DEPOT_TOKEN" group:"Connection" help:"A bearer token. Without one, the authority in --cluster signs one that lasts five minutes."`
	CA       string        `env:"DEPOT_CA" placeholder:"FILE" predictor:"file" group:"Connection" help:"The cluster authority's certificate, for https without --cluster."`
	RetryFor time.Duration `env:"DEPOT_RETRY_FOR" default:"5s" group:"Connection" help:"How long to retry a member that is busy or out of reach."`
	// JSON is for scripts to parse, and is off since people read the plain form. The gain was not measured, and there is no journal entry.
	JSON bool `help:"Print JSON, one object a line."`
	AuthorityDir
}

// ProvideClient is called by the parser, for a command whose Run takes a client.
func (r *Remote) ProvideClient() (*client.Client, error) { return r.ConnectTo(r.URL) }

// ConnectTo returns a client of the member at url, with r's token and certificates.
func (r *Remote) ConnectTo(url string) (*client.Client, error) {
	opts := client.Options{Token: strings.TrimSpace(r.Token), RetryFor: r.RetryFor, NoRetry: r.RetryFor <= 0}
	authority, err := r.Load()
	switch _, set := os.LookupEnv("DEPOT_TOKEN"); {
	case opts.Token == "" && set: // a script meant to give a token, which may have had few rights
		return nil, exit.Fail(exit.Denied, "a token in it; or unset DEPOT_TOKEN, to act as the authority in --cluster", "DEPOT_TOKEN is empty")
	case opts.Token == "" && err != nil:
		return nil, exit.Fail(exit.Denied, "export DEPOT_TOKEN=TOKEN, or --token; on the operator's machine, --cluster DIR", "no token was given")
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
		return nil, &exit.Failure{Err: err, Code: exit.Usage}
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

// Confirm says what has been done to something, unless doing it failed.
func (r *Remote) Confirm(t *terminal.Terminal, done, name string, err error) error {
	if err != nil {
		return err
	} else if r.JSON {
		return t.JSON(map[string]string{done: name})
	}
	t.Printf("%s %s\n", done, name)
	return nil
}
