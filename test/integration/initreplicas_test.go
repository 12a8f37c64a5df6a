package integration

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

func TestInitRefusesACellWithFewerStoresThanReplicas(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{Stores: 5})
	c.runClientCommand("settings", "set", "replicas", "5").requireSuccess(t)
	join := "--join=" + strings.Join(c.getStoreAddresses(1), ",")
	network := fmt.Sprintf("127.%d.%d", 1+rand.IntN(254), rand.IntN(256)) // No other test has its ports.
	var addresses []string
	for index := range 3 {
		host := fmt.Sprintf("%s.%d", network, index+1)
		addresses = append(addresses, host+":7411")
		store := exec.CommandContext(t.Context(), binaryPath, "store", "--cell=2", "--memory=256MiB", join,
			"--listen="+host+":7411", "--http-listen="+host+":7410", "--data-dir="+t.TempDir())
		require.NoError(t, store.Start())
		t.Cleanup(func() { _ = store.Wait() }) // The end of the test kills it.
	}
	runZephyr(t, "init", "--stores="+strings.Join(addresses, ","), join).requireFailure(t, 1, "the setting replicas is 5, and --stores lists 3 stores")
}
