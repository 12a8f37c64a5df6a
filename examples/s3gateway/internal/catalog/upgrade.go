package catalog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/client"
)

// Format 1 has the same buckets, objects and blobs. It keeps intents in one Zephyr bucket, and the uploads and the
// parts of each S3 bucket in two more, whose names are its namespace and a suffix.
const (
	earlierIntentsNamespace = "_s3gateway_intents"
	earlierUploadsSuffix    = "_uploads"
	earlierPartsSuffix      = "_parts"
)

// SettleDelay is the time after which no leader accepts a write of a stopped gateway: Zephyr's retry window of
// 30 s, and the 30 s within which it requires clocks to agree.
const SettleDelay = time.Minute

// ErrEarlierFormat means that Upgrade must convert the records first.
var ErrEarlierFormat = errors.New("the records have the format of an earlier release")

// Upgrade converts the records of format 1, after which no earlier gateway starts. It fails while another gateway
// holds the directory. If an earlier gateway has left a write unfinished, it first waits for settleDelay. After an
// error, another call continues the work.
func Upgrade(ctx context.Context, metadata Metadata, directory string, settleDelay time.Duration) error {
	c, _, err := openBound(ctx, metadata, directory)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.blobs.LockExclusively(); err != nil {
		return err
	}
	owner, err := readOrCreateOwner(ctx, metadata, directory) // Another process may have held the lock since the first read.
	if err != nil {
		return err
	}
	return c.upgradeRecords(ctx, owner, settleDelay)
}

// hasEarlierBlobs reports whether the garbage entries of a Zephyr bucket of format 1 name blobs.
func (c *Catalog) hasEarlierBlobs(namespace string) bool {
	base, isParts := strings.CutSuffix(namespace, earlierPartsSuffix)
	return namespace == earlierIntentsNamespace || isParts && c.parseNamespace(base) != nil
}

func (c *Catalog) upgradeRecords(ctx context.Context, owner ownerRecord, settleDelay time.Duration) error {
	if owner.isCurrentFormat() {
		return nil
	}
	// Each write has a condition that a later run makes fail, because that of an interrupted run may arrive late.
	setFormat := func(format string) error {
		request := newOwnerRequest(owner.getID(), format)
		request.IfRevision = &owner.Revision
		result, err := c.metadata.Put(ctx, request)
		if err == nil {
			owner = ownerRecord{result.Object}
		}
		return err
	}
	if err := setFormat(""); err != nil {
		return err
	}
	u := &upgrade{catalog: c, waitUntilSettled: sync.OnceValue(func() error {
		slog.Info("an earlier gateway has left unfinished writes; waiting until none can be accepted", "delay", settleDelay)
		return sleep(ctx, settleDelay)
	})}
	if err := u.resolveIntents(ctx); err != nil {
		return fmt.Errorf("upgrade the intents: %w", err)
	}
	if err := u.convertBuckets(ctx); err != nil {
		return fmt.Errorf("upgrade the multipart uploads: %w", err)
	}
	return setFormat(currentFormat)
}

// upgrade is one run of upgradeRecords. No gateway runs meanwhile.
type upgrade struct {
	catalog          *Catalog
	waitUntilSettled func() error
}

// visitRecords visits several records at once, because the upgrade is an outage.
func (u *upgrade) visitRecords(ctx context.Context, namespace, prefix string, visit func(*client.Object) error) error {
	const maxConcurrentVisits = 16
	visits, listingCtx := errgroup.WithContext(ctx)
	visits.SetLimit(maxConcurrentVisits)
	for item, err := range u.catalog.metadata.ListAll(listingCtx, client.ListRequest{Bucket: namespace, Prefix: prefix}) {
		if err = cmp.Or(err, listingCtx.Err()); err != nil {
			return cmp.Or(visits.Wait(), err)
		}
		visits.Go(func() error { return visit(item.Object) })
	}
	return visits.Wait()
}

