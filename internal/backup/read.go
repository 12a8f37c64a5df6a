package backup

import (
	"context"
	"errors"
	"fmt"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// MaxConcurrentReads is the number of parts that a command verifies at a time.
const MaxConcurrentReads = 8

// VerifyPart returns an error that names a file of part that is missing or damaged.
func VerifyPart(ctx context.Context, files repository.Repository, part *zephyrv1.BackupPart) error {
	_, err := readPart(ctx, files, part)
	return err
}

// VisitParts calls visit for the records of parts from the key start on, until that fails. They come in the
// order of the storage engine: one keyspace after the other. The arguments of visit are valid
// only during the call.
func VisitParts(ctx context.Context, files repository.Repository, parts []*zephyrv1.BackupPart, start []byte, visit func(key, value []byte) error) error {
	for _, keyspace := range keys.Keyspaces {
		if err := VisitKeyspace(ctx, files, parts, keyspace, start, visit); err != nil {
			return err
		}
	}
	return nil
}

// VisitKeyspace is VisitParts for the records of one keyspace.
func VisitKeyspace(
	ctx context.Context, files repository.Repository, parts []*zephyrv1.BackupPart, keyspace *keys.Keyspace, start []byte, visit func(key, value []byte) error,
) error {
	for _, part := range parts {
		span := GetEngineSpan(part, keyspace)
		span.Start = storage.GetMaxKey(span.Start, start)
		if *getRecordCount(part, keyspace) == 0 && !hasPatches(part) || span.IsEmpty() {
			continue
		}
		content, err := readPart(ctx, files, part)
		if err != nil {
			return err
		}
		if err := content.visitRecords(span, visit); err != nil {
			return err
		}
	}
	return nil
}

// updateRecordCounts sets the counts of part to those of the records within its bounds.
func updateRecordCounts(ctx context.Context, files repository.Repository, part *zephyrv1.BackupPart) error {
	content, err := readPart(ctx, files, part)
	if err != nil {
		return err
	}
	for _, keyspace := range keys.Keyspaces {
		count, err := content.countRecords(GetEngineSpan(part, keyspace))
		if err != nil {
			return err
		}
		*getRecordCount(part, keyspace) = count
	}
	return nil
}

// partContent is the verified content of a part's files.
type partContent struct {
	part                  *zephyrv1.BackupPart
	basePages, addedPages []byte
	removedIndexes        []uint64
	// patchPages has the content of each patch file.
	patchPages [][]byte
}

func readPart(ctx context.Context, files repository.Repository, part *zephyrv1.BackupPart) (*partContent, error) {
	c := &partContent{part: part}
	if part.Base != nil {
		content, err := readFile(ctx, files, getFileName(part.Base), nil)
		if err != nil {
			return nil, err
		}
		c.basePages, _ = decodeBase(content, part.Base)
	}
	if part.Delta != nil {
		content, err := readFile(ctx, files, getFileName(part.Delta), nil)
		if err != nil {
			return nil, err
		}
		if c.addedPages, c.removedIndexes, err = decodeDelta(content); err != nil {
			return nil, fmt.Errorf("decode backup file %s: %w", getFileName(part.Delta), err)
		}
	}
	for _, file := range part.Patches {
		content, err := readFile(ctx, files, getFileName(file), nil)
		if err != nil {
			return nil, err
		}
		c.patchPages = append(c.patchPages, content)
	}
	return c, nil
}

func (c *partContent) countRecords(span storage.Span) (recordCount uint64, err error) {
	err = c.visitRecords(span, func(_, _ []byte) error {
		recordCount++
		return nil
	})
	return recordCount, err
}

func (c *partContent) visitRecords(span storage.Span, visit func(key, value []byte) error) error {
	cursors := []*pageCursor{{remaining: c.basePages, removedIndexes: c.removedIndexes}, {remaining: c.addedPages}}
	for _, pages := range c.patchPages {
		cursors = append(cursors, &pageCursor{remaining: pages})
	}
	err := mergeRecords(cursors, func(key, value []byte) error {
		if value != nil && span.Contains(key) {
			return visit(key, value)
		}
		return nil
	})
	if errors.Is(err, errMalformedPage) {
		return fmt.Errorf("decode backup file %s or a later file of its part: %w", getFileName(c.part.Base), err)
	}
	return err
}
