package local

import (
	"context"
	"errors"
	"fmt"

	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/storage/lsm"
)

// Explain turns an error of the storage, or of a wait, into one for a client.
func (s *Store) Explain(err error) error {
	switch gaveUp := errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled); {
	case errors.Is(err, ErrNotHeld), errors.Is(err, ErrFilling), errors.Is(err, engine.ErrSessionLost),
		err == kv.ErrTooManyBytes, errors.Is(err, format.ErrUpgradeRequired):
		return err
	case errors.Is(err, db.ErrClosed):
		return engine.ErrClosed
	case errors.As(err, new(*lsm.HoleError)):
		return engine.ErrDamaged // which must not name the range: a token may not see those keys
	case errors.Is(err, db.ErrFull), gaveUp && s.DB.Volume.Full():
		return engine.ErrDiskFull
	case gaveUp:
		return fmt.Errorf("%w: %w", engine.ErrOverloaded, err)
	}
	return fmt.Errorf("%w: %w", engine.ErrDiskFailed, err)
}
