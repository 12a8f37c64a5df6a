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
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// fakeHistory serves the versions of the key "k", one per page and followed by another key.
type fakeHistory struct {
	zephyrv1connect.MetadataServiceClient
	// versions is newest first.
	versions []*zephyrv1.Object
}

// applyWrite adds the version of a put, unless its condition fails.
func (h *fakeHistory) applyWrite(_ context.Context, write *wire.Write) (*wire.WriteResult, error) {
	if condition := write.Arguments.IfLatestVersion; condition != nil && *condition != uint64(len(h.versions)) {
		return &wire.WriteResult{Code: wire.Code_CODE_FAILED_PRECONDITION}, nil
	}
	object := &zephyrv1.Object{Key: "k", Version: uint64(len(h.versions) + 1), ModifiedAt: timestamppb.New(time.Unix(0, *write.Arguments.ModifiedUnixNanoseconds))}
	h.versions = slices.Insert(h.versions, 0, object)
	return &wire.WriteResult{Version: object.Version}, object.UnmarshalVT(write.Body)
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
	newPut := func(size uint64) *wire.Write {
		return EncodeVersion(&zephyrv1.PutRequest{Bucket: "clips", Key: "k", Size: size, ModifiedAt: timestamppb.New(time.Unix(1e9, 0))}, false)
	}
	for storedCount := uint64(1); storedCount <= versionCount+1; storedCount++ {
		target := &fakeHistory{}
		for size := range storedCount {
			_, err := target.applyWrite(t.Context(), newPut(size))
			require.NoError(t, err)
		}
		var history []*wire.Write
		for size := range uint64(versionCount) {
			history = slices.Insert(history, 0, newPut(size))
		}
		w := newHistoryWriter(VersionsConfig{Metadata: target, Config: Config{Loader: &Loader{Timeout: time.Minute}, Progress: io.Discard}})
		require.NoError(t, w.writeHistory(t.Context(), target.applyWrite, history, false))
		if storedCount > versionCount {
			require.EqualValues(t, 1, w.skippedKeyCount.Load())
			require.Zero(t, w.writtenCount.Load())
			continue
		}
		var sizes []uint64
		for _, version := range target.versions {
			sizes = append(sizes, version.Size)
		}
		require.Equal(t, []uint64{3, 2, 1, 0}, sizes, "after %d stored versions", storedCount)
		require.Zero(t, w.skippedKeyCount.Load())
	}
}
