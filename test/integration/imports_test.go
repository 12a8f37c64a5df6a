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
	{"internal/bench", "internal/server/node", "internal/client/backupclient"},
	{"internal/server/restorer"},
	{"internal/bench/localcluster", "internal/client/importer"},
	{"client", "internal/proxy", "internal/control/bootstrap", "internal/control/rebuild", "internal/client/adminclient", "internal/client/bulkjob", "internal/server/httpapi", "internal/server/admin", "internal/server/statuspage"},
	{"internal/cache", "internal/control/controller", "internal/store", "internal/client/clientcore"},
	{"internal/store/snapshot", "internal/store/exporter", "internal/store/salvage", "internal/store/queuemeter", "internal/store/staging"},
	{"internal/store/datadir", "internal/store/readpath"},
	{"internal/store/replica", "internal/store/liveness", "internal/store/worker"},
	{"internal/witness", "internal/control/placement", "internal/store/apply", "internal/store/upgrade", "internal/net/transport", "internal/testutil"},
	{"internal/storage/lsm", "internal/storage/storagetest"},
	{"internal/storage/table", "internal/net/listing", "internal/backup"},
	{"internal/storage/page", "internal/control/settings"},
	{"internal/control/member", "internal/store/raftlog", "internal/store/recovery", "internal/store/dedup", "internal/store/importhistory", "internal/store/versionedkeys", "internal/storage/memtable", "internal/control/splitpolicy", "internal/control/systemrange"},
	{"internal/health", "internal/store/raft", "internal/store/layout", "internal/storage/blockio"},
	{
		"internal/base/routing", "internal/net/rpc",
		"internal/net/budget", "internal/net/certs", "internal/net/h1server", "internal/net/h2server", "internal/base/cgroup", "internal/base/cpuset", "internal/base/goheap", "internal/base/offheap",
	},
	{"internal/store/writeop"},
	{"internal/net/method"},
	{"internal/base/admission"},
	{"internal/net/unary", "internal/base/keys", "internal/base/event", "internal/base/fields", "internal/base/strictbase64", "internal/base/textinput", "internal/base/batching", "internal/base/intmap", "internal/base/queue", "internal/storage/diskerror", "internal/storage"},
	{"internal/base/clusterversion", "internal/base/bytesize", "internal/base/prefetch", "internal/base/scratch"},
	{"gen"},
	{"internal/base/knownfields"},
}

// protocolPackages run in the simulation, so they reach the network only through event.Loop.
var protocolPackages = []string{"internal/cache", "internal/control/controller", "internal/store", "internal/witness", "internal/control/member", "internal/net/rpc"}

// findLayer returns the longest entry of layers that contains path, and its index or -1.
func findLayer(path string) (longestEntry string, layerIndex int) {
	layerIndex = -1
	for index, layer := range layers {
		for _, entry := range layer {
			if strings.HasPrefix(path+"/", modulePrefix+entry+"/") && len(entry) > len(longestEntry) {
				longestEntry, layerIndex = entry, index
			}
		}
	}
	return longestEntry, layerIndex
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
				assert.NotContains(t, []string{"net", "net/http", modulePrefix + "internal/net/transport"}, imported, "imported by %s", paths[0])
			}
		}
	}
}
