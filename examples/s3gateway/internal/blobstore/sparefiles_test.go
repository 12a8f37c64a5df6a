package blobstore

import (
	"bytes"
	"fmt"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func openBoundStore(t *testing.T) *Store {
	directory := t.TempDir()
	_, err := Create(directory, "cluster")
	require.NoError(t, err)
	store, err := Open(directory, "cluster")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, store.Close()) })
	require.NoError(t, store.BindCluster("cluster", nil))
	return store
}

func announceOnFullDisk(store *Store, content []byte) (name string, err error) {
	return store.createAnnouncement("topic", content, func(string, []byte) error { return syscall.ENOSPC })
}

func TestConcurrentAnnouncementsOnAFullDiskUseAndReturnDistinctSpareFiles(t *testing.T) {
	store := openBoundStore(t)
	for round := range 3 {
		names := make([]string, spareFileCount)
		getContent := func(index int) []byte { return bytes.Repeat(fmt.Append(nil, index), 10-round) }
		var writers sync.WaitGroup
		for index := range names {
			writers.Go(func() {
				var err error
				names[index], err = announceOnFullDisk(store, getContent(index))
				assert.NoError(t, err)
			})
		}
		writers.Wait()
		for index, name := range names {
			content, err := store.ReadAnnouncement(name)
			require.NoError(t, err)
			require.Equal(t, getContent(index), bytes.TrimSpace(content))
			require.NoError(t, store.RemoveAnnouncement(name))
		}
	}
}

func TestKnownBugFullDiskRefusesAnAnnouncementWithoutASpareFile(t *testing.T) {
	store := openBoundStore(t)
	for range spareFileCount {
		_, err := announceOnFullDisk(store, []byte("content"))
		require.NoError(t, err)
	}
	_, err := announceOnFullDisk(store, []byte("content"))
	require.ErrorIs(t, err, syscall.ENOSPC, "the bug is fixed if the announcement succeeds")
}
