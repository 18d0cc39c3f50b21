package main

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestAStalledReaderOfTheLogCostsLinesAndSaysHowMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		log := &logWriter{to: pipe}
		for _, line := range []string{"stuck\n", "dropped\n", "dropped\n"} {
			io.WriteString(log, line)
		}
		var read strings.Builder
		go io.Copy(&read, reader)
		synctest.Wait()
		io.WriteString(log, "next\n")
		pipe.Close()
		synctest.Wait()
		if got := read.String(); !strings.HasPrefix(got, "stuck\n") || !strings.HasSuffix(got, " dropped_lines=2\nnext\n") {
			t.Errorf("the log is %q", got)
		}
	})
}
