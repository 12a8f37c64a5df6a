package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/apply"
)

func TestDumpPrintsFilesAndReportsDamage(t *testing.T) {
	directory := t.TempDir()
	identity, err := member.OpenIdentity(vfs.Default, directory, &wire.Node{Address: "store:7411"}, rand.New(rand.NewPCG(1, 1)))
	require.NoError(t, err)
	require.NoError(t, identity.Close())
	state := filepath.Join(directory, "state")
	engine, err := lsm.Open(storage.Options{Directory: state, IsDeterministic: true})
	require.NoError(t, err)
	_, err = apply.New(engine)
	require.NoError(t, err)
	objectKey := []byte("bucket\x00key")
	attachment := storage.Write{Key: keys.AppendAttachmentKey(nil, objectKey, []byte("intent")), Value: []byte{0xcd}}
	require.NoError(t, engine.Commit(storage.Batch{Writes: []storage.Write{{Key: objectKey, Value: []byte{0xab}}, attachment}}))
	require.NoError(t, engine.Flush(storage.Urgent))
	require.NoError(t, engine.Close())
	tables, err := filepath.Glob(filepath.Join(state, "*.table"))
	require.NoError(t, err)
	lastTable := tables[len(tables)-1]

	requireDump := func(path string, expectedExitCode int, expectedText string) {
		t.Helper()
		exitCode, stdout, stderr := captureCommand(t, "dump", "--records", path)
		require.Equal(t, expectedExitCode, exitCode, stderr)
		require.Contains(t, stdout+stderr, expectedText)
	}
	requireDump(filepath.Join(directory, member.IdentityFileName), 0, "store:7411")
	requireDump(state, 0, `"bucket\x00key" ab`)
	requireDump(state, 0, fmt.Sprintf("%q cd", attachment.Key))
	requireDump(state, 0, "keyspace attachments: 1\n")
	requireDump(lastTable, 0, `"bucket\x00key" ab`)
	requireDump(filepath.Join(directory, "LOCK"), 2, "is not an IDENTITY file")
	requireDump(directory, 1, "has no manifest")
	content, err := os.ReadFile(lastTable)
	require.NoError(t, err)
	for offset := 20; offset < len(content); offset += 4 << 10 { // in each block
		content[offset] ^= 1
		require.NoError(t, os.WriteFile(lastTable, content, 0o600))
		requireDump(state, 1, "corrupt")
		content[offset] ^= 1
	}
	require.NoError(t, os.Truncate(lastTable, 100))
	requireDump(state, 1, "corrupt")
}
