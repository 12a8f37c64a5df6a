package simulation

import (
	"fmt"
	"log/slog"
	"strings"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/keys"
)

func (c *Cluster) newLogger(name string) *slog.Logger {
	if c.options.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(c.options.Log, &slog.HandlerOptions{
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
	}
	for _, witness := range d.Witnesses {
		fmt.Fprintf(&text, " %s#%d", witness.Address, witness.Id)
	}
	if intent := d.FrozenFor; intent != nil {
		fmt.Fprintf(&text, " frozen for range %d generation %d", intent.LeftRangeId, intent.LeftGeneration)
	}
	return text.String()
}
