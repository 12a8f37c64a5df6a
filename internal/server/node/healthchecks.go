package node

import (
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// A load balancer stops sending requests after up to failedCheckCount checks, which is the default of HAProxy and Kubernetes.
	failedCheckCount = 3
	// maxShutdownDelay covers a check every 10 s. It would not help a checker above maxCheckInterval.
	maxCheckInterval = 11 * time.Second
	maxShutdownDelay = 35 * time.Second
	// The interval of a checker follows from its last checkHistoryLength checks.
	checkHistoryLength = 9
	maxCheckerCount    = 256
)

// checkerID separates the load balancers, as far as their requests allow.
type checkerID struct{ host, userAgent string }

// healthCheckHistory records who polls /readyz, so that a shutdown waits for each load balancer to notice it, and for
// nothing if there is none. It is safe for concurrent use.
type healthCheckHistory struct {
	mutex      sync.Mutex
	checkTimes map[checkerID][]time.Time
}

func (h *healthCheckHistory) recordCheck(request *http.Request, now time.Time) {
	const maxUserAgentBytes = 64
	host, _, _ := net.SplitHostPort(request.RemoteAddr)
	userAgent := request.UserAgent()
	id := checkerID{host, strings.Clone(userAgent[:min(len(userAgent), maxUserAgentBytes)])}

	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.checkTimes == nil {
		h.checkTimes = map[checkerID][]time.Time{}
	}
	times, isKnown := h.checkTimes[id]
	if !isKnown && len(h.checkTimes) == maxCheckerCount {
		maps.DeleteFunc(h.checkTimes, func(_ checkerID, old []time.Time) bool { return now.Sub(old[len(old)-1]) > maxShutdownDelay })
	}
	if isKnown || len(h.checkTimes) < maxCheckerCount {
		h.checkTimes[id] = append(times[max(0, len(times)-checkHistoryLength+1):], now)
	}
}

// getShutdownDelay returns how long the node must serve while it fails /readyz.
func (h *healthCheckHistory) getShutdownDelay(now time.Time) (delay time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, times := range h.checkTimes {
		// A checker that has missed two checks has stopped.
		if interval := estimateInterval(times); interval <= maxCheckInterval && now.Sub(times[len(times)-1]) < 3*interval {
			delay = max(delay, failedCheckCount*interval+interval/2)
		}
	}
	return min(delay, maxShutdownDelay)
}

// estimateInterval returns the second longest gap between times, or 0. A single long gap shows no periodic check,
// and short ones come from a second checker with the same ID.
func estimateInterval(times []time.Time) time.Duration {
	gaps := []time.Duration{0, 0}
	for index := 1; index < len(times); index++ {
		gaps = append(gaps, times[index].Sub(times[index-1]))
	}
	slices.Sort(gaps)
	return gaps[len(gaps)-2]
}
