package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/lifecycle"
)

// lifecyclePassKey is the record of settingsNamespace whose time is the start of the latest pass of any gateway.
const lifecyclePassKey = "lifecycle-pass"

// maxExpiriesPerBatch keeps expiry from crowding out the bucket's own requests.
const maxExpiriesPerBatch = 256

// errRulesChanged ends the pass over a bucket.
var errRulesChanged = errors.New("the settings of the bucket have changed")

// claimLifecyclePass reports whether no gateway has started a pass within interval. Concurrent passes are safe and
// only wasteful, so it also does if a full store refuses the claim.
func (c *Catalog) claimLifecyclePass(ctx context.Context, interval time.Duration) bool {
	request := client.PutRequest{Bucket: settingsNamespace, Key: lifecyclePassKey, Account: collectorAccount}
	if latest, err := c.metadata.Get(ctx, client.GetRequest{Bucket: request.Bucket, Key: request.Key, Account: request.Account}); err == nil {
		if time.Since(latest.ModifiedAt).Abs() < interval {
			return false
		}
		request.IfRevision = &latest.Revision
	}
	_, err := c.metadata.Put(ctx, request)
	return !errors.Is(err, client.ErrFailedPrecondition)
}

// ApplyLifecycleRules makes one pass over the rules of all buckets. A bucket that fails does not delay the others.
func (c *Catalog) ApplyLifecycleRules(ctx context.Context, clock lifecycle.Clock) error {
	ctx = withMaintenanceAccount(ctx)
	buckets, firstErr := c.ListBuckets(ctx)
	for _, bucket := range buckets {
		for rule, selector := range bucket.Lifecycle.GetEnabledRules() {
			err := ruleExecution{bucket, rule, selector, clock}.execute(ctx)
			if errors.Is(err, errRulesChanged) || errors.Is(err, ErrNoSuchBucket) {
				break
			}
			if err != nil {
				firstErr = cmp.Or(firstErr, fmt.Errorf("apply rule %q of bucket %s: %w", rule.ID, bucket.Name, err))
			}
		}
	}
	return firstErr
}

// ruleExecution is the pass over one rule.
type ruleExecution struct {
	bucket   *Bucket
	rule     *lifecycle.Rule
	selector lifecycle.Selector
	clock    lifecycle.Clock
}

// execute reads the rules before each write. So the fence of a change stops the expiry of a current object, which has
// an intent. Zephyr accepts the other writes for only 30 s after that reading.
func (e ruleExecution) execute(parentCtx context.Context) error {
	ctx := context.WithValue(parentCtx, WriteCheckKey{}, func() error { return e.requireUnchangedRules(parentCtx) })
	return errors.Join(e.expireCurrentObjects(ctx), e.expireNoncurrentVersions(ctx), e.expireDeleteMarkers(ctx), e.expireUploads(ctx))
}

func (e ruleExecution) expireCurrentObjects(ctx context.Context) error {
	cutoff, isDue := e.rule.Expiration.GetObjectCutoff(e.clock)
	if !isDue {
		return nil
	}
	request := e.newScanRequest(false)
	request.Filter.ModifiedBefore = cutoff
	return e.deleteScanned(ctx, request, func(page []client.ScannedObject) ([]client.ScannedObject, error) { return page, nil })
}

func (e ruleExecution) expireNoncurrentVersions(ctx context.Context) error {
	action := e.rule.NoncurrentVersionExpiration
	if action == nil {
		return nil
	}
	request := e.newScanRequest(true)
	request.Filter.NoncurrentBefore = e.clock.GetCutoff(action.NoncurrentDays)
	return e.deleteScanned(ctx, request, func(page []client.ScannedObject) (expired []client.ScannedObject, err error) {
		if action.NewerNoncurrentVersions == nil {
			return page, nil
		}
		// kept has the latest version of a key, and its noncurrent ones that the rule keeps. It is read for each page,
		// because a user may delete some of them during the long wait for one.
		var kept []client.Object
		keptCount := 1 + int(*action.NewerNoncurrentVersions)
		for _, scanned := range page {
			if len(kept) == 0 || kept[0].Key != scanned.Object.Key {
				if kept, err = e.bucket.listNewestVersions(ctx, scanned.Object.Key, keptCount); err != nil {
					return nil, err
				}
			}
			if len(kept) == keptCount && scanned.Object.Version < kept[keptCount-1].Version {
				expired = append(expired, scanned)
			}
		}
		return expired, nil
	})
}

// expireDeleteMarkers removes those that are the only version of their key. A key gains no older version, so that stays true.
func (e ruleExecution) expireDeleteMarkers(ctx context.Context) error {
	cutoff, isDue := e.rule.Expiration.GetMarkerCutoff(e.clock)
	if !isDue || e.bucket.Versioning == 0 || e.selector.MinSize > 0 {
		return nil
	}
	request := e.newScanRequest(true)
	request.Filter.ModifiedBefore, request.Filter.MaxSize = cutoff, new(uint64(0))
	return e.deleteScanned(ctx, request, func(page []client.ScannedObject) (expired []client.ScannedObject, _ error) {
		for _, scanned := range page {
			if !scanned.Object.IsDeleteMarker || !scanned.NoncurrentAt.IsZero() {
				continue
			}
			versions, err := e.bucket.listNewestVersions(ctx, scanned.Object.Key, 2)
			if err != nil {
				return nil, err
			}
			if len(versions) == 1 {
				expired = append(expired, scanned)
			}
		}
		return expired, nil
	})
}

