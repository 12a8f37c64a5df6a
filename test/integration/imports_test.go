package integration

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/test/mutation"
)

const modulePrefix = "github.com/zephyrline/zephyr/"

// layers lists the packages from the top down. A package may import only its own subpackages and
// those of later layers.
var layers = [][]string{
	{"cmd/zephyr"},
	{"internal/bench", "internal/node"},
	{"internal/localcluster"},
	{"client", "internal/bootstrap", "internal/adminclient", "internal/httpapi", "internal/admin", "internal/statuspage"},
	{"internal/cache", "internal/controller", "internal/store", "internal/clientcore"},
	{"internal/witness", "internal/state", "internal/transport", "internal/simloop"},
	{"internal/member", "internal/raftlog", "internal/dedup", "internal/tableindex", "internal/memtable", "internal/splitpolicy", "internal/systemrange"},
	{
		"internal/routing", "internal/rpc", "internal/admission",
		"internal/certs", "internal/cgroup", "internal/cpuset", "internal/offheap",
	},
	{"internal/keys", "internal/event", "internal/intmap", "internal/prefetch"},
	{"gen"},
}

// protocolPackages run in the simulation, so they reach the network only through event.Loop.
var protocolPackages = []string{"internal/cache", "internal/controller", "internal/store", "internal/witness", "internal/member", "internal/rpc"}

// findLayer returns the entry of layers that contains path, and its index or -1.
func findLayer(path string) (entry string, index int) {
	for index, layer := range layers {
		for _, entry := range layer {
			if strings.HasPrefix(path+"/", modulePrefix+entry+"/") {
				return entry, index
			}
		}
	}
	return "", -1
}

func TestImportsPointDownward(t *testing.T) {
	t.Parallel()
	output, err := mutation.RunGo(t.Context(), nil, "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./cmd/...", "./client/...", "./internal/...")
	require.NoError(t, err, string(output))
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		entry, index := findLayer(paths[0])
		if !assert.GreaterOrEqual(t, index, 0, "%s is missing from layers", paths[0]) {
			continue
		}
		for _, imported := range paths[1:] {
			if importedEntry, importedIndex := findLayer(imported); strings.HasPrefix(imported, modulePrefix) && importedEntry != entry {
				assert.Greater(t, importedIndex, index, "%s imports %s", paths[0], imported)
			}
			if slices.Contains(protocolPackages, entry) {
				assert.NotContains(t, []string{"net", "net/http", modulePrefix + "internal/transport"}, imported, "imported by %s", paths[0])
			}
		}
	}
}