func (u *upgrade) deleteRecord(ctx context.Context, namespace, key string, enqueuesBlob bool) error {
	_, err := u.catalog.metadata.Delete(ctx, client.DeleteRequest{Bucket: namespace, Key: key, EnqueuePrevious: enqueuesBlob})
	return err
}

// checkReference reports whether key refers to location. If not, no write of an earlier gateway can change that.
func (u *upgrade) checkReference(ctx context.Context, namespace, key string, location []byte) (bool, error) {
	if err := u.waitUntilSettled(); err != nil {
		return false, err
	}
	// A write can wait in the log of a leader that is cut off, but not beyond a later write. This one changes nothing.
	_, err := u.catalog.metadata.Delete(ctx, client.DeleteRequest{Bucket: namespace, Key: key, IfVersion: new(uint64(math.MaxUint64))})
	if ignoreConflict(err) != nil {
		return false, err
	}
	current, err := u.catalog.metadata.Get(ctx, client.GetRequest{Bucket: namespace, Key: key})
	if errors.Is(err, client.ErrNotFound) {
		return false, nil
	}
	return err == nil && bytes.Equal(current.Location, location), err
}

// resolveIntents leaves the blob of each intent either to its record or to the garbage queue.
func (u *upgrade) resolveIntents(ctx context.Context) error {
	c := u.catalog
	// A backup is consistent only per key, so it can have an intent's entry beside a record with its blob.
	err := visitItems(c.listGarbage(ctx, client.ListGarbageRequest{Bucket: earlierIntentsNamespace}), func(entry client.GarbageEntry) error {
		isLive, err := u.settleIntent(ctx, &entry.Object)
		if isLive {
			return c.metadata.AckGarbage(ctx, client.AckGarbageRequest{Entries: []client.GarbageEntry{entry}})
		}
		return err
	})
	if err != nil {
		return err
	}
	return u.visitRecords(ctx, earlierIntentsNamespace, "", func(record *client.Object) error {
		isLive, err := u.settleIntent(ctx, record)
		if err != nil {
			return err
		}
		return u.deleteRecord(ctx, earlierIntentsNamespace, record.Key, !isLive)
	})
}

// settleIntent reports whether the key of an intent has its blob. It deletes that key if its bucket is deleted.
func (u *upgrade) settleIntent(ctx context.Context, record *client.Object) (isLive bool, err error) {
	namespace, key := record.UserMetadata["namespace"], record.UserMetadata["key"]
	bucket := u.catalog.parseNamespace(strings.TrimSuffix(namespace, earlierPartsSuffix))
	if bucket == nil {
		return false, fmt.Errorf("intent %s has the invalid namespace %q", record.Key, namespace)
	}
	if isLive, err = u.checkReference(ctx, namespace, key, record.Location); !isLive {
		return false, err
	}
	if _, err = bucket.readCurrent(ctx); errors.Is(err, ErrNoSuchBucket) {
		err = u.deleteRecord(ctx, namespace, key, true)
	}
	return err == nil, err
}

