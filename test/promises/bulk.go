package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

const (
	bulkDelayStep = 500 * time.Millisecond
	// bulkRate makes a run last about as long as the clients' writes.
	bulkRate                        = "--max-rate=400"
	bulkClientCount, bulkWriteCount = 4, 15
	bulkThinkTime                   = 30 * time.Millisecond
)

// bulkKind is a bulk command with one kind of input.
type bulkKind struct {
	command      string
	hasHistories bool
}

var bulkKinds = []bulkKind{{"import", false}, {"versions import", true}, {"restore --bucket", false}, {"restore --bucket", true}, {"import-unproven", false}}

func (k bulkKind) String() string {
	return fmt.Sprintf("%s beside clients, histories %t", k.command, k.hasHistories)
}

// finalBulkFailure matches the failures of a command that has done all that the clients have left to it.
var finalBulkFailure = regexp.MustCompile(`zephyr: (\d+ keys were skipped|.*; an earlier run has loaded all of this input\n)`)

var firstImportRefusal = regexp.MustCompile(`this run has written nothing; --confirm-first-import`)

// bulkLane runs each bulk command in turn on a new bucket, beside clients that write its keys.
type bulkLane struct {
	*environment
	random *rand.Rand
	// backupURL, once it is set, has a partial backup with a bucket for each value of hasHistories.
	backupURL string
}

func getTemplateBucket(hasHistories bool) string { return fmt.Sprint("template-", hasHistories) }

// runRounds runs every kind at least once, from cluster version 6 on.
func (l *bulkLane) runRounds(ctx context.Context) {
	for !l.hasVersion(clusterversion.V6) {
		if sleepFor(ctx, pollInterval); ctx.Err() != nil {
			return
		}
	}
	l.repeatTask(ctx, bulkDelayStep*time.Duration(len(bulkKinds)), func(number int) error {
		for index, kind := range shuffleCopy(l.random, bulkKinds) {
			if number > 1 && ctx.Err() != nil {
				break
			}
			if err := l.runKind(context.WithoutCancel(ctx), kind, fmt.Sprintf("%s-bulk-%d-%d", versionedBucket, number, index)); err != nil {
				return fmt.Errorf("%v: %w", kind, err)
			}
			sleepFor(ctx, time.Duration(number)*bulkDelayStep)
		}
		return nil
	})
}

// writeInput returns the path of the content that a format function has returned.
func (l *bulkLane) writeInput(content []byte, err error) (string, error) {
	path := filepath.Join(l.report.directory, "bulk.jsonl")
	return path, errors.Join(err, os.WriteFile(path, content, 0o600))
}

// writeBackup sets l.backupURL. Each key of the backup has an attachment.
func (l *bulkLane) writeBackup(ctx context.Context) error {
	l.backupURL = "file://" + filepath.Join(l.report.directory, "bulk-backup")
	return l.runWithTemporaryCluster(ctx, "bulk", func(cluster *localcluster.Cluster) error {
		pickService := func() service { return newPlainService(cluster.Endpoints()[0]) }
		for hasHistories, command := range map[bool][]string{false: {"import"}, true: {"versions", "import"}} {
			bucket := getTemplateBucket(hasHistories)
			path, err := l.writeInput(formatBulkInput(bucket, hasHistories))
			if err == nil {
				err = l.runCommand(cluster, l.random, append(command, path)...)
			}
			for index := 0; index < bulkKeyCount && err == nil; index++ {
				attachments := []*zephyrv1.AttachmentWrite{{Name: "tags", Action: zephyrv1.AttachmentAction_ATTACHMENT_ACTION_PUT}}
				_, err = repeatCall(pickService, &zephyrv1.WriteAttachmentsRequest{Bucket: bucket, Key: getBulkKey(index), Attachments: attachments}, service.WriteAttachments)
			}
			if err != nil {
				return err
			}
		}
		return l.runCommand(cluster, l.random, "backup", "--to="+l.backupURL, "--allow-partial")
	})
}

