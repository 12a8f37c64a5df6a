// Package member connects a node to its cluster: it keeps the node's identity on disk, registers
// the node with its cell's controller, and finds controllers for other calls.
package member

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
)

const (
	// IdentityFileName is the file that holds an encoded wire.Identity and then its xxh3 checksum.
	IdentityFileName  = "IDENTITY"
	temporaryFileName = "IDENTITY.tmp"
	// LockFileName is the file that a running node has locked.
	LockFileName  = "LOCK"
	checksumBytes = 8
	// damagedFileName is what a corrupt identity file is renamed to.
	damagedFileName = "IDENTITY.damaged"

	// DataDirectoryPrefix starts the name of a store's subdirectory. The incarnation follows, in 16
	// hexadecimal digits.
	DataDirectoryPrefix = "data-"
)

// ownFileNames are the other entries that the data directory of a store or witness may have.
var ownFileNames = []string{IdentityFileName, temporaryFileName, damagedFileName, LockFileName, "lost+found"}

var dataDirectoryPattern = regexp.MustCompile("^" + DataDirectoryPrefix + `[0-9a-f]{16}(\.|$)`)

// IsDataDirectoryName reports whether name is that of a store's current or quarantined data.
func IsDataDirectoryName(name string) bool { return dataDirectoryPattern.MatchString(name) }

var (
	errIdentityClosed  = errors.New("the identity file is closed")
	errIdentityCorrupt = errors.New(IdentityFileName + " is corrupt")
)

// IdentityFile is the locked data directory of a store or witness, and the identity in it.
// It is safe for concurrent use.
type IdentityFile struct {
	fs        vfs.FS
	directory string
	node      *wire.Node
	// current is durable, and is replaced and never modified.
	current atomic.Pointer[wire.Identity]

	mutex  sync.Mutex // serializes writes and guards the fields below
	lock   io.Closer  // nil once closed
	random *rand.Rand
}

// OpenIdentity locks directory and loads the identity in it. If the identity is missing or corrupt,
// it creates one with a new incarnation, unless the directory belongs to another program or role.
// random is used only during the call.
func OpenIdentity(fs vfs.FS, directory string, node *wire.Node, random *rand.Rand) (*IdentityFile, error) {
	f := &IdentityFile{fs: fs, directory: directory, node: node, random: rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))}
	if err := f.open(); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", directory, err), f.Close())
	}
	return f, nil
}

func (f *IdentityFile) open() error {
	if err := f.createDirectory(f.directory); err != nil {
		return err
	}
	// The check comes before the lock, so that no lock file is left in a foreign directory.
	if _, err := f.inspectDirectory(); err != nil {
		return err
	}
	lock, err := f.fs.Lock(f.fs.PathJoin(f.directory, LockFileName))
	if err != nil {
		return fmt.Errorf("locked by another process: %w", err)
	}
	f.lock = lock
	identity, err := f.inspectDirectory()
	if err != nil {
		return err
	}
	if identity != nil {
		f.current.Store(identity)
		if err := f.checkOwner(identity); err != nil {
			return err
		}
		return f.RaiseClusterVersion(clusterversion.Oldest)
	}
	err = f.fs.Rename(f.fs.PathJoin(f.directory, IdentityFileName), f.fs.PathJoin(f.directory, damagedFileName))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return f.Reset()
}

// createDirectory creates directory and its missing parents durably.
func (f *IdentityFile) createDirectory(directory string) error {
	parent := f.fs.PathDir(directory)
	if _, err := f.fs.Stat(directory); err == nil || parent == directory {
		return nil
	}
	if err := f.createDirectory(parent); err != nil {
		return err
	}
	if err := f.fs.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	return f.syncDirectory(parent)
}

// inspectDirectory returns the identity, or nil if the node needs a new one. It returns an error for
// a foreign directory.
func (f *IdentityFile) inspectDirectory() (*wire.Identity, error) {
	identity, err := ReadIdentity(f.fs, f.fs.PathJoin(f.directory, IdentityFileName))
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, errIdentityCorrupt) {
		return nil, f.checkFileNames()
	}
	return identity, err
}

// checkFileNames decides whether a directory without a valid identity is the node's own.
func (f *IdentityFile) checkFileNames() error {
	names, err := f.fs.List(f.directory)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(names, IsDataDirectoryName) {
		return f.checkRole(wire.NodeRole_NODE_ROLE_STORE)
	}
	slices.Sort(names)
	for _, name := range names {
		if !slices.Contains(ownFileNames, name) {
			return fmt.Errorf("not empty and not a Zephyr data directory: it has %q and no valid %s file", name, IdentityFileName)
		}
	}
	return nil
}

// ReadIdentity returns the content of the identity file at path, without locking its directory.
func ReadIdentity(fs vfs.FS, path string) (*wire.Identity, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	length := len(data) - checksumBytes
	if length < 0 || xxh3.Hash(data[:length]) != binary.LittleEndian.Uint64(data[length:]) {
		return nil, errIdentityCorrupt
	}
	identity := &wire.Identity{}
	if err := proto.Unmarshal(data[:length], identity); err != nil {
		return nil, fmt.Errorf("decode %s: %w", IdentityFileName, err)
	}
	return identity, nil
}

