package main

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"depotledger.example/depot/internal/cli/exit"
)

// serviceLink matches what Kubernetes sets in every pod for a Service whose name begins with depot.
// A person's DEPOT_PORT=7400 does not match, since that is meant as a setting.
var serviceLink = regexp.MustCompile(`^DEPOT_(\w+_)?(SERVICE_HOST=|SERVICE_PORT(_\w+)?=|` +
	`PORT=(tcp|udp|sctp)://|PORT_\d+_(TCP|UDP|SCTP)(_PROTO|_PORT|_ADDR)?=)`)

// checkSettings refuses a DEPOT_* variable that no command reads. It is most
// likely misspelt, and the member would run on a default that nobody chose.
func checkSettings(grammar *kong.Application) error {
	known := map[string]bool{}
	kong.Visit(grammar, func(part kong.Visitable, next kong.Next) error {
		if flag, ok := part.(*kong.Flag); ok {
			for _, name := range flag.Envs {
				known[name] = true
			}
		}
		return next(nil)
	})
	for _, setting := range os.Environ() {
		name, _, _ := strings.Cut(setting, "=")
		if strings.HasPrefix(name, "DEPOT_") && !known[name] && !serviceLink.MatchString(setting) {
			return exit.Fail(exit.Usage, "unset "+name+"; a command's --help names its settings", "no command knows the setting %s", name)
		}
	}
	return nil
}

// settingExit returns the exit code for a file that a setting names, and that cannot be used. A file that is
// missing, forbidden or malformed is a bad setting. Any other error of the system may pass, and is worth a restart.
func settingExit(err error) int {
	switch errno, _ := errors.AsType[syscall.Errno](err); errno {
	case 0, syscall.ENOENT, syscall.ENOTDIR, syscall.EISDIR, syscall.EACCES, syscall.ELOOP, syscall.ENAMETOOLONG:
		return exit.Usage
	}
	return exit.Failed
}

// originHost matches a name as a browser sends it, with at most one wildcard.
var originHost = regexp.MustCompile(`(?i)^[a-z0-9._-]*\*?[a-z0-9._-]*$`)

// checkOrigin refuses text that no browser would send as its Origin, and that would so never match.
func checkOrigin(origin string) error {
	if origin == "*" {
		return nil
	}
	u, err := url.Parse(origin)
	if err != nil || u.Hostname() == "" || !strings.EqualFold(origin, u.Scheme+"://"+u.Host) {
		return fmt.Errorf("%q is not an origin such as https://tablet.example, with no path", origin)
	}
	host := u.Hostname()
	if ip, err := netip.ParseAddr(host); err == nil && ip.Is6() {
		host = "[" + ip.WithZone("").String() + "]"
	} else if !originHost.MatchString(host) {
		return fmt.Errorf("%q would never match: give the name in ASCII (xn--…), with at most one *", origin)
	}
	port, err := strconv.ParseUint(u.Port(), 10, 16)
	usual := map[string]uint64{"http": 80, "https": 443}[u.Scheme]
	if err == nil && port != 0 && port != usual {
		host += fmt.Sprint(":", port)
	}
	if !strings.EqualFold(u.Host, host) {
		return fmt.Errorf("%q would never match: a browser sends %s://%s", origin, u.Scheme, host)
	}
	return nil
}
