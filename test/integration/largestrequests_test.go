package integration

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

// largestCall is a request with its fields at their limits. limitMessage is empty unless the smallest node refuses it for good.
type largestCall struct {
	procedure    string
	send         boundaryCall
	limitMessage string
}

// newBatchCall returns a call that fails with the first error of an operation that a retry could change.
func newBatchCall(newOperation func(key string) *zephyrv1.BatchOperation) boundaryCall {
	request := &zephyrv1.BatchRequest{}
	for index := range keys.MaxBatchOperations {
		request.Operations = append(request.Operations, newOperation(fmt.Sprint(index)))
	}
	return func(ctx context.Context, service zephyrv1connect.MetadataServiceClient) error {
		response, err := service.Batch(ctx, connect.NewRequest(request))
		if err != nil {
			return err
		}
		for index, result := range response.Msg.Results {
			if slices.Contains(retryableCodes, result.GetError().GetCode()) {
				return fmt.Errorf("operation %d: %v", index, result.GetError())
			}
		}
		return nil
	}
}

// listLargestCalls returns calls that succeed in this order, also if each is repeated.
func listLargestCalls() []largestCall {
	type service = zephyrv1connect.MetadataServiceClient
	// JSON needs 6 bytes for each byte of key.
	bucket, key, account := strings.Repeat("b", keys.MaxBucketBytes), strings.Repeat("\x01", keys.MaxKeyBytes), strings.Repeat("a", keys.MaxAccountBytes)
	location, metadata := make([]byte, keys.MaxLocationBytes), map[string]string{}
	for index := range keys.MaxUserMetadataBytes / 4 {
		metadata[fmt.Sprintf("%04d", index)] = ""
	}
	newAttachments := func(count, totalBytes int) (writes []*zephyrv1.AttachmentWrite) {
		for index := range count {
			writes = append(writes, &zephyrv1.AttachmentWrite{
				Name: fmt.Sprintf("%03d", index), Action: zephyrv1.AttachmentAction_ATTACHMENT_ACTION_PUT, Value: make([]byte, totalBytes/count-3),
			})
		}
		return writes
	}
	attachments := newAttachments(keys.MaxObjectAttachmentWrites, keys.MaxObjectAttachmentWriteBytes)
	garbage, changes := &zephyrv1.AckGarbageRequest{Account: account}, &zephyrv1.AckChangesRequest{Account: account}
	for index := range keys.MaxListKeys {
		entryKey := fmt.Sprintf("%0200d", index) // The body of the request then has nearly 256 KiB.
		garbage.Entries = append(garbage.Entries, &zephyrv1.ObjectVersion{Bucket: "clips", Key: entryKey, Version: 1})
		changes.Entries = append(changes.Entries, &zephyrv1.ObjectRevision{Bucket: "clips", Key: entryKey, Revision: 1})
	}
	largeMetadata := map[string]string{"m": strings.Repeat("v", 8000)}
	return []largestCall{
		{procedure: "Put", send: newBoundaryCall(service.Put, &zephyrv1.PutRequest{
			Bucket: bucket, Key: key, Account: account, Location: location, UserMetadata: metadata, Attachments: attachments, ReturnPrevious: true,
			Checksum: make([]byte, keys.MaxChecksumBytes), Attributes: make([]byte, keys.MaxAttributesBytes), ChangeLabel: strings.Repeat("l", keys.MaxChangeLabelBytes),
		})},
		{procedure: "Update", send: newBoundaryCall(service.Update, &zephyrv1.UpdateRequest{
			Bucket: bucket, Key: key, Account: account, Location: location, IfLocation: location, SetMetadata: metadata,
		})},
		{procedure: "WriteAttachments", send: newBoundaryCall(service.WriteAttachments, &zephyrv1.WriteAttachmentsRequest{
			Bucket: bucket, Key: key, Account: account, Attachments: newAttachments(keys.MaxAttachmentWrites, keys.MaxAttachmentWriteBytes),
		})},
		{procedure: "Get", send: newBoundaryCall(service.Get, &zephyrv1.GetRequest{Bucket: bucket, Key: key, Account: account})},
		{procedure: "GetVersion", send: newBoundaryCall(service.GetVersion, &zephyrv1.GetVersionRequest{Bucket: bucket, Key: key, Account: account, NullVersion: true})},
		{procedure: "List", send: newBoundaryCall(service.List, &zephyrv1.ListRequest{Bucket: bucket, Account: account, Prefix: key, Delimiter: key})},
		{procedure: "ListVersions", send: newBoundaryCall(service.ListVersions, &zephyrv1.ListVersionsRequest{Bucket: bucket, Account: account, Prefix: key, Delimiter: key})},
		{procedure: "ListAttachments", send: newBoundaryCall(service.ListAttachments, &zephyrv1.ListAttachmentsRequest{Bucket: bucket, Account: account, Key: key})},
		{procedure: "ListChanges", send: newBoundaryCall(service.ListChanges, &zephyrv1.ListChangesRequest{Bucket: bucket, Account: account})},
		{procedure: "ListGarbage", send: newBoundaryCall(service.ListGarbage, &zephyrv1.ListGarbageRequest{Bucket: bucket, Account: account})},
		{procedure: "ListSpans", send: newBoundaryCall(service.ListSpans, &zephyrv1.ListSpansRequest{Bucket: bucket, Account: account, Prefix: key})},
		{procedure: "Scan", send: newBoundaryCall(service.Scan, &zephyrv1.ScanRequest{
			Bucket: bucket, Account: account, Prefix: key, Filter: &zephyrv1.ScanFilter{MetadataEquals: metadata},
		})},
		{procedure: "AckGarbage", send: newBoundaryCall(service.AckGarbage, garbage)},
		{procedure: "AckChanges", send: newBoundaryCall(service.AckChanges, changes)},
		{procedure: "DeleteVersion", send: newBoundaryCall(service.DeleteVersion, &zephyrv1.DeleteVersionRequest{Bucket: bucket, Key: key, Account: account, NullVersion: true})},
		{procedure: "Delete", send: newBoundaryCall(service.Delete, &zephyrv1.DeleteRequest{
			Bucket: bucket, Key: key, Account: account, Attachments: attachments, ReturnPrevious: true,
		})},
		{procedure: "Batch", send: newBatchCall(func(key string) *zephyrv1.BatchOperation {
			return &zephyrv1.BatchOperation{Request: &zephyrv1.BatchOperation_Get{Get: &zephyrv1.GetRequest{Bucket: bucket, Key: key, Account: key}}}
		})},
		{procedure: "Batch", send: newBatchCall(func(key string) *zephyrv1.BatchOperation {
			return &zephyrv1.BatchOperation{Request: &zephyrv1.BatchOperation_DeleteVersion{DeleteVersion: &zephyrv1.DeleteVersionRequest{Bucket: bucket, Key: key, NullVersion: true}}}
		})},
		{procedure: "Batch", limitMessage: "its limit is 10485760 bytes of memory for one request", send: newBatchCall(func(key string) *zephyrv1.BatchOperation {
			return &zephyrv1.BatchOperation{Request: &zephyrv1.BatchOperation_Put{Put: &zephyrv1.PutRequest{Bucket: "clips", Key: key, UserMetadata: largeMetadata}}}
		})},
	}
}

