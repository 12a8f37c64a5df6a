package member

import (
	"errors"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

const testDirectory = "/data/store"

func newTestNode() *wire.Node {
	return &wire.Node{Role: wire.NodeRole_NODE_ROLE_STORE, Cell: 1, Address: "node:1"}
}

func openTestIdentity(fs vfs.FS, node *wire.Node) (*IdentityFile, error) {
	return OpenIdentity(fs, testDirectory, node, rand.New(rand.NewPCG(1, 2)))
}

func TestIdentitySurvivesPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	file, err := openTestIdentity(fs, newTestNode())
	require.NoError(t, err)
	joined := proto.CloneOf(file.Get())
	joined.ClusterId, joined.NodeId = 7, 9
	require.NoError(t, file.Save(joined))

	reopened, err := openTestIdentity(fs.CrashClone(vfs.CrashCloneCfg{}), newTestNode())
	require.NoError(t, err)
	require.True(t, proto.Equal(joined, reopened.Get()))

	require.NoError(t, reopened.Reset())
	require.NotEqual(t, joined.Incarnation, reopened.Get().Incarnation)
	require.Zero(t, reopened.Get().NodeId)
	require.EqualValues(t, 7, reopened.Get().ClusterId)

	require.NoError(t, reopened.Close())
	require.ErrorIs(t, reopened.Save(joined), errIdentityClosed)
}

func TestOpenIdentityNamesTheCause(t *testing.T) {
	writeFile := func(fs vfs.FS, name string) {
		file, err := fs.Create(fs.PathJoin(testDirectory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write([]byte("other content"))
		require.NoError(t, err)
	}
	for expected, prepare := range map[string]func(fs vfs.FS, node *wire.Node){
		"created for role store, not witness":    func(_ vfs.FS, node *wire.Node) { node.Role = wire.NodeRole_NODE_ROLE_WITNESS },
		"created for cell 1, not 2":              func(_ vfs.FS, node *wire.Node) { node.Cell = 2 },
		"created for address node:1, not node:2": func(_ vfs.FS, node *wire.Node) { node.Address = "node:2" },
		`it has "CURRENT" and no valid IDENTITY file`: func(fs vfs.FS, _ *wire.Node) {
			writeFile(fs, IdentityFileName)
			writeFile(fs, "CURRENT")
		},
		"role store, not witness": func(fs vfs.FS, node *wire.Node) {
			node.Role = wire.NodeRole_NODE_ROLE_WITNESS
			writeFile(fs, IdentityFileName)
			require.NoError(t, fs.MkdirAll(fs.PathJoin(testDirectory, "data-0123456789abcdef"), 0o700))
		},
		"locked by another process": func(fs vfs.FS, node *wire.Node) {
			_, err := openTestIdentity(fs, node)
			require.NoError(t, err)
		},
		"unknown format version 99": func(fs vfs.FS, node *wire.Node) {
			file, err := openTestIdentity(fs, node)
			require.NoError(t, err)
			require.NoError(t, file.write(&wire.Identity{FormatVersion: 99}))
			require.NoError(t, file.Close())
		},
		`not a Zephyr data directory: it has "notes.txt"`: func(fs vfs.FS, _ *wire.Node) {
			require.NoError(t, fs.Remove(fs.PathJoin(testDirectory, IdentityFileName)))
			writeFile(fs, "notes.txt")
		},
	} {
		fs, node := vfs.NewMem(), newTestNode()
		file, err := openTestIdentity(fs, node)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		prepare(fs, node)
		_, err = openTestIdentity(fs, node)
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, testDirectory)
	}
}

func TestOpenRaisesTheFormatVersion(t *testing.T) {
	fs, node := vfs.NewMem(), &wire.Node{Role: wire.NodeRole_NODE_ROLE_STORE, Cell: 1, Address: "store"}
	open := func() *IdentityFile {
		file, err := OpenIdentity(fs, "/data", node, rand.New(rand.NewPCG(1, 1)))
		require.NoError(t, err)
		return file
	}
	file := open()
	older := proto.CloneOf(file.Get())
	older.FormatVersion, older.NodeId = 1, 7
	require.NoError(t, errors.Join(file.Save(older), file.Close()))
	require.NoError(t, open().Close())

	saved, err := ReadIdentity(fs, "/data/"+IdentityFileName)
	require.NoError(t, err)
	older.FormatVersion = 4
	require.True(t, proto.Equal(older, saved))
}
