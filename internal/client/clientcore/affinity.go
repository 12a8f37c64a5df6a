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

// affinity sends a client's gets and writes for one cell to the first of its caches, in the client's own order, that has a
// replica. It lasts while all healthy caches offer that.
//
// A reply packet costs a cache more than reading a key from the store in its process. With one cache instead of
// three, twice as many replies share each packet, which outweighs the lost hits. Clients balance the caches' loops
// by themselves: each moves to a less loaded one with a probability in proportion to the difference.
// journal/colocation.md has the measurements.
type affinity struct {
	// order has the caches that were usable at decidedAt. It is empty without an affinity.
	order []*cacheConn
	// survivors has the usable caches of a loaded cell that has lost one. They get batches even if one offers no affinity.
	survivors    []*cacheConn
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
		a.markCaches(false)
		a.order = r.chooseAffinity(a, listed)
		a.markCaches(true)
	}
	if cache := a.findCache(o, now); cache != nil {
		o.firstAddress = cache.peer.Address()
	}
	if len(a.order) == 0 || a.requestCount >= len(listed) {
		return
	}
	// The first requests of an interval probe the caches that no LIST has asked lately.
	if address := listed[a.requestCount]; now-r.getCache(address).offer.receivedAt >= affinityInterval {
		o.firstAddress = address
	}
}

func (a *affinity) markCaches(hasAffinity bool) {
	for _, cache := range a.order {
		cache.batch.hasAffinity = hasAffinity
	}
	for _, cache := range a.survivors {
		cache.batch.isSurvivor = hasAffinity
	}
}

// findCache returns the first healthy cache with a replica for o and no flood, or nil. It prefers one with a held batch,
// whose packet o can share.
func (a *affinity) findCache(o *Operation, now time.Duration) (first *cacheConn) {
	// With three stores, one range floods all. Leaving the affinity would then only double their packets.
	avoidsFloods := slices.ContainsFunc(a.order, func(cache *cacheConn) bool { return !cache.isFlooded() })
	for _, cache := range a.order {
		switch {
		case slices.Contains(o.remoteCaches, cache), avoidsFloods && cache.isFlooded(), !cache.health.CheckHealth(now):
		case len(cache.batch.operations) > 0:
			return cache
		case first == nil:
			first = cache
		}
	}
	return first
}

// chooseAffinity sets a.survivors, and returns the next value of a.order.
func (r *router) chooseAffinity(a *affinity, listed []string) []*cacheConn {
	now, random := r.loop.Now(), r.loop.Rand()
	var usable []*cacheConn
	for _, address := range listed {
		// A cache keeps its position during a short penalty. All its clients would otherwise leave for seconds because of one
		// backlog, and so cause one at the next cache.
		cache := r.getCache(address)
		if cache.health.CheckHealth(now) || slices.Contains(a.order, cache) && cache.hasCurrentOffer() && cache.peer.CheckResponsiveness() {
			usable = append(usable, cache)
		}
	}
	minRate := float64(minAffinityRate)
	if len(a.order) > 0 {
		minRate = minRate * 3 / 4
	}
	isLoaded := func(cache *cacheConn) bool { return cache.hasCurrentOffer() && cache.offer.requestRate != 0 }
	if a.survivors = nil; len(usable) < len(listed) && a.requestRate >= minRate && slices.ContainsFunc(usable, isLoaded) {
		a.survivors = usable
	}
	lacksOffer := func(cache *cacheConn) bool {
		return !cache.hasCurrentOffer() || float64(cache.offer.requestRate) < maxShareDivisor*a.requestRate
	}
	if len(usable) < 2 || a.requestRate < minRate || slices.ContainsFunc(usable, lacksOffer) || len(a.order) == 0 && random.IntN(joinDivisor) != 0 {
		return nil
	}
	order := slices.DeleteFunc(a.order, func(cache *cacheConn) bool { return !slices.Contains(usable, cache) })
	for _, index := range random.Perm(len(usable)) {
		if !slices.Contains(order, usable[index]) {
			order = append(order, usable[index])
		}
	}
	otherIndex := random.IntN(len(order))
	ownRate, otherRate := float64(order[0].offer.requestRate), float64(order[otherIndex].offer.requestRate)
	if order[otherIndex].health.CheckHealth(now) && random.Float64()*moveDivisor*ownRate < float64(len(order))/2*(ownRate-otherRate-a.requestRate) {
		order[0], order[otherIndex] = order[otherIndex], order[0]
	}
	return order
}

func (c *cacheConn) hasCurrentOffer() bool { return c.loop.Now()-c.offer.receivedAt <= maxOfferAge }

// recordOffer takes the affinity_request_rate of a reply from cache to a request for cell.
func (r *router) recordOffer(cache *cacheConn, cell, requestRate uint32) {
	cache.offer = affinityOffer{requestRate: requestRate, receivedAt: r.loop.Now()}
	if requestRate != 0 && r.affinities[cell] == nil {
		r.affinities[cell] = &affinity{decidedAt: r.loop.Now()}
	}
}
