// Package provider reads an OpenID provider's public keys, for the command line. No member or edge uses it.
package provider

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"depotledger.example/depot/internal/auth/issuer"
)

const (
	patience = 30 * time.Second
	// answerBytesMax is far more than any provider's keys take.
	answerBytesMax = 1 << 20
)

// Keys finds a provider's JWKS by OpenID Connect Discovery. If roots is nil, the system's are trusted.
func Keys(ctx context.Context, iss string, roots *x509.CertPool) (keys issuer.KeySet, _ error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: &tls.Config{RootCAs: roots}}
	defer transport.CloseIdleConnections()
	web := &http.Client{Transport: secureOnly{transport, strings.HasPrefix(iss, "http://")}, Timeout: patience}
	var discovery struct {
		Issuer string `json:"issuer"`
		JWKS   string `json:"jwks_uri"`
	}
	if err := get(ctx, web, strings.TrimSuffix(iss, "/")+"/.well-known/openid-configuration", &discovery); err != nil {
		return keys, err
	} else if discovery.Issuer != iss {
		return keys, fmt.Errorf("the provider calls itself %.200q, and not %q", discovery.Issuer, iss)
	}
	err := get(ctx, web, discovery.JWKS, &keys)
	return keys, err
}

// secureOnly refuses any request, or redirect, whose answer could be changed on its way: whoever adds a key can sign tokens.
type secureOnly struct {
	http.RoundTripper
	plainOnLoopback bool
}

func (t secureOnly) RoundTrip(r *http.Request) (*http.Response, error) {
	loopback := r.URL.Hostname() == "localhost" || net.ParseIP(r.URL.Hostname()).IsLoopback()
	if r.URL.Scheme != "https" && !(t.plainOnLoopback && loopback) {
		return nil, errors.New("keys are read only over https, unless the issuer is on loopback")
	}
	return t.RoundTripper.RoundTrip(r)
}

func get(ctx context.Context, web *http.Client, url string, into any) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	resp, err := web.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%q answered %d", url, resp.StatusCode)
	} else if err := json.NewDecoder(io.LimitReader(resp.Body, answerBytesMax)).Decode(into); err != nil {
		return fmt.Errorf("read %q: %w", url, err)
	}
	return nil
}

// Usable returns the keys that a member can check signatures with, and says why it left out any that may be for signatures.
func Usable(set issuer.KeySet) (keys []json.RawMessage, leftOut []error) {
	for i, text := range set.Keys {
		if key, err := issuer.ParseKey(text); err != nil {
			leftOut = append(leftOut, fmt.Errorf("keys[%d]: %w", i, err))
		} else if key.Signs() {
			keys = append(keys, issuer.TrimKey(text))
		}
	}
	return keys, leftOut
}
