package backup

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
)

// WriteLoggedWrites stores writes as a file of part, unless there are none.
func WriteLoggedWrites(ctx context.Context, files repository.Repository, part *zephyrv1.BackupPart, writes []*zephyrv1.LoggedWrite) error {
	content, err := proto.Marshal(&zephyrv1.LoggedWrites{Writes: writes})
	if err != nil || len(writes) == 0 {
		return err
	}
	part.LoggedWrites = &zephyrv1.BackupFile{BackupNumber: part.BackupNumber, Checksum: computeChecksum(content), Size: uint64(len(content))}
	return writeFile(ctx, files, getFileName(part.LoggedWrites), content)
}

// ReadLoggedWrites returns the logged writes of part, which may be nil. Some may lie outside its bounds.
func ReadLoggedWrites(ctx context.Context, files repository.Repository, part *zephyrv1.BackupPart) ([]*zephyrv1.LoggedWrite, error) {
	if part.GetLoggedWrites() == nil {
		return nil, nil
	}
	name, logged := getFileName(part.LoggedWrites), &zephyrv1.LoggedWrites{}
	content, err := readFile(ctx, files, name, nil)
	if err != nil {
		return nil, err
	}
	if err := proto.Unmarshal(content, logged); err != nil {
		return nil, fmt.Errorf("decode backup file %s: %w", name, err)
	}
	return logged.Writes, nil
}
