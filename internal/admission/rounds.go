package admission

import (
	"os"
	"strconv"
	"sync"
	"time"
)

// roundReads is how many reads may begin between two looks at the sockets. Zero is any number.
var roundReads, _ = strconv.Atoi(os.Getenv("K"))

// rounds makes reads wait for the writes that have arrived meanwhile. A byte in a pipe tells when Go has looked.
type rounds struct {
	mu      sync.Mutex
	begun   int
	waiting []chan struct{}
	running bool
	r, w    *os.File
}

func newRounds() *rounds {
	r, w, _ := os.Pipe()
	return &rounds{r: r, w: w}
}

func (q *rounds) enter(wake chan struct{}) {
	if roundReads == 0 {
		return
	}
	q.mu.Lock()
	if q.begun++; q.begun >= roundReads/2 && !q.running {
		q.running = true
		go q.run()
	}
	wait := q.begun > roundReads
	if wait {
		q.waiting = append(q.waiting, wake)
	}
	q.mu.Unlock()
	if wait {
		<-wake
	}
}

func (q *rounds) run() {
	raw, _ := q.r.SyscallConn()
	var b [8]byte
	for {
		rung := false
		q.r.SetReadDeadline(time.Now().Add(4 * time.Millisecond))
		raw.Read(func(uintptr) bool {
			if rung {
				return true
			}
			q.w.Write(b[:1])
			rung = true
			return false
		})
		q.r.SetReadDeadline(time.Time{})
		q.r.Read(b[:])
		q.mu.Lock()
		n := min(len(q.waiting), roundReads)
		for _, wake := range q.waiting[:n] {
			wake <- struct{}{}
		}
		q.waiting = q.waiting[n:]
		q.begun = n + len(q.waiting)
		q.running = n > 0
		q.mu.Unlock()
		if n == 0 {
			return
		}
	}
}
