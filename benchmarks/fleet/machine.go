package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// machine is the copy of one machine's RESULT_DIRECTORY.
type machine struct {
	name, directory string
	samples         []*sample
	phases          map[string]interval
}

// interval is in Unix seconds.
type interval struct{ start, end float64 }

// readMachine skips a line that a crash has cut off.
func readMachine(directory string) *machine {
	m := &machine{name: filepath.Base(directory), directory: directory, phases: map[string]interval{}}
	for line := range strings.Lines(m.readOptionalFile("samples.jsonl")) {
		if s := new(sample); json.Unmarshal([]byte(line), s) == nil {
			m.samples = append(m.samples, s)
		}
	}
	for line := range strings.Lines(m.readOptionalFile("phases.txt")) {
		var name string
		var phase interval
		if _, err := fmt.Sscan(line, &name, &phase.start, &phase.end); err == nil {
			m.phases[name] = phase
		}
	}
	return m
}

// readMachines reads the subdirectories of directory that have samples.
func readMachines(directory string) (machines []*machine, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if m := readMachine(filepath.Join(directory, entry.Name())); len(m.samples) > 0 {
			machines = append(machines, m)
		}
	}
	if len(machines) == 0 {
		return nil, fmt.Errorf("no subdirectory of %q has a samples.jsonl", directory)
	}
	return machines, nil
}

// readRunPeriods returns the measured intervals of a generator, by the name of the run.
func (m *machine) readRunPeriods() map[string]interval {
	periods := map[string]interval{}
	paths, _ := filepath.Glob(filepath.Join(m.directory, "*.interval")) // A malformed pattern finds nothing.
	for _, path := range paths {
		var period interval
		if _, err := fmt.Sscan(m.readOptionalFile(filepath.Base(path)), &period.start, &period.end); err == nil {
			periods[strings.TrimSuffix(filepath.Base(path), ".interval")] = period
		}
	}
	return periods
}

// readOptionalFile returns "" for a file that the machine has not written.
func (m *machine) readOptionalFile(name string) string {
	content, _ := os.ReadFile(filepath.Join(m.directory, name))
	return string(content)
}

// getSamples returns the samples of the seconds that overlap period.
func (m *machine) getSamples(period interval) []*sample {
	return slices.DeleteFunc(slices.Clone(m.samples), func(s *sample) bool {
		return float64(s.UnixSeconds+1) <= period.start || float64(s.UnixSeconds-1) >= period.end
	})
}

// usage has the means per machine and second of some machines. The times are in cores.
type usage struct {
	Count int     `json:"count"`
	Cores float64 `json:"cores"`
	// These six add up to Cores. Other is the busy time outside Zephyr's processes, such as that of a tunnel for packets.
	User   float64 `json:"user_cores"`
	System float64 `json:"system_cores"`
	Other  float64 `json:"other_cores"`
	IOWait float64 `json:"iowait_cores"`
	Steal  float64 `json:"steal_cores"`
	Idle   float64 `json:"idle_cores"`

	MaxSteal         float64            `json:"max_steal_cores"`
	Processes        map[string]float64 `json:"process_cores"`
	DiskReadBytes    float64            `json:"disk_read_bytes"`
	DiskWrittenBytes float64            `json:"disk_written_bytes"`
	// SentPackets and ReceivedPackets are those of the interface that has the most.
	SentPackets     float64 `json:"sent_packets"`
	ReceivedPackets float64 `json:"received_packets"`
	DroppedPackets  float64 `json:"dropped_packets"`
}

// measureUsage leaves out the machines that have fewer than two samples in period.
func measureUsage(period interval, machines ...*machine) *usage {
	u := &usage{Processes: map[string]float64{}}
	for _, m := range machines {
		if samples := m.getSamples(period); len(samples) >= 2 {
			u.addMachine(samples[0], samples[len(samples)-1])
		}
	}
	return u
}

// measureUsageByRoles omits the roles without samples in period.
func measureUsageByRoles(period interval, machines []*machine) map[string]*usage {
	groups, usages := map[string][]*machine{}, map[string]*usage{}
	for _, m := range machines {
		if samples := m.getSamples(period); len(samples) >= 2 {
			groups[samples[0].Roles] = append(groups[samples[0].Roles], m)
		}
	}
	for roles, group := range groups {
		usages[roles] = measureUsage(period, group...)
	}
	return usages
}

func (u *usage) addMachine(first, last *sample) {
	u.Count++
	seconds := float64(last.UnixSeconds - first.UnixSeconds)
	addToMean := func(mean *float64, change float64) { *mean += (change/seconds - *mean) / float64(u.Count) }
	var userTime, systemTime, sentCount, receivedCount float64
	for name := range last.UserTime {
		u.Processes[name] += 0
	}
	for name, mean := range u.Processes {
		user, system := last.UserTime[name]-first.UserTime[name], last.SystemTime[name]-first.SystemTime[name]
		addToMean(&mean, user+system)
		userTime, systemTime, u.Processes[name] = userTime+user, systemTime+system, mean
	}
	for name := range last.SentPacketCount {
		sentCount = max(sentCount, float64(last.SentPacketCount[name]-first.SentPacketCount[name]))
		receivedCount = max(receivedCount, float64(last.ReceivedPacketCount[name]-first.ReceivedPacketCount[name]))
	}
	addToMean(&u.User, userTime)
	addToMean(&u.System, systemTime)
	addToMean(&u.Other, last.BusyTime-first.BusyTime-userTime-systemTime)
	addToMean(&u.IOWait, last.IOWaitTime-first.IOWaitTime)
	addToMean(&u.Steal, last.StealTime-first.StealTime)
	addToMean(&u.Idle, last.IdleTime-first.IdleTime)
	addToMean(&u.DiskReadBytes, last.DiskReadBytes-first.DiskReadBytes)
	addToMean(&u.DiskWrittenBytes, last.DiskWrittenBytes-first.DiskWrittenBytes)
	addToMean(&u.SentPackets, sentCount)
	addToMean(&u.ReceivedPackets, receivedCount)
	addToMean(&u.DroppedPackets, last.DroppedPacketCount-first.DroppedPacketCount)
	u.MaxSteal = max(u.MaxSteal, (last.StealTime-first.StealTime)/seconds)
	u.Cores = u.User + u.System + u.Other + u.IOWait + u.Steal + u.Idle
}

func (u *usage) String() string {
	if u.Cores == 0 {
		return "no samples"
	}
	scale := 100 / u.Cores
	return fmt.Sprintf("user %.0f%%, system %.0f%%, other %.0f%%, disk wait %.0f%%, steal %.0f%%, idle %.0f%%; disk %.0f/%.0f MB/s; packets/s %.0f out, %.0f in, %.0f dropped",
		scale*u.User, scale*u.System, scale*u.Other, scale*u.IOWait, scale*u.Steal, scale*u.Idle,
		u.DiskReadBytes/1e6, u.DiskWrittenBytes/1e6, u.SentPackets, u.ReceivedPackets, u.DroppedPackets)
}
