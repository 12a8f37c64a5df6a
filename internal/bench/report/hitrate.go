package report

// HitRateSource says where a result's cache hit rates come from.
type HitRateSource string

// The sources of a hit rate. The public interfaces do not tell a client whether a read was a hit.
const (
	HitRateFromClients HitRateSource = "clients"
	HitRateFromCaches  HitRateSource = "caches"
	HitRateUnknown     HitRateSource = "unknown"
)

// fillHitRates sets the hit rates of all classes together, for the run and for each second. If the
// clients have seen no hit, it uses the caches' own counters.
func (m *Measurement) fillHitRates(result *Result) {
	result.HitRateSource = HitRateUnknown
	if m.Traffic.Totals.Sum().CacheHitCount > 0 {
		result.HitRateSource = HitRateFromClients
	} else if m.Server != nil && len(m.Server.Seconds) == len(result.Timeline) {
		result.HitRateSource = HitRateFromCaches
		var hitCount, readCount float64
		for index, second := range m.Server.Seconds {
			secondReadCount := second.CacheHitCount + second.CacheMissCount
			result.Timeline[index].Total.CacheHitRate = round(divide(second.CacheHitCount, secondReadCount))
			hitCount, readCount = hitCount+second.CacheHitCount, readCount+secondReadCount
		}
		result.Total.CacheHitRate = round(divide(hitCount, readCount))
	}
	result.CacheHitRate = result.Total.CacheHitRate
	for index := range result.Timeline {
		result.Timeline[index].CacheHitRate = result.Timeline[index].Total.CacheHitRate
	}
}
