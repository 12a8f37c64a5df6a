package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/lifecycle"
)

// abandonExpiryPass leaves the announcement of a pass whose deletions have no answer.
func (f *fixture) abandonExpiryPass() {
	expirer := f.openCatalog(interceptedMetadata{beforeCall: func(request any) error {
		if _, isBatch := request.([]client.BatchOperation); isBatch {
			return client.ErrUnavailable
		}
		return nil
	}})
	clock := lifecycle.Clock{Now: time.Now().UTC().AddDate(0, 0, 2), DayLength: lifecycle.Day}
	require.ErrorIs(f.t, expirer.ApplyLifecycleRules(f.t.Context(), clock), client.ErrUnavailable)
}

// putExpiringHistory stores one version that expires, and returns the ID of the noncurrent one that the rule keeps.
func (f *fixture) putExpiringHistory() (keptID string) {
	f.startKeepingOneNoncurrentVersion()
	f.putObject("key", "oldest")
	keptID = f.putVersion("key", "kept")
	f.putObject("key", "latest")
	return keptID
}

// A store at its disk reserve accepts an Update with if_revision that stores no field.
func TestFullStoreAcceptsAVersionDeleteAfterAnAbandonedExpiry(t *testing.T) {
	f := newFixture(t)
	gateway, keptID := f.startGateway(interceptedMetadata{beforeCall: func(request any) error {
		if update, isUpdate := request.(client.UpdateRequest); isUpdate && update.IfRevision != nil &&
			update.Location == nil && update.Attributes == nil && len(update.SetMetadata) == 0 && update.ChangeLabel == "" {
			return nil
		}
		return refusePuts(request)
	}}), f.putExpiringHistory()
	f.abandonExpiryPass()
	require.Empty(t, f.deleteVersion(gateway, "key", keptID))
	require.Equal(t, "key=latest key=oldest", f.readHistory())
}

func TestFenceThatIsRefusedBeforeAVersionDeleteDeletesNothing(t *testing.T) {
	f := newFixture(t)
	gateway, keptID := f.startGateway(interceptedMetadata{beforeCall: refusePuts}), f.putExpiringHistory()
	f.abandonExpiryPass()
	require.Equal(t, "SlowDown", f.deleteVersion(gateway, "key", keptID))
	require.Equal(t, "key=latest key=kept key=oldest", f.readHistory(), "a refusal must delete nothing")
	f.applyRules(f.collector, 2)
	require.Empty(t, f.deleteVersion(gateway, "key", keptID))
}

func TestFenceThatIsRefusedAfterAVersionDeleteIsNotReportedAsARefusal(t *testing.T) {
	f := newFixture(t)
	keptID := f.putExpiringHistory()
	gateway := f.startGateway(interceptedMetadata{beforeCall: func(request any) error {
		if _, isBatch := request.([]client.BatchOperation); isBatch {
			f.abandonExpiryPass()
		}
		return refusePuts(request)
	}})
	require.Equal(t, unknownOutcome, f.deleteVersion(gateway, "key", keptID))
	require.Equal(t, "key=latest key=oldest", f.readHistory())
}
