// Package clusterversion numbers the formats of a release, and gates what an earlier release cannot read.
//
// A version exists at three levels:
//
//   - event.Conn.GetPeerVersion is the highest version that the binary at the other end supports.
//   - event.Identity.ClusterVersion is the version at which the node knows its cluster to be. It rises with
//     "zephyr upgrade finalize". A store or witness has persisted it as its disk format, and no node
//     exchanges messages with a node of an earlier release. It gates messages and local files.
//   - [GetRangeVersion] is the version of a range's state machine. The leader raises it by a log entry once its
//     cluster version has risen. It gates log entries and replicated records.
package clusterversion

import (
	"fmt"
	"runtime/debug"
	"sync"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// Version covers the wire format, the disk format and the state machine. The zero value means unknown.
type Version uint32

const (
	// V4 is the first version from which a cluster upgrades one machine at a time.
	V4 Version = 4
	// V5 is the first version that reports itself.
	V5 Version = 5
	// V6 changes the effect of some writes to keys with a version history, and adds conditions and records.
	V6 Version = 6

	// Oldest is the lowest version of a cluster that this binary can be part of. It is also the version of a peer that names none.
	Oldest = V4
	// Latest is the version of this binary, and of a new cluster.
	Latest = V6
)

// Decode returns the version in a field of a message. Version 4 sets no such field.
func Decode(field uint32) Version { return max(Version(field), V4) }

// Encode is the inverse of Decode. A message of version 4 thus has the same bytes in every release.
func (v Version) Encode() uint32 {
	if v <= V4 {
		return 0
	}
	return uint32(v)
}

// GetRangeVersion returns the version of the state machine of the range with descriptor d.
func GetRangeVersion(d *wire.Descriptor) Version { return Decode(d.GetStateMachineVersion()) }

// Require returns nil if the cluster version current has reached required. Otherwise it returns the refusal
// of a request that uses feature, which names a call or a field.
func Require(current, required Version, feature string) *wire.Error {
	switch {
	case current >= required:
		return nil
	case current == 0:
		return &wire.Error{Code: wire.Code_CODE_UNAVAILABLE, Message: fmt.Sprintf(
			"%s needs cluster version %d, and the node has not learned the cluster version yet", feature, required)}
	}
	return &wire.Error{Code: wire.Code_CODE_INVALID_ARGUMENT, NeedsLaterVersion: true, Message: fmt.Sprintf(
		`%s needs cluster version %d, and the cluster has version %d; upgrade all nodes and run "zephyr upgrade finalize"`, feature, required, current)}
}

// RequireOfRange is Require on the leader of the range with descriptor d. The request has passed Require on a
// cache, so the range is about to reach required, and the refusal is retryable.
func RequireOfRange(d *wire.Descriptor, required Version, feature string) *wire.Error {
	if current := GetRangeVersion(d); current < required {
		return &wire.Error{Code: wire.Code_CODE_UNAVAILABLE, Message: fmt.Sprintf(
			"%s needs version %d, and range %d still has version %d", feature, required, d.GetRangeId(), current)}
	}
	return nil
}

// GetBuild returns the module version of the binary. Built from a checkout, it names the commit.
var GetBuild = sync.OnceValue(func() string {
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(unknown)"
})
