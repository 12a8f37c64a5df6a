package controller

import (
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/control/settings"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// applySettings derives config from the host's own and current, which may be nil.
func (e *environment) applySettings(current *wire.Settings) {
	config := e.hostConfig
	config.DeadTimeout = settings.DeadTimeout.Get(current, config.DeadTimeout)
	config.VerifyInterval = settings.VerifyInterval.Get(current, config.VerifyInterval)
	config.SplitPinDuration = settings.SplitPinDuration.Get(current, config.SplitPinDuration)
	config.MergeMaxRate = settings.MergeMaxRate.Get(current, config.MergeMaxRate)
	config.Policy.MergeDelay = settings.MergeDelay.Get(current, config.Policy.MergeDelay)
	config.Policy.MaxRangeBytes = settings.MaxRangeBytes.Get(current, config.Policy.MaxRangeBytes)
	config.Policy.DisableLoadSplits = settings.DisableLoadSplits.Get(current, config.Policy.DisableLoadSplits)
	e.settings, e.config = current, config
}

// commitSettings takes effect at once, like every change of a controller's memory.
func (e *environment) commitSettings(next *wire.Settings) {
	e.logger.Info("the settings have changed", "revision", next.Revision)
	e.applySettings(next)
	e.storage.commit(newRecord(settingsKey, next))
}

// getReplicaCount returns the number of voters that each range of the cell should have.
func (c *cellController) getReplicaCount() int {
	return settings.ReplicaCount.Get(c.settings, len(c.term.Bootstrap.Stores))
}

// adoptSettings takes what the root has sent, which may be nil.
func (c *cellController) adoptSettings(received *wire.Settings) {
	if received.GetRevision() > c.settings.GetRevision() {
		c.commitSettings(received.CloneVT())
		c.scheduler.requestPlan()
	}
}

// outrankRevision makes the root's settings replace those of a cell with reportedRevision. That is ahead only if the
// root range has been rebuilt, and the cell has uploaded its directory without its settings, as version 5 does.
func (c *rootController) outrankRevision(reportedRevision uint64) {
	if reportedRevision > c.settings.GetRevision() {
		c.commitSettings(&wire.Settings{Revision: reportedRevision + 1, Values: c.settings.GetValues(), Limits: c.settings.GetLimits()})
	}
}

func (c *rootController) handleChangeSetting(r request, change *zephyrv1.ChangeSettingRequest) {
	definition, err := settings.Validate(change)
	next := c.settings
	if err == nil && definition.GetText(c.settings) != change.GetValue() {
		next = settings.Apply(c.settings, change)
	}
	c.finishChange(r, settings.SettingsCommand, change.GetIfRevision(), next, err)
}

func (c *rootController) handleChangeLimit(r request, change *zephyrv1.ChangeLimitRequest) {
	var next *wire.Settings
	err := settings.ValidateLimit(change.GetLimit())
	if err == nil {
		next, err = settings.ApplyLimit(c.settings, change.Limit)
	}
	c.finishChange(r, settings.LimitCommand, change.GetIfRevision(), next, err)
}

// finishChange commits next, unless the change of command is invalid or expects another revision.
func (c *rootController) finishChange(r request, command string, expectedRevision uint64, next *wire.Settings, err error) {
	// An earlier release does not start a controller whose range has an unknown record.
	if refusal := clusterversion.Require(c.getClusterVersion(), clusterversion.V5, command); refusal != nil {
		r.send(rpc.WrapError(refusal))
		return
	}
	switch failure := c.checkUploads(); {
	case failure != nil: // The awaited cell may have later settings.
		r.send(failure)
		return
	case err != nil:
		r.fail(wire.Code_CODE_INVALID_ARGUMENT, "%v", err)
		return
	case next == c.settings: // also the repetition of an applied change
	case expectedRevision != c.settings.GetRevision():
		r.fail(wire.Code_CODE_FAILED_PRECONDITION, "the settings have revision %d, expected %d: another change came first",
			c.settings.GetRevision(), expectedRevision)
		return
	default:
		// The upload of a cell that returns after its removal, or that the rebuild has missed, must not revert the change.
		next.Revision = max(next.Revision, uint64(c.getEpoch())<<counterEpochShift)
		c.commitSettings(next)
	}
	c.replyWithSettings(r)
}

func (c *rootController) replyWithSettings(r request) {
	current := c.settings
	if current == nil {
		current = &wire.Settings{}
	}
	c.term.Range.ConfirmLeadership(func() {
		c.storage.runAfterCommits(func() { r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_Settings{Settings: current}}) })
	})
}
