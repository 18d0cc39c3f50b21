package main

import (
	"strings"
	"testing"

	"depotledger.example/depot/internal/cli/exit"
)

func TestSizesAreReadOrRefusedAndNeverGuessed(t *testing.T) {
	for text, want := range map[string]byteSize{
		"1.5GiB": 3 << 29, "512 MiB": 512 << 20, "2gb": 2e9, "1Gi": 1 << 30, "0.125GiB": 128 << 20, "1048576": 1 << 20, "512B": 512,
		"1,5GiB": 0, "1,024MiB": 0, "1.024MiB": 0, "1 5GiB": 0, "512": 0, "1.5": 0, "100Mb": 0, "100Mbit": 0, "-1GiB": 0, "": 0,
	} {
		var got byteSize
		if err := got.UnmarshalText([]byte(text)); (err != nil) != (want == 0) || err == nil && got != want {
			t.Errorf("%q: got %d and %v, want %d", text, got, err, want)
		}
	}
}

func TestFlagsThatCouldBeMisreadAreRefused(t *testing.T) {
	const parsed = "admin" // the command went on to look for its authority
	for line, want := range map[string]string{
		"token create --lifetime 1d12h":             parsed,
		"token create --lifetime 1.5h":              parsed,
		"token create --lifetime 1m1.234s":          parsed,
		"token create --lifetime 1m30ms":            parsed,
		"token create --lifetime 1,5h":              "a comma may mark",
		"token create --lifetime 3.600s":            "that point may mark",
		"token create --lifetime 1m15d":             "m is minutes",
		"token create --lifetime 6M":                "not a duration",
		"token create --lifetime 30":                "not a duration",
		"status --retry-for=-5s":                    "not a duration",
		"scan --limit 0x10":                         "not a whole number",
		"scan --limit=-1":                           "not a whole number",
		"token create --rights read --rights write": parsed,
		"token create --name a --name=b":            "--name is given twice",
		"export --prefix a/ --prefix b/":            "--prefix is given twice",
		"serve --dir a --memory 1GiB --memory 2GiB": "--memory is given twice",
	} {
		var said strings.Builder
		code := run(t.Context(), strings.Fields(line), nil, &said, &said)
		if !strings.Contains(said.String(), want) || (code == exit.Usage) == (want == parsed) {
			t.Errorf("%s: exit code %d, and %s", line, code, said.String())
		}
	}
}
