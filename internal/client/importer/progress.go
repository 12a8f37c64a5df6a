package importer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

// inputDigest identifies a set of records in any order. It is the sum of their SHA-256 hashes.
type inputDigest [sha256.Size]byte

func (d *inputDigest) add(other inputDigest) {
	for offset := 0; offset < len(d); offset += 8 {
		binary.LittleEndian.PutUint64(d[offset:], binary.LittleEndian.Uint64(d[offset:])+binary.LittleEndian.Uint64(other[offset:]))
	}
}

// progress is what earlier runs have loaded of an input.
type progress struct {
	// run continues them.
	run    *wire.ImportRun
	loaded importhistory.SpanSet
	// isInterrupted means that loaded has some keys of the input, and not all.
	isInterrupted bool
}

// readProgress asks each range that has a key of sorted.
func readProgress(ctx context.Context, loader *Loader, sorted *sortedRuns) (p progress, err error) {
	var histories []*wire.ImportHistory
	_, err = sorted.seekKeys(func(key []byte) (spanEnd []byte, err error) {
		err = loader.VisitRanges(ctx, key, append(bytes.Clone(key), 0), func(target *wire.ImportTarget) error {
			histories, spanEnd = append(histories, target.ImportHistory), target.SpanEnd
			return nil
		})
		return spanEnd, err
	})
	if err != nil {
		return p, err
	}
	p.run = importhistory.NewRun(sorted.digest[:], histories)
	p.loaded = importhistory.ListLoaded(p.run, histories...)
	missingKey, err := sorted.seekKeys(func(key []byte) ([]byte, error) {
		if span := p.loaded.FindNext(key); span.Contains(key) {
			return span.End, nil
		}
		return nil, nil
	})
	p.isInterrupted = len(p.loaded) > 0 && missingKey != nil
	return p, err
}
