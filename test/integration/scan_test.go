package integration

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

func TestScanCrossesRangesAndCells(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Cells: 2, Caches: 1})
	cluster.runClientCommand("split", "clips/m", "--cell", "2").requireSuccess(t)
	c, getYear := cluster.dialClient(), func(year int) time.Time { return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC) }
	for _, name := range []string{"archive/a", "clips/a", "clips/z"} {
		for year := 2001; year <= 2003; year++ {
			bucket, key, _ := strings.Cut(name, "/")
			_, err := c.Put(newContext(t), client.PutRequest{
				Bucket: bucket, Key: key, Size: uint64(year - 2000), ModifiedAt: getYear(year), Versioning: client.VersioningEnabled,
				Attributes: []byte(key), UserMetadata: map[string]string{"parity": fmt.Sprint(year % 2)},
			})
			require.NoError(t, err)
		}
	}
	scan := func(request client.ScanRequest) (names []string) {
		for request.MaxKeys = 1; ; {
			page, err := c.Scan(newContext(t), request)
			require.NoError(t, err)
			for _, o := range page.Objects {
				names = append(names, fmt.Sprint(o.Bucket, "/", o.Object.Key, " ", o.Object.Size, " ", o.NoncurrentAt.Year()))
			}
			if request.PageToken = page.NextPageToken; request.PageToken == "" {
				return names
			}
			if len(names) == 2 {
				cluster.runClientCommand("split", "clips/a").requireSuccess(t)
			}
		}
	}
	require.Equal(t, []string{"archive/a 2 2003", "archive/a 1 2002", "clips/a 2 2003", "clips/a 1 2002", "clips/z 2 2003", "clips/z 1 2002"},
		scan(client.ScanRequest{IncludesHistory: true, Filter: client.ScanFilter{NoncurrentBefore: getYear(2004)}}))
	require.Equal(t, []string{"clips/z 3 1"}, scan(client.ScanRequest{Bucket: "clips", Span: &client.Span{Start: "clips\x00b", End: "d"}}))
	require.Regexp(t, `^BUCKET .*\narchive +a +2 +4\nclips +a +2 +4\nclips +z +2 +4\n$`,
		cluster.runClientCommand("scan", "--aggregate", "--includes-history", "--metadata", "parity=1").requireSuccess(t))
	require.Regexp(t, `^2002-01-01T00:00:00Z +2 +\d+ +\d+  --  clips/z\n$`,
		cluster.runClientCommand("scan", "clips/z", "--includes-history", "--min-size", "2", "--modified-before", "2003-01-01T00:00:00Z").requireSuccess(t))
	cluster.runClientCommand("scan", "--noncurrent-before", "2003-01-01T00:00:00Z").requireFailure(t, 2, "requires includes_history")
	cluster.runClientCommand("scan", "--min-size", "2", "--max-size", "1").requireFailure(t, 2, "above filter.max_size")
	cluster.runClientCommand("scan", "--page-token", "x").requireFailure(t, 2, "page_token is malformed")
}

func TestProxyServesScansOverGRPCAndJSON(t *testing.T) {
	p := startClusterWithProxy(t)
	ctx, key := newContext(t), strings.Repeat("k", keys.MaxKeyBytes)
	for prefix, encoding := range map[string]connect.ClientOption{"grpc": connect.WithGRPC(), "json": connect.WithProtoJSON()} {
		service := zephyrv1connect.NewMetadataServiceClient(p.newHTTPClient(certs.RoleClient), p.url, encoding)
		bucket := prefix + strings.Repeat("b", keys.MaxBucketBytes-len(prefix))
		var versions []*zephyrv1.Object
		for size := range uint64(2) {
			written, err := service.Put(ctx, connect.NewRequest(&zephyrv1.PutRequest{
				Bucket: bucket, Key: key, Size: size + 1, Attributes: []byte("G"), Location: []byte("l"), Versioning: zephyrv1.Versioning_VERSIONING_ENABLED,
			}))
			require.NoError(t, err)
			written.Msg.Object.Bucket, versions = &bucket, append(versions, written.Msg.Object)
		}
		request := &zephyrv1.ScanRequest{Bucket: bucket, IncludesHistory: true, MaxKeys: 1, Filter: &zephyrv1.ScanFilter{ModifiedBefore: timestamppb.New(time.Now().Add(time.Hour))}}
		first, err := service.Scan(ctx, connect.NewRequest(request))
		require.NoError(t, err)
		require.True(t, proto.Equal(versions[1], first.Msg.Objects[0]), first.Msg)
		request.PageToken, request.SummaryOnly = first.Msg.NextPageToken, true
		second, err := service.Scan(ctx, connect.NewRequest(request))
		require.NoError(t, err)
		versions[0].NoncurrentAt, versions[0].Location = versions[1].ModifiedAt, nil
		require.True(t, proto.Equal(&zephyrv1.ScanResponse{Objects: versions[:1]}, second.Msg), second.Msg)
		request.PageToken, request.Aggregate = "", true
		totals, err := service.Scan(ctx, connect.NewRequest(request))
		require.NoError(t, err)
		expected := &zephyrv1.ScanResponse{Usage: []*zephyrv1.Usage{{Bucket: bucket, AttributeClass: []byte("G"), ObjectCount: 2, TotalBytes: 3}}}
		require.True(t, proto.Equal(expected, totals.Msg), totals.Msg)
	}
}
