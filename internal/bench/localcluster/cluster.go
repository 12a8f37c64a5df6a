// Package localcluster runs a cluster of processes on loopback, and injects faults into
// it. `zephyr dev`, `zephyr bench --local` and the integration tests use it.
//
// A cluster's directory holds:
//
//	layout.json    names and addresses, from which the cluster resumes
//	cluster.json   the running nodes, for scripts
//	data/NAME/     data directories
//	logs/NAME.log  output of each process
//	certs/         the authority and the certificates, with TLS
//	saved/NAME/    copies made by SaveDisk
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/zephyrline/zephyr/internal/net/transport"
)

// stopTimeout is how long a node may take to exit before it is killed.
const stopTimeout = 20 * time.Second

// Node is an entry of cluster.json.
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	Cell int    `json:"cell"`
	// Host names the store in whose process a cache runs. The two have the same PID and Command.
	Host string `json:"host,omitempty"`
	// PID is the ID of the node's latest process, which may have exited.
	PID         int    `json:"pid"`
	Address     string `json:"address"`
	HTTPAddress string `json:"http_address"`
	// DataDirectory exists for a cache too, and stays empty.
	DataDirectory string `json:"data_dir"`
	// Command restarts the node, also on an emptied DataDirectory.
	Command []string `json:"command"`
}

// GetProcessName returns the name of the node that owns the process of n.
func (n Node) GetProcessName() string { return cmp.Or(n.Host, n.Name) }

// member is a node and its current state. The members of one process have the same process and isPaused.
type member struct {
	Node
	// process is the latest run. It is never nil.
	process  *process
	isPaused bool
	// hasUnsentPartition is set if partition may have changed during a pause.
	hasUnsentPartition bool
	partition          transport.Partition
}

// Cluster is a running cluster. It is safe for concurrent use.
type Cluster struct {
	// These do not change after Start.
	options       Options
	resources     resources
	directoryLock *os.File
	launcher      *launcher
	httpClient    *http.Client

	// mutex guards the fields below and the members.
	mutex   sync.Mutex
	ports   portAllocator
	layout  *layout
	members []*member
	// processes holds every run, the ended ones too.
	processes []*process
	isStopped bool
}

// Nodes returns all nodes, running or not, oldest first.
func (c *Cluster) Nodes() []Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.listNodes()
}

// Endpoints returns the HTTP addresses of the caches.
func (c *Cluster) Endpoints() (endpoints []string) {
	for _, node := range c.Nodes() {
		if node.Role == RoleCache {
			endpoints = append(endpoints, node.HTTPAddress)
		}
	}
	return endpoints
}

// CertificateDirectory returns the directory with the certificates of all roles, or "" without TLS.
func (c *Cluster) CertificateDirectory() string {
	if !c.options.TLS {
		return ""
	}
	return c.getPath("certs")
}

// GetLogPath returns the file that holds the output of the named node, or "" if there is no such node.
func (c *Cluster) GetLogPath(name string) string {
	if m, err := c.copyMember(name); err == nil {
		return m.process.logPath
	}
	return ""
}

// GetCPUTime returns the CPU time that all nodes have used, those that have exited included.
func (c *Cluster) GetCPUTime() (total time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, process := range c.processes {
		total += process.getCPUTime()
	}
	return total
}

// AddNode starts a new node in an existing cell, and returns it once it is ready. A store gets a cache if those
// of its cell have one, and a new cache has its own process.
func (c *Cluster) AddNode(ctx context.Context, role string, cell int) (Node, error) {
	node, err := c.startNewNode(role, cell)
	if err != nil {
		return Node{}, err
	}
	return node, c.WaitUntilReady(ctx, node.Name)
}

func (c *Cluster) startNewNode(role string, cell int) (Node, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if memoryWeights[role] == 0 {
		return Node{}, fmt.Errorf("role is %q, expected store, witness or cache", role)
	}
	if cell < 1 || cell > c.layout.countCells() {
		return Node{}, fmt.Errorf("cell is %d, expected 1 to %d", cell, c.layout.countCells())
	}
	firstIndex := len(c.layout.Nodes)
	if err := c.layout.addNode(role, cell, "", &c.ports); err != nil {
		return Node{}, err
	}
	added := c.layout.Nodes[firstIndex]
	if role == RoleStore && c.layout.countCaches(cell, true) > 0 {
		if err := c.layout.addNode(RoleCache, cell, added.Name, &c.ports); err != nil {
			return Node{}, err
		}
	}
	if err := c.saveLayout(); err != nil {
		return Node{}, err
	}
	if err := c.addMembers(c.layout.Nodes[firstIndex:]); err != nil {
		return Node{}, err
	}
	return c.members[firstIndex].Node, c.writeManifest()
}

