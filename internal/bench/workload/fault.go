package workload

import (
	"cmp"
	"fmt"
	"os"
	"strings"
)

// The actions of a fault.
const (
	ActionKill     = "kill"
	ActionPause    = "pause"
	ActionIsolate  = "isolate"
	ActionSlow     = "slow"
	ActionSlowDisk = "slow_disk"
	ActionWipe     = "wipe"
	ActionRollback = "rollback"
)

// The selectors of a fault's target. SelectorAny and SelectorAll take a role, the others a class.
const (
	SelectorLeader   = "leader"
	SelectorFollower = "follower"
	SelectorCache    = "cache"
	SelectorWitness  = "witness"
	SelectorAny      = "any"
	SelectorAll      = "all"
)

// Fault is one entry of the fault schedule.
type Fault struct {
	At     Seconds `json:"at_s"`
	Action string  `json:"action"`
	// Target is SELECTOR:ARGUMENT.
	Target string `json:"target"`
	// For is nil if the fault lasts for the rest of the run.
	For *Seconds `json:"for_s,omitempty"`
	// StoppedShare is the share of the time for which ActionSlow stops the node. 0 means defaultStoppedShare.
	StoppedShare float64 `json:"stopped_share,omitempty"`
}

const defaultStoppedShare = 0.9

// GetStoppedShare returns StoppedShare or its default.
func (f *Fault) GetStoppedShare() float64 { return cmp.Or(f.StoppedShare, defaultStoppedShare) }

// ParseTarget returns the target's selector, and its class or role.
func (f *Fault) ParseTarget() (selector, argument string) {
	selector, argument, _ = strings.Cut(f.Target, ":")
	return selector, argument
}

// LoadFaults reads a JSON array of faults. Workload.Validate checks them.
func LoadFaults(path string) (faults []Fault, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := decodeJSON(data, &faults); err != nil {
		return nil, fmt.Errorf("faults %s: %w", path, err)
	}
	return faults, nil
}