// The proxy passes each call on through a Go client, and so covers the cache's native protocol.
func TestLargestRequestOfEachCallSucceedsOnTheSmallestNodeOrNamesALimit(t *testing.T) {
	t.Parallel()
	smallestMemory := []string{"--memory", "64MiB"} // No node has a smaller budget for clients.
	cluster := startCluster(t, localcluster.Options{Caches: 1, ExtraArguments: map[string][]string{localcluster.RoleCache: smallestMemory}})
	proxy, err := localcluster.StartProxy(newContext(t), localcluster.ProxyOptions{
		Binary: binaryPath, LogDirectory: t.TempDir(), Endpoints: cluster.Endpoints(), ExtraArguments: smallestMemory,
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, proxy.Stop()) }()
	calls, methods := listLargestCalls(), zephyrv1.File_zephyr_v1_metadata_proto.Services().ByName("MetadataService").Methods()
	for index := range methods.Len() {
		name := string(methods.Get(index).Name())
		require.True(t, slices.ContainsFunc(calls, func(call largestCall) bool { return call.procedure == name }), "listLargestCalls lacks %s", name)
	}
	var http2 http.Protocols
	http2.SetUnencryptedHTTP2(true)
	for _, address := range []string{cluster.Endpoints()[0], proxy.HTTPAddress} {
		for name, service := range map[string]zephyrv1connect.MetadataServiceClient{
			"gRPC":           zephyrv1connect.NewMetadataServiceClient(&http.Client{Transport: &http.Transport{Protocols: &http2}}, "http://"+address, connect.WithGRPC()),
			"JSON":           zephyrv1connect.NewMetadataServiceClient(&http.Client{Transport: &http.Transport{}}, "http://"+address, connect.WithProtoJSON()),
			"JSON with gzip": zephyrv1connect.NewMetadataServiceClient(&http.Client{Transport: &http.Transport{}}, "http://"+address, connect.WithProtoJSON(), connect.WithSendGzip()),
		} {
			for _, call := range calls {
				// Like any caller, the test repeats a call that a loaded machine has shed or delayed.
				waitUntil(t, fmt.Sprintf("%s over %s at %s has a final result", call.procedure, name, address), func() error {
					err := call.send(newContext(t), service)
					if connect.CodeOf(err) == connect.CodeInvalidArgument {
						require.NotEmpty(t, call.limitMessage, "%s: %v", call.procedure, err)
						require.ErrorContains(t, err, call.limitMessage)
						return nil
					}
					return err
				})
			}
		}
	}
}
