package httpapi

import (
	"cmp"
	"hash/maphash"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// RefusalCounter is a Backend that also counts the calls which the server refuses, and which therefore never reach it.
type RefusalCounter interface {
	// GetSettings returns nil or the cluster's settings, which nobody modifies.
	GetSettings() *wire.Settings
	// CountRefusal does not block. isLimited means that the call's account has a limit.
	CountRefusal(isLimited bool)
	// CountMemoryRefusal is CountRefusal for a call that has found no memory.
	CountMemoryRefusal()
}

// refusalReporter passes the refusals of a gate to counter, unless that is nil. It needs the gate's mutex.
type refusalReporter struct {
	counter RefusalCounter
	// isLimited has the hashes of the accounts with a limit in settings.
	settings  *wire.Settings
	isLimited map[uint32]bool
}

func (r *refusalReporter) reportRefusal(d *demand) {
	if r.counter == nil {
		return
	}
	if current := r.counter.GetSettings(); current != r.settings {
		r.settings, r.isLimited = current, map[uint32]bool{}
		for _, limit := range current.GetLimits() {
			r.isLimited[hashAccount([]byte(limit.Account))] = true
		}
	}
	for range max(1, d.operationCount) {
		r.counter.CountRefusal(r.isLimited[d.work.Account])
	}
}

// reportMemoryRefusal needs no mutex.
func (r *refusalReporter) reportMemoryRefusal() {
	if r.counter != nil {
		r.counter.CountMemoryRefusal()
	}
}

func hashAccount(account []byte) uint32 { return uint32(maphash.Bytes(accountSeed, account)) }

// hashAccountName is hashAccount for the fields of a decoded request.
func hashAccountName(account, bucket string) uint32 {
	return uint32(maphash.String(accountSeed, cmp.Or(account, bucket)))
}