func (l *bulkLane) runKind(ctx context.Context, kind bulkKind, bucket string) error {
	if l.backupURL == "" {
		if err := l.writeBackup(ctx); err != nil {
			return err
		}
	}
	round := &bulkRound{environment: l.environment, bulkKind: kind, bucket: bucket, target: l.cluster}
	round.pickService = func(random *rand.Rand) service { return l.pickHTTPEndpoint(random).(httpEndpoint).pickService(random) }
	if kind.command == "import-unproven" { // It writes only to restored ranges.
		return l.runWithTemporaryCluster(ctx, "bulk", func(cluster *localcluster.Cluster) error {
			round.target, round.pickService = cluster, func(*rand.Rand) service { return newPlainService(cluster.Endpoints()[0]) }
			path, err := l.writeInput(formatUnprovenInput(bucket))
			if err := errors.Join(err, l.runCommand(cluster, l.random, "restore", "--from="+l.backupURL, "--allow-partial", "--read-only")); err != nil {
				return err
			}
			return round.runBesideClients(l.random, kind.command, path)
		})
	}
	for range 3 { // An import loads the objects of a range together.
		_, _ = callAdmin(l.pickAdmin().Split, &zephyrv1.SplitRequest{Bucket: bucket, Key: getBulkKey(l.random.IntN(bulkKeyCount))})
	}
	path, err := l.writeInput(formatBulkInput(bucket, kind.hasHistories))
	if err != nil {
		return err
	}
	arguments := map[string][]string{
		"import": {"import", path}, "versions import": {"versions", "import", path},
		"restore --bucket": {
			"restore", "--from=" + l.backupURL, "--bucket=" + getTemplateBucket(kind.hasHistories), "--as=" + bucket, "--resume", "--confirm-bytes-kept", "--allow-shared-bytes",
		},
	}[kind.command]
	if kind.command == "versions import" && l.previousVersion == clusterversion.V5 {
		if _, isSuccess, err := l.completeCommand(l.cluster, l.random, firstImportRefusal, arguments); err != nil {
			return err
		} else if isSuccess {
			return errors.New("the command has succeeded without --confirm-first-import in ranges that had writes at version 5")
		}
		arguments = append(arguments, "--confirm-first-import")
	}
	return round.runBesideClients(l.random, append(arguments, bulkRate, "--temp-dir="+l.report.directory)...)
}

// bulkRound is one command on one bucket.
type bulkRound struct {
	*environment
	bulkKind
	bucket      string
	target      *localcluster.Cluster
	pickService func(*rand.Rand) service

	mutex  sync.Mutex
	writes map[string]bulkWrite
}

// runBesideClients completes the command beside the clients, repeats it after them, and checks the bucket each time.
func (r *bulkRound) runBesideClients(random *rand.Rand, arguments ...string) error {
	r.writes = map[string]bulkWrite{}
	commandContext, endCommand := context.WithCancel(context.Background())
	clientErrors := make(chan error)
	for indexes := range slices.Chunk(random.Perm(bulkKeyCount)[:bulkClientCount*bulkWriteCount], bulkWriteCount) {
		clientRandom := forkRandom(random)
		go func() { clientErrors <- r.runClient(commandContext, clientRandom, indexes) }()
	}
	output, isSuccess, err := r.completeCommand(r.target, random, finalBulkFailure, arguments)
	endCommand()
	for range bulkClientCount {
		err = errors.Join(err, <-clientErrors)
	}
	if err == nil {
		err = r.checkBucket(random, output, isSuccess)
	}
	if err == nil {
		output, isSuccess, err = r.completeCommand(r.target, random, finalBulkFailure, arguments)
	}
	if err != nil {
		return err
	}
	r.report.addCount(groupOperations, r.String(), len(r.writes))
	return r.checkBucket(random, output, isSuccess)
}

