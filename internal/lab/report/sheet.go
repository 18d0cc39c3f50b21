package report

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
)

// Sheet is the figures of a run, in the order in which they are printed.
type Sheet struct {
	Figures []*Figure
}

// Figure is one line of a Sheet. Its targets are upper limits, and 0 is none.
type Figure struct {
	Name      string
	Value     float64
	Unit      string
	Must, Aim float64

	text     string // stands in for the value
	promised bool   // Must is a promise of the store, and not a target for its speed
}

// Add appends a figure.
func (s *Sheet) Add(name string, value float64, unit string) *Figure {
	f := &Figure{Name: name, Value: value, Unit: unit}
	s.Figures = append(s.Figures, f)
	return f
}

// Note appends a line that is not a measurement.
func (s *Sheet) Note(name string, format string, args ...any) {
	s.Add(name, 0, "").text = fmt.Sprintf(format, args...)
}

// Get returns a figure that was added. It panics if there is none of that name.
func (s *Sheet) Get(name string) *Figure {
	f := s.Find(name)
	if f == nil {
		panic("the sheet has no figure named " + name)
	}
	return f
}

// Find returns the figure of that name, or nil.
func (s *Sheet) Find(name string) *Figure {
	for _, f := range s.Figures {
		if f.Name == name {
			return f
		}
	}
	return nil
}

// Targets sets what the figure must stay within, and what it aims for.
func (f *Figure) Targets(must, aim float64) { f.Must, f.Aim = must, aim }

// Promise sets a limit that the store promises, so that a run which misses it has failed.
func (f *Figure) Promise(must float64) { f.Must, f.promised = must, true }

// ErrBrokenPromise says that a run has missed a limit that is promised.
var ErrBrokenPromise = errors.New("a promise was missed")

// Check returns ErrBrokenPromise if a figure is beyond its promise.
func (s *Sheet) Check() error {
	for _, f := range s.Figures {
		if f.promised && f.Value > f.Must {
			return fmt.Errorf("%w: %s", ErrBrokenPromise, f)
		}
	}
	return nil
}

// Print writes a line for each figure, as "name: number unit (targets)".
func (s *Sheet) Print(w io.Writer) {
	for _, f := range s.Figures {
		fmt.Fprintln(w, f)
	}
}

func (f *Figure) String() string {
	if f.text != "" {
		return f.Name + ": " + f.text
	}
	line := strings.TrimSpace(f.Name + ": " + number(f.Value) + " " + f.Unit)
	var targets []string
	for i, limit := range []float64{f.Must, f.Aim} {
		if limit == 0 {
			continue
		}
		verdict := "MISSED"
		if f.Value <= limit {
			verdict = "met"
		}
		targets = append(targets, fmt.Sprintf("%s %s: %s", [...]string{"must", "aim"}[i], number(limit), verdict))
	}
	if len(targets) > 0 {
		line += "  (" + strings.Join(targets, "; ") + ")"
	}
	return line
}

// number spells v with about as many digits as mean something.
func number(v float64) string {
	decimals := 2
	if v == math.Trunc(v) || math.Abs(v) >= 1000 {
		decimals = 0
	} else if math.Abs(v) >= 10 {
		decimals = 1
	}
	return strconv.FormatFloat(v, 'f', decimals, 64)
}
