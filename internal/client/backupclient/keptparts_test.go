package backupclient

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
)

// versionedAdmin is a cluster of version. Its parts name base, and it records whether a request has had a previous part.
type versionedAdmin struct {
	listingsAdmin
	version        clusterversion.Version
	base           *zephyrv1.BackupFile
	hasHadPrevious bool
}

func (a *versionedAdmin) GetUpgradeStatus(context.Context, *connect.Request[zephyrv1.GetUpgradeStatusRequest]) (*connect.Response[zephyrv1.GetUpgradeStatusResponse], error) {
	return connect.NewResponse(&zephyrv1.GetUpgradeStatusResponse{ClusterVersion: uint32(a.version)}), nil
}

func (a *versionedAdmin) ExportPart(ctx context.Context, request *connect.Request[zephyrv1.ExportPartRequest]) (*connect.Response[zephyrv1.ExportPartResponse], error) {
	a.hasHadPrevious = a.hasHadPrevious || request.Msg.Previous != nil
	response, err := a.listingsAdmin.ExportPart(ctx, request)
	response.Msg.ClusterId, response.Msg.Part.Base = 1, a.base
	return response, err
}

func TestPartialBackupLeavesTheVerificationToTheStoresFromVersion6On(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.V5, clusterversion.V6} {
		files, damaged := &backuptest.Repository{}, []byte("damaged")
		admin := &versionedAdmin{version: version, base: &zephyrv1.BackupFile{BackupNumber: 1, Checksum: make([]byte, 16), Size: uint64(len(damaged))}}
		admin.listings = [][]*zephyrv1.RangeStatus{{{StartKey: userStart, EndKey: userEnd, State: "healthy"}}}
		require.NoError(t, files.Write(t.Context(), "data/00000001/"+strings.Repeat("0", 32), damaged))
		for _, mode := range []backup.Mode{backup.Full, backup.Partial} {
			_, err := BackUp(t.Context(), Cluster{Admin: admin, Timeout: time.Minute}, files, Options{Mode: mode, Progress: io.Discard})
			require.NoError(t, err)
		}
		require.Equal(t, version == clusterversion.V6, admin.hasHadPrevious, "version %d", version)
	}
}
