package blobstore

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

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
	revoke := func(_ context.Context, announcement Announcement) error {
		return store.RemoveAnnouncement(announcement.Name)
	}
	return store.createAnnouncement(context.Background(), "topic", content, revoke, func(string, []byte) error { return syscall.ENOSPC })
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

func TestAnnouncementsOnAFullDiskWaitForASpareFile(t *testing.T) {
	store := openBoundStore(t)
	var writers sync.WaitGroup
	for range 5 * spareFileCount {
		writers.Go(func() {
			if name, err := announceOnFullDisk(store, []byte("content")); assert.NoError(t, err) {
				assert.NoError(t, store.RemoveAnnouncement(name))
			}
		})
	}
	writers.Wait()
	require.Len(t, store.listSpareFiles(), spareFileCount)
}

func TestAnnouncementOnAFullDiskRevokesAnAbandonedOne(t *testing.T) {
	store := openBoundStore(t)
	var abandoned string
	for range spareFileCount {
		var err error
		abandoned, err = announceOnFullDisk(store, []byte("content"))
		require.NoError(t, err)
	}
	require.NoError(t, os.Chtimes(store.getAnnouncementPath(abandoned), time.Time{}, time.Now().Add(-2*spareFileLease)))
	_, err := announceOnFullDisk(store, []byte("content"))
	require.NoError(t, err)
	require.NoFileExists(t, store.getAnnouncementPath(abandoned))
}

func TestKnownBugFullDiskRefusesAnAnnouncementWithoutASpareFile(t *testing.T) {
	store := openBoundStore(t)
	require.NoError(t, os.RemoveAll(store.getSparePath("")))
	_, err := announceOnFullDisk(store, []byte("content"))
	require.ErrorIs(t, err, syscall.ENOSPC, "the bug is fixed if the announcement succeeds")
}
