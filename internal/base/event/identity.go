package event

import (
	"fmt"
	"strconv"

	"github.com/zephyrline/zephyr/internal/base/clusterversion"
)

// AnyNode is the node ID with which a dialer accepts whichever node has the address.
const AnyNode uint32 = 0

// Identity names the process of a loop. An address does not: it passes to other nodes and clusters.
type Identity struct {
	// ClusterID is 0 until the process knows its cluster.
	ClusterID uint64
	// NodeID is 0 for a cache, a client, and a store or witness that has not joined.
	NodeID uint32
	// ClusterVersion never falls. A store or witness has persisted it. It is 0 for a client, and for a cache
	// that has not registered.
	ClusterVersion clusterversion.Version
}

// Binding is what the two ends of a connection have told each other in their handshake. Every
// implementation of Loop enforces it, so that no message passes between two clusters, or reaches
// another node than the one that was dialed.
//
// An end without a cluster ID matches any cluster, because nodes have to be probed and founded, and
// have to join. It must refuse all work whose effect outlasts the connection.
type Binding struct {
	// Expected has the cluster ID of the dialer and the node ID that it passed to Dial.
	Expected Identity
	// Acceptor is the identity of the end that was dialed.
	Acceptor Identity
}

// WrongNodeError means that another node than the dialed one has the address.
type WrongNodeError struct{ ActualID, ExpectedID uint32 }

func (e *WrongNodeError) Error() string {
	return fmt.Sprintf("the dialed node has ID %d, and the dialer expects ID %d", e.ActualID, e.ExpectedID)
}

// Check returns an error if the connection must be refused.
func (b Binding) Check() error {
	expected, actual := b.Expected, b.Acceptor
	switch {
	case expected.ClusterID != 0 && actual.ClusterID != 0 && expected.ClusterID != actual.ClusterID:
		return fmt.Errorf("the dialed node belongs to cluster %s, and the dialer to cluster %s",
			FormatClusterID(actual.ClusterID), FormatClusterID(expected.ClusterID))
	case expected.NodeID != AnyNode && expected.NodeID != actual.NodeID:
		return &WrongNodeError{ActualID: actual.NodeID, ExpectedID: expected.NodeID}
	}
	return nil
}

// Recheck returns an error if an end whose identity is now current must close the connection.
func (b Binding) Recheck(current Identity, isDialer bool) error {
	if !isDialer {
		b.Acceptor = current
	} else if current.ClusterID != b.Expected.ClusterID {
		if b.Acceptor.ClusterID == 0 {
			// Neither end would notice if the acceptor joined another cluster.
			return fmt.Errorf("the dialer has joined cluster %s since the handshake", FormatClusterID(current.ClusterID))
		}
		b.Expected.ClusterID = current.ClusterID
	}
	return b.Check()
}

// FormatClusterID returns the 16 hexadecimal digits by which operators know a cluster.
func FormatClusterID(clusterID uint64) string { return fmt.Sprintf("%016x", clusterID) }

// ParseClusterID is the inverse of FormatClusterID. Empty text is 0.
func ParseClusterID(text string) (uint64, error) {
	if text == "" {
		return 0, nil
	}
	clusterID, err := strconv.ParseUint(text, 16, 64)
	if err != nil || clusterID == 0 || len(text) != len(FormatClusterID(clusterID)) {
		return 0, fmt.Errorf("cluster ID is %q, expected the 16 hexadecimal digits that \"zephyr init\" prints", text)
	}
	return clusterID, nil
}

// CheckPeerVersion returns an error if the process must not exchange messages with a node, or an operator's
// command, whose binary supports peerVersion. It does not apply to clients.
func (i Identity) CheckPeerVersion(peerVersion clusterversion.Version) error {
	if peerVersion < i.ClusterVersion {
		return fmt.Errorf("the peer runs a release of version %d, and the cluster is finalized at version %d; upgrade the peer", peerVersion, i.ClusterVersion)
	}
	return nil
}