func (e ruleExecution) expireUploads(ctx context.Context) error {
	action := e.rule.AbortIncompleteMultipartUpload
	if action == nil {
		return nil
	}
	cutoff := e.clock.GetCutoff(action.DaysAfterInitiation)
	return e.bucket.abortUploads(ctx, e.selector.Prefix, func(upload *Upload) bool { return upload.StartedAt.Before(cutoff) })
}

func (e ruleExecution) newScanRequest(includesHistory bool) client.ScanRequest {
	return client.ScanRequest{
		Bucket: e.bucket.namespace, Account: collectorAccount, Prefix: e.selector.Prefix, IncludesHistory: includesHistory,
		SummaryOnly: true, MaxKeys: maxExpiriesPerBatch,
		Filter: client.ScanFilter{MinSize: e.selector.MinSize, MaxSize: &e.selector.MaxSize, MetadataEquals: encodeTags(e.selector.Tags)},
	}
}

// deleteScanned deletes as a request without a bypass does, and only what still has the scanned revision. So a
// version stays if it has since got a lock or other tags, or has become current again.
func (e ruleExecution) deleteScanned(
	ctx context.Context, request client.ScanRequest, selectExpired func(page []client.ScannedObject) ([]client.ScannedObject, error),
) error {
	for items, err := range readPages(func(token string) ([]client.ScannedObject, string, error) {
		request.PageToken = token
		page, err := e.bucket.catalog.scanPage(ctx, request)
		if err != nil {
			return nil, "", err
		}
		return page.Objects, page.NextPageToken, nil
	}) {
		for err == nil && len(items) > 0 {
			count := countAnnounceable(items, func(scanned client.ScannedObject) string { return scanned.Object.Key })
			items, err = items[count:], e.deletePage(ctx, request, items[:count], selectExpired)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// deletePage announces the selected versions and selects again if selectExpired counts the newer versions, which a
// client may delete.
func (e ruleExecution) deletePage(
	ctx context.Context, request client.ScanRequest, page []client.ScannedObject, selectExpired func(page []client.ScannedObject) ([]client.ScannedObject, error),
) error {
	page, err := selectExpired(page)
	if err != nil {
		return err
	}
	var targets []client.Object
	if !request.Filter.NoncurrentBefore.IsZero() && e.rule.NoncurrentVersionExpiration.NewerNoncurrentVersions != nil {
		for _, scanned := range page {
			targets = append(targets, scanned.Object)
		}
	}
	withdraw, err := e.bucket.announceDeletions(ctx, targets)
	if err == nil && len(targets) > 0 {
		page, err = selectExpired(page)
	}
	if err != nil {
		withdraw()
		return err
	}
	var deletions []Deletion
	for _, scanned := range page {
		deletions = append(deletions, newExpiry(scanned, request.IncludesHistory))
	}
	results := e.bucket.applyDeletions(ctx, deletions, time.Now())
	if !slices.ContainsFunc(results, DeletionResult.isPending) {
		withdraw()
	}
	return findExpiryError(deletions, results)
}

// scanPage repeats a page that a busy store has shed. Otherwise no pass would reach the end of a large bucket.
func (c *Catalog) scanPage(ctx context.Context, request client.ScanRequest) (*client.ScanPage, error) {
	const minRetryDelay, maxRetryDelay = 10 * time.Millisecond, time.Minute
	for delay := minRetryDelay; ; delay *= 2 {
		page, err := c.metadata.Scan(ctx, request)
		if !errors.Is(err, client.ErrResourceExhausted) && !errors.Is(err, client.ErrDeadlineExceeded) || delay > maxRetryDelay {
			return page, err
		}
		if err := sleep(ctx, delay); err != nil {
			return nil, err
		}
	}
}

func newExpiry(scanned client.ScannedObject, isPermanent bool) Deletion {
	deletion := Deletion{Key: scanned.Object.Key, Condition: func(object *Object) error {
		if object.Record.Revision != scanned.Object.Revision {
			return ErrMismatch
		}
		return nil
	}}
	if isPermanent {
		deletion.VersionID = GetVersionID(scanned.Object)
		deletion.keepsLatestMarker = scanned.Object.IsDeleteMarker && !scanned.NoncurrentAt.IsZero()
	}
	return deletion
}

func findExpiryError(deletions []Deletion, results []DeletionResult) error {
	for index, result := range results {
		switch err := result.Err; {
		case err == nil, errors.Is(err, ErrMismatch), errors.Is(err, ErrLocked):
		case deletions[index].keepsLatestMarker && errors.Is(err, client.ErrInvalidArgument): // It expires after the finalization.
		default:
			return fmt.Errorf("delete %q: %w", deletions[index].Key, err)
		}
	}
	return nil
}

func (e ruleExecution) requireUnchangedRules(ctx context.Context) error {
	current, err := e.bucket.readCurrent(ctx)
	if err == nil && (current.Versioning != e.bucket.Versioning || !reflect.DeepEqual(current.Lifecycle, e.bucket.Lifecycle)) {
		return errRulesChanged
	}
	return err
}

// listNewestVersions returns up to count versions and delete markers of key.
func (b *Bucket) listNewestVersions(ctx context.Context, key string, count int) (versions []client.Object, err error) {
	page, err := b.ListVersions(ctx, Query{Prefix: key, Limit: count})
	for _, entry := range page.Entries {
		if entry.Name == key {
			versions = append(versions, entry.Item.Object)
		}
	}
	return versions, err
}
