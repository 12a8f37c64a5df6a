package cpuset

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

const (
	stealSampleInterval = 2 * time.Second
	// The mean rises within about 10 s, and falls within a minute. A host takes little from an idle machine, so one that
	// has just been relieved would otherwise get its load back.
	stealRiseWeight, stealFallWeight = 0.2, 0.03
)

// StealMeter follows the share of this process's CPUs that the host of a virtual machine takes. The zero value has none.
type StealMeter struct {
	percent atomic.Int32
	// isSampling is set for stealSampleInterval from the start of a sample, which owns the other fields.
	isSampling                        atomic.Bool
	share, stealSeconds, totalSeconds float64
}

// GetPercent may start a sample in the background, so the mean is current only if it is called at least every second.
// It is safe for concurrent use.
func (m *StealMeter) GetPercent() int {
	if m.isSampling.CompareAndSwap(false, true) {
		go func() {
			m.recordTimes(readStealSeconds())
			time.Sleep(stealSampleInterval)
			m.isSampling.Store(false)
		}()
	}
	return int(m.percent.Load())
}

// readStealSeconds returns 0 for the CPUs that /proc does not list.
func readStealSeconds() (stealSeconds, totalSeconds float64) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := files.Stat()
	cpus, _ := GetAllowed()
	for _, index := range cpus {
		cpu := stat.CPU[int64(index)]
		stealSeconds += cpu.Steal
		totalSeconds += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal + cpu.Idle + cpu.Iowait
	}
	return stealSeconds, totalSeconds
}

// recordTimes takes cumulative seconds.
func (m *StealMeter) recordTimes(stealSeconds, totalSeconds float64) {
	if m.totalSeconds > 0 && totalSeconds > m.totalSeconds {
		sample, weight := min(max((stealSeconds-m.stealSeconds)/(totalSeconds-m.totalSeconds), 0), 1), stealFallWeight
		if sample > m.share {
			weight = stealRiseWeight
		}
		m.share += weight * (sample - m.share)
		m.percent.Store(int32(100 * m.share))
	}
	m.stealSeconds, m.totalSeconds = stealSeconds, totalSeconds
}
