package apply

import (
	"cmp"
	"fmt"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/knownfields"
)

// A replica that skipped part of an entry or of a state would diverge from the others without notice.
// The errors of this file wrap knownfields.ErrUnknown.

// checkEntry returns an error unless this release can apply all of command to current. The descriptor and
// the import history of current have passed checkState, or checkEntry in an earlier entry.
func checkEntry(current *wire.RangeState, command *wire.Command) error {
	if err := knownfields.CheckTopLevel(current); err != nil {
		return err
	}
	return cmp.Or(command.CheckKnownFields(), checkVersion(command.GetChange().GetRange()))
}

// checkState returns an error unless this release can continue from a state that it has loaded or received.
func checkState(state *wire.RangeState) error {
	return cmp.Or(state.CheckKnownFields(), checkVersion(state.GetRange()))
}

func checkVersion(d *wire.Descriptor) error {
	if version := clusterversion.GetRangeVersion(d); version > clusterversion.Latest {
		return fmt.Errorf("range %d has version %d, and %w", d.RangeId, version, knownfields.ErrUnknown)
	}
	return nil
}
