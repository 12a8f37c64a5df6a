package simulation

import "github.com/cockroachdb/pebble/v2/vfs"

// usageFS reports the DiskUsage of a node.
type usageFS struct {
	vfs.FS
	node *Node
}

func (fs usageFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if fs.node.DiskUsage == nil {
		return fs.FS.GetDiskUsage(path)
	}
	return *fs.node.DiskUsage, nil
}
