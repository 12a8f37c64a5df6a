package clientcore

import wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"

// ApplyRouting acts as if the watched cache had sent update. It must be called on the first loop.
func (g *Group) ApplyRouting(update *wire.RoutingUpdate) { g.Members[0].router.applyUpdate(update) }
