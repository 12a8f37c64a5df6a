package main

import (
	"fmt"
	"io"
)

// A generator has its full capacity while its host takes at most toleratedSteal of the time in which it has work, and
// minCapacityPercent from about fatalSteal on, where a generator and its proxy no longer carry 60,000 calls per second on
// 8 CPUs. As a share of all its time, the steal would fall with the generator's load, and so give that load back.
const toleratedSteal, fatalSteal, minCapacityPercent = 0.25, 0.6, 10

func getCapacityPercent(u *usage) int {
	stealShare := u.Steal / max(u.Cores-u.Idle-u.IOWait, 0.01)
	return min(100, max(minCapacityPercent, int(100*(fatalSteal-stealShare)/(fatalSteal-toleratedSteal))))
}

// runCapacity prints how much load a generator should get, in percent, from its steal during a run. It stands in for
// the load balancer that would send fewer requests to a slow front end.
func runCapacity(arguments []string, output io.Writer) error {
	if len(arguments) != 2 {
		return fmt.Errorf("capacity got %d arguments, expected DIRECTORY and RUN", len(arguments))
	}
	m := readMachine(arguments[0])
	u := measureUsage(m.readRunPeriods()[arguments[1]], m)
	if u.Cores == 0 {
		return fmt.Errorf("%s has no samples of the run %q", arguments[0], arguments[1])
	}
	_, err := fmt.Fprintln(output, getCapacityPercent(u))
	return err
}
