// Command mutate shows that the tests can fail. It breaks each rule of the protocol in turn, through go's -overlay
// so that no file is touched, and demands that the test which the mutation names fails. From the repository's root:
//
//	go run ./internal/sim/mutate [-in PACKAGES] [REGEXP]
//
// It tries the mutations whose names match. See docs/testing.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
)

func main() {
	in := flag.String("in", "", "run all tests of these `packages` in place of the named test, to find one to name")
	flag.Parse()
	if err := run(strings.Join(flag.Args(), "|"), strings.Fields(*in)); err != nil {
		fmt.Fprintln(os.Stderr, "mutate:", err)
		os.Exit(1)
	}
}

func run(pattern string, packages []string) error {
	chosen, err := regexp.Compile(pattern)
	if err != nil {
		return err
	}
	mutations, err := parse(catalogue)
	if err != nil {
		return err
	}
	code, err := load(".")
	if err != nil {
		return err
	}
	var failures []error
	tried := 0
	for _, m := range mutations {
		if !chosen.MatchString(m.name) {
			continue
		}
		tried++
		caughtBy, err := try(code, m, packages)
		if err != nil {
			caughtBy = []string{"NOT CAUGHT"}
			failures = append(failures, fmt.Errorf("%s: %w", m.name, err))
		}
		fmt.Printf("%-32s %s\n", m.name, strings.Join(caughtBy, " "))
	}
	if tried == 0 {
		return fmt.Errorf("no mutation's name matches %q", pattern)
	}
	return errors.Join(failures...)
}

var errSurvived = errors.New("the tests pass with the rule broken")

// try returns the tests that fail with m applied: the one that m names, or any of the given packages.
func try(code *source, m mutation, packages []string) ([]string, error) {
	changed, err := code.apply(m.patches)
	if err != nil {
		return nil, err
	}
	selection := packages
	if len(packages) == 0 {
		dir, err := code.packageOf(m.test)
		if err != nil {
			return nil, err
		}
		selection = []string{"-run=^" + m.test + "$", "-failfast", dir}
	}
	if failed, err := goTest(nil, selection); err != nil {
		return nil, err
	} else if len(failed) > 0 {
		return nil, fmt.Errorf("%s fails with nothing broken", failed)
	}
	failed, err := goTest(changed, selection)
	if err == nil && len(failed) == 0 {
		return nil, errSurvived
	}
	return failed, err
}
