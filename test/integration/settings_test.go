package integration

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

func (c *testCluster) waitUntilVoterCount(expectedCount int) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprint("every range has ", expectedCount, " voters"), func() error {
		response, err := c.admin.ListRanges(newContext(c.t), connect.NewRequest(&zephyrv1.ListRangesRequest{IncludeSystem: true}))
		if err != nil {
			return err
		}
		for _, r := range response.Msg.Ranges {
			if len(r.Voters) != expectedCount || r.State != "healthy" {
				return fmt.Errorf("a range is %v", r)
			}
		}
		return nil
	})
}

func TestReplicaCountChangesUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{Stores: 4})
	c.splitRange(loadBucket, formatLoadKey(loadKeyCount/2))
	l := startMixedLoad(c)
	c.runClientCommand("settings", "set", "replicas", "4").requireFailure(t, 2, "expected 3 or 5")
	c.runClientCommand("settings", "set", "replicas", "5").requireFailure(t, 4, "cell 1 has 4 stores in service, and 5 replicas need 5")
	_, err := c.AddNode(newContext(t), localcluster.RoleStore, 1)
	require.NoError(t, err)

	require.Equal(t, "replicas is 5\n", c.runClientCommand("settings", "set", "replicas", "5").requireSuccess(t))
	require.Regexp(t, `(?m)^replicas +5 +- .*\ndead-timeout +- +30s `, c.runClientCommand("settings", "list").requireSuccess(t))
	c.waitUntilVoterCount(5)
	c.waitUntilVerified()

	c.runClientCommand("settings", "reset", "replicas").requireSuccess(t)
	c.waitUntilVoterCount(3)
	l.stopAndRequireLinearizable()
	c.waitUntilVerified()
}
