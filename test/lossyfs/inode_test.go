package lossyfs

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func readAll(n *inode) []byte { return n.current.readAt(make([]byte, 8*blockBytes), 0) }

func TestFileKeepsExactlyItsSyncedWrites(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	file, current, durable := newInode(syscall.S_IFREG, content{}), []byte{}, []byte{}
	resize := func(size int) { current = append(current, make([]byte, size)...)[:size] }
	for step := range 2000 {
		switch offset := random.IntN(3 * blockBytes); random.IntN(5) {
		case 0:
			file.setSize(offset)
			resize(offset)
		case 1:
			file.syncChanges(file.countChanges())
			durable = slices.Clone(current)
		default:
			data := bytes.Repeat([]byte{byte(step)}, 1+random.IntN(2*blockBytes))
			file.writeAt(data, offset)
			resize(max(len(current), offset+len(data)))
			copy(current[offset:], data)
		}
		require.Equal(t, current, readAll(file))
		require.Equal(t, current[len(current)/2:], file.current.readAt(make([]byte, len(current)), len(current)/2))
		require.Equal(t, durable, readAll((&powerLoss{}).copyTree(file)))
	}
}

func TestSyncCoversNoLaterWrite(t *testing.T) {
	file := newInode(syscall.S_IFREG, content{})
	file.writeAt([]byte("old"), 0)
	changeCount := file.countChanges()
	file.writeAt([]byte("new"), 0)
	file.syncChanges(changeCount)
	assert.Equal(t, "old", string(readAll((&powerLoss{}).copyTree(file))))
}

func TestPartialLossKeepsAnyBlocksAndAPrefixOfTheEntries(t *testing.T) {
	disk, file := newDirectory(0o700), newInode(syscall.S_IFREG, content{})
	file.writeAt(bytes.Repeat([]byte{1}, 2*blockBytes), 0)
	disk.replaceEntry("", "temporary", file)
	disk.replaceEntry("temporary", "final", file)
	disk.replaceEntry("", "link", file)
	loss := powerLoss{random: rand.New(rand.NewPCG(1, 0))}
	listings, hasHole := map[string]bool{}, false
	for range 200 {
		listing := ""
		for _, name := range slices.Sorted(maps.Keys(loss.copyTree(disk).current.entries)) {
			listing += "/" + name
		}
		data := readAll(loss.copyTree(file))
		listings[listing], hasHole = true, hasHole || len(data) > blockBytes && data[0] == 0
	}
	assert.Equal(t, map[string]bool{"": true, "/temporary": true, "/final": true, "/final/link": true}, listings)
	assert.True(t, hasHole, "a second block without the first")
}
