package backupclient

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/storage"
)

// splittingAdmin records the keys of its splits.
type splittingAdmin struct {
	zephyrv1connect.AdminServiceClient
	splitKeys []string
}

func (a *splittingAdmin) Split(_ context.Context, request *connect.Request[zephyrv1.SplitRequest]) (*connect.Response[zephyrv1.SplitResponse], error) {
	a.splitKeys = append(a.splitKeys, string(request.Msg.StartKey))
	return connect.NewResponse(&zephyrv1.SplitResponse{}), nil
}

func TestScatterOfALostSpanNeedsNoOtherRange(t *testing.T) {
	admin, span := &splittingAdmin{}, storage.Span{Start: []byte("bucket\x00a"), End: []byte("bucket\x00m")}
	loader := newStreamLoader(RestoreOptions{Admin: admin, Loader: &importer.Loader{Timeout: time.Minute}}, nil, &zephyrv1.BackupManifest{}, []uint32{1})
	require.NoError(t, loader.scatterStreams(t.Context(), span, minStreamBytes, loader.cells))
	require.Equal(t, []string{string(span.Start)}, admin.splitKeys)
}

func TestOnlyAnInterruptedRestoreMayHaveKeys(t *testing.T) {
	const marker = 1 << 40
	checkVersions := func(lastVersions ...uint64) error {
		var ranges []*wire.ImportTarget
		for _, lastVersion := range lastVersions {
			ranges = append(ranges, &wire.ImportTarget{LastVersion: lastVersion, GapEnd: []byte("bucket\x00key"), SpanEnd: userEnd})
		}
		return checkEmptiness(ranges, marker)
	}
	require.NoError(t, checkVersions(marker, marker), "interrupted while loading")
	require.NoError(t, checkVersions(marker+1, marker), "interrupted in the last step")
	require.ErrorContains(t, checkVersions(marker+1, marker+1), "it has bucket/key", "complete")
	require.Error(t, checkVersions(marker+2, marker), "in use")
	require.Error(t, checkVersions(7), "never restored")
}

func TestStreamsStartOnlyAtValidBoundaries(t *testing.T) {
	manifest, err := backup.FindManifest(t.Context(), repository.Directory("../../backup/testdata/v1cluster"), 0)
	require.NoError(t, err)
	var streams []stream
	loader := newStreamLoader(RestoreOptions{}, nil, manifest, nil)
	require.NoError(t, loader.visitStreams(t.Context(), userSpan, 1, func(s stream) error {
		streams = append(streams, s)
		return nil
	}))
	require.Greater(t, len(streams), 1)
	var parts []*zephyrv1.BackupPart
	for _, s := range streams {
		key, _ := backup.DecodeBound(s.parts[0].StartBound)
		require.NoError(t, keys.ValidateBoundary(key))
		require.Equal(t, key, s.span.Start)
		parts = append(parts, s.parts...)
	}
	require.True(t, slices.EqualFunc(manifest.Parts, parts, func(a, b *zephyrv1.BackupPart) bool { return proto.Equal(a, b) }))
}
