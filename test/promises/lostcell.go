package promises

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

const (
	// lostCell is not that of the root range.
	lostCell           = cellCount
	cellRestoreTimeout = 5 * time.Minute
	// cellRestoreFaultTime bounds how long the remaining stores keep crashing during the restore.
	cellRestoreFaultTime = 40 * time.Second
)

var recoveryAdvice = regexp.MustCompile(`"zephyr recover (\d+)"`)

// loseAndRestoreCell follows the runbook for a lost cell, while the remaining stores crash. Nobody writes after the
// backup, so every record must return. The load has stopped.
func (i *injector) loseAndRestoreCell() error {
	if err := waitUntil(progressTimeout, i.refreshRanges); err != nil {
		return err
	}
	var lostNames []string
	var remaining, lost []httpEndpoint
	for _, node := range i.cluster.Nodes() {
		if node.Cell == lostCell && node.Host == "" {
			lostNames = append(lostNames, node.Name)
		}
		if target := (httpEndpoint{node.Name, node.HTTPAddress, i.httpClients}); node.Role == localcluster.RoleCache && node.Cell == lostCell {
			lost = append(lost, target)
		} else if node.Role == localcluster.RoleCache {
			remaining = append(remaining, target)
		}
	}
	pickService := func() service { return pickElement(i.random, remaining).pickService(i.random) }
	expected, err := readAllRecords(pickService)
	url := "file://" + i.report.directory + "/last-backup"
	if err := errors.Join(err, i.runCommand(i.cluster, i.random, "backup", "--to="+url)); err != nil {
		return err
	}
	moves := i.startMigrations()
	if time.Sleep(pickDuration(i.random, 2*i.maxHoldTime)); i.random.IntN(2) == 0 {
		moves.Wait()
	}
	i.logAction("lose cell %d", lostCell)
	i.report.addCount(groupFaults, "lost cell", 1)
	err = runOnAll(lostNames, i.cluster.Kill)
	moves.Wait()
	if err := errors.Join(err, i.restoreCell(url, remaining)); err != nil {
		return err
	}
	actual, err := readAllRecords(pickService)
	if err != nil {
		return err
	}
	i.report.addFindings(compareRecords(expected, actual)...)
	i.report.addCount(groupProbes, "records after the restore of a cell", len(actual))
	return i.checkReturnOfCell(lostNames, expected, pickService, lost)
}

// startMigrations sends a sample of the ranges to random cells.
func (i *injector) startMigrations() *sync.WaitGroup {
	var moves sync.WaitGroup
	probes := shuffleCopy(i.random, buildProbes(i.ranges))
	for _, p := range probes[:min(len(probes), 24)] {
		request := &zephyrv1.SplitRequest{StartKey: p.target.StartKey, Cell: pickElement(i.random, []uint32{1, lostCell, lostCell})}
		moves.Go(func() { _, _ = callAdmin(i.pickAdmin().Split, request) })
	}
	return &moves
}

// restoreCell repeats the commands until the restore succeeds, and recovers each range that it names.
func (i *injector) restoreCell(url string, remaining []httpEndpoint) error {
	crasher, crashError := &injector{environment: i.environment, random: forkRandom(i.random)}, make(chan error)
	crashContext, stopCrashes := context.WithTimeout(context.Background(), cellRestoreFaultTime)
	go func() {
		var err error
		for ; err == nil && crashContext.Err() == nil; sleepFor(crashContext, pickDuration(crasher.random, i.maxHoldTime/2)) {
			restart, stopError := crasher.crashNode(crasher.pickNodes(1, localcluster.RoleStore)[0])
			err = errors.Join(stopError, restart())
		}
		crashError <- err
	}()
	execute := func(arguments ...string) ([]byte, error) {
		ctx, cancel := context.WithTimeout(context.Background(), pickElement(i.random, []time.Duration{progressTimeout, pickDuration(i.random, 8*time.Second)}))
		defer cancel()
		output, err := i.newCommand(ctx, i.cluster, pickElement(i.random, remaining).address, arguments).CombinedOutput()
		i.logAction("%v: %v: %s", arguments, err, output)
		return output, err
	}
	cell := fmt.Sprint("--cell=", lostCell)
	removalError := waitUntil(progressTimeout, func() error {
		_, err := execute("remove", cell)
		return err
	})
	err := waitUntil(cellRestoreTimeout, func() error {
		output, err := execute("restore", "--from="+url, cell, "--confirm-stopped")
		if advice := recoveryAdvice.FindSubmatch(output); advice != nil {
			rangeID, _ := strconv.ParseUint(string(advice[1]), 10, 64) // It has only digits.
			admin := i.admins[i.findCacheIndex(i.pickNodes(1, localcluster.RoleCache)[0])]
			response, err := callAdmin(admin.Recover, &zephyrv1.RecoverRequest{Cell: 1, RangeId: rangeID, Confirm: true})
			i.logAction("recover range %d: %v %v", rangeID, response, err)
		}
		return err
	})
	stopCrashes()
	return errors.Join(removalError, err, <-crashError)
}

