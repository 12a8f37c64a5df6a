package controller

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/control/placement"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// MaxMaintenanceDuration bounds the time for which a forgotten maintenance holds back repair.
const MaxMaintenanceDuration = 7 * 24 * time.Hour

// maintenanceSet holds the machines and zones that an operator may stop. It is persistent. Their nodes count as stopped
// when another maintenance is requested, so of two that exclude each other only one starts.
type maintenanceSet struct {
	cell    *cellController
	windows []*maintenanceWindow
}

type maintenanceWindow struct {
	*wire.MaintenanceWindow
	// endsAt is a controller uptime.
	endsAt time.Duration
}

// ValidateMaintenance returns an error that names the invalid field of request.
func ValidateMaintenance(request *zephyrv1.MaintenanceRequest) error {
	switch {
	case (request.GetMachine() == "") == (request.GetZone() == ""):
		return fmt.Errorf("machine is %q and zone is %q, expected exactly one of them", request.GetMachine(), request.GetZone())
	case getDuration(request) > MaxMaintenanceDuration:
		return fmt.Errorf("the duration is %v, expected at most %v", getDuration(request), MaxMaintenanceDuration)
	}
	return nil
}

func getDuration(request *zephyrv1.MaintenanceRequest) time.Duration {
	return time.Duration(request.DurationSeconds) * time.Second
}

func isInScope(n *wire.Node, scope *zephyrv1.MaintenanceRequest) bool {
	return scope.Machine != "" && n.Machine == scope.Machine || scope.Zone != "" && n.Zone == scope.Zone
}

func formatScope(scope *zephyrv1.MaintenanceRequest) string {
	if scope.Zone != "" {
		return "zone " + scope.Zone
	}
	return "machine " + scope.Machine
}

// newMaintenanceSet continues the windows of record, which may be nil. A wrong wall clock can end one early, or start its duration again.
func newMaintenanceSet(c *cellController, record *wire.MaintenanceRecord) *maintenanceSet {
	s := &maintenanceSet{cell: c}
	for _, window := range record.GetWindows() {
		elapsed := max(0, c.loop.WallTime().Sub(time.Unix(0, window.RenewedUnixNanoseconds)))
		s.windows = append(s.windows, &maintenanceWindow{window, c.uptime + getDuration(window.Request) - elapsed})
	}
	return s
}

func (s *maintenanceSet) covers(n *wire.Node) bool {
	return slices.ContainsFunc(s.windows, func(window *maintenanceWindow) bool { return isInScope(n, window.Request) })
}

func (s *maintenanceSet) find(scope *zephyrv1.MaintenanceRequest) *maintenanceWindow {
	for _, window := range s.windows {
		if window.Request.Machine == scope.Machine && window.Request.Zone == scope.Zone {
			return window
		}
	}
	return nil
}

func (s *maintenanceSet) handleRequest(r request, scope *zephyrv1.MaintenanceRequest) {
	c := s.cell
	if refusal := clusterversion.Require(c.getClusterVersion(), clusterversion.V5, `"zephyr maintenance"`); refusal != nil {
		r.send(rpc.WrapError(refusal))
		return
	}
	if err := ValidateMaintenance(scope); err != nil {
		r.fail(wire.Code_CODE_INVALID_ARGUMENT, "%v", err)
		return
	}
	window, response := s.find(scope), &zephyrv1.MaintenanceResponse{Nodes: s.listNodeNames(scope)}
	switch {
	case scope.DurationSeconds == 0 && window != nil:
		s.end(window, "an operator has ended it")
	case scope.DurationSeconds == 0 || len(response.Nodes) == 0:
	default:
		response.Obstacle = newStopCheck(c, scope).findObstacle()
		if response.Obstacle == "" || window != nil {
			s.start(scope)
		}
		if response.Obstacle == "" {
			response.Obstacle = s.describeHandOff(scope)
		}
	}
	response.IsActive = s.find(scope) != nil
	response.IsChanged = response.IsActive != (window != nil)
	// A deposed controller knows neither the current maintenances nor the failures.
	c.term.Range.ConfirmLeadership(func() {
		c.storage.runAfterCommits(func() { r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_Maintenance{Maintenance: response}}) })
	})
}

func (s *maintenanceSet) listNodeNames(scope *zephyrv1.MaintenanceRequest) (names []string) {
	for _, n := range s.cell.members.nodes {
		if isInScope(n.Node, scope) {
			names = append(names, n.getName())
		}
	}
	for _, cache := range s.cell.caches.caches {
		if isInScope(cache.node, scope) {
			names = append(names, getNodeName(cache.node))
		}
	}
	return names
}