// runClient makes one write on each key of indexes. It begins when the promises do: at the first change of the
// command, or for unproven writes at the restore.
func (r *bulkRound) runClient(commandContext context.Context, random *rand.Rand, indexes []int) error {
	pickService := func() service { return r.pickService(random) }
	for r.command != "import-unproven" && commandContext.Err() == nil {
		versions, _ := callMetadata(pickService().ListVersions, &zephyrv1.ListVersionsRequest{Bucket: r.bucket, MaxKeys: 1})
		attachments, _ := callMetadata(pickService().ListAttachments, &zephyrv1.ListAttachmentsRequest{Bucket: r.bucket, MaxEntries: 1})
		if len(versions.GetVersions())+len(attachments.GetAttachments()) > 0 {
			break
		}
		sleepFor(commandContext, bulkThinkTime)
	}
	for _, index := range indexes {
		write, err := r.writeKey(pickService, random, getBulkKey(index))
		if err != nil {
			return err
		}
		r.mutex.Lock()
		r.writes[getBulkKey(index)] = write
		r.mutex.Unlock()
		time.Sleep(pickDuration(random, 2*bulkThinkTime))
	}
	return nil
}

// writeKey makes a write whose repetitions leave the same state, apart from the number of the client's versions.
func (r *bulkRound) writeKey(pickService func() service, random *rand.Rand, key string) (bulkWrite, error) {
	versioning := zephyrv1.Versioning_VERSIONING_UNSPECIFIED
	if r.hasHistories {
		versioning = pickElement(random, []zephyrv1.Versioning{zephyrv1.Versioning_VERSIONING_ENABLED, zephyrv1.Versioning_VERSIONING_SUSPENDED})
	}
	if r.hasHistories && random.IntN(2) == 0 {
		latest, err := repeatCall(pickService, &zephyrv1.GetVersionRequest{Bucket: r.bucket, Key: key}, service.GetVersion)
		if latest != nil {
			_, err = repeatCall(pickService, &zephyrv1.DeleteVersionRequest{Bucket: r.bucket, Key: key, Version: &latest.Object.Version}, service.DeleteVersion)
			return bulkWrite{removedName: getVersionName(latest.Object)}, err
		} else if err != nil {
			return bulkWrite{}, err
		}
	}
	if random.IntN(2) == 0 {
		_, err := repeatCall(pickService, &zephyrv1.DeleteRequest{Bucket: r.bucket, Key: key, Versioning: versioning}, service.Delete)
		return bulkWrite{addsVersion: r.hasHistories}, err
	}
	_, err := repeatCall(pickService, &zephyrv1.PutRequest{Bucket: r.bucket, Key: key, Location: []byte(clientPrefix), Versioning: versioning}, service.Put)
	return bulkWrite{addsVersion: true}, err
}

func (r *bulkRound) checkBucket(random *rand.Rand, output []byte, isSuccess bool) error {
	pickService := func() service { return r.pickService(random) }
	versionsRequest, attachmentsRequest := &zephyrv1.ListVersionsRequest{Bucket: r.bucket}, &zephyrv1.ListAttachmentsRequest{Bucket: r.bucket}
	versions, versionsError := listPages(pickService, versionsRequest, &versionsRequest.PageToken, service.ListVersions)
	attachments, err := listPages(pickService, attachmentsRequest, &attachmentsRequest.PageToken, service.ListAttachments)
	if err = errors.Join(err, versionsError); err != nil {
		return err
	}
	outcome := bulkOutcome{r.bucket, r.hasHistories, isSuccess, string(output), r.writes, map[string][]string{}}
	for _, entry := range slices.Backward(versions.Versions) {
		outcome.versions[entry.Object.Key] = append(outcome.versions[entry.Object.Key], getVersionName(entry.Object))
	}
	r.report.addFindings(outcome.check()...)
	untouched := slices.DeleteFunc(attachments.Attachments, func(attachment *zephyrv1.Attachment) bool {
		_, isWritten := r.writes[attachment.Key]
		return isWritten
	})
	if expectedCount := bulkKeyCount - len(r.writes); r.command == "restore --bucket" && len(untouched) != expectedCount {
		r.report.addFindings(newFinding(promiseImport, "%d of the %d keys of %s that no client has written have their attachment", len(untouched), expectedCount, r.bucket))
	}
	return nil
}
