//go:build linux

package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// An openIDProvider is npm's oidc-provider, as testdata/provider sets it up.
type openIDProvider struct {
	issuer string
	in     io.Writer
	out    *bufio.Scanner
	log    string
	check  func(error) // fails the test
}

func startProvider(dir string, check func(error), cleanup func(func())) *openIDProvider {
	check(os.CopyFS(dir, os.DirFS("testdata/provider")))
	if out, err := exec.Command("npm", "ci", "--prefer-offline", "--no-audit", "--ignore-scripts", "--prefix", dir).CombinedOutput(); err != nil {
		check(fmt.Errorf("install the provider: %w\n%s", err, out))
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	check(err)
	defer log.Close()
	cmd := exec.Command("node", filepath.Join(dir, "provider.mjs"))
	in, err := cmd.StdinPipe()
	check(err)
	out, err := cmd.StdoutPipe()
	check(err)
	cmd.Stderr = log
	check(cmd.Start())
	cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	p := &openIDProvider{in: in, out: bufio.NewScanner(out), log: log.Name(), check: check}
	p.await()
	return p
}

// await returns once the provider serves its newest key.
func (p *openIDProvider) await() {
	for found := false; !found; p.issuer, found = strings.CutPrefix(p.out.Text(), "issuer ") {
		if !p.out.Scan() {
			log, _ := os.ReadFile(p.log)
			p.check(fmt.Errorf("the provider has stopped: %s", log))
		}
	}
}

// signOn goes through the authorization code flow as a browser would. It returns the ID token, or an access token if it is given an audience.
func (p *openIDProvider) signOn(person string, audience ...string) string {
	jar, err := cookiejar.New(nil)
	p.check(err)
	browser := &http.Client{Jar: jar, Timeout: patience}
	arrive := func(resp *http.Response, err error) (*url.URL, []byte) {
		p.check(err)
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		p.check(err)
		return resp.Request.URL, body
	}
	wanted := "id_token"
	form := url.Values{"client_id": {"depot"}, "response_type": {"code"}, "scope": {"openid"}, "redirect_uri": {p.issuer + "/done"}}
	if len(audience) > 0 {
		form["scope"], form["resource"], wanted = []string{"openid records"}, []string{"urn:" + audience[0]}, "access_token"
	}
	page, _ := arrive(browser.Get(p.issuer + "/auth?" + form.Encode()))
	page, _ = arrive(browser.PostForm(page.String(), url.Values{"prompt": {"login"}, "login": {person}, "password": {"any"}}))
	page, _ = arrive(browser.PostForm(page.String(), url.Values{"prompt": {"consent"}}))
	_, body := arrive(browser.PostForm(strings.Replace(p.issuer, "//", "//depot:secret@", 1)+"/token",
		url.Values{"grant_type": {"authorization_code"}, "code": page.Query()["code"], "redirect_uri": form["redirect_uri"]}))
	var tokens map[string]any
	if json.Unmarshal(body, &tokens) != nil || tokens[wanted] == nil {
		p.check(fmt.Errorf("after %s the provider answered %s", page, body))
	}
	return tokens[wanted].(string)
}

// provider starts an OpenID provider at $provider. provider keep gives it a new key beside the old, and provider withdraw in their place.
func (s *stage) provider(ts *testscript.TestScript, args []string) {
	if len(args) == 0 {
		s.openID = startProvider(ts.MkAbs("provider"), ts.Check, ts.Defer)
		ts.Setenv("provider", s.openID.issuer)
		return
	}
	fmt.Fprintln(s.openID.in, args[0])
	s.openID.await()
}

// signon NAME PERSON [AUDIENCE] puts the person's token in $NAME.
func (s *stage) signOn(ts *testscript.TestScript, args []string) {
	ts.Setenv(args[0], s.openID.signOn(args[1], args[2:]...))
}

// signedOn returns shell that sets the variables which the access guide takes for granted.
func signedOn(t *testing.T) string {
	if _, err := exec.LookPath("npm"); testing.Short() || err != nil && os.Getenv("CI") != "true" {
		t.Skip("the provider comes from npm")
	}
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	p, file := startProvider(t.TempDir(), check, t.Cleanup), filepath.Join(t.TempDir(), "variables")
	check(os.WriteFile(file, fmt.Appendf(nil, "provider=%s id_token=%s\n", p.issuer, p.signOn("j.patel")), 0o600))
	return "source " + file + "\n" // follow would change an address that was in the script itself
}
