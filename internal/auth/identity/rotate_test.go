package identity_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/auth/token"
)

// frozen loads a member from a copy of its folder, which later steps do not reach.
func (c cluster) frozen(name string) *identity.Identity {
	c.t.Helper()
	copied := cluster{c.t, c.t.TempDir()}
	c.must(os.CopyFS(copied.folder(name), os.DirFS(c.folder(name))))
	return copied.member(name)
}

func TestMembersOneStepApartInARotationMeetAndThoseTwoApartDoNot(t *testing.T) {
	c := found(t)
	var as, bs []*identity.Identity
	var tokens, keys []string
	for _, step := range []func(string) error{func(string) error { return nil }, identity.BeginRotation, identity.FinishRotation} {
		c.must(step(c.dir))
		a := c.authority()
		text, err := a.Token(a.NewGrant(token.Read))
		c.must(err)
		as, bs = append(as, c.frozen("a")), append(bs, c.frozen("b"))
		tokens, keys = append(tokens, text), append(keys, string(c.read("a", identity.MemberDir, "member.key")))
	}
	for i, a := range as {
		for j, b := range bs {
			if _, err := call(t, a.PeerClientTLS(2), b.PeerServerTLS()); (err == nil) != (max(i-j, j-i) < 2) {
				t.Errorf("a member at step %d called one at step %d: %v", i, j, err)
			}
		}
		_, oldErr := a.Tokens().Verify(tokens[0], time.Now())
		_, newErr := a.Tokens().Verify(tokens[1], time.Now())
		if (oldErr == nil) != (i < 2) || (newErr == nil) != (i > 0) {
			t.Errorf("at step %d, the old token: %v; the new: %v", i, oldErr, newErr)
		}
		if a.Cluster() != as[0].Cluster() {
			t.Errorf("at step %d the cluster is called %q, so its data folders would be refused", i, a.Cluster())
		}
	}
	if keys[0] == keys[1] {
		t.Error("a member kept its key")
	}
}

func TestEachStepOfARotationCanBeRunAgain(t *testing.T) {
	c := found(t)
	c.must(os.Rename(c.folder("b"), c.folder("b")+".aside")) // as if the step were cut short before b
	c.must(identity.BeginRotation(c.dir))
	early := c.frozen("a")
	c.must(os.Rename(c.folder("b")+".aside", c.folder("b")))
	c.must(identity.BeginRotation(c.dir))
	c.must(identity.FinishRotation(c.dir))
	if _, err := call(t, early.PeerClientTLS(2), c.member("b").PeerServerTLS()); err != nil {
		t.Errorf("an identity from the first attempt is not recognised: %v", err)
	}
	if err := identity.FinishRotation(c.dir); !errors.Is(err, identity.ErrNotRotating) {
		t.Errorf("finishing twice: %v", err)
	}
}
