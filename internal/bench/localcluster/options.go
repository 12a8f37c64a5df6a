package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/zephyrline/zephyr/internal/base/routing"
)

// The roles of a node.
const (
	RoleStore   = "store"
	RoleWitness = "witness"
	RoleCache   = "cache"
)

// founderCount is the number of stores that bootstrap a cell, and so the replication factor.
const founderCount = 3

// Options configures a cluster. A zero value means the default.
type Options struct {
	// Binary is the zephyr executable. The default is the running program.
	Binary string
	// Directory holds the layout, the data, the logs and the certificates. It is required.
	Directory string
	// Port is the HTTP port of the first cache. All other ports are chosen automatically.
	Port int
	// Cells defaults to 1. Stores, Witnesses and Caches count per cell, and the first two default to 3. Caches
	// have processes of their own. Without them, each store's process has a cache.
	// A resumed cluster keeps all its nodes, and grows if the counts are higher.
	Cells, Stores, Witnesses, Caches int
	// ColocatesCaches gives each store's process a cache, even beside Caches.
	ColocatesCaches bool
	// TLS turns on mutual TLS, with an authority of the cluster's own.
	TLS bool
	// ServerCPUs are the CPUs that the nodes divide among them.
	ServerCPUs []int
	// ServerMemoryBytes caps all nodes together, page cache included.
	ServerMemoryBytes int64
	// CacheEntries limits all caches together. A negative value turns caching off.
	CacheEntries int64
	// DisableLoadSplits leaves only splits by size and by command.
	DisableLoadSplits bool
	// EnableFaults allows Isolate, Partition, Heal and SetSyncDelay.
	EnableFaults bool
	// ExtraArguments are appended to the command of each node, by role. The flags of a cache in a store's
	// process get the prefix "cache-".
	ExtraArguments map[string][]string
	// OnExit, if set, is called on its own goroutine when a node exits without being told to.
	OnExit func(node Node, err error)
}

// Validate returns an error that names the first invalid option.
func (o Options) Validate() error {
	o.applyDefaultCounts()
	switch {
	case o.Directory == "":
		return errors.New("the cluster directory is required")
	case o.Port < 0 || o.Port > math.MaxUint16:
		return fmt.Errorf("port is %d, expected 0 to %d", o.Port, math.MaxUint16)
	case o.Cells < 1 || o.Cells > routing.MaxCell:
		return fmt.Errorf("cells is %d, expected 1 to %d", o.Cells, routing.MaxCell)
	case o.Stores < founderCount:
		return fmt.Errorf("stores is %d, expected at least %d", o.Stores, founderCount)
	case o.Witnesses < routing.WitnessCount:
		return fmt.Errorf("witnesses is %d, expected at least %d", o.Witnesses, routing.WitnessCount)
	case o.Caches < 0:
		return fmt.Errorf("caches is %d, expected at least 0", o.Caches)
	}
	return nil
}

func (o *Options) applyDefaultCounts() {
	o.Cells = cmp.Or(o.Cells, 1)
	o.Stores, o.Witnesses = cmp.Or(o.Stores, founderCount), cmp.Or(o.Witnesses, routing.WitnessCount)
}

// normalize validates the options, fills in the defaults and makes the paths absolute.
func (o *Options) normalize() (err error) {
	if err := o.Validate(); err != nil {
		return err
	}
	o.applyDefaultCounts()
	if o.Binary == "" {
		o.Binary, err = os.Executable()
	} else {
		o.Binary, err = exec.LookPath(o.Binary)
	}
	if err != nil {
		return err
	}
	if o.Binary, err = filepath.Abs(o.Binary); err != nil {
		return err
	}
	o.Directory, err = filepath.Abs(o.Directory)
	return err
}
