package faults

import (
	"context"
	"fmt"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/bench/workload"
)

// recordingCluster logs each call with its time.
type recordingCluster struct {
	origin time.Time
	mutex  sync.Mutex
	calls  []string
}

func (c *recordingCluster) record(action, name string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.calls = append(c.calls, time.Since(c.origin).String()+" "+action+" "+name)
	return nil
}

func (c *recordingCluster) Nodes() []localcluster.Node {
	return []localcluster.Node{
		{Name: "s1", Role: "store", Cell: 1}, {Name: "s2", Role: "store", Cell: 2}, {Name: "s3", Role: "store", Cell: 2},
		{Name: "w1", Role: "witness", Cell: 1}, {Name: "w2", Role: "witness", Cell: 2},
		{Name: "c1", Role: "cache", Cell: 1}, {Name: "c2", Role: "cache", Cell: 2},
	}
}

func (c *recordingCluster) Kill(name string) error        { return c.record("kill", name) }
func (c *recordingCluster) Pause(name string) error       { return c.record("pause", name) }
func (c *recordingCluster) Resume(name string) error      { return c.record("resume", name) }
func (c *recordingCluster) Isolate(name string) error     { return c.record("isolate", name) }
func (c *recordingCluster) Heal(name string) error        { return c.record("heal", name) }
func (c *recordingCluster) Wipe(name string) error        { return c.record("wipe", name) }
func (c *recordingCluster) SaveDisk(name string) error    { return c.record("save", name) }
func (c *recordingCluster) RestoreDisk(name string) error { return c.record("restore", name) }

func (c *recordingCluster) Restart(_ context.Context, name string) error {
	return c.record("restart", name)
}

func (c *recordingCluster) SetSyncDelay(_ context.Context, name string, delay time.Duration) error {
	return c.record("delay syncs by "+delay.String(), name)
}

func (c *recordingCluster) SlowDown(_ context.Context, name string, stoppedShare float64, duration time.Duration) error {
	return c.record(fmt.Sprintf("slow by %v for %v", stoppedShare, duration), name)
}

func listRanges(context.Context) ([]*zephyrv1.RangeStatus, error) {
	return []*zephyrv1.RangeStatus{
		{StartKey: []byte("a"), EndKey: []byte("web-0\x00"), Cell: 1, Leader: "s1", ReadsPerSecond: 900},
		{StartKey: []byte("web-0\x00"), EndKey: []byte("web-5"), Cell: 1, Leader: "s1", ReadsPerSecond: 10},
		{
			StartKey: []byte("web-5"), EndKey: []byte("z"), Cell: 2, WritesPerSecond: 20,
			Leader: "s2", Voters: []string{"s2", "s3"}, Witnesses: []string{"w2"},
		},
	}, nil
}

// runSchedule returns the calls that faults cause in a run of 60 s of virtual time.
func runSchedule(t *testing.T, faults ...workload.Fault) (calls []string) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &recordingCluster{origin: time.Now()}
		injector := &Injector{
			Cluster: cluster, ListRanges: listRanges, Progress: io.Discard,
			Workload: &workload.Workload{Duration: 60, Tenants: []workload.Tenant{{Name: "web"}}, Faults: faults},
		}
		require.NoError(t, injector.Prepare())
		_, err := injector.Run(t.Context(), cluster.origin)
		require.NoError(t, err)
		calls = cluster.calls
	})
	return calls
}

func newFault(at workload.Seconds, action, target string, duration workload.Seconds) workload.Fault {
	return workload.Fault{At: at, Action: action, Target: target, For: &duration}
}

func TestTargetsFollowTheBusiestRangeOfTheClass(t *testing.T) {
	require.Equal(t, []string{
		"1s wipe s2", "2s restart s2", "3s pause s3", "4s resume s3",
		"5s isolate w2", "6s heal w2", "7s kill c2", "8s restart c2", "9s slow by 0.9 for 2s c2",
	}, runSchedule(t,
		newFault(1, "wipe", "leader:web", 1), newFault(3, "pause", "follower:web", 1),
		newFault(5, "isolate", "witness:web", 1), newFault(7, "kill", "cache:web", 1),
		newFault(9, "slow", "cache:web", 2), newFault(61, "kill", "any:store", 1)))
}

func TestRollbackRestoresTheDiskFromTheStart(t *testing.T) {
	require.ElementsMatch(t,
		[]string{"0s save w1", "0s save w2", "5s restore w1", "5s restore w2", "1m0s restart w1", "1m0s restart w2"},
		runSchedule(t, workload.Fault{At: 5, Action: "rollback", Target: "all:witness"}))
}

func TestOverlappingFaultsEndWithTheLast(t *testing.T) {
	require.Equal(t, []string{"1s kill s2", "2s kill s2", "6s restart s2", "6s pause s2", "9s resume s2"},
		runSchedule(t, newFault(1, "kill", "leader:web", 5), newFault(2, "kill", "leader:web", 1), newFault(4, "pause", "leader:web", 5)))
}
