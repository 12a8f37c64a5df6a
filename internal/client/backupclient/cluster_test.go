package backupclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// closedRangeAdmin refuses each export after replyDelay, as the store of a range with a RestoringCell does.
type closedRangeAdmin struct {
	zephyrv1connect.AdminServiceClient
	replyDelay time.Duration
}

func (a closedRangeAdmin) ExportPart(ctx context.Context, _ *connect.Request[zephyrv1.ExportPartRequest]) (*connect.Response[zephyrv1.ExportPartResponse], error) {
	select {
	case <-ctx.Done():
		return nil, connect.NewError(connect.CodeDeadlineExceeded, ctx.Err())
	case <-time.After(a.replyDelay):
		return nil, connect.NewError(connect.CodeUnavailable, routing.ErrRestoring)
	}
}

func TestExportOfAClosedRangeNamesTheRestoreAtAnyReplyDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for replyDelay := time.Millisecond; replyDelay < 3*time.Second; replyDelay *= 2 {
			cluster := Cluster{Admin: closedRangeAdmin{replyDelay: replyDelay}, Timeout: time.Second}
			_, err := cluster.ExportPart(t.Context(), &zephyrv1.ExportPartRequest{}, &zephyrv1.RangeStatus{RestoringCell: 2})
			require.ErrorContains(t, err, "zephyr restore --cell", "replyDelay %v", replyDelay)
		}
	})
}
