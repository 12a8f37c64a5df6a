package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// CheckReplication returns nil if all nodes are ready, the user ranges cover all keys, and every
// range is settled, led and placed on the current stores and witnesses of its cell.
func (c *Cluster) CheckReplication() error {
	for _, node := range c.Nodes {
		if !node.IsReady() {
			return fmt.Errorf("%s is not ready", node.Name)
		}
	}
	coveredEnd := []byte(keys.UserStart)
	for _, route := range c.ListRoutes() {
		if err := c.checkPlacement(route); err != nil {
			return fmt.Errorf("%s: %w", formatDescriptor(route.Range), err)
		}
		if bytes.Equal(route.Range.StartKey, coveredEnd) {
			coveredEnd = route.Range.EndKey
		}
	}
	if string(coveredEnd) != keys.UserEnd {
		return fmt.Errorf("no range starts at %s", keys.Format(coveredEnd))
	}
	return nil
}

func (c *Cluster) checkPlacement(route *wire.Route) error {
	d := route.Range
	switch {
	case !routing.IsSettled(d):
		return errors.New("it is moving or frozen")
	case route.LeaderStoreId == 0:
		return errors.New("it has no leader")
	case len(d.Replicas) != c.options.ReplicationFactor:
		return fmt.Errorf("it has %d replicas", len(d.Replicas))
	case !routing.IsSystem(d) && len(d.Witnesses) != routing.WitnessCount:
		return fmt.Errorf("it has %d witnesses", len(d.Witnesses))
	}
	members := slices.Clone(d.Witnesses)
	for _, replica := range d.Replicas {
		members = append(members, replica.Store)
	}
	for _, member := range members {
		if node := c.FindNode(member.Id); node == nil || node.Cell != d.Cell {
			return fmt.Errorf("no node of its cell has ID %d", member.Id)
		}
	}
	return nil
}

// WaitUntilConsistent waits for full replication, and then for equal checksums from all replicas
// of every range. Two different checksums are an error at once.
func (c *Cluster) WaitUntilConsistent() error {
	isVerified := map[uint64]bool{}
	return c.WaitUntil("full replication and equal checksums", func() error {
		if err := c.CheckReplication(); err != nil {
			return err
		}
		for _, route := range c.ListRoutes() {
			if isVerified[route.Range.RangeId] {
				continue
			}
			reply := c.Call(func(done func(*wire.Message)) { c.Operator.Verify(route, done) })
			if haveDiverged(reply.GetVerifyResponse().GetReplicas()) {
				c.Failf("the replicas of %s differ: %v", formatDescriptor(route.Range), reply)
			}
			if !reply.GetVerifyResponse().GetIsConsistent() {
				return fmt.Errorf("%s is not verified: %v", formatDescriptor(route.Range), reply)
			}
			isVerified[route.Range.RangeId] = true
		}
		return nil
	})
}

func haveDiverged(replicas []*zephyrv1.ReplicaChecksum) bool {
	checksums := map[string]bool{}
	for _, replica := range replicas {
		if len(replica.Checksum) > 0 {
			checksums[string(replica.Checksum)] = true
		}
	}
	return len(checksums) > 1
}

// Call starts a request of the operator and waits for its reply.
func (c *Cluster) Call(start func(done func(reply *wire.Message))) (reply *wire.Message) {
	start(func(result *wire.Message) { reply = result })
	c.RunUntil(func() bool { return reply != nil }, recoveryTimeout)
	return reply
}
