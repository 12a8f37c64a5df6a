package scenarios

import (
	"archive/zip"
	"fmt"
	"io/fs"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/test/simulation"
)

// From version 5 on, a fixture has a second bucket with the other kinds of record, and one file with the listing of each kind.
const (
	fixtureHistoryBucket = simulation.Bucket + "-versioned" // simulation.ReadBackup leaves it out.
	fixtureListingsGlob  = "listing-*.json"
)

// writeFixtureRecords gives key versions, a promoted version, a null version, a delete marker, attachments, garbage and changes.
func (s *scenario) writeFixtureRecords(key string) {
	const enabled, suspended = zephyrv1.Versioning_VERSIONING_ENABLED, zephyrv1.Versioning_VERSIONING_SUSPENDED
	write := func(request *wire.Message) uint64 {
		return s.requireSuccess(s.startCall(s.writerCache, request, callTimeout)).GetWriteReply().GetVersion()
	}
	locationCount := 0
	newLocation := func() []byte {
		locationCount++
		return fmt.Append(nil, key, "-volume-", locationCount)
	}
	put := func(key string, versioning zephyrv1.Versioning, label string) uint64 {
		return write(method.Put.Wrap(&zephyrv1.PutRequest{
			Bucket: fixtureHistoryBucket, Key: key, Versioning: versioning, Size: uint64(locationCount), Location: newLocation(),
			Attributes: []byte("cold"), EnqueuePrevious: true, ChangeLabel: label,
		}))
	}
	for versionedKey, label := range []string{"", "replicate"} {
		key := fmt.Sprint(key, "/", versionedKey)
		put(key, enabled, label)
		put(key, suspended, label)
		put(key, suspended, label)
		latestVersion := put(key, enabled, label)
		write(method.DeleteVersion.Wrap(&zephyrv1.DeleteVersionRequest{
			Bucket: fixtureHistoryBucket, Key: key, Version: &latestVersion, EnqueuePrevious: true, ChangeLabel: label,
		}))
		write(method.Update.Wrap(&zephyrv1.UpdateRequest{Bucket: fixtureHistoryBucket, Key: key, Location: newLocation(), EnqueuePrevious: true, ChangeLabel: label}))
		write(method.Delete.Wrap(&zephyrv1.DeleteRequest{Bucket: fixtureHistoryBucket, Key: key, Versioning: enabled, ChangeLabel: label}))
	}
	put(key, enabled, "")
	write(method.WriteAttachments.Wrap(&zephyrv1.WriteAttachmentsRequest{Bucket: fixtureHistoryBucket, Key: key, Attachments: []*zephyrv1.AttachmentWrite{
		{Name: "part", Action: zephyrv1.AttachmentAction_ATTACHMENT_ACTION_PUT, Value: []byte("value"), Location: newLocation()},
	}}))
}

// listFixtureRecords returns the listings of fixtureHistoryBucket by file name. Each fits one page.
func (s *scenario) listFixtureRecords() map[string]proto.Message {
	list := func(request *wire.Message, page proto.Message) proto.Message {
		reply := s.requireSuccess(s.startCall(s.writerCache, request, callTimeout)).GetListReply()
		require.NotEmpty(s.t, reply.Items)
		require.Empty(s.t, reply.NextPageToken)
		require.NoError(s.t, proto.Unmarshal(reply.Items, page))
		return page
	}
	return map[string]proto.Message{
		"listing-versions.json":    list(method.ListVersions.Wrap(&zephyrv1.ListVersionsRequest{Bucket: fixtureHistoryBucket}), &zephyrv1.ListVersionsResponse{}),
		"listing-attachments.json": list(method.ListAttachments.Wrap(&zephyrv1.ListAttachmentsRequest{Bucket: fixtureHistoryBucket}), &zephyrv1.ListAttachmentsResponse{}),
		"listing-garbage.json":     list(method.ListGarbage.Wrap(&zephyrv1.ListGarbageRequest{Bucket: fixtureHistoryBucket}), &zephyrv1.ListGarbageResponse{}),
		"listing-changes.json":     list(method.ListChanges.Wrap(&zephyrv1.ListChangesRequest{Bucket: fixtureHistoryBucket}), &zephyrv1.ListChangesResponse{}),
	}
}

// requireFixtureRecords compares the cluster with the listings that the fixture has.
func (s *scenario) requireFixtureRecords(fixturePath string) {
	archive, err := zip.OpenReader(fixturePath)
	require.NoError(s.t, err)
	defer archive.Close()
	fileNames, err := fs.Glob(archive, fixtureListingsGlob)
	require.NoError(s.t, err)
	for _, fileName := range fileNames {
		content, err := fs.ReadFile(archive, fileName)
		require.NoError(s.t, err)
		actual := s.listFixtureRecords()[fileName]
		expected := actual.ProtoReflect().New().Interface()
		require.NoError(s.t, protojson.Unmarshal(content, expected))
		require.EqualExportedValues(s.t, expected, actual, fileName)
	}
}
