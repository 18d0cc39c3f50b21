package signed

import (
	"errors"
	"reflect"
	"testing"

	"depotledger.example/depot/internal/causal"
)

var (
	origin = causal.NewOrigin(7, 12345)
	seen   = causal.Context{Seen: causal.DotSet{{Origin: origin, Through: 3}, {Origin: origin, After: 8, Through: 9}}}
)

func signer() *Signer { return New([]byte("the secret of the cluster")) }

var mark = causal.Head{Dot: causal.Dot{Origin: 7, Counter: 513}, Digest: 1 << 50}

func TestWhatOneMemberSignsAnotherOpens(t *testing.T) {
	got, err := signer().OpenContext("wagon/7", string(signer().AppendContext(nil, "wagon/7", seen)))
	if err != nil || !reflect.DeepEqual(got.Append(nil), seen.Append(nil)) {
		t.Errorf("context = %v, %v; want %v", got, err, seen)
	}
	if got, err := signer().OpenContext("k", string(signer().AppendContext(nil, "k", causal.Context{}))); err != nil || !got.Empty() {
		t.Errorf("empty context = %v, %v", got, err)
	}
	if at, err := signer().OpenSession(signer().Session(Session{origin, 42, 7, mark})); err != nil || at != (Session{origin, 42, 7, mark}) {
		t.Errorf("session = %v, %v", at, err)
	}
}

func TestASignatureIsBoundToItsKeyClusterAndKind(t *testing.T) {
	s, foreign := signer(), New([]byte("another cluster's secret"))
	for name, text := range map[string]string{
		"another key's":     string(s.AppendContext(nil, "wagon/8", seen)),
		"another cluster's": string(foreign.AppendContext(nil, "wagon/7", seen)),
		"a session":         s.Session(Session{origin, 1, 1, mark}),
	} {
		if _, err := s.OpenContext("wagon/7", text); !errors.Is(err, ErrBadContext) {
			t.Errorf("%s as a context: %v", name, err)
		}
	}
	for name, text := range map[string]string{
		"another cluster's": foreign.Session(Session{origin, 1, 1, mark}),
		"a context":         string(s.AppendContext(nil, "", seen)),
	} {
		if _, err := s.OpenSession(text); !errors.Is(err, ErrBadSession) {
			t.Errorf("%s as a session: %v", name, err)
		}
	}
}

// damage seeds a fuzzer with text, and with each way of cutting it short or
// changing one bit.
func damage(f *testing.F, text string) {
	f.Add(text)
	f.Add(text + "\n")
	for i := range text {
		f.Add(text[:i])
		f.Add(text[:i] + string(text[i]^1) + text[i+1:])
	}
}

func FuzzOpenContext(f *testing.F) {
	s := signer()
	genuine := string(s.AppendContext(nil, "wagon/7", seen))
	damage(f, genuine)
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := s.OpenContext("wagon/7", text); (err == nil) != (text == genuine) {
			t.Errorf("OpenContext(%q) = %v", text, err)
		}
	})
}

func FuzzOpenSession(f *testing.F) {
	s := signer()
	genuine := s.Session(Session{origin, 42, 1, mark})
	damage(f, genuine)
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := s.OpenSession(text); (err == nil) != (text == genuine) {
			t.Errorf("OpenSession(%q) = %v", text, err)
		}
	})
}
