// Package report holds the measurements of a benchmark, merges those of several generator
// processes, and presents them as JSON, text and HTML.
package report

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/zephyrline/zephyr/internal/bench/workload"
)

// Measurement is the raw outcome of a run, with histograms. It is the content of a result file.
type Measurement struct {
	Workload *workload.Workload `json:"workload"`
	Limits   Limits             `json:"limits"`
	// StartedAt is the start of the warm-up. The generators of one run share it.
	StartedAt        time.Time `json:"started_at"`
	GeneratorIndexes []int     `json:"generator_indexes"`
	GeneratorCount   int       `json:"generator_count"`
	// Version is the generator's build, and Interface is empty for a target other than Zephyr.
	Version   string `json:"version"`
	Interface string `json:"interface"`

	Traffic          *Traffic `json:"traffic"`
	ClientCPUSeconds float64  `json:"client_cpu_s"`
	// ProxyCPUSeconds is that of the generators' proxies, if they have any.
	ProxyCPUSeconds float64 `json:"proxy_cpu_s,omitempty"`
	// ProxyMetrics has the metrics page of the generator's proxy at the start and the end of the interval. Merge ignores it.
	ProxyMetrics [2]string `json:"proxy_metrics,omitzero"`
	// ConnectedAt is when the generator's clients were ready. Merge ignores it.
	ConnectedAt time.Time `json:"connected_at,omitzero"`
	// BusyCPUSeconds is that of the generator's whole machine. Its host took StealCPUSeconds of it.
	BusyCPUSeconds  float64 `json:"busy_cpu_s"`
	StealCPUSeconds float64 `json:"steal_cpu_s"`
	// HTTPSentBytes is what gRPC and JSON clients sent to the caches.
	HTTPSentBytes  float64 `json:"http_sent_bytes"`
	PreloadSeconds float64 `json:"preload_s"`
	Check          Check   `json:"check"`
	// Server is nil in the result files of all generators but the first.
	Server *Server      `json:"server,omitempty"`
	Faults []FaultEvent `json:"faults,omitempty"`
	// Trials are the runs of a search for the highest rate.
	Trials []Trial `json:"trials,omitempty"`
	// Failures are problems other than wrong answers, such as a node that crashed.
	Failures []string `json:"failures,omitempty"`
}

// Check is the checker's outcome. It covers the warm-up and the read-back too.
type Check struct {
	OperationCount    uint64            `json:"operations"`
	ViolationCounts   map[string]uint64 `json:"violation_counts"`
	ViolationExamples []string          `json:"violation_examples,omitempty"`
	ReadBackKeyCount  uint64            `json:"read_back_keys"`
	// CrossCacheCount is the writes that were read back through a cache that held the old value.
	CrossCacheCount uint64 `json:"cross_cache_checks"`
	// AddedKeyCount is the keys that the run created, less those that it deleted.
	AddedKeyCount int64 `json:"added_keys"`
}

// Server is what the cluster's nodes reported about the measured interval.
type Server struct {
	// CoreCount is the number of cores that the nodes may use, or 0 if that is unknown.
	CoreCount        int                `json:"cores"`
	CPUSeconds       float64            `json:"cpu_s"`
	CPUSecondsByRole map[string]float64 `json:"cpu_s_by_role"`
	// MessageCount and SocketWriteCount count what the nodes sent.
	MessageCount     float64 `json:"messages"`
	SocketWriteCount float64 `json:"socket_writes"`
	// CacheReceivedBytes is what the caches read from native connections and datagrams.
	CacheReceivedBytes float64 `json:"cache_received_bytes"`
	// DiskReadCount counts the reads of the stores' block devices, if HasDiskReadCount.
	DiskReadCount    float64 `json:"disk_reads"`
	HasDiskReadCount bool    `json:"has_disk_reads"`
	// Cluster and RangeCount are sampled at the end.
	Cluster    Cluster `json:"cluster"`
	RangeCount int     `json:"range_count"`
	// ActiveRangeCount is those ranges for which the stores have reported any load.
	ActiveRangeCount int `json:"active_range_count"`
	// ReplicaBytes and ResidentBytesByRole are sampled at the end. ReplicaBytes is the stores'
	// data divided by the replication factor.
	ReplicaBytes        float64            `json:"replica_bytes"`
	ResidentBytesByRole map[string]float64 `json:"resident_bytes_by_role"`
	Seconds             []ServerSecond     `json:"seconds"`
}

// Cluster is the shape of a Zephyr cluster.
type Cluster struct {
	CellCount int `json:"cells"`
	// NodeCounts counts the nodes of all cells, by role.
	NodeCounts map[string]int `json:"nodes"`
	UsesTLS    bool           `json:"tls"`
	// Versions has the distinct builds of the nodes.
	Versions []string `json:"versions"`
}

