package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/storage"
)

// PartContent is the verified content of a part's files.
type PartContent struct {
	part                  *zephyrv1.BackupPart
	basePages, addedPages []byte
	removedIndexes        []uint64
}

// ReadPart reads the files of part. An error names the file that is missing or damaged.
func ReadPart(ctx context.Context, files repository.Repository, part *zephyrv1.BackupPart) (*PartContent, error) {
	c := &PartContent{part: part}
	if part.Base != nil {
		content, err := readFile(ctx, files, getFileName(part.Base))
		if err != nil {
			return nil, err
		}
		c.basePages = content[:len(content)-int(min(part.Base.FingerprintCount*fingerprintBytes, uint64(len(content))))]
	}
	if part.Delta != nil {
		content, err := readFile(ctx, files, getFileName(part.Delta))
		if err != nil {
			return nil, err
		}
		if c.addedPages, c.removedIndexes, err = decodeDelta(content); err != nil {
			return nil, fmt.Errorf("decode backup file %s: %w", getFileName(part.Delta), err)
		}
	}
	return c, nil
}

// VisitRecords calls visit for each record of span in key order, until that fails. span is a result of
// GetEngineSpans. The arguments of visit are valid only during the call.
func (c *PartContent) VisitRecords(span storage.Span, visit func(key, value []byte) error) error {
	base, added := &pageCursor{remaining: c.basePages}, &pageCursor{remaining: c.addedPages}
	base.advance()
	added.advance()
	removedIndexes := c.removedIndexes
	for baseIndex := uint64(0); base.key != nil || added.key != nil; {
		next, isRemoved := added, false
		if added.key == nil || base.key != nil && bytes.Compare(base.key, added.key) <= 0 {
			if next, isRemoved = base, len(removedIndexes) > 0 && removedIndexes[0] == baseIndex; isRemoved {
				removedIndexes = removedIndexes[1:]
			}
			baseIndex++
		}
		if !isRemoved && span.Contains(next.key) {
			if err := visit(next.key, next.value); err != nil {
				return err
			}
		}
		next.advance()
	}
	if err := cmp.Or(base.err, added.err); err != nil {
		return fmt.Errorf("decode backup file %s or its delta: %w", getFileName(c.part.Base), err)
	}
	return nil
}
