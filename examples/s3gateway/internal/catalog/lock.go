package catalog

import (
	"errors"
	"time"
)

// The errors of object lock.
var (
	ErrLocked       = errors.New("object lock protects the version")
	ErrLockDisabled = errors.New("the bucket has no object lock")
)

// GovernanceMode is the retention mode that a request can bypass. The other one is COMPLIANCE.
const GovernanceMode = "GOVERNANCE"

// LockSettings have the default retention of new versions: a mode with either Days or Years, or no field.
type LockSettings struct {
	Mode  string `json:"mode,omitempty"`
	Days  int32  `json:"days,omitzero"`
	Years int32  `json:"years,omitzero"`
}

// Lock is the object lock of one version.
//
// It is part of the version's record. Each request that changes it or removes the version checks it, and then
// writes with the revision that it has checked. So no two gateways can both succeed on one reading.
type Lock struct {
	Retention Retention
	// HasLegalHold is nil if no legal hold was ever set.
	HasLegalHold *bool
}

// Retention protects a version until a time. Mode is empty if there is none.
type Retention struct {
	Mode  string
	Until time.Time
}

// resolveLock returns the lock of a version that is written now with the requested one.
func (s *Settings) resolveLock(requested Lock) (Lock, error) {
	switch defaults := s.ObjectLock; {
	case defaults == nil && requested != Lock{}:
		return requested, ErrLockDisabled
	case defaults != nil && defaults.Mode != "" && requested.Retention.Mode == "":
		until := time.Now().UTC().Truncate(time.Millisecond).AddDate(int(defaults.Years), 0, int(defaults.Days))
		requested.Retention = Retention{Mode: defaults.Mode, Until: until}
	}
	return requested, nil
}

func (l Lock) permitsRemoval(bypassesGovernance bool) bool {
	return (l.HasLegalHold == nil || !*l.HasLegalHold) && !l.Retention.isBinding(bypassesGovernance)
}

func (r Retention) isBinding(bypassesGovernance bool) bool {
	return r.Mode != "" && time.Now().Before(r.Until) && (r.Mode != GovernanceMode || !bypassesGovernance)
}

// SetRetention returns ErrLocked if a retention is binding, unless next only extends it.
func (l *Lock) SetRetention(next Retention, bypassesGovernance bool) error {
	if l.Retention.isBinding(bypassesGovernance) && (next.Mode != l.Retention.Mode || next.Until.Before(l.Retention.Until)) {
		return ErrLocked
	}
	l.Retention = next
	return nil
}