// Stop ends all nodes and keeps their data. It is idempotent.
func (c *Cluster) Stop() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped {
		return nil
	}
	c.isStopped = true
	var group sync.WaitGroup
	for _, process := range c.processes {
		// The second signal skips the drain, since no node remains to take over.
		group.Go(func() { process.stop(syscall.SIGTERM, syscall.SIGINT, syscall.SIGCONT) })
	}
	group.Wait()
	if c.httpClient != nil {
		c.httpClient.CloseIdleConnections()
	}
	c.ports.close()
	return errors.Join(c.launcher.close(), c.directoryLock.Close())
}

// addMembers starts placements, which include the hosts of their caches.
func (c *Cluster) addMembers(placements []placement) error {
	firstIndex := len(c.members)
	for _, p := range placements {
		node := Node{
			Name: p.Name, Role: p.Role, Cell: p.Cell, Host: p.Host, Address: p.Address, HTTPAddress: p.HTTPAddress,
			DataDirectory: c.getPath("data", p.Name),
		}
		node.Command = c.buildCommand(c.layout.findNode(node.GetProcessName()))
		c.members = append(c.members, &member{Node: node})
	}
	for _, m := range c.members[firstIndex:] {
		if m.process != nil {
			continue
		}
		if err := c.launchProcess(m); err != nil {
			c.members = slices.DeleteFunc(c.members, func(m *member) bool { return m.process == nil })
			return err
		}
	}
	return nil
}

// listProcessMembers returns the members in the process of m, its owner first.
func (c *Cluster) listProcessMembers(m *member) []*member {
	return slices.DeleteFunc(slices.Clone(c.members), func(other *member) bool { return other.GetProcessName() != m.GetProcessName() })
}

// launchProcess starts the process of target.
func (c *Cluster) launchProcess(target *member) error {
	if c.isStopped {
		return errors.New("the cluster is stopped")
	}
	members := c.listProcessMembers(target)
	for _, m := range members {
		if err := os.MkdirAll(m.DataDirectory, 0o700); err != nil {
			return err
		}
	}
	owner := members[0]
	environment := os.Environ()
	if c.resources.isOversubscribed {
		// The runtime's memory and threads grow with GOMAXPROCS. A value from the user wins.
		environment = slices.Insert(environment, 0, "GOMAXPROCS=4")
	}
	process, err := startProcess(c.launcher, owner.Node, c.resources.cpusByName[owner.Name], environment, c.getPath("logs", owner.Name+".log"))
	if err != nil {
		return err
	}
	for _, m := range members {
		m.process, m.PID, m.isPaused = process, process.command.Process.Pid, false
	}
	c.processes = append(c.processes, process)
	if onExit, node := c.options.OnExit, owner.Node; onExit != nil {
		go func() {
			if <-process.exited; !process.isExitExpected.Load() {
				onExit(node, process.getExitError())
			}
		}()
	}
	return nil
}

// useMember calls use with the named member, under the mutex.
func (c *Cluster) useMember(name string, use func(*member) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	m, err := c.findMember(name)
	if err != nil {
		return err
	}
	return use(m)
}

func (c *Cluster) findMember(name string) (*member, error) {
	index := slices.IndexFunc(c.members, func(m *member) bool { return m.Name == name })
	if index < 0 {
		return nil, fmt.Errorf("the cluster has no node named %q", name)
	}
	return c.members[index], nil
}

// copyMember returns the current state of the named member, for use without the mutex.
func (c *Cluster) copyMember(name string) (copied member, err error) {
	err = c.useMember(name, func(m *member) error {
		copied = *m
		return nil
	})
	return copied, err
}

func (c *Cluster) listNodes() []Node {
	nodes := make([]Node, len(c.members))
	for index, m := range c.members {
		nodes[index] = m.Node
	}
	return nodes
}

func (c *Cluster) writeManifest() error {
	return writeJSON(c.getPath("cluster.json"), map[string][]Node{"nodes": c.listNodes()})
}

func (c *Cluster) saveLayout() error { return writeJSON(c.getPath("layout.json"), c.layout) }

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(c.options.Directory, filepath.Join(elements...))
}
