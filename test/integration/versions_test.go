package integration

import (
	"cmp"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

// listVersionNames returns KEY@ID for the versions of the bucket "clips", with "!" after a delete marker and "*" after the latest.
func listVersionNames(t *testing.T, c *client.Client, request client.ListVersionsRequest) (names []string) {
	for request.Bucket, request.MaxKeys = "clips", 2; ; {
		page, err := c.ListVersions(newContext(t), request)
		require.NoError(t, err)
		for _, entry := range page.Versions {
			name := entry.Object.Key + "@" + cmp.Or(entry.Object.SourceVersion, "null")
			if entry.Object.IsDeleteMarker {
				name += "!"
			}
			if entry.IsLatest {
				name += "*"
			}
			names = append(names, name)
		}
		if names, request.PageToken = append(names, page.CommonPrefixes...), page.NextPageToken; request.PageToken == "" {
			return names
		}
	}
}

const versionLines = `{"bucket":"clips","key":"a","source_version":"3","is_delete_marker":true,"modified_at":"2003-01-01T00:00:00Z"}
{"bucket":"clips","key":"a","source_version":"null","location":"bnVsbA==","modified_at":"2002-01-01T00:00:00Z"}
{"bucket":"clips","key":"a","source_version":"1","location":"b25l","modified_at":"2001-01-01T00:00:00Z"}
{"bucket":"clips","key":"d/x","source_version":"1","is_delete_marker":true,"modified_at":"2001-01-01T00:00:00Z"}
{"bucket":"clips","key":"z","source_version":"2","modified_at":"2001-01-01T00:00:00Z"}
{"bucket":"clips","key":"z","source_version":"1","modified_at":"2001-01-01T00:00:00Z"}
`

func TestImportedVersionsSurviveBackupAndRestore(t *testing.T) {
	t.Parallel()
	source, url := startCluster(t, localcluster.Options{Cells: 2, Caches: 1}), "file://"+t.TempDir()
	source.runClientCommand("split", "clips/d", "--cell", "2").requireSuccess(t)
	c, lines := source.dialClient(), strings.SplitAfter(versionLines, "\n")
	for badLine, message := range map[string]string{
		lines[0]: "UTF-8 byte order", lines[5]: `the version "1" twice`, `{"bucket":"clips","key":"z"}`: "modified_at is missing",
		`{"bucket":"clips","key":"z","version":1}`: `unknown field "version"`, strings.Replace(lines[0], "true", `true,"size":1`, 1): "is_delete_marker excludes",
	} {
		source.runClientCommand("versions", "import", writeInput(t, versionLines+badLine)).requireFailure(t, 1, message)
	}
	require.Empty(t, listVersionNames(t, c, client.ListVersionsRequest{}))
	source.runClientCommand("versions", "import", writeInput(t, lines[1]+lines[2])).requireSuccess(t)
	source.runClientCommand("versions", "import", writeInput(t, versionLines)).requireFailure(t, 1, "no range has recorded which versions of this input clients have removed")
	require.Equal(t, "wrote 4 of 6 versions\n", source.runClientCommand("versions", "import", writeInput(t, versionLines), "--recreate-deleted").requireSuccess(t))
	source.runClientCommand("put", "clips/z", "--versioning", "enabled", "--source-version", "2").requireFailure(t, 4, "version_exists: ")
	source.runClientCommand("put", "clips/z", "--versioning", "suspended").requireSuccess(t)
	source.runClientCommand("versions", "import", writeInput(t, versionLines)).requireFailure(t, 1, "1 keys were skipped")
	expected := []string{"a@3!*", "a@null", "a@1", "d/x@1!*", "z@null*", "z@2", "z@1"}
	require.Equal(t, expected, listVersionNames(t, c, client.ListVersionsRequest{}))
	require.Regexp(t, `^2003-01-01T00:00:00Z +0 +\d+  LD-  a\n.* --N  a\n.* ---  a\nPREFIX .* d/\n$`,
		source.runClientCommand("versions", "list", "clips", "--delimiter", "/", "--max-keys", "4").requireSuccess(t))
	source.runClientCommand("backup", "--to", url).requireSuccess(t)

	target := startCluster(t, localcluster.Options{})
	target.runClientCommand("restore", "--from", url).requireSuccess(t)
	restored := target.dialClient()
	require.Equal(t, expected, listVersionNames(t, restored, client.ListVersionsRequest{}))
	target.runClientCommand("put", "clips/a").requireFailure(t, 4, "has_versions: ")
	null, err := restored.GetVersion(newContext(t), client.GetVersionRequest{Bucket: "clips", Key: "a", NullVersion: true})
	require.NoError(t, err)
	require.Equal(t, expected[2:], listVersionNames(t, restored, client.ListVersionsRequest{StartAfter: "a", StartAfterVersion: &null.Object.Version}))
	target.runClientCommand("get", "clips/a").requireFailure(t, 3, "does not exist")
	require.Contains(t, target.runClientCommand("versions", "get", "clips/a").requireSuccess(t), "is_delete_marker")
	target.runClientCommand("versions", "delete", "clips/a", "--source-version", "3", "--enqueue-previous", "--change-label", "l").requireSuccess(t)
	promoted, err := restored.Get(newContext(t), client.GetRequest{Bucket: "clips", Key: "a"})
	require.NoError(t, err)
	require.Greater(t, promoted.Revision, null.Object.Revision)
	null.Object.Revision = promoted.Revision
	require.Equal(t, &null.Object, promoted)
	changes, err := restored.ListChanges(newContext(t), client.ListChangesRequest{})
	require.NoError(t, err)
	require.Len(t, changes.Changes, 1)
	require.Equal(t, []any{client.ChangeDeleteVersion, promoted, true}, []any{changes.Changes[0].Kind, changes.Changes[0].Object, changes.Changes[0].Previous.IsDeleteMarker})
	require.NoError(t, restored.AckChanges(newContext(t), client.AckChangesRequest{Entries: changes.Changes}))

	target.runClientCommand("update", "clips/a", "--source-version", "1", "--location", "moved", "--if-location", "one").requireSuccess(t)
	removeVersion := func(request client.DeleteVersionRequest) client.BatchOperation {
		request.Bucket, request.Key, request.EnqueuePrevious = "clips", "a", true
		return client.BatchOperation{DeleteVersion: &request}
	}
	removals := []client.BatchOperation{removeVersion(client.DeleteVersionRequest{NullVersion: true}), removeVersion(client.DeleteVersionRequest{SourceVersion: new("1")})}
	_, err = restored.Batch(newContext(t), []client.BatchOperation{removals[0], removals[1], removals[1]})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	_, err = restored.Batch(newContext(t), removals)
	require.NoError(t, err)
	require.Equal(t, expected[3:], listVersionNames(t, restored, client.ListVersionsRequest{}))
	var locations []string
	for _, entry := range listAllGarbage(t, restored, client.ListGarbageRequest{}) {
		locations = append(locations, string(entry.Object.Location))
	}
	require.ElementsMatch(t, []string{"null", "moved"}, locations)
	target.waitUntilVerified()
}

func TestProxyServesVersionsOverGRPCAndJSON(t *testing.T) {
	p := startClusterWithProxy(t)
	ctx, enabled := newContext(t), zephyrv1.Versioning_VERSIONING_ENABLED
	for prefix, encoding := range map[string]connect.ClientOption{"grpc": connect.WithGRPC(), "json": connect.WithProtoJSON()} {
		service := zephyrv1connect.NewMetadataServiceClient(p.newHTTPClient(certs.RoleClient), p.url, encoding)
		bucket, key := strings.Repeat("b", keys.MaxBucketBytes), prefix+strings.Repeat("k", keys.MaxKeyBytes-len(prefix))
		put := &zephyrv1.PutRequest{Bucket: bucket, Key: key, Size: 7, Versioning: enabled, SourceVersion: strings.Repeat("s", keys.MaxSourceVersionBytes)}
		written, err := service.Put(ctx, connect.NewRequest(put))
		require.NoError(t, err)
		_, err = service.Put(ctx, connect.NewRequest(put))
		var refusal *connect.Error
		require.ErrorAs(t, err, &refusal)
		require.Equal(t, "version_exists", refusal.Meta().Get("Zephyr-Reason"))
		deleted, err := service.Delete(ctx, connect.NewRequest(&zephyrv1.DeleteRequest{Bucket: bucket, Key: key, Versioning: enabled}))
		require.NoError(t, err)
		marker := deleted.Msg.DeleteMarker

		for message, call := range map[string]func() (any, error){
			"versioning": func() (any, error) {
				return service.Put(ctx, connect.NewRequest(&zephyrv1.PutRequest{Bucket: bucket, Key: key, Versioning: 3}))
			},
			"requires VERSIONING_ENABLED": func() (any, error) {
				return service.Put(ctx, connect.NewRequest(&zephyrv1.PutRequest{Bucket: bucket, Key: key, SourceVersion: "id"}))
			},
			"expected one": func() (any, error) {
				return service.DeleteVersion(ctx, connect.NewRequest(&zephyrv1.DeleteVersionRequest{Bucket: bucket, Key: key}))
			},
			"source_version is empty": func() (any, error) {
				return service.DeleteVersion(ctx, connect.NewRequest(&zephyrv1.DeleteVersionRequest{Bucket: bucket, Key: key, SourceVersion: new("")}))
			},
			"mutually exclusive": func() (any, error) {
				return service.GetVersion(ctx, connect.NewRequest(&zephyrv1.GetVersionRequest{Bucket: bucket, Key: key, Version: &marker.Version, NullVersion: true}))
			},
			"page_token": func() (any, error) {
				return service.ListVersions(ctx, connect.NewRequest(&zephyrv1.ListVersionsRequest{Bucket: bucket, PageToken: "token"}))
			},
		} {
			_, err := call()
			require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err), message)
			require.ErrorContains(t, err, message)
		}

		list := &zephyrv1.ListVersionsRequest{Bucket: bucket, Prefix: prefix, MaxKeys: 1}
		for _, expected := range []*zephyrv1.VersionEntry{{Object: marker, IsLatest: true, IsDeleteMarker: true}, {Object: written.Msg.Object}} {
			page, err := service.ListVersions(ctx, connect.NewRequest(list))
			require.NoError(t, err)
			require.EqualExportedValues(t, []*zephyrv1.VersionEntry{expected}, page.Msg.Versions)
			list.PageToken = page.Msg.NextPageToken
		}
		require.Empty(t, list.PageToken)
		removed, err := service.Batch(ctx, connect.NewRequest(&zephyrv1.BatchRequest{Operations: []*zephyrv1.BatchOperation{{
			Request: &zephyrv1.BatchOperation_DeleteVersion{DeleteVersion: &zephyrv1.DeleteVersionRequest{Bucket: bucket, Key: key, Version: &marker.Version}},
		}}}))
		require.NoError(t, err)
		require.EqualExportedValues(t, marker, removed.Msg.Results[0].GetDeleteVersion().GetPrevious())
		latest, err := service.GetVersion(ctx, connect.NewRequest(&zephyrv1.GetVersionRequest{Bucket: bucket, Key: key, SourceVersion: &put.SourceVersion}))
		require.NoError(t, err)
		require.True(t, latest.Msg.IsLatest)
		require.Equal(t, written.Msg.Object.ModifiedAt.AsTime(), latest.Msg.Object.ModifiedAt.AsTime())
		_, err = service.GetVersion(ctx, connect.NewRequest(&zephyrv1.GetVersionRequest{Bucket: bucket, Key: key, Version: &marker.Version}))
		require.Equal(t, connect.CodeNotFound, connect.CodeOf(err), err)
	}
}
