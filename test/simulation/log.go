package simulation

import (
	"fmt"
	"io"
	"log/slog"
	"strings"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// LogOptions selects what a cluster logs. The zero value logs nothing.
type LogOptions struct {
	// Writer receives the logs of all nodes, the faults and the client operations, in virtual time.
	Writer io.Writer
	// IncludesMessages adds every message as it arrives.
	IncludesMessages bool
}

func (c *Cluster) newLogger(name string) *slog.Logger {
	if c.options.Log.Writer == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(c.options.Log.Writer, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			switch attribute.Key {
			case slog.TimeKey:
				return slog.String(slog.TimeKey, fmt.Sprintf("%.6f", c.Now().Seconds()))
			case slog.LevelKey:
				return slog.String("node", name)
			}
			return attribute
		},
	}))
}

func formatDescriptor(d *wire.Descriptor) string {
	var text strings.Builder
	fmt.Fprintf(&text, "range %d [%s, %s) generation %d epoch %d cell %d on", d.RangeId,
		keys.Format(d.StartKey), keys.Format(d.EndKey), d.Generation, d.WitnessEpoch, d.Cell)
	for _, replica := range d.Replicas {
		role := strings.ToLower(strings.TrimPrefix(replica.Role.String(), "REPLICA_ROLE_"))
		fmt.Fprintf(&text, " %d:%s#%d:%s", replica.Id, replica.Store.Address, replica.Store.Id, role)
		if replica.IsAbsent {
			text.WriteString(":absent")
		}
	}
	for _, witness := range d.Witnesses {
		fmt.Fprintf(&text, " %s#%d", witness.Address, witness.Id)
	}
	if intent := d.FrozenFor; intent != nil {
		fmt.Fprintf(&text, " frozen for range %d generation %d", intent.LeftRangeId, intent.LeftGeneration)
	}
	return text.String()
}
