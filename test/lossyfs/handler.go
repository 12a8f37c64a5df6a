package lossyfs

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// reportedBytes is both the size and the free space of the file system.
const reportedBytes = 100 << 30

// handler serves the kernel's requests. Its replies have no cache lifetime, so a replaced disk shows at once.
// The kernel itself checks the kinds of files, and that a new name is unused.
type handler struct {
	fuse.RawFileSystem
	maxSyncDelay time.Duration

	// mutex guards the fields below and all inodes.
	mutex sync.Mutex
	root  *inode
	// references has the inodes that the kernel knows, by their numbers.
	references map[uint64]reference
	// listings has the entries of each open directory as of its opening, by handle.
	listings   map[uint64][]fuse.DirEntry
	lastHandle uint64
}

type reference struct {
	*inode
	lookupCount uint64
}

func newHandler(maxSyncDelay time.Duration) *handler {
	lastInodeNumber.CompareAndSwap(0, fuse.FUSE_ROOT_ID)
	root := newDirectory(0o700)
	return &handler{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), maxSyncDelay: maxSyncDelay, root: root,
		references: map[uint64]reference{fuse.FUSE_ROOT_ID: {root, 1}}, listings: map[uint64][]fuse.DirEntry{},
	}
}

// useInode calls use under the mutex.
func (h *handler) useInode(number uint64, use func(*inode) fuse.Status) fuse.Status {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return use(h.references[number].inode)
}

func describeInode(n *inode) fuse.Attr {
	return fuse.Attr{
		Ino: n.number, Mode: n.mode, Size: uint64(n.current.size), Blocks: uint64(n.current.size+511) / 512, Blksize: blockBytes,
		Nlink: 1, Owner: fuse.Owner{Uid: uint32(os.Getuid()), Gid: uint32(os.Getgid())},
	}
}

func (h *handler) addReference(n *inode, out *fuse.EntryOut) fuse.Status {
	if n == nil {
		return fuse.ENOENT
	}
	h.references[n.number] = reference{n, h.references[n.number].lookupCount + 1}
	out.NodeId, out.Attr = n.number, describeInode(n)
	return fuse.OK
}

func (h *handler) Lookup(_ <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return h.useInode(in.NodeId, func(parent *inode) fuse.Status { return h.addReference(parent.current.entries[name], out) })
}

func (h *handler) Forget(number, lookupCount uint64) {
	h.useInode(number, func(n *inode) fuse.Status {
		if h.references[number] = (reference{n, h.references[number].lookupCount - lookupCount}); h.references[number].lookupCount == 0 {
			delete(h.references, number)
		}
		return fuse.OK
	})
}

func (h *handler) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return h.SetAttr(cancel, &fuse.SetAttrIn{SetAttrInCommon: fuse.SetAttrInCommon{InHeader: in.InHeader}}, out)
}

// SetAttr ignores all attributes but the size.
func (h *handler) SetAttr(_ <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return h.useInode(in.NodeId, func(n *inode) fuse.Status {
		if size, isSet := in.GetSize(); isSet {
			n.setSize(int(size))
		}
		out.Attr = describeInode(n)
		return fuse.OK
	})
}

func (h *handler) addEntry(parentNumber uint64, name string, getChild func() *inode, out *fuse.EntryOut) fuse.Status {
	return h.useInode(parentNumber, func(parent *inode) fuse.Status {
		parent.replaceEntry("", name, getChild())
		return h.addReference(parent.current.entries[name], out)
	})
}

func (h *handler) Mkdir(_ <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return h.addEntry(in.NodeId, name, func() *inode { return newDirectory(in.Mode) }, out)
}

func (h *handler) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	out.OpenFlags = fuse.FOPEN_DIRECT_IO
	return h.addEntry(in.NodeId, name, func() *inode { return newInode(in.Mode, content{}) }, &out.EntryOut)
}

