package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/cli/datafile"
	"depotledger.example/depot/internal/roster"
)

// founders are the members in a list, numbered from 1.
type founders []roster.Member

// readMembers takes a "name host:port" a line, or {"name", "address"} objects.
func readMembers(file io.Reader) (founders, error) {
	text, err := datafile.Text(file)
	if err != nil {
		return nil, err
	}
	var members founders
	if datafile.StartsAsJSON(text) {
		err = members.addObjects(text)
	} else {
		err = members.addLines(text)
	}
	if err == nil && len(members) == 0 {
		err = errors.New("it lists no member")
	}
	return members, err
}

// addLines skips blank lines and # comments.
func (f *founders) addLines(text io.Reader) error {
	lines, n := bufio.NewScanner(text), 1
	for ; lines.Scan(); n++ {
		if err := f.addLine(lines.Text()); err != nil {
			return fmt.Errorf("line %d: %w", n, err)
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("line %d: %w", n, err)
	}
	return nil
}

func (f *founders) addLine(line string) error {
	if strings.Contains(strings.TrimRight(line, "\r"), "\r") { // or a comment would hide the members after it
		return errors.New("it ends in a bare CR: save the file with LF or CRLF")
	}
	line, _, _ = strings.Cut(line, "#")
	switch fields, err := strings.Fields(line), datafile.CheckText([]byte(line)); {
	case err != nil || len(fields) == 0:
		return err
	case len(fields) != 2:
		return fmt.Errorf("%.200q is not a name and an address, with a space between", line)
	default:
		return f.add(fields[0], fields[1])
	}
}

func (f *founders) addObjects(text io.Reader) error {
	for record, err := range datafile.JSON(text, bufio.MaxScanTokenSize) {
		if err != nil {
			return err
		}
		var m struct {
			Name    string `json:"name"`
			Address string `json:"address"`
		}
		if json.Unmarshal(record.Object, &m, json.RejectUnknownMembers(true), json.MatchCaseInsensitiveNames(true)) != nil {
			err = cmp.Or(record.Err, errors.New(`a member has one "name" and one "address", both strings, and nothing else`))
		} else {
			err = f.add(m.Name, m.Address)
		}
		if err != nil {
			return fmt.Errorf("%v: %w", record.Place, err)
		}
	}
	return nil
}

func (f *founders) add(name, address string) error {
	m := roster.Member{ID: causal.MemberID(len(*f) + 1), Name: name, Address: address}
	if err := cmp.Or(identity.CheckMember(m), roster.CheckAddress(m, *f)); err != nil {
		return err
	}
	*f = append(*f, m)
	return nil
}
