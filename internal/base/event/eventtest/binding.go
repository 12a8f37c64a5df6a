// Package eventtest holds the cases of [event.Binding] that every implementation of [event.Loop] must pass.
package eventtest

import "github.com/zephyrline/zephyr/internal/base/event"

// BindingCase is one connection. After its handshake, each end takes its later identity, if it has one.
type BindingCase struct {
	Dialer, Acceptor           event.Identity
	ExpectedNodeID             uint32
	LaterDialer, LaterAcceptor *event.Identity
	// Error is part of the error of the end that refuses or closes. It is empty if the connection stays open.
	Error string
}

// IsRefused reports whether the handshake itself must fail.
func (c BindingCase) IsRefused() bool {
	return c.Error != "" && c.LaterDialer == nil && c.LaterAcceptor == nil
}

const clusterMismatch = "the dialed node belongs to cluster 00000000000000b2, and the dialer to cluster 00000000000000a1"

var (
	first   = event.Identity{ClusterID: 0xa1, NodeID: 1}
	second  = event.Identity{ClusterID: 0xa1, NodeID: 2}
	retired = event.Identity{ClusterID: 0xa1}
	foreign = event.Identity{ClusterID: 0xb2, NodeID: 2}
)

// BindingCases is indexed by name.
var BindingCases = map[string]BindingCase{
	"same cluster":                 {Dialer: first, Acceptor: second, ExpectedNodeID: 2},
	"other cluster":                {Dialer: first, Acceptor: foreign, ExpectedNodeID: 2, Error: clusterMismatch},
	"other node":                   {Dialer: first, Acceptor: second, ExpectedNodeID: 3, Error: "has ID 2, and the dialer expects ID 3"},
	"empty node":                   {Dialer: first, ExpectedNodeID: 2, Error: "has ID 0, and the dialer expects ID 2"},
	"probe of an empty node":       {Dialer: first},
	"probe of a retired node":      {Dialer: first, Acceptor: retired},
	"dialer without a cluster":     {Acceptor: foreign},
	"dialer joins the cluster":     {Acceptor: second, LaterDialer: &first},
	"dialer joins another":         {Acceptor: foreign, LaterDialer: &first, Error: clusterMismatch},
	"dialer joins first":           {LaterDialer: &first, Error: "since the handshake"},
	"dialer gets another ID":       {Dialer: retired, LaterDialer: &first},
	"acceptor joins first":         {LaterAcceptor: &second},
	"acceptor joins the cluster":   {Dialer: first, LaterAcceptor: &second},
	"acceptor joins another":       {Dialer: first, LaterAcceptor: &foreign, Error: clusterMismatch},
	"acceptor loses its dialed ID": {Dialer: first, Acceptor: second, ExpectedNodeID: 2, LaterAcceptor: &retired, Error: "has ID 0"},
}
