package integration

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

// runSalvage returns the command's output, and the file of unproven writes or "".
func runSalvage(t *testing.T, url string, directories ...string) (output, unprovenPath string) {
	unprovenPath = filepath.Join(t.TempDir(), "unproven.jsonl")
	output = runZephyr(t, slices.Concat([]string{"salvage", "--to", url, "--unproven-file", unprovenPath}, directories)...).requireSuccess(t)
	if _, err := os.Stat(unprovenPath); err != nil {
		require.NotContains(t, output, "unproven")
		return output, ""
	}
	require.Contains(t, output, unprovenPath)
	return output, unprovenPath
}

// persistCommitIndexes writes to the first and the last range. The replicas that sync these writes record the commit of all earlier ones.
func (c *testCluster) persistCommitIndexes() {
	for _, bucket := range []string{"aaa", "zzz"} {
		_, err := c.dialClient().Put(newContext(c.t), client.PutRequest{Bucket: bucket, Key: "key"})
		require.NoError(c.t, err)
	}
}

func TestDisksOfAllVotersRestoreAsAWholeBackup(t *testing.T) {
	t.Parallel()
	source, url := startCluster(t, localcluster.Options{Caches: 1}), "file://"+t.TempDir()
	enqueueObjects(t, source.dialClient(), backupBucket, 3)
	source.splitRange(backupBucket, "m")
	source.putObject("a")
	source.putObject("z")
	expected := source.readContent()
	var directories []string
	for _, name := range []string{"store-1", "store-2", "store-3"} {
		require.NoError(t, source.Kill(name))
		directories = append(directories, source.getNode(name).DataDirectory)
	}
	output, unprovenPath := runSalvage(t, url, directories...)
	require.Empty(t, unprovenPath)
	require.Regexp(t, `clips/m to \(end\): range \d+ at position \d+/\d+, current`, output)
	target := startCluster(t, localcluster.Options{Caches: 1})
	target.runClientCommand("restore", "--from", url).requireSuccess(t)
	require.Equal(t, expected, target.readContent())
}

func TestUnprovenWritesReplaceNothingThatAClientHasWrittenSinceTheRestore(t *testing.T) {
	t.Parallel()
	source, url := startCluster(t, localcluster.Options{Caches: 1}), "file://"+t.TempDir()
	dialed := source.dialClient()
	put := func(dialed *client.Client, key string, size uint64) {
		_, err := dialed.Put(newContext(t), client.PutRequest{Bucket: backupBucket, Key: key, Size: size})
		require.NoError(t, err)
	}
	remove := func(dialed *client.Client, key string) {
		_, err := dialed.Delete(newContext(t), client.DeleteRequest{Bucket: backupBucket, Key: key})
		require.NoError(t, err)
	}
	require.NoError(t, source.Wipe("store-1")) // Every later write needs the survivor.
	for _, key := range []string{"deleted", "deleted-by-client", "replaced", "replaced-by-client"} {
		put(dialed, key, 1)
	}
	source.runClientCommand("attachments", "put", backupBucket+"/attached", "intent", "--location", "blob").requireSuccess(t)
	source.runClientCommand("backup", "--to", url).requireSuccess(t)
	remove(dialed, "deleted")
	for _, key := range []string{"created", "created-by-client", "deleted-by-client", "replaced", "replaced-by-client"} {
		put(dialed, key, 2)
	}
	// The object takes over the location of the backup's attachment, so it must not be imported beside that.
	source.runClientCommand("put", backupBucket+"/attached", "--location", "blob",
		"--attachment", `{"name":"intent","action":"ATTACHMENT_ACTION_DELETE"}`).requireSuccess(t)
	source.runClientCommand("attachments", "put", backupBucket+"/only-attached", "intent").requireSuccess(t)
	require.NoError(t, source.Kill("store-3"))
	survivor := source.getNode("store-3").DataDirectory
	manifests, err := filepath.Glob(filepath.Join(survivor, "data-*", "state", "TREE-*"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(manifests[0], 0))

	_, unprovenPath := runSalvage(t, url, survivor)
	target := startCluster(t, localcluster.Options{Caches: 1})
	target.runClientCommand("restore", "--from", url, "--allow-partial").requireSuccess(t)
	dialed = target.dialClient()
	put(dialed, "created-by-client", 3)
	put(dialed, "replaced-by-client", 3)
	remove(dialed, "deleted-by-client")
	require.Regexp(t, "wrote 3 keys; left 1 without .* 1 undecided", target.runClientCommand("import-unproven", unprovenPath).requireSuccess(t))
	require.Contains(t, target.runClientCommand("import-unproven", unprovenPath).requireSuccess(t), "wrote 0 keys")
	sizes := map[string]uint64{}
	for item, err := range dialed.ListAll(newContext(t), client.ListRequest{Bucket: backupBucket}) {
		require.NoError(t, err)
		sizes[item.Object.Key] = item.Object.Size
	}
	require.Equal(t, map[string]uint64{"created": 2, "created-by-client": 3, "replaced": 2, "replaced-by-client": 3}, sizes)
	require.Len(t, listAttachmentNames(t, dialed, client.ListAttachmentsRequest{}), 1, "only the backup has an attachment")
	require.Empty(t, listAllGarbage(t, dialed, client.ListGarbageRequest{}))
}
