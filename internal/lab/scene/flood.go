package scene

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/report"
)

const (
	// The member's capacity is what it serves to calmConnections in calmTime.
	calmConnections, calmTime = 256, 4 * time.Second
	// probePatience is the kubelet's.
	probePatience = time.Second
)

// floodShares are each token's part of the calls and of the connections. Each asks for more than its fair share.
var floodShares = [...]float64{0.7, 0.1, 0.1, 0.1}

// A Flood is more calls than the member can serve. Each connection writes a key and reads it back, in turn.
// A call that finds all its token's connections busy is dropped.
type Flood struct {
	*Stage
	Connections int
	Factor      float64       // times its capacity is what the member is offered
	Patience    time.Duration // of each call
	ClusterDir  string        // from which its tokens are made

	tokens [len(floodShares)]string
	served [len(floodShares)]atomic.Int64
	// Of all calls, and of writes.
	refused, broken, made, inDoubt atomic.Int64

	capacity     float64
	rates        []float64 // served to each token, in the flood
	probes       report.Times
	probesFailed int
}

// Play finds the member's capacity, and then exceeds it.
func (f *Flood) Play(ctx context.Context) error {
	for i := range f.tokens {
		out, err := f.Cluster.Depot(ctx, "token", "create", "--cluster", f.ClusterDir, "--rights", "read,write")
		if f.tokens[i] = strings.TrimSpace(string(out)); err != nil {
			return err
		}
	}
	rates, err := f.offer(ctx, FlatOut, calmConnections, f.Plan.Now()+calmTime)
	if f.capacity = sum(rates); err != nil {
		return err
	}
	var prober sync.WaitGroup
	defer prober.Wait()
	prober.Go(func() { f.probe(ctx) })
	f.rates, err = f.offer(ctx, f.Factor*f.capacity, f.Connections, f.Plan.End())
	return err
}

func sum(rates []float64) (total float64) {
	for _, rate := range rates {
		total += rate
	}
	return total
}

// offer makes calls at a rate until a time, and returns how many a second each token was served.
func (f *Flood) offer(ctx context.Context, rate float64, connections int, until time.Duration) ([]float64, error) {
	began, rates := f.Plan.Now(), make([]float64, len(floodShares))
	return rates, atOnce(ctx, len(floodShares), func(ctx context.Context, token int) error {
		share, before := floodShares[token], f.served[token].Load()
		due := make(chan struct{}, calmConnections)
		go func() {
			defer close(due)
			for last := began; load.Sleep(ctx, time.Millisecond) == nil && last < until; {
				now := f.Plan.Now()
				for range min(int(share*rate*(now-last).Seconds()+rand.Float64()), cap(due)-len(due)) {
					due <- struct{}{}
				}
				last = now
			}
			rates[token] = float64(f.served[token].Load()-before) / (f.Plan.Now() - began).Seconds()
		}()
		return atOnce(ctx, int(share*float64(connections)), func(context.Context, int) error {
			c := floodConn{Flood: f, token: token}
			defer c.close()
			for range due {
				if err := c.call(); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

// A floodConn speaks HTTP by hand, since the lab must make calls faster than the member can refuse them.
type floodConn struct {
	*Flood
	token   int
	conn    net.Conn
	in      *bufio.Reader
	written string // the key to read next, which is its own value
}

func (c *floodConn) close() {
	if c.conn != nil {
		c.conn.Close()
	}
	c.conn = nil
}

// call returns an error only for a wrong answer.
func (c *floodConn) call() error {
	method, key, body := http.MethodGet, c.written, ""
	if key == "" {
		key = fmt.Sprintf("flood/%016x", rand.Uint64())
		method, body = http.MethodPut, key
	}
	switch status, answer, err := c.exchange(method, key, body); {
	case err != nil:
		c.close()
		c.broken.Add(1)
		c.inDoubt.Add(int64(min(len(body), 1)))
	case status == http.StatusServiceUnavailable:
		c.refused.Add(1)
	case status != http.StatusOK || body == "" && !bytes.Contains(answer, []byte(`"value":"`+key+`"`)):
		return fmt.Errorf("%s %s was answered %d %s", method, key, status, answer)
	default:
		c.served[c.token].Add(1)
		c.made.Add(int64(min(len(body), 1)))
		c.written = body
	}
	return nil
}

func (c *floodConn) exchange(method, key, body string) (status int, answer []byte, err error) {
	if c.conn == nil {
		// From one address, the kernel's search for a free port would fill the lab's cores.
		dialer := net.Dialer{Timeout: c.Patience, KeepAlive: -1, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 255, 0, byte(1+rand.N(250)))}}
		if c.conn, err = dialer.Dial("tcp", strings.TrimPrefix(c.Member.URL, "http://")); err != nil {
			return 0, nil, err
		}
		c.in = bufio.NewReaderSize(c.conn, 1<<10)
	}
	c.conn.SetDeadline(time.Now().Add(c.Patience)) // if the socket is closed, the write says so
	const request = "%s /v1/kv/%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
	if _, err := fmt.Fprintf(c.conn, request, method, key, c.tokens[c.token], len(body), body); err != nil {
		return 0, nil, err
	}
	resp, err := http.ReadResponse(c.in, nil)
	if err != nil {
		return 0, nil, err
	}
	if answer, err = io.ReadAll(resp.Body); resp.Close {
		c.close()
	}
	return resp.StatusCode, answer, err
}

// probe asks whether the member is alive, each time on a new connection.
func (f *Flood) probe(ctx context.Context) {
	prober := http.Client{Timeout: probePatience, Transport: &http.Transport{DisableKeepAlives: true}}
	for load.Sleep(ctx, probePatience/4) == nil && f.playing(ctx) {
		began := time.Now()
		resp, err := prober.Get(f.Member.URL + "/healthz")
		if f.probes = append(f.probes, time.Since(began)); err != nil || resp.Body.Close() != nil || resp.StatusCode != http.StatusOK {
			f.probesFailed++
		}
	}
}

// Conclude checks that as many keys were made as writes were acknowledged.
func (f *Flood) Conclude(ctx context.Context, o Outcome) error {
	var keys int64
	for _, err := range f.Client.Scan(ctx, client.Query{Prefix: "flood/", PageSize: pageKeys, KeysOnly: true}) {
		if keys++; err != nil {
			return err
		}
	}
	if made := f.made.Load(); keys < made || keys > made+f.inDoubt.Load() {
		return fmt.Errorf("%d writes were acknowledged and %d in doubt, but %d were made", made, f.inDoubt.Load(), keys)
	} else if len(f.probes) == 0 {
		return errors.New("the load ended before the flood began\ntry: a longer --duration")
	}
	slices.Sort(f.probes)
	o.Add("calls_refused", float64(f.refused.Load()), "")
	o.Add("calls_broken", float64(f.broken.Load()), "")
	o.Add("probes_failed", float64(f.probesFailed), fmt.Sprint("of ", len(f.probes)))
	o.Add("probe_max", f.probes.Millis(1), "ms")
	o.Add("capacity", f.capacity, "calls a second")
	o.Add("least_token_over_most", slices.Min(f.rates)/slices.Max(f.rates), "x")
	o.Add("served_of_capacity", 100*sum(f.rates)/f.capacity, "%")
	return nil
}
