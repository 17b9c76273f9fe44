package cores

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

func allowed() (Set, error) {
	var mask unix.CPUSet
	if err := unix.SchedGetaffinity(0, &mask); err != nil {
		return nil, err
	}
	var s Set
	for cpu := 0; len(s) < mask.Count(); cpu++ {
		if mask.IsSet(cpu) {
			s = append(s, cpu)
		}
	}
	slices.SortStableFunc(s, func(a, b int) int { return cmp.Compare(firstSibling(a), firstSibling(b)) })
	return s, nil
}

// firstSibling names the physical core of a processor by the lowest of its threads.
func firstSibling(cpu int) int {
	list, _ := os.ReadFile(fmt.Sprintf("/sys/devices/system/cpu/cpu%d/topology/thread_siblings_list", cpu))
	_, _ = fmt.Sscanf(string(list), "%d", &cpu) // without the list, it is its own core
	return cpu
}

func confine(s Set) error {
	var mask unix.CPUSet
	for _, cpu := range s {
		mask.Set(cpu)
	}
	// Affinity belongs to threads, and new ones inherit it. The second pass
	// catches any that an unmoved thread started during the first.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(id, &mask); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}
