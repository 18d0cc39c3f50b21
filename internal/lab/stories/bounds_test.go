package stories

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/process"
)

// await fails only when the story's patience has run out.
func (s *stage) await(what string, done func() bool) {
	s.t.Helper()
	for !done() {
		if time.Sleep(100 * time.Millisecond); s.ctx.Err() != nil {
			s.t.Fatalf("waited in vain for %s", what)
		}
	}
}

func (s *stage) status(of depot) client.Status {
	s.t.Helper()
	status, err := of.Status(s.ctx)
	s.must(err)
	return status
}

func (s *stage) get(at depot, key string) client.Item {
	s.t.Helper()
	item, err := at.Get(s.ctx, key)
	s.must(err)
	return item
}

// noise is a value that cannot be compressed.
func noise(size int) []byte {
	value := make([]byte, size)
	rand.Read(value)
	return value
}

func TestAKeyThatEveryMemberEditsKeepsFewSiblingsAndEndsAsSmallAsAnyOther(t *testing.T) {
	s, all := newStage(t, 6)
	const crowded, private = "wagon/7", "wagon/8"
	for turn := range 3 {
		var seen []client.Context
		for _, d := range all {
			seen = append(seen, s.get(d, crowded).Context)
		}
		var values []string
		for i, d := range all {
			values = append(values, fmt.Sprint(d.Name, " in turn ", turn))
			_, err := d.Put(s.ctx, crowded, []byte(values[i]), seen[i])
			s.must(err)
		}
		s.converge(all...)
		s.want(all, crowded, values...)
	}
	s.edit(all[0], crowded, "merged")
	s.edit(all[0], private, "merged")
	s.converge(all...)
	s.want(all, crowded, "merged")
	for _, d := range all {
		s.await("the context to forget the other members", func() bool { return len(s.get(d, crowded).Context) <= len(s.get(d, private).Context) })
	}
}

func TestTheLogKeepsToItsLimitRepairCostsTheGapAndDeletesGiveSpaceBack(t *testing.T) {
	const (
		logLimit          = 64 << 10
		records, size     = 200, 16 << 10
		missed, batchSize = 20, 10
	)
	s, all := newStage(t, 3, fmt.Sprint("--log-limit=", logLimit))
	a, b, away := all[0], all[1], all[2]
	write := func(records int, deletes bool) {
		var ops []client.Op
		for i := range records {
			op := client.Op{Key: fmt.Sprintf("wagon/%04d", i), Delete: deletes}
			if op.Context = s.get(a, op.Key).Context; !deletes {
				op.Value = noise(size)
			}
			ops = append(ops, op)
		}
		for batch := range slices.Chunk(ops, batchSize) {
			_, err := a.Batch(s.ctx, batch)
			s.must(err)
		}
	}
	write(records, false)
	s.converge(all...)

	s.must(away.Stop())
	write(missed, false)
	s.converge(a, b)
	s.await("the logs to keep to their limit", func() bool { return max(s.status(a).LogBytes, s.status(b).LogBytes) <= logLimit })
	s.must(away.Start(s.ctx))
	s.converge(all...)
	// It may begin with one peer and go over to the other.
	if got := s.status(away).PeerBytesReceived; got > 3*missed*size {
		t.Errorf("a gap of %d bytes in a store of %d cost %d", missed*size, records*size, got)
	}

	write(records, true)
	s.converge(all...)
	for _, d := range all {
		s.await(d.Name+"'s space to come back", func() bool {
			status := s.status(d)
			return status.Tombstones == 0 && status.StoreBytes+status.LogBytes < records*size/10
		})
	}
}

// A gate is a reader that has nothing, and says so only once it is closed.
type gate chan struct{}

func (g gate) Read([]byte) (int, error) {
	<-g
	return 0, io.EOF
}

func TestAFloodIsRefusedWithinTheMembersMemoryAndChangesNothingElse(t *testing.T) {
	const clients = 400 // whose values are more than residentMax
	s, all := newStage(t, 1, "--memory=128MiB")
	victim, value := all[0], noise(1<<20)
	s.edit(victim, "wagon/7", "before")

	// No body ends until one has been refused, so all that are admitted are held at once.
	refused := make(gate)
	release := sync.OnceFunc(func() { close(refused) })
	defer release()
	answers := make([]int, clients)
	var flood sync.WaitGroup
	for i := range clients {
		body := io.MultiReader(bytes.NewReader(value[:len(value)-1]), refused, bytes.NewReader(value[len(value)-1:]))
		req, err := http.NewRequestWithContext(s.ctx, "PUT", fmt.Sprint(victim.Member.URL, "/v1/kv/flood/", i), body)
		s.must(err)
		req.ContentLength, req.Close = int64(len(value)), true
		req.Header.Set("Authorization", "Bearer "+s.Token)
		req.Header.Set("Expect", "100-continue") // or a refusal may be lost in the reset of a connection with unread bytes
		flood.Go(func() {
			defer release()
			resp, err := (&http.Transport{ExpectContinueTimeout: patience}).RoundTrip(req)
			if err != nil {
				t.Error(err)
				return
			}
			defer resp.Body.Close()
			said, _ := io.ReadAll(resp.Body)
			answers[i] = resp.StatusCode
			if resp.StatusCode != http.StatusOK && (!bytes.Contains(said, []byte(`"overloaded"`)) || resp.Header.Get("Retry-After") == "") {
				t.Errorf("a write was answered %s: %s", resp.Status, said)
			}
		})
	}
	flood.Wait()

	if usage, err := process.UsageOf(victim.PID()); err != nil || usage.PeakResident > residentMax {
		t.Errorf("the member has held %d MiB: %v", usage.PeakResident>>20, err)
	}
	if !slices.Contains(answers, http.StatusOK) || !slices.Contains(answers, http.StatusServiceUnavailable) {
		t.Errorf("some writes should be taken and some refused: %v", answers)
	}
	for i, answer := range answers {
		got := s.get(victim, fmt.Sprint("flood/", i)).Values()
		if made := len(got) > 0; made != (answer == http.StatusOK) || made && !bytes.Equal(got[0], value) {
			t.Errorf("a write that was answered %d has left %d values", answer, len(got))
		}
	}
	s.want(all, "wagon/7", "before")
}
