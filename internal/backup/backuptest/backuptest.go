// Package backuptest keeps backups in memory, for tests and the simulation.
package backuptest

import (
	"bytes"
	"context"
	"io/fs"
	"strings"
	"sync"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
)

// Repository is a repository.Repository. The zero value is empty.
type Repository struct{ files sync.Map }

// Open is a repository.OpenFunc that returns r for every location.
func (r *Repository) Open(*zephyrv1.BackupLocation) (repository.Repository, error) { return r, nil }

// Write implements repository.Repository.
func (r *Repository) Write(ctx context.Context, name string, content []byte) error {
	r.files.Store(name, bytes.Clone(content))
	return ctx.Err()
}

// Read implements repository.Repository.
func (r *Repository) Read(_ context.Context, name string, buffer []byte) ([]byte, error) {
	content, exists := r.files.Load(name)
	if !exists {
		return nil, fs.ErrNotExist
	}
	return append(buffer[:0], content.([]byte)...), nil
}

// List implements repository.Repository.
func (r *Repository) List(_ context.Context, directory string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for name, content := range r.files.Range {
		if strings.HasPrefix(name.(string), directory+"/") {
			sizes[name.(string)] = int64(len(content.([]byte)))
		}
	}
	return sizes, nil
}

// Delete implements repository.Repository.
func (r *Repository) Delete(_ context.Context, name string) error {
	r.files.Delete(name)
	return nil
}

// VisitBackup calls visit for each record of the backup with the given number, or of the newest if that is 0.
func (r *Repository) VisitBackup(number uint32, visit func(key, value []byte) error) error {
	manifest, err := backup.FindManifest(context.Background(), r, number)
	if err != nil {
		return err
	}
	return backup.VisitParts(context.Background(), r, manifest.Parts, nil, visit)
}
