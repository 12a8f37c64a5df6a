package backup

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/zephyrline/zephyr/internal/backup/repository"
)

// restoreDirectory has an empty file for each restore into a new cluster, which is named by that cluster's first version.
const restoreDirectory = "restores"

// ReadVersionFloor returns the highest version that [RecordVersionFloor] has stored in files, or 0.
func ReadVersionFloor(ctx context.Context, files repository.Repository) (floor uint64, _ error) {
	err := repository.VisitFiles(ctx, files, restoreDirectory, func(name string, _ int64) error {
		if version, err := strconv.ParseUint(strings.TrimPrefix(name, restoreDirectory+"/"), 16, 64); err == nil { // Otherwise it is a temporary file.
			floor = max(floor, version)
		}
		return nil
	})
	if err != nil {
		return 0, fmt.Errorf("list the earlier restores: %w", err)
	}
	return floor, nil
}

// RecordVersionFloor stores the version at which a cluster that is restored from files starts.
func RecordVersionFloor(ctx context.Context, files repository.Repository, version uint64) error {
	return writeFile(ctx, files, fmt.Sprintf("%s/%016x", restoreDirectory, version), nil)
}
