package importer

import (
	"context"
	"io"
	"slices"
	"strconv"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
)

// fakeHistory serves the versions of the key "k", one per page and followed by another key.
type fakeHistory struct {
	zephyrv1connect.MetadataServiceClient
	// versions is newest first.
	versions []*zephyrv1.Object
}

func (h *fakeHistory) addVersion(put *zephyrv1.PutRequest) *zephyrv1.Object {
	h.versions = slices.Insert(h.versions, 0, &zephyrv1.Object{Key: put.Key, Size: put.Size, ModifiedAt: put.ModifiedAt})
	return h.versions[0]
}

func (h *fakeHistory) Put(_ context.Context, request *connect.Request[zephyrv1.PutRequest]) (*connect.Response[zephyrv1.PutResponse], error) {
	return connect.NewResponse(&zephyrv1.PutResponse{Object: h.addVersion(request.Msg)}), nil
}

func (h *fakeHistory) GetVersion(context.Context, *connect.Request[zephyrv1.GetVersionRequest]) (*connect.Response[zephyrv1.GetVersionResponse], error) {
	return connect.NewResponse(&zephyrv1.GetVersionResponse{Object: h.versions[0]}), nil
}

func (h *fakeHistory) ListVersions(
	_ context.Context, request *connect.Request[zephyrv1.ListVersionsRequest],
) (*connect.Response[zephyrv1.ListVersionsResponse], error) {
	index, _ := strconv.Atoi(request.Msg.PageToken)
	if index == len(h.versions) {
		return connect.NewResponse(&zephyrv1.ListVersionsResponse{Versions: []*zephyrv1.VersionEntry{{Object: &zephyrv1.Object{Key: "k2"}}}}), nil
	}
	entries := []*zephyrv1.VersionEntry{{Object: h.versions[index]}}
	return connect.NewResponse(&zephyrv1.ListVersionsResponse{Versions: entries, NextPageToken: strconv.Itoa(index + 1)}), nil
}

func TestResumeAmongVersionsWithEqualTimesAndLocations(t *testing.T) {
	const versionCount = 4
	newPut := func(size uint64) *zephyrv1.PutRequest {
		return &zephyrv1.PutRequest{Bucket: "clips", Key: "k", Size: size, ModifiedAt: timestamppb.New(time.Unix(1e9, 0))}
	}
	for storedCount := uint64(1); storedCount <= versionCount+1; storedCount++ {
		target := &fakeHistory{}
		for size := range storedCount {
			target.addVersion(newPut(size))
		}
		var history []*zephyrv1.BatchOperation
		for size := range uint64(versionCount) {
			history = slices.Insert(history, 0, &zephyrv1.BatchOperation{Request: &zephyrv1.BatchOperation_Put{Put: newPut(size)}})
		}
		config := VersionsConfig{Metadata: target, Timeout: time.Minute, Progress: io.Discard}
		result, err := WriteHistories(t.Context(), config, versionCount, func(visit func([]*zephyrv1.BatchOperation) error) error { return visit(history) })
		require.NoError(t, err)
		if storedCount > versionCount {
			require.Equal(t, VersionsResult{VersionCount: versionCount, SkippedKeyCount: 1}, result)
			continue
		}
		var sizes []uint64
		for _, version := range target.versions {
			sizes = append(sizes, version.Size)
		}
		require.Equal(t, []uint64{3, 2, 1, 0}, sizes, "after %d stored versions", storedCount)
		require.Zero(t, result.SkippedKeyCount)
	}
}
