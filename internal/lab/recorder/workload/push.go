package workload

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/zlib"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
)

// A Pusher is a faulty edge. It encodes its own requests, from internal/edge/wire/README.md.
type Pusher struct {
	*Client
	token string
}

// flaws are what may be wrong with a push. The sound ones show that the others are refused for their flaw alone.
var flaws = []string{record.SoundPush, "truncated", "bad-key", "outside-prefix", "foreign-stream", "large-value", "many-writes"}

// NewPusher issues an edge's identity, and makes a client with its token.
func (l *Load) NewPusher(seed uint64) *Pusher {
	token, err := os.ReadFile(filepath.Join(l.c.IssueEdge("faulty", []string{"l/0"}), "token"))
	rig.Must(err)
	return &Pusher{l.NewClient("faulty", seed, nil), strings.TrimSpace(string(token))}
}

func (pu *Pusher) header() map[string]string {
	return map[string]string{"Authorization": "Bearer " + pu.token, "Content-Type": "application/octet-stream"}
}

// Step pushes one operation, in a new stream. Its first write is always sound, and must not be made if the rest is not.
func (pu *Pusher) Step() {
	if pu.Rng.IntN(2) > 0 { // each costs a pull too
		return
	}
	p := pu.anyMember().Process.Load()
	h, ok := pu.greet(p)
	if !ok {
		return
	}
	r, flaw := pu.NewRequest(), flaws[pu.Rng.IntN(len(flaws))]
	r.Put(fmt.Sprintf("l/00/%d.0", r.Number))
	r.Put(fmt.Sprintf("l/%s/%d.1", cmp.Or(map[string]string{"outside-prefix": "99", "bad-key": "00\n"}[flaw], "00"), r.Number))
	e := &record.Entry{
		Kind: record.KindWrite, Member: p.Member.Name, Life: p.Life, Client: pu.name,
		Write: r.Number, Ops: r.ops, Author: pu.name, Push: flaw, Start: pu.c.Record.Now(),
	}
	a := pu.c.Call(p, "POST", "/v1/sync/push", deflate(pu.encodePush(h, r.ops, flaw)), pu.header())
	// A push that is answered may yet be waiting, so it has a code, as any write in doubt has.
	e.Status, e.Code, e.Text = a.Status, cmp.Or(a.Problem.Code, "pushed"), a.Problem.Detail
	pu.c.Record.Add(e)
}

// A hello is the first frame of a pull.
type hello struct {
	Parent    uint64
	Disk      uint64
	StreamTag uint64 `json:"stream_tag"`
}

// greet begins a pull, and reads only its hello.
func (pu *Pusher) greet(p *rig.Process) (h hello, ok bool) {
	if p == nil {
		return h, false
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	request := append(appendText([]byte{1, 1}, "l/00/none"), 0, 0, 0, 0) // no clock, streams, position or hashes
	resp, err := pu.c.Open(ctx, p, "POST", "/v1/sync/pull", deflate(request), pu.header())
	if err != nil {
		return h, false
	}
	defer resp.Body.Close()
	inflated, err := zlib.NewReader(resp.Body)
	if err != nil {
		return h, false
	}
	frames := bufio.NewReader(inflated)
	binary.ReadUvarint(frames) // its kind
	binary.ReadUvarint(frames) // its length
	err = json.NewDecoder(frames).Decode(&h)
	return h, err == nil
}

func (pu *Pusher) encodePush(h hello, ops []record.Op, flaw string) []byte {
	var writes [][2]string
	for _, op := range ops {
		writes = append(writes, [2]string{op.Key, valueOf(op.Set[""])})
	}
	switch flaw {
	case "foreign-stream":
		h.StreamTag ^= 1
	case "large-value":
		writes[1][1] = strings.Repeat("x", 1<<20+1)
	case "many-writes":
		for len(writes) <= 1000 {
			writes = append(writes, [2]string{fmt.Sprint(ops[0].Key, "/", len(writes)), "x"})
		}
	}
	b := binary.BigEndian.AppendUint64([]byte{1, 0}, h.StreamTag<<40|pu.Rng.Uint64N(1<<40))
	b = append(binary.AppendUvarint(binary.AppendUvarint(b, h.Parent), h.Disk), 0, 1, 1) // no clock, and one operation, which is number 1
	b = append(appendText(b, pu.name), 0)                                                // it follows no other
	b = binary.AppendUvarint(b, uint64(len(writes)))
	for _, w := range writes {
		b = append(appendText(b, w[0]), 0)       // a put
		b = append(appendText(b, w[1]), 0, 0, 0) // that replaces, offsets and thins nothing
	}
	if flaw == "truncated" {
		return b[:len(b)-1-pu.Rng.IntN(100)]
	}
	return b
}

func appendText(b []byte, text string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

func deflate(request []byte) []byte {
	var out bytes.Buffer
	z, _ := zlib.NewWriterLevel(&out, zlib.BestSpeed)
	z.Write(request)
	z.Close()
	return out.Bytes()
}
