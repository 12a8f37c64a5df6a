package member

import (
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
)

// DescribeNode returns a copy of configured with the release of the node that runs loop.
func DescribeNode(loop event.Loop, configured *wire.Node) *wire.Node {
	node := proto.CloneOf(configured)
	node.Release = &zephyrv1.Release{
		SupportedVersion: uint32(clusterversion.Latest), Build: clusterversion.GetBuild(), ClusterVersion: uint32(loop.GetIdentity().ClusterVersion),
	}
	return node
}
