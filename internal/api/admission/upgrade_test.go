package admission

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

func echo(w http.ResponseWriter, r *http.Request) {
	if stream, err := Upgrade(w, r); err == nil {
		defer stream.Close()
		io.CopyN(stream, stream, int64(len("early, late")))
	}
}

func askingUpgrade(path, protocol string) string {
	return strings.Replace(request(path, 0), "\r\n\r\n", "\r\nUpgrade: "+protocol+"\r\n\r\n", 1)
}

func TestAnUpgradedConnectionIsTheHandlersForAsLongAsItLikes(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		v := s.send(askingUpgrade("/echo", "depot-echo") + "early, ")
		if status := v.status(); status != http.StatusSwitchingProtocols {
			t.Fatalf("the answer is %d", status)
		}
		time.AfterFunc(time.Hour, func() { io.WriteString(v, "late") })
		if got, err := io.ReadAll(v.answers); string(got) != "early, late" {
			t.Errorf("it got %q: %v", got, err)
		}
	})
}

func TestNoRequestFollowsAnUpgradeThatIsNotMadeUnlessThatIsAStrangeOne(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		for protocol, want := range map[string]int{"depot-echo": 0, "h2c": http.StatusOK} {
			v := s.send(askingUpgrade("/", protocol) + request("/", 0))
			if first, second := v.status(), v.status(); first != http.StatusOK || second != want {
				t.Errorf("%s was answered with %d, and the next request with %d", protocol, first, second)
			}
		}
	})
}
