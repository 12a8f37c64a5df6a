package report

import (
	"math"
)

// Result is the summary that `zephyr bench --json` prints. benchmarks/README.md defines its fields.
type Result struct {
	Workload        string  `json:"workload"`
	Version         string  `json:"version"`
	Interface       string  `json:"interface,omitempty"`
	Seed            uint64  `json:"seed"`
	DurationSeconds float64 `json:"duration_s"`
	ClientCount     int     `json:"clients"`
	GeneratorCount  int     `json:"generators"`
	PreloadKeyCount int64   `json:"preload_keys"`
	PreloadSeconds  float64 `json:"preload_s"`

	OfferedRate  float64           `json:"offered_ops"`
	Goodput      float64           `json:"goodput_ops"`
	MeetsLimits  bool              `json:"meets_limits"`
	Limits       Limits            `json:"limits"`
	LimitMisses  []string          `json:"limit_misses"`
	ErrorCounts  map[string]uint64 `json:"error_counts"`
	Failures     []string          `json:"failures,omitempty"`
	CacheHitRate float64           `json:"cache_hit_rate"`
	// HitRateSource says who counted the hits. Only clients count them by class.
	HitRateSource HitRateSource `json:"cache_hit_rate_source"`
	// MaxAttemptMilliseconds is 0 if the clients do not time their attempts.
	MaxAttemptMilliseconds float64 `json:"max_attempt_ms,omitempty"`

	ViolationCount       uint64            `json:"violations"`
	ViolationCounts      map[string]uint64 `json:"violation_counts"`
	ViolationExamples    []string          `json:"violation_examples,omitempty"`
	CheckedCount         uint64            `json:"checked_ops"`
	ReadBackKeyCount     uint64            `json:"read_back_keys"`
	CrossCacheCheckCount uint64            `json:"cross_cache_checks"`

	ClientCPUMicroseconds float64 `json:"client_cpu_us_per_op"`
	ProxyCPUMicroseconds  float64 `json:"proxy_cpu_us_per_op,omitempty"`
	SendDelayP99          float64 `json:"send_delay_p99_ms"`
	StealShare            float64 `json:"steal_share"`
	ServerResult

	Classes  map[string]ByKind[TotalResult] `json:"classes"`
	Total    ByKind[TotalResult]            `json:"total"`
	Faults   []FaultResult                  `json:"faults,omitempty"`
	Trials   []Trial                        `json:"trials,omitempty"`
	Timeline []SecondResult                 `json:"timeline"`
}

// ServerResult is the cost of the run at the servers.
type ServerResult struct {
	CoreCount                float64            `json:"server_cores"`
	UsedCoreCount            float64            `json:"server_cores_used"`
	GoodputPerCore           float64            `json:"goodput_ops_per_core"`
	CPUMicroseconds          float64            `json:"server_cpu_us_per_op"`
	CPUMicrosecondsByRole    map[string]float64 `json:"server_cpu_us_per_op_by_role"`
	MessagesPerOperation     float64            `json:"messages_per_op"`
	WritesPerOperation       float64            `json:"socket_writes_per_op"`
	NetworkBytesPerOperation float64            `json:"network_bytes_per_op"`
	// DiskReadsPerOperation is nil if no store knows its block device.
	DiskReadsPerOperation *float64           `json:"disk_reads_per_op"`
	Cluster               Cluster            `json:"cluster"`
	RangeCount            int                `json:"range_count"`
	ActiveRangeCount      int                `json:"active_range_count"`
	DiskBytesPerKey       float64            `json:"disk_bytes_per_key"`
	MemoryBytesPerKey     float64            `json:"memory_bytes_per_key"`
	ResidentBytesByRole   map[string]float64 `json:"resident_bytes_by_role"`
	ElectionCount         int                `json:"elections"`
	// CompactionDebtBytes is the mean over each third of the run.
	CompactionDebtBytes [3]float64 `json:"compaction_debt_bytes"`
}

// ByKind holds the results of one class.
type ByKind[T any] struct {
	Get          T       `json:"get"`
	List         T       `json:"list"`
	Write        T       `json:"write"`
	CacheHitRate float64 `json:"cache_hit_rate"`
}

// TotalResult describes one kind of operation over the whole run.
type TotalResult struct {
	OK     uint64  `json:"ok"`
	Errors uint64  `json:"errors"`
	P50    float64 `json:"p50_ms"`
	P99    float64 `json:"p99_ms"`
	P999   float64 `json:"p999_ms"`
	Max    float64 `json:"max_ms"`
}

// IntervalResult describes one kind of operation in one second.
type IntervalResult struct {
	OK     uint64  `json:"ok"`
	Errors uint64  `json:"errors"`
	P99    float64 `json:"p99_ms"`
}

