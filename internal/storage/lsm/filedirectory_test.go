package lsm

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

func TestFileDirectoryAgreesWithTheRuns(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	// Many keys are equal, share their prefix, or differ from it only by zero bytes.
	drawKey := func() []byte {
		key := []byte(strings.Repeat("k", 14*random.IntN(2)))
		for range 1 + random.IntN(4) {
			key = append(key, "\x00a\xff"[random.IntN(3)])
		}
		return key
	}
	for range 300 {
		var runs tree
		for range random.IntN(6) {
			bounds := make([][]byte, 2*random.IntN(20))
			for index := range bounds {
				bounds[index] = drawKey()
			}
			slices.SortFunc(bounds, bytes.Compare)
			var extents []*extent
			for pair := range slices.Chunk(bounds, 2) {
				if span := (storage.Span{Start: pair[0], End: pair[1]}); !span.IsEmpty() {
					extents = append(extents, newExtent(&file{File: &table.File{Metadata: table.Metadata{ID: table.ID{Number: random.Uint64()}}}}, span))
				}
			}
			runs = append(runs, newRun(0, extents...))
		}
		directory := newFileDirectory(runs)
		for range 100 {
			key, expected := drawKey(), []*table.File{}
			for _, r := range runs {
				if e := r.findExtent(key); e != nil {
					expected = append(expected, e.file.File)
				}
			}
			require.Equal(t, expected, directory.findFiles(key), "key %q", key)
		}
	}
}
