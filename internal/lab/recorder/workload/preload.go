package workload

import (
	crand "crypto/rand"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/recorder/rig"
)

// AboveBulk is below every key whose writes are recorded.
const AboveBulk = "c"

// These begin the keys of the loads that judge their own records.
const SealPrefix, UndoPrefix, PermitPrefix = "b/seal/", "b/undo/", "b/permit/"

// JudgesItself reports whether a key is of one of those.
func JudgesItself(key string) bool {
	return strings.HasPrefix(key, SealPrefix) || strings.HasPrefix(key, UndoPrefix) || strings.HasPrefix(key, PermitPrefix)
}

// Preload writes bulk until there is a dictionary, and then some records that use it.
func (cl *Client) Preload(megabytes int) {
	m := cl.c.Members()[0]
	for i := 0; i < 1000; i++ {
		if files, _ := filepath.Glob(filepath.Join(m.Data(), "dictionaries", "*")); len(files) > 0 {
			break
		}
		r := cl.NewRequest()
		for j := range 100 {
			r.Put(fmt.Sprintf("b/%03d/%02d", i, j))
		}
		r.encode()
		cl.c.Call(m.Process.Load(), r.method, r.path, r.body, nil)
		time.Sleep(10 * time.Millisecond)
	}
	for i := range 4 * megabytes {
		noise := make([]byte, 256<<10)
		crand.Read(noise)
		cl.c.Call(m.Process.Load(), "PUT", fmt.Sprintf("/v1/kv/b/noise/%d", i), noise, nil)
	}
	time.Sleep(3 * rig.Round)
	for i := range 20 {
		r := cl.NewRequest()
		for j := range 50 {
			r.Put(fmt.Sprintf("p/%03d/%02d", i, j))
		}
		cl.Write(m, r)
	}
}
