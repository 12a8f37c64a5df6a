package main

import (
	"errors"
	"math"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// sample describes a machine. Its counters are cumulative.
type sample struct {
	UnixSeconds int64  `json:"time"`
	Roles       string `json:"roles"`
	Processor   string `json:"processor"`
	// The times are those of all CPUs, in seconds. A CPU that is idle while a thread waits for a disk has IOWaitTime.
	BusyTime   float64 `json:"busy_s"`
	StealTime  float64 `json:"steal_s"`
	IOWaitTime float64 `json:"iowait_s"`
	IdleTime   float64 `json:"idle_s"`
	// UserTime and SystemTime are the parts of BusyTime in Zephyr's processes, by their subcommand.
	UserTime   map[string]float64 `json:"user_s"`
	SystemTime map[string]float64 `json:"system_s"`
	// DiskReadBytes and DiskWrittenBytes are those of the disk that has transferred the most.
	DiskReadBytes    float64 `json:"disk_read"`
	DiskWrittenBytes float64 `json:"disk_written"`
	// SentPacketCount and ReceivedPacketCount are those of each interface but loopback.
	SentPacketCount     map[string]uint64 `json:"sent"`
	ReceivedPacketCount map[string]uint64 `json:"received"`
	// DroppedPacketCount counts the packets for which an interface or a UDP socket had no buffer.
	DroppedPacketCount float64 `json:"dropped"`
	// EchoMicroseconds has the round trips that have ended since the previous sample.
	EchoMicroseconds []int64 `json:"echo_us"`
}

const sectorBytes, ticksPerSecond = 512, 100

// sampleReader keeps the CPU time of processes that have ended.
type sampleReader struct {
	processor string
	// processes has the latest figures by process ID, and userTicks and systemTicks their sums by subcommand.
	processes              map[int]procfs.ProcStat
	userTicks, systemTicks map[string]uint
}

func newSampleReader() *sampleReader {
	r := &sampleReader{userTicks: map[string]uint{}, systemTicks: map[string]uint{}}
	if system, err := procfs.NewDefaultFS(); err == nil {
		if cpus, err := system.CPUInfo(); err == nil && len(cpus) > 0 {
			r.processor = cpus[0].ModelName + " model " + cpus[0].Model
		}
	}
	return r
}

func (r *sampleReader) readSample() (*sample, error) {
	self, selfError := procfs.Self()
	system, systemError := procfs.NewDefaultFS()
	blockDevices, blockError := blockdevice.NewDefaultFS()
	if err := errors.Join(selfError, systemError, blockError); err != nil {
		return nil, err
	}
	stat, statError := system.Stat()
	devices, deviceError := self.NetDev()
	protocols, protocolError := self.Snmp()
	disks, diskError := blockDevices.ProcDiskstats()
	if err := errors.Join(statError, deviceError, protocolError, diskError, r.addProcessTimes(system)); err != nil {
		return nil, err
	}
	cpu := stat.CPUTotal
	s := &sample{
		UnixSeconds: time.Now().Unix(), Processor: r.processor,
		BusyTime:  math.Round(ticksPerSecond*(cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ)) / ticksPerSecond,
		StealTime: cpu.Steal, IOWaitTime: cpu.Iowait, IdleTime: cpu.Idle,
		UserTime: convertToSeconds(r.userTicks), SystemTime: convertToSeconds(r.systemTicks),
		SentPacketCount: map[string]uint64{}, ReceivedPacketCount: map[string]uint64{}, DroppedPacketCount: *protocols.Udp.RcvbufErrors,
	}
	for name, device := range devices {
		if name != "lo" && device.TxPackets > 0 {
			s.SentPacketCount[name], s.ReceivedPacketCount[name] = device.TxPackets, device.RxPackets
			s.DroppedPacketCount += float64(device.TxDropped + device.RxDropped)
		}
	}
	for _, disk := range disks {
		if read, written := float64(sectorBytes*disk.ReadSectors), float64(sectorBytes*disk.WriteSectors); read+written > s.DiskReadBytes+s.DiskWrittenBytes {
			s.DiskReadBytes, s.DiskWrittenBytes = read, written
		}
	}
	return s, nil
}

// addProcessTimes skips a process that ends meanwhile.
func (r *sampleReader) addProcessTimes(system procfs.FS) error {
	processes, err := system.AllProcs()
	previous := r.processes
	r.processes = map[int]procfs.ProcStat{}
	for _, process := range processes {
		arguments, _ := process.CmdLine()
		if len(arguments) < 2 || !strings.HasPrefix(filepath.Base(arguments[0]), "zephyr") {
			continue
		}
		if stat, err := process.Stat(); err == nil {
			r.processes[process.PID] = stat
			r.userTicks[arguments[1]] += stat.UTime - min(stat.UTime, previous[process.PID].UTime)
			r.systemTicks[arguments[1]] += stat.STime - min(stat.STime, previous[process.PID].STime)
		}
	}
	return err
}

func convertToSeconds(ticks map[string]uint) map[string]float64 {
	seconds := map[string]float64{}
	for name, count := range ticks {
		seconds[name] = float64(count) / ticksPerSecond
	}
	return seconds
}