// SecondResult is a row of the timeline.
type SecondResult struct {
	Second              int                          `json:"second"`
	CacheHitRate        float64                      `json:"cache_hit_rate"`
	ElectionCount       int                          `json:"elections"`
	UsedCoreCount       float64                      `json:"server_cores_used"`
	CompactionDebtBytes float64                      `json:"compaction_debt_bytes"`
	Classes             map[string]ClassSecondResult `json:"classes"`
	Total               ByKind[IntervalResult]       `json:"total"`
}

// ClassSecondResult describes one class in one second.
type ClassSecondResult struct {
	ByKind[IntervalResult]
	Placement
}

// FaultResult describes the seconds from a fault to the next fault or the end of the run.
type FaultResult struct {
	FaultEvent
	ErrorCount uint64 `json:"errors"`
	// The slowest operations that succeeded. Load is open loop and clients retry, so these are
	// the lengths of the outages, up to the timeout.
	MaxReadMilliseconds  float64 `json:"max_get_ms"`
	MaxWriteMilliseconds float64 `json:"max_write_ms"`
	// MaxUncontendedGetMilliseconds leaves out the gets that overlapped a write of their key.
	MaxUncontendedGetMilliseconds float64 `json:"max_uncontended_get_ms"`
	// The p99 of the worst second from the end of the fault on.
	ReturnGetP99   float64 `json:"return_get_p99_ms"`
	ReturnWriteP99 float64 `json:"return_write_p99_ms"`
	// RecoverySeconds ends with the last second that missed the limits. It is nil if no second
	// after that one met them.
	RecoverySeconds *float64 `json:"recovery_s"`
}

// Summarize computes the result.
func (m *Measurement) Summarize() *Result {
	load, classNames := m.Workload, m.Workload.GetClassNames()
	result := &Result{
		Workload: load.Name, Version: m.Version, Interface: m.Interface, Seed: load.Seed, DurationSeconds: float64(load.Duration),
		ClientCount: load.ClientCount, GeneratorCount: len(m.GeneratorIndexes),
		PreloadKeyCount: load.CountPreloadedKeys(), PreloadSeconds: round(m.PreloadSeconds),
		OfferedRate: math.Round(load.GetTotalRate()),
		Limits:      m.Limits, LimitMisses: m.Limits.findMisses(classNames, m.Traffic.Totals),
		ErrorCounts: m.Traffic.ErrorCounts, Failures: m.Failures,
		Total:           summarizeClass(m.Traffic.Totals.Sum(), summarizeTotal),
		ViolationCounts: m.Check.ViolationCounts, ViolationExamples: m.Check.ViolationExamples,
		CheckedCount: m.Check.OperationCount, ReadBackKeyCount: m.Check.ReadBackKeyCount, CrossCacheCheckCount: m.Check.CrossCacheCount,
		SendDelayP99: m.Traffic.SendDelay.GetMilliseconds(0.99),
		Classes:      make(map[string]ByKind[TotalResult]), Trials: m.Trials,
		MaxAttemptMilliseconds: round(1e3 * m.Traffic.LongestAttempt.Seconds()),
	}
	for _, count := range m.Check.ViolationCounts {
		result.ViolationCount += count
	}
	result.MeetsLimits = len(result.LimitMisses) == 0 && result.ViolationCount == 0 && len(m.Failures) == 0
	for class, name := range classNames {
		result.Classes[name] = summarizeClass(&m.Traffic.Totals[class], summarizeTotal)
	}
	var completedCount float64
	for second, row := range m.Traffic.Seconds {
		okCount, _ := row.Sum().CountOperations()
		completedCount += float64(okCount)
		result.Timeline = append(result.Timeline, m.summarizeSecond(second, classNames))
	}
	m.fillHitRates(result)
	result.Goodput = math.Round(divide(completedCount, result.DurationSeconds))
	result.ClientCPUMicroseconds = round(divide(1e6*m.ClientCPUSeconds, completedCount))
	result.ProxyCPUMicroseconds = round(divide(1e6*m.ProxyCPUSeconds, completedCount))
	result.StealShare = round(divide(m.StealCPUSeconds, m.BusyCPUSeconds))
	if m.Server != nil {
		result.ServerResult = m.summarizeServer(completedCount)
	}
	for _, event := range m.Faults {
		result.Faults = append(result.Faults, m.summarizeFault(event, classNames))
	}
	return result
}

func summarizeClass[T any](counts *ClassCounts, summarize func(*Counts) T) ByKind[T] {
	return ByKind[T]{
		Get: summarize(&counts.Kinds[KindGet]), List: summarize(&counts.Kinds[KindList]),
		Write: summarize(&counts.Kinds[KindWrite]), CacheHitRate: round(counts.GetHitRate()),
	}
}

func summarizeTotal(t *Counts) TotalResult {
	return TotalResult{
		OK: t.OK, Errors: t.Errors, P50: t.Latency.GetMilliseconds(0.5), P99: t.Latency.GetMilliseconds(0.99),
		P999: t.Latency.GetMilliseconds(0.999), Max: t.Latency.GetMilliseconds(1),
	}
}

func summarizeInterval(t *Counts) IntervalResult {
	return IntervalResult{OK: t.OK, Errors: t.Errors, P99: t.Latency.GetMilliseconds(0.99)}
}

