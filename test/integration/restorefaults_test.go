package integration

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
)

// flakyAdmin gives three of every four calls of a method the answer that they get while the controller of cell 1 is silent.
type flakyAdmin struct {
	zephyrv1connect.AdminServiceClient
	mutex      sync.Mutex
	callCounts map[string]int
}

var errSilentCell = connect.NewError(connect.CodeUnavailable, errors.New("cell 1 does not answer"))

func (a *flakyAdmin) isFailing(method string) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.callCounts[method]++
	return a.callCounts[method]%4 != 0
}

func (a *flakyAdmin) ListRanges(ctx context.Context, request *connect.Request[zephyrv1.ListRangesRequest]) (*connect.Response[zephyrv1.ListRangesResponse], error) {
	response, err := a.AdminServiceClient.ListRanges(ctx, request)
	if err == nil && a.isFailing("ListRanges") {
		response.Msg.Ranges = slices.DeleteFunc(response.Msg.Ranges, func(listed *zephyrv1.RangeStatus) bool { return listed.Cell == 1 })
		response.Msg.IncompleteCells = append(response.Msg.IncompleteCells, &zephyrv1.IncompleteCell{Cell: 1})
	}
	return response, err
}

func (a *flakyAdmin) ReplaceCell(ctx context.Context, request *connect.Request[zephyrv1.ReplaceCellRequest]) (*connect.Response[zephyrv1.ReplaceCellResponse], error) {
	response, err := a.AdminServiceClient.ReplaceCell(ctx, request)
	if a.callCounts["ListRanges"]%4 == 0 && a.isFailing("ReplaceCell") {
		return nil, errSilentCell
	}
	return response, err
}

func (a *flakyAdmin) Split(ctx context.Context, request *connect.Request[zephyrv1.SplitRequest]) (*connect.Response[zephyrv1.SplitResponse], error) {
	if a.isFailing("Split") {
		return nil, errSilentCell
	}
	return a.AdminServiceClient.Split(ctx, request)
}

// damageFile flips a bit of the file at path, and returns the function that repairs it.
func damageFile(t *testing.T, path string) (repairFile func()) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	damaged := slices.Clone(content)
	damaged[len(damaged)/2] ^= 1
	require.NoError(t, os.WriteFile(path, damaged, 0o600))
	return func() { require.NoError(t, os.WriteFile(path, content, 0o600)) }
}

func TestRestoresRefuseEachDamagedFileAndOutlastFaults(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{Cells: 2, Caches: 1, EnableFaults: true, ExtraArguments: map[string][]string{localcluster.RoleStore: {"--witness-lease=2s"}}})
	directory, target := t.TempDir(), startCluster(t, localcluster.Options{Caches: 1})
	url := "file://" + directory
	c.runClientCommand("split", backupBucket+"/000100", "--cell", "2").requireSuccess(t)
	c.splitRange(backupBucket, "000200")
	c.importObjects(300, 100)
	c.runClientCommand("backup", "--to", url).requireSuccess(t)
	c.deleteKeys("000050", "000150")
	c.runClientCommand("backup", "--to", url).requireSuccess(t)
	expected := c.readContent()
	c.loseCell(2)

	manifest, err := backup.FindManifest(t.Context(), repository.Directory(directory), 2)
	require.NoError(t, err)
	lostFileCount := 0
	for _, part := range manifest.Parts {
		for _, file := range backup.ListFiles(part) {
			name := fmt.Sprintf("data/%08d/%x", file.BackupNumber, file.Checksum)
			repairFile := damageFile(t, filepath.Join(directory, name))
			target.runClientCommand("restore", "--from", url).requireFailure(t, 1, name+" is damaged")
			if key, _ := backup.DecodeBound(part.StartBound); string(key) >= backupBucket+"\x00000100" {
				result := c.runClientCommand("restore", "--from", url, "--cell", "2", "--confirm-stopped")
				result.requireFailure(t, 1, name+" is damaged")
				require.NotContains(t, result.stderr, "replacing the ranges")
				lostFileCount++
			}
			repairFile()
		}
	}
	require.Equal(t, 3, lostFileCount)
	target.requireKeys()

	require.NoError(t, c.Kill(c.listStoreNames(1)[2]))
	_, err = backupclient.RestoreCell(t.Context(), repository.Directory(directory), 2, backupclient.RestoreOptions{
		Admin: &flakyAdmin{AdminServiceClient: c.admin, callCounts: map[string]int{}}, Location: &zephyrv1.BackupLocation{Url: url},
		Loader: c.connectLoader(func(*wire.Import) error { return nil }), Progress: t.Output(),
	})
	require.NoError(t, err)
	require.Equal(t, expected, c.readContent())
}

