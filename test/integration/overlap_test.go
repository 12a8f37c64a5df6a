package integration

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

// One voter misses the last write, all processes are killed, and a second voter stays down. The third has the only
// reachable copy, unless its disk is altered.
func TestSixStoresResumeWithoutAVoterOnlyOnCurrentDisks(t *testing.T) {
	t.Parallel()
	const bucket, key = "overlap", "key"
	for name, alterDisk := range map[string]func(*localcluster.Cluster, string) error{
		"intact":      nil,
		"rolled back": (*localcluster.Cluster).RestoreDisk,
		"wiped":       (*localcluster.Cluster).Wipe,
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, localcluster.Options{Stores: 6})
			for _, node := range cluster.Nodes() {
				if node.Role == localcluster.RoleStore {
					waitUntilLogged(t, cluster.GetLogPath(node.Name), "changing the position holders")
				}
			}
			cluster.waitUntilReplicated()
			voters, writer := cluster.findRange(bucket, key).Voters, cluster.dialClient()
			lagging, survivor, lost := voters[0], voters[1], voters[2]
			putLocation := func(location string) {
				waitUntil(t, "a put succeeds", func() error {
					_, err := writer.Put(newContext(t), client.PutRequest{Bucket: bucket, Key: key, Location: []byte(location)})
					return err
				})
			}
			putLocation("old")
			require.NoError(t, cluster.Kill(lagging))
			require.NoError(t, cluster.SaveDisk(survivor))
			putLocation("new")

			for _, node := range cluster.Nodes() {
				require.NoError(t, cluster.Kill(node.Name))
			}
			if alterDisk != nil {
				require.NoError(t, alterDisk(cluster.Cluster, survivor))
			}
			for _, node := range cluster.Nodes() {
				if node.Name != lost {
					require.NoError(t, cluster.Restart(newContext(t), node.Name))
				}
			}
			readLatest := func() error {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				object, err := writer.Get(ctx, client.GetRequest{Bucket: bucket, Key: key})
				require.NotErrorIs(t, err, client.ErrNotFound)
				if err == nil {
					require.Equal(t, "new", string(object.Location))
				}
				return err
			}
			if alterDisk != nil {
				_ = readLatest() // It fails, unless the range has moved since findRange.
				require.NoError(t, cluster.Restart(newContext(t), lost))
			}
			waitUntil(t, "the key is readable", readLatest)
			putLocation("last")
		})
	}
}
