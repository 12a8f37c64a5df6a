package clientcore

import (
	"slices"
	"time"
)

const (
	// affinityInterval separates two decisions for a cell, and so two probes of each of its caches.
	affinityInterval = 100 * time.Millisecond
	// maxOfferAge allows for a lost probe.
	maxOfferAge = 5 * affinityInterval
	// Below minAffinityRate requests per second to a cell, few replies would share a packet even from one cache.
	minAffinityRate = 1000
	// A client with more than 1/maxShareDivisor of a loop's requests has large batches anyway, and could not be balanced.
	maxShareDivisor = 8
	// Each decision starts an affinity with a probability of 1/joinDivisor, so that balancing keeps up with the arrivals.
	joinDivisor = 16
	// moveDivisor damps the moves, because the rates behind a decision are about three intervals old.
	moveDivisor = 6
)

// affinityOffer is a cache's latest wire.Message.affinity_request_rate.
type affinityOffer struct {
	requestRate uint32
	receivedAt  time.Duration
}

// affinity sends a client's gets and writes for one cell to one cache, while all its healthy caches offer that.
//
// A reply packet costs a cache more than reading a key from the store in its process. With one cache instead of
// three, twice as many replies share each packet, which outweighs the lost hits. Clients balance the caches' loops
// by themselves: each moves to a less loaded one with a probability in proportion to the difference.
// journal/colocation.md has the measurements.
type affinity struct {
	// address is the chosen cache, or empty.
	address      string
	decidedAt    time.Duration
	requestCount int
	// requestRate is a moving average, per second.
	requestRate float64
}

// applyAffinity records the get or write o, and may set its first cache.
func (r *router) applyAffinity(o *Operation) {
	a := r.affinities[o.cell]
	if a == nil {
		return
	}
	now, listed := r.loop.Now(), r.cells.GetCell(o.cell).GetCacheAddresses()
	a.requestCount++
	if elapsed := now - a.decidedAt; elapsed >= affinityInterval {
		a.requestRate += (float64(a.requestCount)/elapsed.Seconds() - a.requestRate) * min(1, elapsed.Seconds()/maxOfferAge.Seconds())
		a.decidedAt, a.requestCount = now, 0
		a.address = r.chooseAffinity(a, listed)
	}
	o.firstAddress = a.address
	if a.address == "" || a.requestCount >= len(listed) {
		return
	}
	// The first requests of an interval probe the caches that no LIST has asked lately.
	if address := listed[a.requestCount]; now-r.getCache(address).offer.receivedAt >= affinityInterval {
		o.firstAddress = address
	}
}

// chooseAffinity returns the next value of a.address.
func (r *router) chooseAffinity(a *affinity, listed []string) string {
	now, random := r.loop.Now(), r.loop.Rand()
	listed = slices.DeleteFunc(slices.Clone(listed), func(address string) bool { return !r.getCache(address).health.CheckHealth(now) })
	minRate := float64(minAffinityRate)
	if a.address != "" {
		minRate = minRate * 3 / 4
	}
	lacksOffer := func(address string) bool {
		offer := r.getCache(address).offer
		return now-offer.receivedAt > maxOfferAge || float64(offer.requestRate) < maxShareDivisor*a.requestRate
	}
	if len(listed) < 2 || a.requestRate < minRate || slices.ContainsFunc(listed, lacksOffer) {
		return ""
	}
	other := listed[random.IntN(len(listed))]
	if !slices.Contains(listed, a.address) {
		if random.IntN(joinDivisor) != 0 {
			return ""
		}
		return other
	}
	ownRate, otherRate := float64(r.getCache(a.address).offer.requestRate), float64(r.getCache(other).offer.requestRate)
	if random.Float64()*moveDivisor*ownRate < float64(len(listed))/2*(ownRate-otherRate-a.requestRate) {
		return other
	}
	return a.address
}

// recordOffer takes the affinity_request_rate of a reply from cache to a request for cell.
func (r *router) recordOffer(cache *cacheConn, cell, requestRate uint32) {
	cache.offer = affinityOffer{requestRate: requestRate, receivedAt: r.loop.Now()}
	if requestRate != 0 && r.affinities[cell] == nil {
		r.affinities[cell] = &affinity{decidedAt: r.loop.Now()}
	}
}
