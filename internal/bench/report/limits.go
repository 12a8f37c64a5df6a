package report

import "fmt"

// maxErrorShare is the share of failed operations from which a class misses the limits.
const maxErrorShare = 0.0001

// Limits are the latencies that each class must stay within, in milliseconds.
type Limits struct {
	ReadP99  float64 `json:"read_p99_ms"`
	ReadP999 float64 `json:"read_p999_ms"`
	// OtherP99 and OtherP999 apply to writes and to LIST pages.
	OtherP99  float64 `json:"other_p99_ms"`
	OtherP999 float64 `json:"other_p999_ms"`
}

// NamedLimits has the limits for one machine, for machines 2 ms apart, and for such machines on a
// network whose loaded round trip alone has a p99 of up to 20 ms.
var NamedLimits = map[string]Limits{
	"machine":      {ReadP99: 5, ReadP999: 25, OtherP99: 20, OtherP999: 100},
	"fleet":        {ReadP99: 15, ReadP999: 50, OtherP99: 40, OtherP999: 150},
	"loaded-fleet": {ReadP99: 50, ReadP999: 150, OtherP99: 100, OtherP999: 300},
}

// findMisses describes each limit that a class of row exceeds.
func (l Limits) findMisses(classNames []string, row Row) []string {
	misses := []string{}
	for class, name := range classNames {
		for kind := range KindCount {
			p99Limit, p999Limit := l.OtherP99, l.OtherP999
			if kind == KindGet {
				p99Limit, p999Limit = l.ReadP99, l.ReadP999
			}
			latency := &row[class].Kinds[kind].Latency
			if p99 := latency.GetMilliseconds(0.99); p99 > p99Limit {
				misses = append(misses, fmt.Sprintf("%s %s p99 %.1f ms > %g ms", name, kind, p99, p99Limit))
			} else if p999 := latency.GetMilliseconds(0.999); p999 > p999Limit {
				misses = append(misses, fmt.Sprintf("%s %s p99.9 %.1f ms > %g ms", name, kind, p999, p999Limit))
			}
		}
		okCount, errorCount := row[class].CountOperations()
		if share := divide(float64(errorCount), float64(okCount+errorCount)); share >= maxErrorShare {
			misses = append(misses, fmt.Sprintf("%s errors %.3f%% >= %g%%", name, 100*share, 100*maxErrorShare))
		}
	}
	return misses
}