// convertBuckets includes the deleted buckets in the garbage queue, whose uploads the collector then aborts.
func (u *upgrade) convertBuckets(ctx context.Context) error {
	c := u.catalog
	convert := func(record *client.Object) error {
		return u.convertUploads(ctx, &Bucket{Name: record.Key, catalog: c, namespace: string(record.Location)})
	}
	if err := u.visitRecords(ctx, bucketsNamespace, "", convert); err != nil {
		return err
	}
	for entries, err := range c.listGarbage(ctx, client.ListGarbageRequest{}) {
		if err != nil {
			return err
		}
		var endedUploads client.AckGarbageRequest
		for _, entry := range entries {
			if entry.Bucket == bucketsNamespace {
				err = errors.Join(err, convert(&entry.Object))
			} else if base, isUpload := strings.CutSuffix(entry.Bucket, earlierUploadsSuffix); isUpload && c.parseNamespace(base) != nil {
				endedUploads.Entries = append(endedUploads.Entries, entry) // convertUploads frees all parts without an upload.
			}
		}
		if err == nil && len(endedUploads.Entries) > 0 {
			err = c.metadata.AckGarbage(ctx, endedUploads)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (u *upgrade) convertUploads(ctx context.Context, b *Bucket) error {
	if err := b.fenceIntents(ctx); err != nil {
		return err
	}
	uploads, parts := b.namespace+earlierUploadsSuffix, b.namespace+earlierPartsSuffix
	err := u.visitRecords(ctx, uploads, "", func(record *client.Object) error {
		if err := u.convertUpload(ctx, b, record); err != nil {
			return fmt.Errorf("upload %s of bucket %s: %w", record.Key, b.Name, err)
		}
		return u.deleteRecord(ctx, uploads, record.Key, false)
	})
	if err != nil {
		return err
	}
	return u.visitRecords(ctx, parts, "", func(record *client.Object) error { return u.deleteRecord(ctx, parts, record.Key, true) })
}

// earlierUploadState is the JSON value of the field ":state" of an upload's record, beside ":key" and the headers.
type earlierUploadState struct {
	StartedAt time.Time `json:"started_at"`
	Checksum  Checksum  `json:"checksum"`
	// Claim is set if a completion has been interrupted, before or after its write of the object.
	Claim *struct {
		Location []byte `json:"location"`
	} `json:"claim"`
}

// convertUpload moves an upload and its parts to attachments, unless it has been completed.
func (u *upgrade) convertUpload(ctx context.Context, b *Bucket, record *client.Object) error {
	key, state := record.UserMetadata[":key"], earlierUploadState{StartedAt: record.ModifiedAt}
	if encoded, hasState := record.UserMetadata[":state"]; hasState {
		if err := json.Unmarshal([]byte(encoded), &state); err != nil {
			return err
		}
	}
	if state.Claim != nil {
		if isCompleted, err := u.checkCompletion(ctx, b, key, state.Claim.Location); isCompleted || err != nil {
			return err
		}
	}
	properties, err := decodeProperties(record.UserMetadata)
	if err != nil {
		return err
	}
	properties.Checksum = state.Checksum
	write, err := uploadValue{StartedAt: state.StartedAt, Fields: properties.encode()}.newWrite(record.Key)
	if err == nil {
		err = b.writeWithIntent(ctx, key, write)
	}
	if err != nil {
		return err
	}
	parts := b.namespace + earlierPartsSuffix
	return u.visitRecords(ctx, parts, record.Key+"/", func(earlier *client.Object) (err error) {
		part := Part{Summary: Summary{Size: earlier.Size, ETag: string(earlier.Checksum)}, ModifiedAt: earlier.ModifiedAt, location: earlier.Location}
		if part.Number, err = strconv.Atoi(strings.TrimPrefix(earlier.Key, record.Key+"/")); err != nil {
			return err
		}
		write, err := part.newWrite(record.Key)
		if err == nil {
			err = b.writeWithIntent(ctx, key, write)
		}
		if err != nil {
			return err
		}
		return u.deleteRecord(ctx, parts, earlier.Key, false)
	})
}

// writeWithIntent makes a write that cannot apply after a later fenceIntents.
func (b *Bucket) writeWithIntent(ctx context.Context, key string, write client.AttachmentWrite) error {
	pending, err := b.createIntent(ctx, key)
	if err == nil {
		_, err = b.writeAttachments(ctx, key, write, pending.newConsumption())
	}
	return err
}

// checkCompletion reports whether key has the blob of a claim, or the garbage queue shows that it had. Without that
// evidence the upload stays open, which loses nothing.
func (u *upgrade) checkCompletion(ctx context.Context, b *Bucket, key string, location []byte) (isCompleted bool, err error) {
	if isCompleted, err = u.checkReference(ctx, b.namespace, key, location); isCompleted || err != nil {
		return isCompleted, err
	}
	err = visitItems(u.catalog.listGarbage(ctx, client.ListGarbageRequest{Bucket: b.namespace}), func(entry client.GarbageEntry) error {
		isCompleted = isCompleted || bytes.Equal(entry.Object.Location, location)
		return nil
	})
	return isCompleted, err
}
