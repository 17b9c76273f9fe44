// Package cores shares out this machine's processors between the servers of a
// benchmark and its load generator, so that neither takes time from the other.
package cores

import (
	"fmt"
	"runtime"
	"strconv"
	"strings"
)

// Set is some processors, by the kernel's numbers.
type Set []int

// String lists the set as taskset wants it.
func (s Set) String() string {
	numbers := make([]string, len(s))
	for i, cpu := range s {
		numbers[i] = strconv.Itoa(cpu)
	}
	return strings.Join(numbers, ",")
}

// Plan says who runs where.
type Plan struct {
	Servers []Set `json:"servers"`
	Load    Set   `json:"load"`
}

// maxLoadCores is ample for 60,000 carts a second. More would only spread the generator thin.
const maxLoadCores = 20

// Divide gives each server its own processors among those that this process may
// use, and the generator others. Threads of one physical core stay together.
func Divide(servers, each int) (Plan, error) {
	free, err := allowed()
	if err != nil {
		return Plan{}, err
	}
	if len(free) <= servers*each {
		return Plan{}, fmt.Errorf("%d servers of %d cores leave none of this machine's %d for the load: ask for fewer", servers, each, len(free))
	}
	var p Plan
	for range servers {
		p.Servers, free = append(p.Servers, free[:each]), free[each:]
	}
	p.Load = free[:min(len(free), maxLoadCores)]
	return p, nil
}

// Confine moves this process onto s.
func (s Set) Confine() error {
	if err := confine(s); err != nil {
		return fmt.Errorf("moving to cores %v: %w", s, err)
	}
	runtime.GOMAXPROCS(len(s))
	return nil
}
