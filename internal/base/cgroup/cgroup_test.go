package cgroup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEffectiveLimitIsTheLowestAmongAncestors(t *testing.T) {
	for name, test := range map[string]struct {
		membership string
		files      map[string]string
		expected   int64
	}{
		"version 1 beside version 2": {"4:cpu,memory:/a/b\n0::/\n", map[string]string{
			"memory/a/b/memory.limit_in_bytes": "900\n", "memory/a/memory.limit_in_bytes": "700\n", "memory.max": "1\n",
		}, 700},
		"version 2": {"0::/a/b\n", map[string]string{"a/b/memory.max": "max\n", "a/memory.max": "600\n"}, 600},
		"container": {"0::/host/path\n", map[string]string{"memory.max": "500\n"}, 500},
		"no limit":  {"0::/\n", nil, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			for path, content := range test.files {
				require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o755))
				require.NoError(t, os.WriteFile(filepath.Join(root, path), []byte(content), 0o644))
			}
			group, err := parseMembership(test.membership, root)
			require.NoError(t, err)
			require.Equal(t, test.expected, group.readEffectiveLimit(root, 1000))
		})
	}
}

func TestMembershipWithoutMemoryControllerIsAnError(t *testing.T) {
	_, err := parseMembership("1:cpu:/\n", "/unused")
	require.ErrorContains(t, err, "no cgroup memory controller")
}
