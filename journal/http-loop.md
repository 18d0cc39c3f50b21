# Who runs the loop around HTTP

**The problem.** A third of a busy member's core went to HTTP outside our handlers, and half of that was not socket calls.
For each request, `http.Server` starts a goroutine to listen for the client leaving, and wakes it again to stop it. It also
makes a context, moves deadlines several times, and copies the answer's headers.

**What was chosen.** `internal/admission` runs the loop, on one goroutine for each connection.
