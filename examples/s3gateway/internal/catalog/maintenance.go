package catalog

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/lifecycle"
)

// Two passes over the garbage queue are minCollectionPause apart, and more under a long retention, because each
// pass makes the stores skip all retained entries.
const (
	minCollectionPause    = 5 * time.Second
	maxPassesPerRetention = 100
)

const (
	// fenceCheckInterval is how soon an idle process answers one that starts.
	fenceCheckInterval = 250 * time.Millisecond
	// attachmentExpiryInterval is small beside IntentLifetime.
	attachmentExpiryInterval = time.Hour
	// lifecyclePassesPerDay lets a pass that has failed be repeated long before the next midnight.
	lifecyclePassesPerDay = 24
)

// Maintenance configures RunMaintenance.
type Maintenance struct {
	// Retention is how long the bytes of replaced and deleted records are kept.
	Retention time.Duration
	// LifecycleDay is the length of a day in lifecycle rules.
	LifecycleDay time.Duration
}

// RunMaintenance collects garbage, applies lifecycle rules and answers fences until ctx is canceled. Any number
// of processes may do so at once, because each step is idempotent.
func (c *Catalog) RunMaintenance(ctx context.Context, config Maintenance) {
	var jobs sync.WaitGroup
	startJob := func(name string, pause time.Duration, runPass func() error) {
		jobs.Go(func() {
			for isRunning := true; isRunning; isRunning = sleep(ctx, pause) == nil {
				if err := runPass(); err != nil && ctx.Err() == nil {
					slog.Warn("a maintenance pass has failed", "job", name, "error", err)
				}
			}
		})
	}
	startJob("fence", fenceCheckInterval, func() error { return c.AnswerFence(ctx) })
	startJob("attachments", attachmentExpiryInterval, func() error { return c.ExpireAttachments(ctx, time.Now()) })
	startJob("garbage", max(minCollectionPause, config.Retention/maxPassesPerRetention), func() error {
		return c.CollectGarbage(ctx, config.Retention)
	})
	lifecycleInterval := config.LifecycleDay / lifecyclePassesPerDay
	startJob("lifecycle", lifecycleInterval, func() error {
		if !c.claimLifecyclePass(ctx, lifecycleInterval) {
			return nil
		}
		return c.ApplyLifecycleRules(ctx, lifecycle.Clock{Now: time.Now(), DayLength: config.LifecycleDay})
	})
	jobs.Wait()
}
