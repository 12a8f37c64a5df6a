package cache

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/net/method"
)

func TestEveryMethodHasAHandler(t *testing.T) {
	var w worker
	w.registerHandlers()
	for _, m := range method.All {
		require.NotNil(t, w.handlers[m.Index], m.Name)
	}
}
