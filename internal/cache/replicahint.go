package cache

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
)

// A loop sends at most one replica hint per getsPerHint gets, because clients that rarely return to a range gain nothing from one.
const getsPerHint = 16

// recordRemoteRange is called when r needs a replica that the store in this process lacks. A loop that is crowded, or
// whose packets queue, tells the client, which then prefers another cache for the range.
func (w *worker) recordRemoteRange(r *read) {
	conn, isNative := r.client.(event.Conn)
	isLoaded := w.load.isCrowded || w.load.packets.GetSendInterval() > 0
	if !isLoaded || w.load.hintCount*getsPerHint > w.load.getCount ||
		!isNative || r.hopCount > 0 || r.isIndirect || conn.GetPeerVersion() < clusterversion.V5 {
		return
	}
	w.load.hintCount++
	descriptor := r.target.route.Range
	hint := wrapRoutingUpdate(&wire.RoutingUpdate{RemoteSpan: &wire.Span{StartKey: descriptor.StartKey, EndKey: descriptor.EndKey}})
	hint.MayBeLost = r.mayBeLost
	conn.SendWithin(hint, maxSpanHintDelay)
}
