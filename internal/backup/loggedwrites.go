package backup

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
)

// WriteLoggedWrites stores logged as a file of part, unless it is empty.
func WriteLoggedWrites(ctx context.Context, files repository.Repository, part *zephyrv1.BackupPart, logged *zephyrv1.LoggedWrites) error {
	content, err := proto.Marshal(logged)
	if err != nil || len(content) == 0 {
		return err
	}
	part.LoggedWrites = &zephyrv1.BackupFile{BackupNumber: part.BackupNumber, Checksum: computeChecksum(content), Size: uint64(len(content))}
	return writeFile(ctx, files, getFileName(part.LoggedWrites), content)
}

// ReadLoggedWrites returns the logged writes of part, which may be nil. Some may lie outside its bounds.
func ReadLoggedWrites(ctx context.Context, files repository.Repository, part *zephyrv1.BackupPart) (*zephyrv1.LoggedWrites, error) {
	if part.GetLoggedWrites() == nil {
		return &zephyrv1.LoggedWrites{}, nil
	}
	name, logged := getFileName(part.LoggedWrites), &zephyrv1.LoggedWrites{}
	content, err := readFile(ctx, files, name, nil)
	if err != nil {
		return nil, err
	}
	if err := proto.Unmarshal(content, logged); err != nil {
		return nil, fmt.Errorf("decode backup file %s: %w", name, err)
	}
	return logged, nil
}
