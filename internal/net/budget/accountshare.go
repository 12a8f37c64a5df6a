package budget

import (
	"sync"

	"github.com/zephyrline/zephyr/internal/base/admission"
)

// accountShares divides a part of a budget among accounts. A flood over many connections makes each hold little, so
// the limit per connection alone would refuse another account's large request as often as those of the flood.
type accountShares struct {
	mutex  sync.Mutex
	shares *admission.FairBudget
}

// TryAcquireShare reports whether account may reserve byteCount more bytes for large requests. If so, the caller must
// ReleaseShare them. It reserves nothing itself.
func (l *Lease) TryAcquireShare(account uint32, byteCount int) bool {
	if l == nil {
		return true
	}
	accounts := &l.budget.accounts
	accounts.mutex.Lock()
	defer accounts.mutex.Unlock()
	isAcquired := accounts.shares.TryAcquire(account, byteCount)
	if !isAcquired {
		l.budget.refusalCount.Add(1)
	}
	return isAcquired
}

// ReleaseShare undoes TryAcquireShare.
func (l *Lease) ReleaseShare(account uint32, byteCount int) {
	if l != nil {
		accounts := &l.budget.accounts
		accounts.mutex.Lock()
		defer accounts.mutex.Unlock()
		accounts.shares.Release(account, byteCount)
	}
}
