package driver

import (
	"runtime"

	"github.com/zephyrline/zephyr/internal/base/cpuset"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

// minPinnedWorkerCount is where CPUs that only the collector and the monitor use become a small share.
const minPinnedWorkerCount = 6

// PinWorkers gives each worker one of the process's CPUs, and confines all other threads to the rest. It does nothing
// with few workers, or without a CPU to spare. The process must own its CPUs, and may call it once.
//
// A collection otherwise takes a quarter of the processors from the workers, whose lateness counts as latency.
func (d *Driver) PinWorkers() error {
	cpus, err := cpuset.GetAllowed()
	workerCount := len(d.workers)
	if err != nil || workerCount < minPinnedWorkerCount || workerCount >= len(cpus) {
		return err
	}
	if err := cpuset.Exclude(cpus[:workerCount]); err != nil {
		return err
	}
	// PinLoops adds a processor per worker. The collector's quarter of all processors must fit beside those.
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + (workerCount+2)/3)
	var pins []transport.Pin
	for index, w := range d.workers {
		pins = append(pins, transport.Pin{Loop: w.loop, CPUs: cpus[index : index+1]})
	}
	return transport.PinLoops(pins)
}
