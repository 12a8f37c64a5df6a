package routing_test

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zephyrline/zephyr/internal/base/routing"
)

func TestPositionOrderIsLexicographic(t *testing.T) {
	terms, indexes := rapid.Uint64Max(1<<24-1), rapid.Uint64Max(1<<40-1)
	rapid.Check(t, func(t *rapid.T) {
		term, index := terms.Draw(t, "term"), indexes.Draw(t, "index")
		otherTerm, otherIndex := terms.Draw(t, "otherTerm"), indexes.Draw(t, "otherIndex")
		position := routing.NewPosition(term, index)
		require.Equal(t, []uint64{term, index}, []uint64{position.Term(), position.Index()})
		require.Equal(t, cmp.Or(cmp.Compare(term, otherTerm), cmp.Compare(index, otherIndex)),
			cmp.Compare(position, routing.NewPosition(otherTerm, otherIndex)))
	})
}

func TestPositionNeverWraps(t *testing.T) {
	require.Panics(t, func() { routing.NewPosition(1<<24, 1) })
	require.Panics(t, func() { routing.NewPosition(1, 1<<40) })
}