func (h *handler) Link(_ <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return h.addEntry(in.NodeId, name, func() *inode { return h.references[in.Oldnodeid].inode }, out)
}

func hasEntries(n *inode) bool { return n != nil && len(n.current.entries) > 0 }

func (h *handler) Unlink(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return h.useInode(in.NodeId, func(parent *inode) fuse.Status {
		if hasEntries(parent.current.entries[name]) {
			return fuse.Status(syscall.ENOTEMPTY)
		}
		parent.replaceEntry(name, "", nil)
		return fuse.OK
	})
}

func (h *handler) Rmdir(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return h.Unlink(cancel, in, name)
}

// Rename is atomic across a power loss only within one directory.
func (h *handler) Rename(_ <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	return h.useInode(in.NodeId, func(oldParent *inode) fuse.Status {
		switch child, newParent := oldParent.current.entries[oldName], h.references[in.Newdir].inode; {
		case in.Flags != 0:
			return fuse.EINVAL
		case hasEntries(newParent.current.entries[newName]):
			return fuse.Status(syscall.ENOTEMPTY)
		case newParent == oldParent:
			oldParent.replaceEntry(oldName, newName, child)
		default:
			newParent.replaceEntry("", newName, child)
			oldParent.replaceEntry(oldName, "", nil)
		}
		return fuse.OK
	})
}

func (h *handler) Open(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.OpenFlags = fuse.FOPEN_DIRECT_IO
	return fuse.OK
}

// Flush makes the kernel send no further request at a close.
func (h *handler) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

func (h *handler) Read(_ <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return fuse.ReadResultData(h.references[in.NodeId].current.readAt(buffer[:in.Size], int(in.Offset))), fuse.OK
}

func (h *handler) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	return uint32(len(data)), h.useInode(in.NodeId, func(n *inode) fuse.Status {
		n.writeAt(data, int(in.Offset))
		return fuse.OK
	})
}

func (h *handler) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	h.mutex.Lock()
	changeCount := h.references[in.NodeId].countChanges()
	h.mutex.Unlock()
	time.Sleep(rand.N(h.maxSyncDelay + 1))
	select {
	case <-cancel: // Any signal causes that.
		if isKilled(in.Pid) {
			return fuse.EINTR
		}
	default:
	}
	return h.useInode(in.NodeId, func(n *inode) fuse.Status {
		n.syncChanges(changeCount)
		return fuse.OK
	})
}

// pendingKill matches a mask of pending signals that has SIGKILL, which is the lowest bit of the third last digit.
var pendingKill = regexp.MustCompile(`(?m)^(SigPnd|ShdPnd):\s*\w*[13579bdf]\w\w$`)

// isKilled reports whether the thread will never return from its system call.
func isKilled(threadID uint32) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", threadID))
	return pendingKill.Match(status)
}

func (h *handler) FsyncDir(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return h.Fsync(cancel, in)
}

func (h *handler) OpenDir(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return h.useInode(in.NodeId, func(directory *inode) fuse.Status {
		h.lastHandle++
		out.Fh = h.lastHandle
		for _, name := range slices.Sorted(maps.Keys(directory.current.entries)) {
			child := directory.current.entries[name]
			h.listings[out.Fh] = append(h.listings[out.Fh], fuse.DirEntry{Name: name, Mode: child.mode, Ino: child.number})
		}
		return fuse.OK
	})
}

func (h *handler) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, entry := range h.listings[in.Fh][in.Offset:] {
		if !out.AddDirEntry(entry) {
			break
		}
	}
	return fuse.OK
}

func (h *handler) ReleaseDir(in *fuse.ReleaseIn) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.listings, in.Fh)
}

func (h *handler) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	const blockCount = reportedBytes / blockBytes
	*out = fuse.StatfsOut{Blocks: blockCount, Bfree: blockCount, Bavail: blockCount, Bsize: blockBytes, Frsize: blockBytes, NameLen: 255}
	return fuse.OK
}
