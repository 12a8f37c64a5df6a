package backupclient

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/client/importer"
)

// VerifyingCluster is any running cluster whose stores can read the files of a backup.
type VerifyingCluster struct {
	Admin  zephyrv1connect.AdminServiceClient
	Loader *importer.Loader
}

// ConnectVerifyingCluster returns a cluster whose Loader the caller must close. An empty certificateDirectory means plaintext.
func ConnectVerifyingCluster(admin zephyrv1connect.AdminServiceClient, certificateDirectory string) (*VerifyingCluster, error) {
	loader, err := importer.Connect(admin, certificateDirectory, minOutageDuration)
	return &VerifyingCluster{admin, loader}, err
}

// storeVerifier spreads the verification of parts over the stores that lead a range.
type storeVerifier struct {
	loader   *importer.Loader
	files    repository.Repository
	location *zephyrv1.BackupLocation
	progress io.Writer
	// idleKeys has a key that a store leads for each request that it can still take. That of a store which has failed is nil.
	idleKeys chan []byte
	// localSlots has an element for each part that the command is reading.
	localSlots chan struct{}
	notice     sync.Once
}

// delegateVerification makes the stores of options.VerifyingCluster verify the previous parts of job.
func delegateVerification(ctx context.Context, job *backup.Job, files repository.Repository, options Options) error {
	cluster := options.VerifyingCluster
	var leaderKeys [][]byte
	isListed := map[storeName]bool{}
	_, err := visitRanges(ctx, cluster.Admin, options.Timeout, userSpan, func(listed *zephyrv1.RangeStatus) {
		if store := (storeName{listed.Cell, listed.Leader}); listed.Leader != "" && !isUnreadable(listed) && !isListed[store] {
			isListed[store], leaderKeys = true, append(leaderKeys, listed.StartKey)
		}
	})
	if err != nil || len(leaderKeys) == 0 {
		return err
	}
	v := &storeVerifier{
		loader: cluster.Loader, files: files, location: options.Location, progress: options.Progress,
		idleKeys: make(chan []byte, max(len(leaderKeys)*backup.MaxExportsPerStore, backup.MaxConcurrentReads)), localSlots: make(chan struct{}, backup.MaxConcurrentReads),
	}
	for index := range cap(v.idleKeys) {
		v.idleKeys <- leaderKeys[index%len(leaderKeys)]
	}
	job.SetVerifier(v.verifyPart, cap(v.idleKeys))
	return nil
}

// verifyPart is [backup.VerifyPart]. The command repeats it after any failure of a store, so only its own result shows a damage.
func (v *storeVerifier) verifyPart(ctx context.Context, part *zephyrv1.BackupPart) error {
	key := <-v.idleKeys
	defer func() { v.idleKeys <- key }()
	var storeErr error
	if key != nil {
		if storeErr = v.loader.Delegate(ctx, key, &wire.LoadParts{Location: v.location, Parts: []*zephyrv1.BackupPart{part}}, &atomic.Int64{}); storeErr == nil {
			return nil
		}
	}
	v.localSlots <- struct{}{}
	defer func() { <-v.localSlots }()
	err := backup.VerifyPart(ctx, v.files, part)
	if err == nil && storeErr != nil {
		key = nil
		v.notice.Do(func() { fmt.Fprintf(v.progress, "reading files in this command, because %v\n", storeErr) })
	}
	return err
}