// readAllRecords returns every version, attachment, change and garbage entry of the cluster.
func readAllRecords(pickService func() service) (records []proto.Message, _ error) {
	scan, attachments := &zephyrv1.ScanRequest{IncludesHistory: true}, &zephyrv1.ListAttachmentsRequest{}
	changes, garbage := &zephyrv1.ListChangesRequest{}, &zephyrv1.ListGarbageRequest{}
	scanned, scanError := listPages(pickService, scan, &scan.PageToken, service.Scan)
	attached, attachmentError := listPages(pickService, attachments, &attachments.PageToken, service.ListAttachments)
	changed, changeError := listPages(pickService, changes, &changes.PageToken, service.ListChanges)
	replaced, garbageError := listPages(pickService, garbage, &garbage.PageToken, service.ListGarbage)
	records = appendRecords(appendRecords(records, scanned.GetObjects()), attached.GetAttachments())
	return appendRecords(appendRecords(records, changed.GetChanges()), replaced.GetEntries()), errors.Join(scanError, attachmentError, changeError, garbageError)
}

func appendRecords[Record proto.Message](records []proto.Message, added []Record) []proto.Message {
	for _, record := range added {
		records = append(records, record)
	}
	return records
}

func compareRecords(expected, actual []proto.Message) []finding {
	if slices.EqualFunc(expected, actual, proto.Equal) {
		return nil
	}
	index := 0
	for index < min(len(expected), len(actual)) && proto.Equal(expected[index], actual[index]) {
		index++
	}
	return []finding{newFinding(promiseBackup, "after the restore of a cell there are %d records, expected %d; at index %d is %.300v, expected %.300v",
		len(actual), len(expected), index, actual[index:min(index+1, len(actual))], expected[index:min(index+1, len(expected))])}
}

// checkReturnOfCell overwrites a sample of the objects, and starts the lost cell. Its caches must not serve the old ones.
func (i *injector) checkReturnOfCell(lostNames []string, records []proto.Message, pickService func() service, lost []httpEndpoint) error {
	expected := map[objectName]uint64{}
	for _, record := range shuffleCopy(i.random, records) {
		old, isObject := record.(*zephyrv1.Object)
		if !isObject || strings.HasPrefix(old.GetBucket(), versionedBucket) || len(expected) == overwriteCount {
			continue
		}
		put, err := repeatCall(pickService, &zephyrv1.PutRequest{Bucket: old.GetBucket(), Key: old.Key}, service.Put)
		if err != nil {
			return err
		}
		if expected[objectName{old.GetBucket(), old.Key}] = put.Object.Version; put.Object.Version <= old.Revision {
			i.report.addFindings(newFinding(promiseVersions, "after the restore of a cell, %v is followed by %v", old, put))
		}
	}
	i.logAction("start cell %d", lostCell)
	err := runOnAll(lostNames, i.restartNode)
	for end := readClock() + 3*deadTimeout; err == nil && readClock() < end; time.Sleep(pollInterval) {
		var readers sync.WaitGroup
		for name, version := range expected {
			target := pickElement(i.random, lost)
			readers.Go(func() {
				// An attempt of the put that had no response may have applied later.
				if read := callGet(target, readTimeout, name.bucket, name.key); !read.code.isRetryable() && read.object.version < version {
					i.report.addFindings(newFinding(promiseLinearizability, "%v has version %d, and is read through the lost cell as %v", name, version, read))
				}
			})
		}
		readers.Wait()
	}
	return err
}
