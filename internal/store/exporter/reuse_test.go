package exporter

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

func TestIncrementReplacesEachDamagedFile(t *testing.T) {
	for fileIndex, kind := range []string{"base", "delta", "patch"} {
		for _, hasWrites := range []bool{false, true} {
			t.Run(fmt.Sprint(kind, ",hasWrites=", hasWrites), func(t *testing.T) {
				f := newReplicaFixture(t, 1, 3000, clusterversion.V5)
				f.backUp(0, 0)
				f.writeKeys(1, 20, 150, 50)
				f.restartExporter(0)
				f.backUp(0, 0)
				f.writeKeys(2, 40, 20, 50)
				files := backup.ListFiles(f.backUp(0, 0).Parts[0])
				require.Len(t, files, 3)
				name := fmt.Sprintf("data/%08d/%x", files[fileIndex].BackupNumber, files[fileIndex].Checksum)
				content, err := f.files.Read(t.Context(), name, nil)
				require.NoError(t, err)
				content[f.random.IntN(len(content))] ^= 1
				require.NoError(t, f.files.Write(t.Context(), name, content))
				if hasWrites {
					f.writeKeys(3, 1, 1, 0)
				}
				f.requireBackup(f.backUp(0, 0).Number, f.records)
			})
		}
	}
}

// The second replica stands for a salvaged disk. It has a delete that the running range never commits.
func TestIncrementDropsTheUncommittedWritesOfASalvage(t *testing.T) {
	for _, intermediate := range []string{"none", "skipping", "partial"} {
		t.Run(intermediate, func(t *testing.T) {
			f := newReplicaFixture(t, 1, 1000, clusterversion.V5)
			var uncommitted storage.Batch
			uncommitted.Delete(keys.Encode("bucket", "key-000100"))
			f.state.AppliedPosition++
			f.commitTo(f.replicas[1], uncommitted)
			salvage, err := backup.NewJob(t.Context(), &f.files, nil, backup.Partial, f.now)
			require.NoError(t, err)
			f.exportParts(salvage, salvage.Plan(nil), 1, math.MaxInt)
			f.commitJob(salvage, 0)
			f.writeKeys(1, 1, 1, 0)
			switch intermediate {
			case "partial":
				f.requireBackup(f.commitJob(f.runJob(backup.Partial, 0, math.MaxInt), 0).Number, f.records)
			case "skipping":
				job, err := backup.NewJob(t.Context(), &f.files, nil, backup.Partial, f.now)
				require.NoError(t, err)
				for _, request := range job.PlanOnline(nil) {
					job.Skip(request, backup.UnavailableError{EndBound: request.EndBound})
				}
				f.commitJob(job, 0)
			}
			f.requireBackup(f.backUp(0, 0).Number, f.records)
		})
	}
}

func TestIncrementOfAnOnlinePartialBackupScansNothing(t *testing.T) {
	f := newReplicaFixture(t, 1, 1000, clusterversion.V5)
	f.commitJob(f.runJob(backup.Partial, 0, math.MaxInt), 0)
	f.writeKeys(1, 1, 1, 0)
	require.NotZero(t, countPatchRecords(f.backUp(0, 0)))
}

// A scan decodes and hashes all records of a part within one call, however small their pages are.
func TestPartOfSimilarObjectsHasABoundedDecodedSize(t *testing.T) {
	f := newReplicaFixture(t, 1, 0, clusterversion.V5)
	writeObjects := func(count, step, valueBytes int) {
		var batch storage.Batch
		for index := range count {
			key, value := keys.Encode("bucket", fmt.Sprintf("key-%06d", index*step)), keys.AppendValue(nil, 1, 1, []byte(strings.Repeat("x", valueBytes)))
			batch.Set(key, value)
			f.records[string(key)] = string(value)
		}
		f.state.AppliedPosition++
		f.commitTo(f.replicas[0], batch)
	}
	requireBoundedParts := func(manifest *zephyrv1.BackupManifest) {
		for index := range manifest.Parts {
			decodedBytes := 0
			require.NoError(t, backup.VisitParts(t.Context(), &f.files, manifest.Parts[index:index+1], nil, func(key, value []byte) error {
				decodedBytes += len(key) + len(value)
				return nil
			}))
			require.Less(t, decodedBytes, 20*f.replicas[0].partBytes, "part %d of backup %d", index, manifest.Number)
		}
		f.requireBackup(manifest.Number, f.records)
	}
	writeObjects(8000, 1, 10)
	requireBoundedParts(f.backUp(0, 0))
	writeObjects(1600, 5, 2000)
	requireBoundedParts(f.backUp(0, 0))
	requireBoundedParts(f.commitJob(f.runJob(backup.Full, 0, math.MaxInt), 0))
}