// ServerSecond is the cluster's state at the end of one second.
type ServerSecond struct {
	ElectionCount       int     `json:"elections"`
	CPUSeconds          float64 `json:"cpu_s"`
	CompactionDebtBytes float64 `json:"compaction_debt_bytes"`
	CacheHitCount       float64 `json:"cache_hits"`
	CacheMissCount      float64 `json:"cache_misses"`
	// Placements has one entry for each class, or none if the ranges are unknown.
	Placements []Placement `json:"placements"`
}

// Placement says how widely the keys of a class are spread.
type Placement struct {
	RangeCount       int `json:"ranges"`
	LeaderStoreCount int `json:"leader_stores"`
}

// FaultEvent is a fault that was injected.
type FaultEvent struct {
	workload.Fault
	Nodes []string `json:"nodes"`
	// InjectedAt is when the fault took effect, which is slightly after At.
	InjectedAt workload.Seconds `json:"injected_at_s"`
}

// Trial is one run of a search for the highest rate.
type Trial struct {
	OfferedRate float64  `json:"offered_ops"`
	Goodput     float64  `json:"goodput_ops"`
	LimitMisses []string `json:"limit_misses"`
}

// Save writes the measurement to path as gzipped JSON.
func (m *Measurement) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(compressor).Encode(m), compressor.Close(), file.Close())
}

// Load reads a file that Save wrote.
func Load(path string) (*Measurement, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	measurement := &Measurement{}
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(decompressor).Decode(measurement)
	}
	if err == nil && !measurement.isWellFormed() {
		err = errors.New("fields are missing or do not match the workload")
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a result file: %w", path, err)
	}
	return measurement, nil
}

func (m *Measurement) isWellFormed() bool {
	if m.Workload == nil || m.Traffic == nil || m.Traffic.ErrorCounts == nil || m.Check.ViolationCounts == nil {
		return false
	}
	hasOtherClasses := func(row Row) bool { return len(row) != len(m.Workload.Tenants) }
	return len(m.Traffic.Seconds) == m.Workload.CountSeconds() &&
		!hasOtherClasses(m.Traffic.Totals) && !slices.ContainsFunc(m.Traffic.Seconds, hasOtherClasses)
}

// Merge adds the measurement of another generator of the same run.
func (m *Measurement) Merge(other *Measurement) error {
	if !m.StartedAt.Equal(other.StartedAt) || m.GeneratorCount != other.GeneratorCount || !reflect.DeepEqual(m.Workload, other.Workload) {
		return errors.New("its start time, generator count or workload differs, so it belongs to another run")
	}
	for _, index := range other.GeneratorIndexes {
		if slices.Contains(m.GeneratorIndexes, index) {
			return fmt.Errorf("generator %d appears twice", index)
		}
	}
	m.GeneratorIndexes = append(m.GeneratorIndexes, other.GeneratorIndexes...)
	m.Traffic.Add(other.Traffic)
	m.ClientCPUSeconds += other.ClientCPUSeconds
	m.ProxyCPUSeconds += other.ProxyCPUSeconds
	m.BusyCPUSeconds += other.BusyCPUSeconds
	m.StealCPUSeconds += other.StealCPUSeconds
	m.HTTPSentBytes += other.HTTPSentBytes
	m.PreloadSeconds = max(m.PreloadSeconds, other.PreloadSeconds)
	m.Check.OperationCount += other.Check.OperationCount
	m.Check.ReadBackKeyCount += other.Check.ReadBackKeyCount
	m.Check.CrossCacheCount += other.Check.CrossCacheCount
	m.Check.AddedKeyCount += other.Check.AddedKeyCount
	addCounts(m.Check.ViolationCounts, other.Check.ViolationCounts)
	m.Check.ViolationExamples = append(m.Check.ViolationExamples, other.Check.ViolationExamples...)
	m.Server = cmp.Or(m.Server, other.Server)
	m.Faults = append(m.Faults, other.Faults...)
	m.Failures = append(m.Failures, other.Failures...)
	return nil
}

// MergeFiles merges the result files of all generators of one run.
func MergeFiles(paths []string) (*Measurement, error) {
	var merged *Measurement
	for _, path := range paths {
		measurement, err := Load(path)
		if err != nil {
			return nil, err
		}
		if merged == nil {
			merged = measurement
		} else if err := merged.Merge(measurement); err != nil {
			return nil, fmt.Errorf("merge %s: %w", path, err)
		}
	}
	if count := len(merged.GeneratorIndexes); count != merged.GeneratorCount {
		merged.Failures = append(merged.Failures,
			fmt.Sprintf("only %d of the run's %d generators were merged", count, merged.GeneratorCount))
	}
	return merged, nil
}
