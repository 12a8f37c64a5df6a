package admin

import (
	"context"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/control/controller"
)

const (
	// probeTimeout is how long a node may take to answer from its memory.
	probeTimeout = time.Second
	// probeFraction is the most of a request's remaining time that one step of a diagnosis takes.
	probeFraction = 0.25
)

// collectCellStatus asks the nodes of a cell directly, and every further node that their answers name.
func (s *service) collectCellStatus(ctx context.Context, cell uint32) *controller.StatusCollector {
	collector := s.topology.newStatusCollector(cell)
	if cell == s.self.Cell {
		collector.AddHint(s.self)
		collector.AddAnswer(s.self.Address)
		if !slices.ContainsFunc(collector.ListNodes(), isStore) {
			for _, address := range s.joinAddresses {
				collector.AddHint(&wire.Node{Role: wire.NodeRole_NODE_ROLE_STORE, Address: address})
			}
		}
	}
	// Each answer is followed up at once, so the timeouts of silent nodes overlap.
	answers, isAsked, pendingCount := make(chan func()), map[string]bool{}, 0
	for {
		for _, n := range collector.ListNodes() {
			if address, role := n.Address, n.Role; !isAsked[address] {
				isAsked[address] = true
				pendingCount++
				go func() { answers <- s.probeNode(ctx, collector, role, address) }()
			}
		}
		if pendingCount == 0 {
			return collector
		}
		addAnswer := <-answers
		addAnswer()
		pendingCount--
	}
}

func isStore(n *wire.Node) bool { return n.Role == wire.NodeRole_NODE_ROLE_STORE }

// probeNode asks one node, and returns the function that adds its answer to collector.
func (s *service) probeNode(ctx context.Context, collector *controller.StatusCollector, role wire.NodeRole, address string) (addAnswer func()) {
	if role != wire.NodeRole_NODE_ROLE_STORE {
		request := &wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}}
		// The stores that know the other nodes of the cell may all be down.
		if role == wire.NodeRole_NODE_ROLE_CACHE && s.requireClusterVersion(clusterversion.V6, "list_members") == nil {
			request.Body = &wire.Message_Control{Control: &wire.Control{Body: &wire.Control_ListMembers{ListMembers: &wire.ListMembers{}}}}
		}
		reply, err := s.callNode(ctx, address, request, getProbeTimeout(ctx))
		return func() {
			if err == nil {
				collector.AddMembers(reply.GetControlResponse().GetListMembers())
				collector.AddAnswer(address)
			}
		}
	}
	pages := s.describeStore(ctx, address)
	return func() {
		for _, page := range pages {
			collector.AddDescription(address, page)
		}
	}
}

// describeStore returns the pages of a store's description, up to the first that fails.
func (s *service) describeStore(ctx context.Context, address string) (pages []*wire.StoreDescription) {
	for query := controller.NewDescribeRequest(); ; {
		request := &wire.StoreRequest{Operation: &wire.StoreRequest_Describe{Describe: query}}
		reply, _ := s.callStore(ctx, address, request, getProbeTimeout(ctx)) // An error leaves no page.
		page := reply.GetStoreDescription()
		if page == nil {
			return pages
		}
		if pages = append(pages, page); len(page.NextKey) == 0 {
			return pages
		}
		query = &wire.Describe{StartKey: page.NextKey}
	}
}

func getProbeTimeout(ctx context.Context) time.Duration {
	return limitTimeout(ctx, probeTimeout, probeFraction)
}