func (f *IdentityFile) checkOwner(identity *wire.Identity) error {
	if identity.FormatVersion == 0 || f.GetClusterVersion() > clusterversion.Latest {
		return fmt.Errorf("unknown format version %d, expected 1 to %d", identity.FormatVersion, clusterversion.Latest)
	}
	switch err := f.checkRole(identity.Role); {
	case err != nil:
		return err
	case identity.Cell != f.node.Cell:
		return fmt.Errorf("created for cell %d, not %d", identity.Cell, f.node.Cell)
	case identity.Address != f.node.Address:
		return fmt.Errorf("created for address %s, not %s", identity.Address, f.node.Address)
	}
	return nil
}

func (f *IdentityFile) checkRole(role wire.NodeRole) error {
	if role != f.node.Role {
		return fmt.Errorf("created for role %s, not %s", FormatRole(role), FormatRole(f.node.Role))
	}
	return nil
}

// FormatRole returns "store", "witness" or "cache".
func FormatRole(role wire.NodeRole) string {
	return strings.ToLower(strings.TrimPrefix(role.String(), "NODE_ROLE_"))
}

// Get returns the durable identity without blocking. The caller must clone it to modify it.
func (f *IdentityFile) Get() *wire.Identity { return f.current.Load() }

// GetClusterVersion returns the durable cluster version, which is the format version of the whole data directory.
func (f *IdentityFile) GetClusterVersion() clusterversion.Version {
	return clusterversion.Version(f.Get().FormatVersion)
}

// RaiseClusterVersion makes the releases before version refuse the directory. It precedes any write that they cannot read.
func (f *IdentityFile) RaiseClusterVersion(version clusterversion.Version) error {
	if version <= f.GetClusterVersion() {
		return nil
	}
	return f.Update(func(identity *wire.Identity) *wire.Identity {
		identity.FormatVersion = max(identity.FormatVersion, uint32(version))
		return identity
	})
}

// Save replaces the identity atomically and durably.
func (f *IdentityFile) Save(identity *wire.Identity) error {
	return f.Update(func(*wire.Identity) *wire.Identity { return proto.CloneOf(identity) })
}

// Reset replaces the identity by one with a new incarnation and no node ID. It keeps the cluster
// ID and the controller addresses, so that the node rejoins the same cluster.
func (f *IdentityFile) Reset() error {
	return f.Update(func(old *wire.Identity) *wire.Identity {
		addresses := old.GetControllerAddresses()
		for _, founder := range old.GetBootstrap().GetStores() {
			addresses = appendMissing(addresses, founder.Address)
		}
		return &wire.Identity{
			FormatVersion: uint32(clusterversion.Decode(old.GetFormatVersion())), Role: f.node.Role, Cell: f.node.Cell, Address: f.node.Address,
			Incarnation: max(1, f.random.Uint64()+old.GetIncarnation()), ClusterId: old.GetClusterId(), ControllerAddresses: addresses,
			StoreDurablePositions: old.GetStoreDurablePositions(), SystemEpochs: old.GetSystemEpochs(), EpochFence: old.GetEpochFence(),
		}
	})
}

// Update saves the result of modify, which receives a copy of the current identity. No other
// write comes between the two.
func (f *IdentityFile) Update(modify func(*wire.Identity) *wire.Identity) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.lock == nil {
		return errIdentityClosed
	}
	identity := modify(proto.CloneOf(f.Get()))
	if version := clusterversion.Version(identity.FormatVersion); version > clusterversion.Latest {
		return fmt.Errorf("the cluster has version %d, and this release supports up to %d", version, clusterversion.Latest)
	}
	if err := f.write(identity); err != nil {
		return fmt.Errorf("write %s: %w", IdentityFileName, err)
	}
	f.current.Store(identity)
	return nil
}

func (f *IdentityFile) write(identity *wire.Identity) error {
	data, err := proto.Marshal(identity)
	if err != nil {
		return err
	}
	temporaryPath := f.fs.PathJoin(f.directory, temporaryFileName)
	file, err := f.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(binary.LittleEndian.AppendUint64(data, xxh3.Hash(data)))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := f.fs.Rename(temporaryPath, f.fs.PathJoin(f.directory, IdentityFileName)); err != nil {
		return err
	}
	return f.syncDirectory(f.directory)
}

func (f *IdentityFile) syncDirectory(directory string) error {
	file, err := f.fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Close releases the lock on the directory. Later writes fail.
func (f *IdentityFile) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	lock := f.lock
	if lock == nil {
		return nil
	}
	f.lock = nil
	return lock.Close()
}

// BindLoop gives loop the identity of its node. It keeps a higher cluster version, which a cache's link to another cell has set.
func BindLoop(loop event.Loop, identity *wire.Identity) {
	version := max(loop.GetIdentity().ClusterVersion, clusterversion.Version(identity.FormatVersion))
	loop.SetIdentity(event.Identity{ClusterID: identity.ClusterId, NodeID: identity.NodeId, ClusterVersion: version})
}