func TestBulkLoadLeavesOutACellThatLacksAStore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{Cells: 2, Caches: 1})
	require.NoError(t, c.Kill(c.listStoreNames(2)[2]))
	waitUntil(t, "the store is down", func() error {
		if result := c.runClientCommand("status"); !strings.Contains(result.stdout, "suspect") && !strings.Contains(result.stdout, "dead") {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	c.importObjects(4500, 4000)
	require.NotEqual(t, c.findRange(backupBucket, "000000").Id, c.findRange(backupBucket, "004499").Id, "the import has asked for no other cell")
	c.runClientCommand("split", backupBucket+"/x", "--cell", "2", "--timeout", "2s").requireFailure(t, 4, "cell 2 lacks 3 stores")
}

func TestRepeatedImportUndoesNoDeleteOfARestoredCell(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{Cells: 2, Caches: 1, EnableFaults: true, ExtraArguments: map[string][]string{localcluster.RoleStore: {"--witness-lease=2s"}}})
	c.splitRange(backupBucket, "m")
	c.runClientCommand("split", backupBucket+"/0", "--cell", "2").requireSuccess(t)
	c.interruptImport()
	c.deleteKeys("a")
	url := "file://" + t.TempDir()
	c.runClientCommand("backup", "--to", url).requireSuccess(t)
	c.loseCell(2)
	c.runClientCommand("restore", "--from", url, "--cell", "2", "--confirm-stopped").requireSuccess(t)
	c.runClientCommand("import", writeInput(t, threeObjects)).requireFailure(t, 1, "--recreate-deleted")
	c.requireKeys("b")
	c.runClientCommand("import", writeInput(t, `{"bucket":"clips0","key":"a"}`)).requireSuccess(t)
}

func TestInterruptedRestoreOfACellContinuesWithAnotherBackup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{Cells: 2, Caches: 1, EnableFaults: true, ExtraArguments: map[string][]string{localcluster.RoleStore: {"--witness-lease=2s"}}})
	files := repository.Directory(t.TempDir())
	c.runClientCommand("split", backupBucket+"/0", "--cell", "2").requireSuccess(t)
	c.importObjects(300, 500)
	c.runClientCommand("backup", "--to", "file://"+string(files)).requireSuccess(t)
	expected := c.readContent()
	c.deleteKeys("000150")
	c.putObject("000001")
	enqueueObjects(t, c.dialClient(), backupBucket, 3)
	c.runClientCommand("backup", "--to", "file://"+string(files)).requireSuccess(t)
	c.loseCell(2)

	restoreCell := func(number uint32, isInterrupted func(*wire.Import) bool) error {
		_, err := backupclient.RestoreCell(t.Context(), files, 2, backupclient.RestoreOptions{
			Number: number, Admin: c.admin, Progress: t.Output(), Loader: c.connectLoader(func(load *wire.Import) error {
				if isInterrupted(load) {
					return errInterrupted
				}
				return nil
			}),
		})
		return err
	}
	isOpening := func(load *wire.Import) bool { return load.OpensRange }
	isDeletingLaterKeys := func(load *wire.Import) bool { return load.Clears && strings.Contains(string(load.Records), "000299") }
	require.ErrorContains(t, restoreCell(1, isOpening), errInterrupted.Error())
	require.ErrorContains(t, restoreCell(2, isOpening), errInterrupted.Error())
	require.ErrorContains(t, restoreCell(1, isDeletingLaterKeys), errInterrupted.Error())
	require.ErrorContains(t, restoreCell(2, isDeletingLaterKeys), errInterrupted.Error(), "backup 2 is partly deleted, and must not count as loaded")
	require.NoError(t, restoreCell(1, func(*wire.Import) bool { return false }))
	require.Equal(t, expected, c.readContent())
	c.waitUntilVerified()
}
