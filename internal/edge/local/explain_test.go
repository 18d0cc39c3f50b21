package local

import (
	"errors"
	"testing"

	"depotledger.example/depot/internal/engine"
)

func TestASessionOfAnotherDiskIsNotCalledADiskFailure(t *testing.T) {
	if err := new(Store).Explain(errSessionAhead); !errors.Is(err, engine.ErrSessionLost) || errors.Is(err, engine.ErrDiskFailed) {
		t.Errorf("the error is %q, and should say only that the session is lost", err)
	}
}
