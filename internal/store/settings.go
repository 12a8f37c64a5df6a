package store

import (
	"github.com/zephyrline/zephyr/internal/control/settings"
)

// These return the cluster-wide settings that the store has persisted, or else the fields of its Config.

func (c *Config) getMaxRangeBytes() uint64 {
	return settings.MaxRangeBytes.Get(c.Identity.Get().Settings, c.MaxRangeBytes)
}

func (c *Config) areLoadSplitsDisabled() bool {
	return settings.DisableLoadSplits.Get(c.Identity.Get().Settings, c.DisableLoadSplits)
}
