package integration

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

func TestUpdatedObjectSurvivesBackupAndRestore(t *testing.T) {
	t.Parallel()
	source, url := startCluster(t, localcluster.Options{}), "file://"+t.TempDir()
	source.runClientCommand("import", writeInput(t, `{"bucket":"clips","key":"imported","attributes":"Y29sZA=="}`+"\n")).requireSuccess(t)
	source.runClientCommand("put", "clips/a", "--location", "first", "--metadata", "a=1", "--modified-at", "2001-02-03T04:05:06Z").requireSuccess(t)
	source.runClientCommand("update", "clips/missing").requireFailure(t, 3, "does not exist")
	source.runClientCommand("update", "clips/a", "--if-location", "").requireFailure(t, 4, "mismatch: ")
	source.runClientCommand("update", "clips/a", "--location", "second", "--if-location", "first", "--remove-metadata", "a", "--enqueue-previous").requireSuccess(t)
	c := source.dialClient()
	updated, err := c.Update(newContext(t), client.UpdateRequest{
		Bucket: backupBucket, Key: "a", Location: new([]byte("third")), Attributes: new([]byte("hot")), SetMetadata: map[string]string{"b": "2"}, EnqueuePrevious: true,
	})
	require.NoError(t, err)
	require.Equal(t, &client.Object{
		Key: "a", Version: updated.Version, Revision: updated.Version + 2, Location: []byte("third"), Attributes: []byte("hot"),
		UserMetadata: map[string]string{"b": "2"}, ModifiedAt: time.Date(2001, 2, 3, 4, 5, 6, 0, time.UTC),
	}, updated)
	source.runClientCommand("backup", "--to", url).requireSuccess(t)

	target := startCluster(t, localcluster.Options{})
	target.runClientCommand("restore", "--from", url).requireSuccess(t)
	require.Equal(t, source.readContent(), target.readContent())
	restored := target.dialClient()
	page, err := restored.List(newContext(t), client.ListRequest{Bucket: backupBucket, SummaryOnly: true})
	require.NoError(t, err)
	require.Equal(t, []string{"hot", "cold"}, []string{string(page.Objects[0].Attributes), string(page.Objects[1].Attributes)})
	entries := listAllGarbage(t, restored, client.ListGarbageRequest{})
	require.Len(t, entries, 2)
	require.NoError(t, restored.AckGarbage(newContext(t), client.AckGarbageRequest{Entries: entries}))
	require.Empty(t, listAllGarbage(t, restored, client.ListGarbageRequest{}))

	_, err = restored.Delete(newContext(t), client.DeleteRequest{Bucket: backupBucket, Key: "a", IfRevision: &updated.Version})
	var failure *client.Error
	require.ErrorAs(t, err, &failure)
	require.Equal(t, client.ReasonMismatch, failure.Reason)
	next, err := restored.Update(newContext(t), client.UpdateRequest{Bucket: backupBucket, Key: "a", IfRevision: &updated.Revision})
	require.NoError(t, err)
	require.Greater(t, next.Revision, updated.Revision)
}

var retryableCodes = []string{"unavailable", "deadline_exceeded", "resource_exhausted"}

func TestBatchOutlastsAnUnavailableRange(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Cells: 2, Caches: 1})
	formatKey := func(index int) string { return fmt.Sprintf("%04d", index) + strings.Repeat("k", keys.MaxKeyBytes-4) }
	const boundaryIndex = keys.MaxBatchOperations / 2
	cluster.runClientCommand("split", "clips/"+formatKey(boundaryIndex), "--cell", "2").requireSuccess(t)
	var puts []client.BatchOperation
	gets, deletes := &zephyrv1.BatchRequest{}, &zephyrv1.BatchRequest{}
	for index := range keys.MaxBatchOperations {
		puts = append(puts, client.BatchOperation{Put: &client.PutRequest{Bucket: "clips", Key: formatKey(index), Size: uint64(index)}})
		gets.Operations = append(gets.Operations, &zephyrv1.BatchOperation{Request: &zephyrv1.BatchOperation_Get{
			Get: &zephyrv1.GetRequest{Bucket: "clips", Key: formatKey(index)},
		}})
		deletes.Operations = append(deletes.Operations, &zephyrv1.BatchOperation{Request: &zephyrv1.BatchOperation_Delete{
			Delete: &zephyrv1.DeleteRequest{Bucket: "clips", Key: formatKey(index), ReturnPrevious: true},
		}})
	}
	c := cluster.dialClient()
	_, err := c.Batch(newContext(t), []client.BatchOperation{puts[0], puts[0]})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	results, err := c.Batch(newContext(t), puts)
	require.NoError(t, err)
	for index, result := range results {
		require.NoError(t, result.Err)
		require.EqualValues(t, index, result.Put.Object.Size)
	}
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	url := "http://" + cluster.Endpoints()[0]
	grpcService := zephyrv1connect.NewMetadataServiceClient(&http.Client{Transport: &http.Transport{Protocols: &protocols}}, url, connect.WithGRPC())
	objects, err := grpcService.Batch(newContext(t), connect.NewRequest(gets))
	require.NoError(t, err)
	for index, result := range results {
		require.Equal(t, result.Put.Object.Revision, objects.Msg.Results[index].GetGet().GetObject().GetRevision(), objects.Msg.Results[index].GetError())
	}
	printed := cluster.runClientCommand("batch", "--json", writeInput(t, `{"operations":[{"get":{"bucket":"clips","key":"`+formatKey(999)+`"}}]}`))
	require.True(t, json.Valid([]byte(printed.requireSuccess(t))))
	cluster.runClientCommand("batch", writeInput(t, `{"operations":[{"get":{"bucket":"clips"}}]}`)).requireFailure(t, 1, "1 of 1 operations failed")
	cluster.runClientCommand("batch", writeInput(t, `{"operations":[{"delete":{"if_revision":null}}]}`)).requireFailure(t, 2, "if_revision is null")

	for _, name := range []string{"store-4", "store-5"} {
		require.NoError(t, cluster.Kill(name))
	}
	service := zephyrv1connect.NewMetadataServiceClient(http.DefaultClient, url, connect.WithProtoJSON())
	response, err := service.Batch(t.Context(), connect.NewRequest(deletes))
	require.NoError(t, err)
	require.Len(t, response.Msg.Results, keys.MaxBatchOperations)
	for index, result := range response.Msg.Results {
		if index < boundaryIndex {
			require.Nil(t, result.GetError())
			require.Equal(t, formatKey(index), result.GetDelete().Previous.Key)
		} else {
			require.Contains(t, retryableCodes, result.GetError().GetCode())
		}
	}
}
