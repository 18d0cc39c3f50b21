package cluster

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"
)

// Profile saves a CPU profile of that length. The member needs the flag --pprof, with its Pprof.
func (m *Member) Profile(ctx context.Context, length time.Duration, path string) error {
	url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", m.Pprof, max(1, int(length.Seconds())))
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return fmt.Errorf("profile %s: %w", m.Name, err)
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil || resp.StatusCode != http.StatusOK {
		return fmt.Errorf("profile %s: %s: %v", m.Name, resp.Status, err)
	}
	return os.WriteFile(path, body, 0o644)
}