// start also renews a window. A request that ends after a restart leaves an operator's window as it is, because the units send one at each stop.
func (s *maintenanceSet) start(scope *zephyrv1.MaintenanceRequest) {
	c, window := s.cell, s.find(scope)
	switch {
	case window == nil:
		window = &maintenanceWindow{}
		s.windows = append(s.windows, window)
		c.events.add("maintenance", 0, "%s is in maintenance for %v", formatScope(scope), getDuration(scope))
	case scope.EndsAfterRestart && !window.Request.EndsAfterRestart:
		return
	}
	window.MaintenanceWindow = &wire.MaintenanceWindow{Request: proto.CloneOf(scope), RenewedUnixNanoseconds: c.loop.WallTime().UnixNano()}
	window.endsAt = c.uptime + getDuration(scope)
	for _, n := range c.members.nodes {
		if isInScope(n.Node, scope) && (n.isWorking() || !n.IsDraining) {
			window.Runs = append(window.Runs, &wire.NodeRun{Address: n.Node.Address, StartedUnixNanoseconds: n.startedAt})
		}
	}
	s.save()
}

func (s *maintenanceSet) end(window *maintenanceWindow, reason string) {
	s.cell.events.add("maintenance", 0, "the maintenance of %s is over: %s", formatScope(window.Request), reason)
	s.windows = slices.DeleteFunc(s.windows, func(other *maintenanceWindow) bool { return other == window })
	s.save()
}

func (s *maintenanceSet) save() {
	c, record := s.cell, &wire.MaintenanceRecord{}
	for _, window := range s.windows {
		record.Windows = append(record.Windows, window.MaintenanceWindow)
	}
	c.storage.commit(newRecord(maintenanceKey, record))
	s.applyWindows()
}

// applyWindows marks the nodes that are in maintenance, and publishes the caches that are not. A new controller must do so before it answers or plans.
func (s *maintenanceSet) applyWindows() {
	for _, n := range s.cell.members.nodes {
		s.cell.liveness.updateRepairDelay(n)
		n.mayHaveStopped = n.mayHaveStopped || n.isInMaintenance
	}
	s.cell.caches.publishCell()
}

func (s *maintenanceSet) tick() {
	for _, window := range slices.Clone(s.windows) {
		switch {
		case s.cell.uptime >= window.endsAt:
			s.end(window, "its duration has passed")
		case window.Request.EndsAfterRestart && s.hasRestartEnded(window):
			s.end(window, "its nodes have restarted")
		}
	}
}

// hasRestartEnded follows the nodes by their addresses, because a pod can return on another machine. A drained node that
// stays down counts as restarted.
func (s *maintenanceSet) hasRestartEnded(window *maintenanceWindow) (hasRestarted bool) {
	c := s.cell
	for _, run := range window.Runs {
		isDown := true
		for _, n := range c.members.nodes {
			switch {
			case n.Node.Address != run.Address || n.IsDraining && n.state == placement.Dead:
			case !n.isWorking() || n.isStopPending:
				return false
			default:
				isDown, hasRestarted = false, hasRestarted || n.startedAt != run.StartedUnixNanoseconds
			}
		}
		hasRestarted = hasRestarted || isDown && c.drains.findDrainOrder(run.Address).GetIsDraining()
	}
	return hasRestarted
}

// endWindowsOf ends the maintenances of which an operator has removed the last store, or else the last node. They would
// keep a replacement with the same machine name empty.
func (s *maintenanceSet) endWindowsOf(removed *node) {
	for _, window := range slices.Clone(s.windows) {
		isCovered := func(n *node) bool {
			return slices.ContainsFunc(window.Runs, func(run *wire.NodeRun) bool { return run.Address == n.Node.Address })
		}
		remains := func(n *node) bool { return isCovered(n) && !n.IsRevoking && (n.isStore() || !removed.isStore()) }
		if isCovered(removed) && !slices.ContainsFunc(s.cell.members.nodes, remains) {
			s.end(window, "an operator has removed "+removed.getName())
		}
	}
}

// describeHandOff returns the work that the running nodes of scope still have, or "".
func (s *maintenanceSet) describeHandOff(scope *zephyrv1.MaintenanceRequest) string {
	for _, summary := range s.cell.ranges.summaries {
		if n := s.cell.members.find(summary.Leader); n != nil && n.isWorking() && isInScope(n.Node, scope) {
			return fmt.Sprintf("%s still leads range %d", n.getName(), summary.ID)
		}
	}
	return ""
}

func (s *maintenanceSet) describe() (statuses []*zephyrv1.MaintenanceStatus) {
	for _, window := range s.windows {
		statuses = append(statuses, &zephyrv1.MaintenanceStatus{
			Machine: window.Request.Machine, Zone: window.Request.Zone, EndsAfterRestart: window.Request.EndsAfterRestart,
			RemainingSeconds: uint32(max(0, window.endsAt-s.cell.uptime) / time.Second),
		})
	}
	return statuses
}
