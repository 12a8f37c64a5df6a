package httpapi

import (
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/budget"
)

type refusalCountingBackend struct {
	withholdingBackend
	settings                 *wire.Settings
	limitedCount, otherCount atomic.Int64
}

func (b *refusalCountingBackend) GetSettings() *wire.Settings { return b.settings }

func (b *refusalCountingBackend) CountRefusal(isLimited bool) {
	if isLimited {
		b.limitedCount.Add(1)
	} else {
		b.otherCount.Add(1)
	}
}

func (b *refusalCountingBackend) CountMemoryRefusal() { b.otherCount.Add(1) }

func TestBackendCountsEachRefusalOfTheGate(t *testing.T) {
	const callCount = 600
	for _, limitedAccount := range []string{"flood", "other"} {
		t.Run(limitedAccount+" has a limit", func(t *testing.T) {
			t.Parallel()
			backend := &refusalCountingBackend{withholdingBackend: withholdingBackend{answerRequest, make(chan func(), callCount)}}
			backend.settings = &wire.Settings{Limits: []*zephyrv1.AccountLimit{{Account: limitedAccount}}}
			address, _ := startServerWithBackends(t, budget.Config{CapacityBytes: 64 << 20, MaxConnectionCount: 100}, backend, backend)
			service := zephyrv1connect.NewMetadataServiceClient(newHTTPClient(true), "http://"+address, connect.WithGRPC())
			listBucket := func(bucket string) error {
				_, err := service.List(t.Context(), connect.NewRequest(&zephyrv1.ListRequest{Bucket: bucket, MaxKeys: 100}))
				return err
			}
			require.NoError(t, listBucket("quiet"))
			failures := make(chan error, callCount)
			for range callCount {
				go func() { failures <- listBucket("flood") }()
			}
			refusalCount := 0
			for ; refusalCount+len(backend.withheld) < callCount; refusalCount++ {
				require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(<-failures))
			}
			counted, uncounted := &backend.otherCount, &backend.limitedCount
			if limitedAccount == "flood" {
				counted, uncounted = uncounted, counted
			}
			require.NotZero(t, refusalCount)
			require.EqualValues(t, refusalCount, counted.Load())
			require.Zero(t, uncounted.Load())
			for len(backend.withheld) > 0 {
				(<-backend.withheld)()
				require.NoError(t, <-failures)
			}
		})
	}
}