func (m *Measurement) summarizeSecond(second int, classNames []string) SecondResult {
	var server ServerSecond
	if m.Server != nil && second < len(m.Server.Seconds) {
		server = m.Server.Seconds[second]
	}
	row := m.Traffic.Seconds[second]
	result := SecondResult{
		Second: second, Total: summarizeClass(row.Sum(), summarizeInterval), ElectionCount: server.ElectionCount,
		UsedCoreCount: round(server.CPUSeconds), CompactionDebtBytes: server.CompactionDebtBytes,
		Classes: make(map[string]ClassSecondResult),
	}
	for class, name := range classNames {
		classResult := ClassSecondResult{ByKind: summarizeClass(&row[class], summarizeInterval)}
		if class < len(server.Placements) {
			classResult.Placement = server.Placements[class]
		}
		result.Classes[name] = classResult
	}
	return result
}

func (m *Measurement) summarizeServer(completedCount float64) ServerResult {
	server, duration := m.Server, float64(m.Workload.Duration)
	keyCount := float64(m.Workload.CountPreloadedKeys() + m.Check.AddedKeyCount)
	result := ServerResult{
		CoreCount: float64(server.CoreCount), UsedCoreCount: round(divide(server.CPUSeconds, duration)),
		CPUMicroseconds:          round(divide(1e6*server.CPUSeconds, completedCount)),
		CPUMicrosecondsByRole:    make(map[string]float64),
		MessagesPerOperation:     round(divide(server.MessageCount, completedCount)),
		WritesPerOperation:       round(divide(server.SocketWriteCount, completedCount)),
		DiskBytesPerKey:          round(divide(server.ReplicaBytes, keyCount)),
		ResidentBytesByRole:      server.ResidentBytesByRole,
		NetworkBytesPerOperation: round(divide(server.CacheReceivedBytes+m.HTTPSentBytes, completedCount)),
		Cluster:                  server.Cluster, RangeCount: server.RangeCount, ActiveRangeCount: server.ActiveRangeCount,
	}
	if server.HasDiskReadCount {
		result.DiskReadsPerOperation = new(round(divide(server.DiskReadCount, completedCount)))
	}
	if result.CoreCount == 0 {
		result.CoreCount = result.UsedCoreCount
	}
	result.GoodputPerCore = math.Round(divide(completedCount, duration*result.CoreCount))
	for role, seconds := range server.CPUSecondsByRole {
		result.CPUMicrosecondsByRole[role] = round(divide(1e6*seconds, completedCount))
	}
	var residentBytes float64
	for _, bytes := range server.ResidentBytesByRole {
		residentBytes += bytes
	}
	result.MemoryBytesPerKey = round(divide(residentBytes, keyCount))

	var sampleCounts [len(result.CompactionDebtBytes)]float64
	for second, sample := range server.Seconds {
		result.ElectionCount += sample.ElectionCount
		third := second * len(sampleCounts) / len(server.Seconds)
		result.CompactionDebtBytes[third] += sample.CompactionDebtBytes
		sampleCounts[third]++
	}
	for third, count := range sampleCounts {
		result.CompactionDebtBytes[third] = math.Round(divide(result.CompactionDebtBytes[third], count))
	}
	return result
}

func (m *Measurement) summarizeFault(event FaultEvent, classNames []string) FaultResult {
	first, end := int(event.InjectedAt), len(m.Traffic.Seconds)
	for _, other := range m.Faults {
		if second := int(other.InjectedAt); second > first {
			end = min(end, second)
		}
	}
	result, sum := FaultResult{FaultEvent: event}, &ClassCounts{}
	recoveredAt := first
	for second := max(first, 0); second < end; second++ {
		row := m.Traffic.Seconds[second]
		total := row.Sum()
		sum.Add(total)
		if event.For != nil && second >= int(event.InjectedAt+*event.For) {
			result.ReturnGetP99 = max(result.ReturnGetP99, total.Kinds[KindGet].Latency.GetMilliseconds(0.99))
			result.ReturnWriteP99 = max(result.ReturnWriteP99, total.Kinds[KindWrite].Latency.GetMilliseconds(0.99))
		}
		if len(m.Limits.findMisses(classNames, row)) > 0 {
			recoveredAt = second + 1
		}
	}
	if recoveredAt < end {
		result.RecoverySeconds = new(round(max(0, float64(recoveredAt)-float64(event.InjectedAt))))
	}
	_, result.ErrorCount = sum.CountOperations()
	result.MaxReadMilliseconds = sum.Kinds[KindGet].Latency.GetMilliseconds(1)
	result.MaxUncontendedGetMilliseconds = round(1e3 * sum.LongestUncontendedGet.Seconds())
	result.MaxWriteMilliseconds = sum.Kinds[KindWrite].Latency.GetMilliseconds(1)
	return result
}

// round keeps four decimals.
func round(value float64) float64 { return math.Round(value*1e4) / 1e4 }
