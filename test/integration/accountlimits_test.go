package integration

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

func TestLimitCommandBlocksAndReleasesAnAccount(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	c.runClientCommand("limit", "set", "tenant").requireFailure(t, 2, "expected --reads, --writes or both")
	c.runClientCommand("limit", "set", "tenant", "--reads", "-1").requireFailure(t, 2, "--reads")
	c.runClientCommand("limit", "set", "", "--reads", "1").requireFailure(t, 2, "the account has 0 bytes")
	c.runClientCommand("put", "tenant/key", "--background").requireSuccess(t)

	c.runClientCommand("limit", "set", "tenant", "--reads", "1000").requireSuccess(t)
	c.runClientCommand("limit", "set", "tenant", "--writes", "0").requireSuccess(t)
	c.runClientCommand("limit", "set", "a\x1b[2J", "--writes", "5").requireSuccess(t)
	require.Regexp(t, `(?m)^"a\\x1b\[2J" +unlimited +5 *\ntenant +1000 +blocked`, c.runClientCommand("limit", "list").requireSuccess(t))
	waitUntilPutPrints := func(expectedError string) {
		waitUntil(t, "the limit has changed", func() error {
			stderr := c.runClientCommand("put", "tenant/key", "--timeout", "500ms").stderr
			if !strings.Contains(stderr, expectedError) || expectedError == "" && stderr != "" {
				return fmt.Errorf("the put printed %q, expected %q", stderr, expectedError)
			}
			return nil
		})
	}
	waitUntilPutPrints("the account is blocked")
	c.runClientCommand("get", "tenant/key", "--background").requireSuccess(t)
	c.runClientCommand("list", "tenant", "--background").requireSuccess(t)
	c.runClientCommand("put", "tenant/key", "--account", "other").requireSuccess(t)

	c.runClientCommand("limit", "remove", "tenant").requireSuccess(t)
	waitUntilPutPrints("")
}

func TestStatusNamesTheHottestAccountAndKeyAsText(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	writer := c.dialClient()
	waitUntil(t, "status names them", func() error {
		for range 20 {
			_, err := writer.Put(newContext(t), client.PutRequest{Bucket: "hot", Key: "a\x1b[2J", Account: "line\nbreak"})
			require.NoError(t, err)
		}
		output := c.runClientCommand("status").requireSuccess(t)
		require.NotContains(t, output, "\x1b")
		if !strings.Contains(output, `"line\nbreak"`) || !strings.Contains(output, `"hot/a\x1b[2J"`) {
			return fmt.Errorf("status printed %s", output)
		}
		return nil
	})
}
