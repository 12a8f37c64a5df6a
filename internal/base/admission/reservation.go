package admission

// Memory is one connection's part of a node's memory, as in event.Conn.
type Memory interface {
	TryReserveUncontended(byteCount int) (freeBytes int, isReserved bool)
	TryReserve(byteCount int) bool
	Release(byteCount int)
}

// Reservation is what one request holds of a Memory. A FairBudget counts its bytes for its holder only if they were
// reserved while the memory was contended, or once it has stalled. So the usual request costs no lookup.
type Reservation struct {
	Holder
	// countedBytes is the part of byteCount that the budget counts.
	byteCount, countedBytes int32
}

// GetBytes returns the size of r.
func (r *Reservation) GetBytes() int { return int(r.byteCount) }

// Split moves byteCount bytes of r to a new reservation.
func (r *Reservation) Split(byteCount int) Reservation {
	part := Reservation{r.Holder, int32(byteCount), min(int32(byteCount), r.countedBytes)}
	r.byteCount, r.countedBytes = r.byteCount-part.byteCount, r.countedBytes-part.countedBytes
	return part
}

// TryReserve adds byteCount bytes of memory to r, unless its holder has its share of that.
func (b *FairBudget) TryReserve(memory Memory, r *Reservation, byteCount int) bool {
	if freeBytes, isReserved := memory.TryReserveUncontended(byteCount); !isReserved {
		if !b.HasShare(Holding{r.Holder, byteCount}, freeBytes) || !memory.TryReserve(byteCount) {
			return false
		}
		b.addCost(r.Holder, byteCount)
		r.countedBytes += int32(byteCount)
	}
	r.byteCount += int32(byteCount)
	return true
}

// ReleaseReservation ends r.
func (b *FairBudget) ReleaseReservation(memory Memory, r Reservation) {
	memory.Release(int(r.byteCount))
	if r.countedBytes > 0 {
		b.addCost(r.Holder, -int(r.countedBytes))
	}
}

// TryStallReservation is TryStall for r.
func (b *FairBudget) TryStallReservation(memory Memory, r *Reservation, destination uint32) bool {
	stalled := Holding{r.GetStalledHolder(destination), int(r.byteCount)}
	if freeBytes, isUncontended := memory.TryReserveUncontended(0); !isUncontended && !b.HasShare(stalled, freeBytes+stalled.Cost) {
		return false
	}
	b.addCost(r.Holder, -int(r.countedBytes))
	b.addCost(stalled.Holder, stalled.Cost)
	r.Holder, r.countedBytes = stalled.Holder, r.byteCount
	return true
}
