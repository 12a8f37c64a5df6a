package promises

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	importDelayStep = 300 * time.Millisecond
	watchedKeyCount = 3
)

// importSizes are numbers of objects. The largest has over 8 MiB, and so is loaded as files.
var importSizes = []int{1, 100, 4500}

// importJob is the input of one import. Its objects have consecutive write IDs.
type importJob struct {
	bucket       string
	objectCount  int
	firstWriteID uint64
}

func (j importJob) getKey(index int) string { return fmt.Sprintf("%08d", index) }

// writeInput writes the objects in random order.
func (j importJob) writeInput(path string, random *rand.Rand) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	for _, index := range random.Perm(j.objectCount) {
		o := buildPayload(j.bucket, j.getKey(index), j.firstWriteID+uint64(index))
		err = errors.Join(err, json.NewEncoder(writer).Encode(map[string]any{
			"bucket": j.bucket, "key": o.Key, "size": o.Size, "checksum": o.Checksum, "location": o.Location, "user_metadata": o.UserMetadata,
		}))
	}
	return errors.Join(err, writer.Flush(), file.Close())
}

// checkResult compares the bucket's listing with the input. reads are sequential, and may miss an
// object only before end, and before one of them has seen it.
func (j importJob) checkResult(listed []listedObject, reads []read, end time.Duration) (findings []finding) {
	if len(listed) != j.objectCount {
		return []finding{newFinding(promiseImport, "%s has %d objects, expected %d", j.bucket, len(listed), j.objectCount)}
	}
	objects, isVisible := map[string]object{}, map[string]bool{}
	for index, o := range listed {
		if objects[o.key] = o.object; o.key != j.getKey(index) || o.writeID != j.firstWriteID+uint64(index) || o.isCorrupt || o.version == 0 {
			return []finding{newFinding(promiseImport, "object %d of %+v is listed as %+v", index, j, o)}
		}
	}
	for _, r := range reads {
		isNotLoaded := r.code == codeNotFound && r.start < end && !isVisible[r.key]
		if !r.code.isRetryable() && !isNotLoaded && r.object != objects[r.key] {
			findings = append(findings, newFinding(promiseImport, "%s/%s was imported as %+v by %v: %v", j.bucket, r.key, objects[r.key], end, r.call))
		}
		isVisible[r.key] = isVisible[r.key] || r.code == codeOK
	}
	return findings
}

// importRandomly imports buckets that sort between those of lanes, and so share their ranges.
func (e *environment) importRandomly(ctx context.Context, random *rand.Rand, lanes []*lane) {
	e.repeatTask(ctx, importDelayStep, func(number int) error {
		return e.runImport(random, fmt.Sprintf("%s-import-%d", pickElement(random, lanes).bucket, number), pickElement(random, importSizes))
	})
}

// runImport imports a new bucket, checks it, and passes its keys to the audit.
func (e *environment) runImport(random *rand.Rand, bucket string, objectCount int) error {
	job := importJob{bucket, objectCount, e.lastWriteID.Add(uint64(objectCount)) - uint64(objectCount) + 1}
	path := filepath.Join(e.report.directory, bucket+".jsonl")
	if err := job.writeInput(path, random); err != nil {
		return err
	}
	changes, states := map[string][]change{}, map[string]keyState{}
	defer e.timeline.startRecording(bucket)(changes)
	stopReads := e.watchImport(job, random)
	start := readClock()
	err := e.runCommand(e.cluster, random, "import", path, "--temp-dir="+e.report.directory)
	end := readClock()
	reads := stopReads()
	if err != nil {
		return err
	}
	listed, err := listBucket(pickElement(random, e.nativeEndpoints), bucket)
	if err != nil {
		return err
	}
	e.report.addFindings(job.checkResult(listed, reads, end)...)
	e.report.addCount(groupOperations, "get beside an import", len(reads))
	e.report.addCount(groupProbes, "imported objects", len(listed))
	for _, o := range listed {
		key := strings.Clone(o.key) // It shares the memory of its page.
		changes[key], states[key] = []change{{interval{start, end}, o.object}}, keyState{current: o.object}
	}
	e.importLedger.addKeys(bucket, states)
	return os.Remove(path)
}

// watchImport reads a few keys of job through every endpoint, so that the caches hold "not found".
// It does so once before it returns, then repeatedly, and once more in stop.
func (e *environment) watchImport(job importJob, random *rand.Rand) (stop func() []read) {
	indexes := random.Perm(job.objectCount)[:min(watchedKeyCount, job.objectCount)]
	var reads []read
	readKeys := func() {
		for _, index := range indexes {
			for _, target := range slices.Concat(e.httpEndpoints, e.colocatedEndpoints, e.nativeEndpoints) {
				reads = append(reads, read{job.getKey(index), callGet(target, readTimeout, job.bucket, job.getKey(index))})
			}
		}
	}
	readKeys()
	ctx, cancel := context.WithCancel(context.Background())
	var reader sync.WaitGroup
	reader.Go(func() {
		for ; ctx.Err() == nil; sleepFor(ctx, pollInterval) {
			readKeys()
		}
	})
	return func() []read {
		cancel()
		reader.Wait()
		readKeys()
		return reads
	}
}

// listBucket retries each page for progressTimeout.
func listBucket(target endpoint, bucket string) (objects []listedObject, err error) {
	for pageToken := ""; ; {
		err := waitUntil(progressTimeout, func() error {
			p := callList(target, writeTimeout, listRequest{bucket: bucket}, pageToken)
			if p.code != codeOK {
				return fmt.Errorf("list %s: %v", bucket, p.call)
			}
			objects, pageToken = append(objects, p.objects...), p.nextPageToken
			return nil
		})
		if err != nil || pageToken == "" {
			return objects, err
		}
	}
}
