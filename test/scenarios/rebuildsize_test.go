package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/control/rebuild"
	"github.com/zephyrline/zephyr/internal/control/settings"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestRebuildStagesRecordsThatExceedAFrame(t *testing.T) {
	l := newLostSystem(t, simulation.Options{CacheCount: 3})
	limits := &wire.Settings{Revision: 1} // The stores describe these, because a thousand changes would take long.
	for index := range settings.MaxLimitCount {
		account := fmt.Sprintf("%04d%s", index, strings.Repeat("x", keys.MaxAccountBytes-4))
		limits.Limits = append(limits.Limits, &zephyrv1.AccountLimit{Account: account, ReadsPerSecond: new(uint32(100_000))})
	}
	for _, store := range l.stores[:2] {
		store.Wipe()
		store.Start()
	}
	var partCount int
	l.observeMessages(func(packet *simloop.Packet) bool {
		if description := packet.Message.GetStoreDescription(); description != nil {
			description.Settings = limits
		}
		if creation := packet.Message.GetStoreRequest().GetCreateSystemRange(); creation != nil {
			require.LessOrEqual(t, packet.Message.SizeVT(), rpc.MaxAdminFrameBytes)
			if partCount++; partCount == 1 { // The first rebuild stages other bytes than it names.
				creation.StagedPart = slices.Repeat([]byte{0}, len(creation.StagedPart))
			}
		}
		return false
	})
	plan, err := l.planRebuild(rebuild.Options{})
	require.NoError(t, err)
	require.ErrorContains(t, l.executeRebuild(plan), "the staged records are not those of the request")

	l.rebuildCell(rebuild.Options{})
	reply := l.callController(&wire.Control{Body: &wire.Control_GetSettings{GetSettings: &wire.GetSettings{}}})
	require.Len(t, reply.GetControlResponse().GetSettings().GetLimits(), settings.MaxLimitCount)
	l.recoverRange(leftKey)
	l.recoverRange(rightKey)
	l.requireService(leftKey, rightKey)
}
