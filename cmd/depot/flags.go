package main

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/cli/exit"
	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
	"github.com/xhit/go-str2duration/v2"
)

// An ambiguity is a way to write a quantity that people mean differently, and that its parser would take in silence.
type ambiguity struct {
	spelling *regexp.Regexp
	why      string
}

const (
	commaIsAmbiguous = "a comma may mark decimals or thousands; write 1.5 or 1500"
	pointIsAmbiguous = "that point may mark decimals or thousands; write 1.5 or 1500"
)

var ambiguousSizes = []ambiguity{
	{regexp.MustCompile(`,`), commaIsAmbiguous},
	{regexp.MustCompile(`^[1-9]\d{0,2}\.\d{3}(\D|$)`), pointIsAmbiguous},
	{regexp.MustCompile(`^(\d{1,4}|\d*\.\d*)\s*$`), "it has no unit, such as B, MiB or GiB"}, // a longer number is plainly bytes
	{regexp.MustCompile(`[KMGTPE]i?b\s*$`), "a small b may mean bits; write B for bytes"},
}

var ambiguousDurations = []ambiguity{
	{regexp.MustCompile(`,`), commaIsAmbiguous},
	{regexp.MustCompile(`(^|[a-z])[1-9]\d{0,2}\.\d\d0[a-z]`), pointIsAmbiguous}, // programs print 1.234s, and never 3.600s
	{regexp.MustCompile(`\dm[\d.]+[wdhm]($|\d)`), "m is minutes; write months as days"},
}

func checkUnambiguous(text string, known []ambiguity) error {
	for _, a := range known {
		if a.spelling.MatchString(text) {
			return fmt.Errorf("%q is ambiguous: %s", text, a.why)
		}
	}
	return nil
}

// A byteSize is a flag such as 8MiB.
type byteSize int64

func (b *byteSize) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	if err != nil || n == 0 || n > math.MaxInt64/2 {
		return fmt.Errorf("%q is not a size such as 512MiB", text)
	}
	*b = byteSize(n)
	return checkUnambiguous(string(text), ambiguousSizes)
}

// A sizeOrNone is a byteSize that may be 0.
type sizeOrNone byteSize

func (s *sizeOrNone) UnmarshalText(text []byte) error {
	if *s = 0; string(text) == "0" {
		return nil
	}
	return (*byteSize)(s).UnmarshalText(text)
}

// decodeDuration reads a flag such as 90s or 1d12h. Go's own durations stop at hours.
func decodeDuration(ctx *kong.DecodeContext, target reflect.Value) error {
	const wanted = "a duration such as 30s, 12h or 7d"
	text, err := popValue(ctx, wanted)
	if err != nil {
		return err
	} else if err := checkUnambiguous(text, ambiguousDurations); err != nil {
		return err
	}
	d, err := str2duration.ParseDuration(text)
	if err != nil || d < 0 {
		return fmt.Errorf("%q is not %s", text, wanted)
	}
	target.SetInt(int64(d))
	return nil
}

// decodeString keeps an argument's bytes. The parser's own way replaces those that are not UTF-8.
func decodeString(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("string")
	if err == nil {
		target.SetString(token.String())
	}
	return err
}

// decodeInt reads decimal digits. The parser's own way takes 010 for eight.
func decodeInt(ctx *kong.DecodeContext, target reflect.Value) error {
	const wanted = "a whole number"
	text, err := popValue(ctx, wanted)
	if err != nil {
		return err
	}
	switch n, err := strconv.ParseInt(text, 10, 0); {
	case err != nil || n < 0 && target.CanUint():
		return fmt.Errorf("%q is not %s", text, wanted)
	case target.CanUint():
		target.SetUint(uint64(n))
	default:
		target.SetInt(n)
	}
	return nil
}

func popValue(ctx *kong.DecodeContext, wanted string) (text string, _ error) {
	if err := ctx.Scan.PopValueInto("value", &text); err != nil {
		return "", errors.New("expected " + wanted)
	}
	return text, nil
}

// checkRepeats refuses a flag that takes one value and is given twice. The parser would keep only the last.
func checkRepeats(command *kong.Context) error {
	given := map[*kong.Flag]bool{}
	for _, step := range command.Path {
		flag := step.Flag
		if flag == nil || step.Resolved || flag.IsCumulative() {
			continue
		} else if given[flag] {
			return exit.Fail(exit.Usage, command.Selected().FullPath()+" --help", "--%s is given twice, and takes one value", flag.Name)
		}
		given[flag] = true
	}
	return nil
}

// neverEmpty are the flags that would allow more if they were left out: the command would act as the authority, or make a token
// that reads everything, or one for the members.
var neverEmpty = []string{"token", "role", "edge"}

// checkEmpty refuses such a flag with no value, as a script gives it from a variable that was never set.
func checkEmpty(command *kong.Context) error {
	for _, step := range command.Path {
		flag := step.Flag
		if flag == nil || step.Resolved || !slices.Contains(neverEmpty, flag.Name) {
			continue
		} else if value := flag.Target; value.Len() == 0 || strings.TrimSpace(value.String()) == "" {
			return exit.Fail(exit.Usage, "a value after --"+flag.Name+", or leave that out", "--%s is empty", flag.Name)
		}
	}
	return nil
}

// A dotFlag is a dot as the API and the conditions spell it.
type dotFlag causal.Dot

func (f *dotFlag) UnmarshalText(text []byte) error {
	d, err := causal.ParseDot(string(text))
	*f = dotFlag(d)
	return err
}
