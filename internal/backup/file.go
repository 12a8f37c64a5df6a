package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"github.com/zeebo/xxh3"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
)

// Every file is named DIRECTORY/BACKUP_NUMBER/CHECKSUM, so no write can change what a manifest refers to.
const dataDirectory, manifestDirectory, progressDirectory = "data", "manifests", "progress"

// namePattern also matches a temporary file, a claim or a revocation, whose suffix is its second group.
var namePattern = regexp.MustCompile(`^[a-z]+/([0-9]{8})/[0-9a-f]{32}(\.\w+)?$`)

func formatName(directory string, backupNumber uint32, checksum []byte) string {
	return fmt.Sprintf("%s/%08d/%x", directory, backupNumber, checksum)
}

// parseName returns backup number 0 for a file that no backup has written.
func parseName(name string) (backupNumber uint32, suffix string) {
	groups := namePattern.FindStringSubmatch(name)
	if groups == nil {
		return 0, ""
	}
	number, _ := strconv.ParseUint(groups[1], 10, 32) // Eight digits always fit.
	return uint32(number), groups[2]
}

func getBackupNumber(name string) uint32 {
	number, _ := parseName(name)
	return number
}

func getFileName(file *zephyrv1.BackupFile) string {
	return formatName(dataDirectory, file.BackupNumber, file.Checksum)
}

func computeChecksum(content []byte) []byte {
	checksum := xxh3.Hash128(content).Bytes()
	return checksum[:]
}

// ListFiles returns the files of part.
func ListFiles(part *zephyrv1.BackupPart) (files []*zephyrv1.BackupFile) {
	for _, file := range []*zephyrv1.BackupFile{part.GetBase(), part.GetDelta(), part.GetLoggedWrites()} {
		if file != nil {
			files = append(files, file)
		}
	}
	return append(files, part.GetPatches()...)
}

var errChecksumMismatch = errors.New("its checksum differs")

// readFile returns the content of a file after comparing it with the checksum in its name. It may use buffer.
func readFile(ctx context.Context, files repository.Repository, name string, buffer []byte) ([]byte, error) {
	content, err := files.Read(ctx, name, buffer)
	if err != nil {
		return nil, fmt.Errorf("read backup file %s: %w", name, err)
	}
	if !bytes.HasSuffix([]byte(name), fmt.Appendf(nil, "/%x", computeChecksum(content))) {
		return nil, fmt.Errorf("backup file %s is damaged: %w", name, errChecksumMismatch)
	}
	return content, nil
}

func writeFile(ctx context.Context, files repository.Repository, name string, content []byte) error {
	if err := files.Write(ctx, name, content); err != nil {
		return fmt.Errorf("write backup file %s: %w", name, err)
	}
	return nil
}
