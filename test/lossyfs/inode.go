package lossyfs

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
)

// blockBytes is the unit in which a write survives a power loss.
const blockBytes = 4096

var lastInodeNumber atomic.Uint64

// content is that of a file or a directory.
type content struct {
	size int
	// blocks are immutable, so contents share them. One that is nil or missing has zeros, as have all bytes from size on.
	blocks  []*[blockBytes]byte
	entries map[string]*inode
}

// change is the smallest modification that a power loss keeps or drops as a whole.
type change func(*content)

// inode is a file or a directory. current equals durable with all of pending applied.
type inode struct {
	number           uint64
	mode             uint32
	current, durable content
	pending          []change
	// syncedCount is the number of changes that have left pending.
	syncedCount int
}

func newInode(mode uint32, initial content) *inode {
	return &inode{number: lastInodeNumber.Add(1), mode: mode, current: initial, durable: initial.clone()}
}

func newDirectory(permissions uint32) *inode {
	return newInode(syscall.S_IFDIR|permissions, content{entries: map[string]*inode{}})
}

func (n *inode) isDirectory() bool { return n.mode&syscall.S_IFMT == syscall.S_IFDIR }

func (c content) clone() content {
	return content{size: c.size, blocks: slices.Clone(c.blocks), entries: maps.Clone(c.entries)}
}

func (c *content) copyBlock(index int) *[blockBytes]byte {
	if index < len(c.blocks) && c.blocks[index] != nil {
		return new(*c.blocks[index])
	}
	return new([blockBytes]byte)
}

// readAt fills buffer from offset on, and returns the part that is within the file.
func (c *content) readAt(buffer []byte, offset int) []byte {
	buffer = buffer[:max(0, min(len(buffer), c.size-offset))]
	clear(buffer)
	for position := 0; position < len(buffer); position += blockBytes - (offset+position)%blockBytes {
		if index := (offset + position) / blockBytes; index < len(c.blocks) && c.blocks[index] != nil {
			copy(buffer[position:], c.blocks[index][(offset+position)%blockBytes:])
		}
	}
	return buffer
}

func (n *inode) applyChange(apply change) {
	apply(&n.current)
	n.pending = append(n.pending, apply)
}

func (n *inode) writeAt(data []byte, offset int) {
	for len(data) > 0 {
		index := offset / blockBytes
		block := n.current.copyBlock(index)
		count := copy(block[offset%blockBytes:], data)
		data, offset = data[count:], offset+count
		size := min(max(n.current.size, offset), (index+1)*blockBytes)
		n.applyChange(func(c *content) {
			c.blocks = append(c.blocks, make([]*[blockBytes]byte, max(0, index+1-len(c.blocks)))...)
			c.blocks[index], c.size = block, max(c.size, size)
		})
	}
}

func (n *inode) setSize(size int) {
	n.applyChange(func(c *content) {
		if index := size / blockBytes; index < len(c.blocks) {
			block := c.copyBlock(index)
			clear(block[size%blockBytes:])
			c.blocks = append(c.blocks[:index], block)
		}
		c.size = size
	})
}

// replaceEntry atomically removes oldName and gives child newName. Either name may be empty.
func (n *inode) replaceEntry(oldName, newName string, child *inode) {
	n.applyChange(func(c *content) {
		if delete(c.entries, oldName); newName != "" {
			c.entries[newName] = child
		}
	})
}

func (n *inode) countChanges() int { return n.syncedCount + len(n.pending) }

// syncChanges makes the first changeCount changes durable.
func (n *inode) syncChanges(changeCount int) {
	for ; n.syncedCount < changeCount; n.syncedCount++ {
		n.pending[0](&n.durable)
		n.pending[0], n.pending = nil, n.pending[1:]
	}
}

func (n *inode) syncTree() {
	n.syncChanges(n.countChanges())
	for _, child := range n.current.entries {
		child.syncTree()
	}
}

// powerLoss decides which pending changes survive.
type powerLoss struct {
	// random is nil if none survives.
	random       *rand.Rand
	droppedCount int
}

// copyTree returns what the loss leaves of n. A file keeps any subset of its pending changes, and a directory a prefix.
func (l *powerLoss) copyTree(n *inode) *inode {
	surviving, isKept := n.durable.clone(), l.random != nil
	for _, apply := range n.pending {
		if isKept = l.random != nil && (isKept || !n.isDirectory()) && l.random.IntN(3) > 0; isKept {
			apply(&surviving)
		} else {
			l.droppedCount++
		}
	}
	for name, child := range surviving.entries {
		surviving.entries[name] = l.copyTree(child)
	}
	return newInode(n.mode, surviving)
}
