// Command mutants proves that the tests can fail. It puts known bugs back one at
// a time, and requires the simulator's scenarios, or a bounded batch of its
// seeds, to catch each. Arguments choose bugs by name.
//
// A bug reaches the compiler through an overlay: no source file changes, and the
// production code has no switch. A catch counts only if the same scenario or
// seed passes without the bug. What caught a bug last time is tried first.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

var (
	seeds = flag.Int("seeds", 3000, "how many seeds a bug may survive")
	// seedsOnly shows which bugs the seeds would find by themselves. It is off since seeds take far longer than a scenario:
	// turn it on after changing how they are drawn. The time was not measured. See journal/sharper-seeds.md.
	seedsOnly = flag.Bool("seeds-only", false, "try the seeds in place of the scenarios")

	record = flag.Bool("record", false, "write what caught each bug to "+catchersFile)
	atOnce = flag.Int("j", max(1, runtime.NumCPU()/4), "how many bugs to try side by side")
	share  = flag.String("share", "0/1", "try only the Kth of every N bugs, given as K/N; K may be any number")
	steady = flag.Bool("steady", false, "leave out the bugs whose tests use real time, threads or unseeded dice")
)

func main() {
	flag.Parse()
	if err := run(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "mutants:", err)
		os.Exit(1)
	}
}

func run(names []string) error {
	chosen, err := choose(names)
	if err != nil {
		return err
	}
	known, err := readCatchers(catchersFile)
	if err != nil {
		return err
	}
	var cache buildCache
	if len(chosen) > maxBugsInUsualCache {
		dir, err := os.MkdirTemp("", "larch-mutants-cache")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		if cache, err = newBuildCache(dir, chosen); err != nil {
			return err
		}
	}
	failures := make([]error, len(chosen))
	var hunters errgroup.Group
	hunters.SetLimit(*atOnce)
	for i, b := range chosen {
		hunters.Go(func() error {
			by, err := b.findCatcher(known.of(b), cache)
			if err == nil && by == "" {
				err = errors.New("it survived")
			}
			if err != nil {
				failures[i], by = fmt.Errorf("%s: %w", b.name, err), "NOT CAUGHT"
			} else {
				known.set(b, by)
			}
			_, err = fmt.Printf("%-40s %s\n", b.name, by)
			return err
		})
	}
	err = hunters.Wait()
	if *record {
		err = errors.Join(err, known.write(catchersFile))
	}
	return errors.Join(err, errors.Join(failures...))
}

// choose returns the named bugs, or all if none is named, thinned out as -share says.
func choose(names []string) ([]bug, error) {
	var k, n uint
	if _, err := fmt.Sscanf(*share, "%d/%d", &k, &n); err != nil || n == 0 {
		return nil, fmt.Errorf("-share must be K/N, not %q", *share)
	}
	for _, name := range names {
		if !slices.ContainsFunc(bugs, func(b bug) bool { return b.name == name }) {
			return nil, fmt.Errorf("there is no bug named %s", name)
		}
	}
	var chosen []bug
	var eligible uint
	for _, b := range bugs {
		named := len(names) == 0 || slices.Contains(names, b.name)
		if !named || *steady && !b.isSteady() {
			continue
		}
		if eligible%n == k%n {
			chosen = append(chosen, b)
		}
		eligible++
	}
	return chosen, nil
}
