package integration

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

func TestObjectCommands(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{TLS: true})
	run := cluster.runClientCommand

	run("get", "clips/a").requireFailure(t, 3, "not_found")
	var put zephyrv1.PutResponse
	require.NoError(t, protojson.Unmarshal([]byte(run("put", "clips/a", "--if-absent", "--json",
		"--size", "5", "--checksum", "c0ffee", "--location", "disk7", "--metadata", "owner=a,b=c").requireSuccess(t)), &put))
	require.Regexp(t, `(?s)size +5\n.*checksum +c0ffee\nlocation +disk7\nmetadata.owner +a,b=c\n`, run("get", "clips/a").requireSuccess(t))
	run("put", "clips/a", "--if-absent").requireFailure(t, 4, "failed_precondition")
	run("delete", "clips/a", "--if-version", strconv.FormatUint(put.Object.Version+1, 10)).requireFailure(t, 4, "failed_precondition")

	for _, key := range []string{"b/1", "b/2", "c\x1b[2J\n"} {
		run("put", "clips/"+key).requireSuccess(t)
	}
	require.Contains(t, run("split", "clips/b/2").requireSuccess(t), "starts at clips/b/2")
	require.Regexp(t, `^\S.* a\nPREFIX.* b/\n\S.* "c\\x1b\[2J\\n"\n$`, run("list", "clips", "--delimiter", "/").requireSuccess(t))
	var first, rest zephyrv1.ListResponse
	require.NoError(t, protojson.Unmarshal([]byte(run("list", "clips", "--max-keys", "3", "--json").requireSuccess(t)), &first))
	require.NoError(t, protojson.Unmarshal([]byte(run("list", "clips", "--page-token", first.NextPageToken, "--json").requireSuccess(t)), &rest))
	require.Len(t, first.Objects, 3)
	require.Len(t, rest.Objects, 1)

	require.Regexp(t, `previous.size +5\n`, run("delete", "clips/a", "--return-previous").requireSuccess(t))
	run("get", "clips/a").requireFailure(t, 3, "not_found")
	require.Regexp(t, `witness-3 +witness +live`, run("status", "--events").requireSuccess(t))
	require.Contains(t, run("ranges").requireSuccess(t), "clips/b/2")
	runZephyr(t, "get", "clips/a", "--endpoint", cluster.Endpoints()[0]).requireFailure(t, 1, "--certs-dir")
}

func TestInitNeverReplacesACell(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Cells: 2, Caches: 1, TLS: true})
	addresses := map[int][]string{}
	for _, node := range cluster.Nodes() {
		if node.Role == localcluster.RoleStore {
			addresses[node.Cell] = append(addresses[node.Cell], node.Address)
		}
	}
	runInit := func(stores []string, arguments ...string) commandResult {
		return runZephyr(t, append(arguments, "init", "--certs-dir", cluster.CertificateDirectory(), "--stores", strings.Join(stores, ","))...)
	}
	written := cluster.runClientCommand("put", "clips/a").requireSuccess(t)
	require.Contains(t, runInit(addresses[1]).requireSuccess(t), "already initialized")
	require.Contains(t, runInit(addresses[2], "--join="+addresses[1][0]).requireSuccess(t), "already initialized")
	runInit([]string{addresses[1][0], addresses[1][1], addresses[2][0]}).requireFailure(t, 1, "is in cell")

	// Cell 2 loses all its disks. Its number stays taken.
	for _, name := range []string{"store-4", "store-5", "store-6"} {
		require.NoError(t, cluster.Wipe(name))
	}
	for _, name := range []string{"store-4", "store-5", "store-6"} {
		require.NoError(t, cluster.Restart(newContext(t), name))
	}
	runInit(addresses[2], "--join="+addresses[1][0]).requireFailure(t, 1, "cell 2 already exists")
	require.Equal(t, written, cluster.runClientCommand("get", "clips/a").requireSuccess(t))
}

func TestAnyCellAnswersForAnyKey(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Cells: 2, Caches: 1})
	load := startMixedLoad(cluster)
	cluster.splitRange(loadBucket, formatLoadKey(loadKeyCount/2))
	load.stopAndRequireLinearizable()
}

func TestDrainEmptiesNodesUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	cluster.splitRange(loadBucket, formatLoadKey(loadKeyCount/2))
	load := startMixedLoad(cluster)
	for _, role := range []string{localcluster.RoleStore, localcluster.RoleWitness} {
		_, err := cluster.AddNode(newContext(t), role, 1)
		require.NoError(t, err)
		require.Contains(t, cluster.runClientCommand("drain", role+"-1").requireSuccess(t), "is drained")
		require.NotContains(t, cluster.runClientCommand("ranges", "--system").requireSuccess(t), role+"-1")
		require.NoError(t, cluster.Kill(role+"-1"))
	}
	cluster.runClientCommand("drain", "store-9").requireFailure(t, 3, "store-9")
	load.stopAndRequireLinearizable()
	require.NoError(t, load.getFirstError())
	cluster.waitUntilReplicated()
}

func TestRecoverRebuildsRangeOnlyAfterConfirmation(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Stores: 6, ExtraArguments: map[string][]string{localcluster.RoleStore: {"--dead-timeout=2s"}}})
	run := cluster.runClientCommand
	for index := range 8 {
		cluster.splitRange("clips", strconv.Itoa(index))
	}
	lostRange, lostStores := chooseLostStores(t, waitUntilPlacementSettles(cluster))
	rangeID, key := strconv.FormatUint(lostRange.Id, 10), strings.Replace(string(lostRange.StartKey), "\x00", "/", 1)
	run("put", key, "--size", "5").requireSuccess(t)
	// A checksum from each replica proves that the survivor has applied the write.
	cluster.waitUntilVerified()
	require.NotZero(t, run("recover", rangeID, "--accept-data-loss").exitCode, "the range has a majority")

	for _, name := range lostStores {
		require.NoError(t, cluster.Kill(name))
	}
	require.NotZero(t, run("put", key+"/unacknowledged", "--timeout", "1s").exitCode)
	waitUntil(t, "recover offers a plan", func() error {
		if result := run("recover", rangeID); result.exitCode != 1 || !strings.Contains(result.stderr, "not confirmed") {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	require.Contains(t, run("recover", rangeID, "--accept-data-loss").requireSuccess(t), "recovered range "+rangeID)
	require.Regexp(t, `previous.size +5\n`, run("put", key, "--return-previous").requireSuccess(t))
}

// waitUntilPlacementSettles returns all ranges once the balancer has stopped moving replicas.
func waitUntilPlacementSettles(cluster *testCluster) (ranges []*zephyrv1.RangeStatus) {
	const quietPeriod = 3 * time.Second
	var changedAt time.Time
	waitUntil(cluster.t, "no descriptor changes", func() error {
		response, err := cluster.admin.ListRanges(newContext(cluster.t), connect.NewRequest(&zephyrv1.ListRangesRequest{IncludeSystem: true}))
		if err != nil {
			return err
		}
		if !slices.EqualFunc(ranges, response.Msg.Ranges, func(a, b *zephyrv1.RangeStatus) bool { return a.Generation == b.Generation }) {
			ranges, changedAt = response.Msg.Ranges, time.Now()
		}
		if time.Since(changedAt) < quietPeriod {
			return fmt.Errorf("the ranges are %v", ranges)
		}
		return nil
	})
	return ranges
}

// chooseLostStores returns a range that starts in the bucket "clips", and two of its voters
// without which each system range keeps its majority.
func chooseLostStores(t *testing.T, ranges []*zephyrv1.RangeStatus) (*zephyrv1.RangeStatus, []string) {
	for _, candidate := range ranges {
		for index := range candidate.Voters {
			pair := slices.Delete(slices.Clone(candidate.Voters), index, index+1)
			if strings.HasPrefix(string(candidate.StartKey), "clips") && !slices.ContainsFunc(ranges, func(r *zephyrv1.RangeStatus) bool {
				return r.IsSystem && slices.Contains(r.Voters, pair[0]) && slices.Contains(r.Voters, pair[1])
			}) {
				return candidate, pair
			}
		}
	}
	require.FailNow(t, "every range is on the stores of a system range", "%v", ranges)
	return nil, nil
}
