package integration

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

// Two of the three voters of every range are lost, and new stores take their addresses. After the rebuild, the old disks return.
func TestRebuildReplacesALostSystemRangeAndFencesItsOldVoters(t *testing.T) {
	t.Parallel()
	const bucket, key = "rebuild", "key"
	c := startCluster(t, localcluster.Options{Caches: 2, TLS: true, EnableFaults: true, ExtraArguments: map[string][]string{
		localcluster.RoleStore: {"--witness-lease=2s", "--dead-timeout=6s"},
	}})
	c.waitUntilReplicated()
	writer, stores := c.dialClient(), c.findRange(bucket, key).Voters
	putLocation := func(location string) {
		waitUntil(t, "a put succeeds", func() error {
			_, err := writer.Put(newContext(t), client.PutRequest{Bucket: bucket, Key: key, Location: []byte(location)})
			return err
		})
	}
	requireLocation := func(expected string) {
		waitUntil(t, "a get succeeds", func() error {
			object, err := writer.Get(newContext(t), client.GetRequest{Bucket: bucket, Key: key})
			if err == nil {
				require.Equal(t, expected, string(object.Location))
			}
			return err
		})
	}
	var addresses []string
	for _, store := range stores {
		addresses = append(addresses, c.getNode(store).Address)
	}
	runRebuild := func(arguments ...string) commandResult {
		return runZephyr(t, append([]string{"rebuild", "--join", strings.Join(addresses, ","), "--certs-dir", c.CertificateDirectory()}, arguments...)...)
	}
	putLocation("before")
	c.waitUntilVerified()
	runRebuild("--accept-data-loss").requireFailure(t, 4, "nothing to rebuild")

	lost := stores[:2]
	for _, store := range lost {
		require.NoError(t, c.Kill(store))
		require.NoError(t, c.SaveDisk(store))
		require.NoError(t, c.Wipe(store))
		require.NoError(t, c.Restart(newContext(t), store))
	}
	runRebuild().requireFailure(t, 1, "not confirmed; nothing changed")
	require.Contains(t, runRebuild("--accept-data-loss").requireSuccess(t), "cell 1 has a controller")
	var unavailable *zephyrv1.RangeStatus
	waitUntil(t, "the range is listed", func() error {
		response, err := c.admin.ListRanges(newContext(t), connect.NewRequest(&zephyrv1.ListRangesRequest{}))
		if err == nil {
			unavailable = response.Msg.Ranges[0]
		}
		return err
	})
	require.Equal(t, "unavailable", unavailable.State)
	waitUntil(t, "the range is recovered", func() error {
		_, err := c.admin.Recover(newContext(t), connect.NewRequest(&zephyrv1.RecoverRequest{RangeId: unavailable.Id, Confirm: true, ClusterCells: []uint32{1}}))
		return err
	})
	requireLocation("before")
	for range 3 {
		_, err := c.AddNode(newContext(t), localcluster.RoleStore, 1)
		require.NoError(t, err)
	}
	for _, store := range lost {
		c.runClientCommand("drain", store).requireSuccess(t)
	}
	putLocation("after")

	for _, store := range lost {
		require.NoError(t, c.Kill(store))
		require.NoError(t, c.RestoreDisk(store))
	}
	for _, store := range lost {
		require.NoError(t, c.Restart(newContext(t), store))
		waitUntilLogged(t, c.GetLogPath(store), "a system range has been rebuilt")
	}
	requireLocation("after")
	for round := range 20 {
		putLocation(fmt.Sprint(round))
		requireLocation(fmt.Sprint(round))
	}
	c.waitUntilVerified()
}
