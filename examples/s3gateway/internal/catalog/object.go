package catalog

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/zephyrline/zephyr/client"
)

// Query selects one page of a bucket's listing.
type Query struct {
	Prefix, Delimiter string
	// After excludes the keys and common prefixes up to and including itself.
	After string
	// Limit is the number of objects and common prefixes in a full page.
	Limit int
}

// Page is part of a listing. Only the last page is short.
type Page struct {
	Objects        []client.Object
	CommonPrefixes []string
	// NextAfter is the Query.After of the next page. It is empty on the last page.
	NextAfter string
}

// GetObject returns the record of key, or client.ErrNotFound.
func (b *Bucket) GetObject(ctx context.Context, key string) (*client.Object, error) {
	return b.getObjects().get(ctx, key)
}

// OpenObject is GetObject that also opens the bytes. The caller closes the file.
func (b *Bucket) OpenObject(ctx context.Context, key string) (*client.Object, *os.File, error) {
	return b.getObjects().open(ctx, key)
}

// PutObject creates or replaces key, if condition holds.
func (b *Bucket) PutObject(ctx context.Context, key string, content Content, condition Condition) (*client.Object, error) {
	return b.getObjects().put(ctx, key, content, condition, func(intent) error { return b.confirmObject(ctx, key) })
}

// UpdateAttributes atomically replaces the attributes of key with those that update returns for its
// current record, and keeps its bytes. update is called again if the key changes before the write.
func (b *Bucket) UpdateAttributes(
	ctx context.Context, key string, update func(current *client.Object) (map[string]string, error),
) (*client.Object, error) {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	objects := b.getObjects()
	for {
		current, file, err := objects.open(ctx, key)
		if err != nil {
			return nil, err
		}
		_ = file.Close() // Opening it has shown that the bytes are there.
		attributes, err := update(current)
		if err != nil {
			return nil, err
		}
		firstSentAt, err := beginWrite(ctx)
		if err != nil {
			return nil, err
		}
		// An Update can move the bytes and keep the version, so IfVersion could restore a freed location.
		result, err := b.catalog.metadata.Put(ctx, client.PutRequest{
			Bucket: objects.namespace, Key: key, Account: objects.account, IfRevision: &current.Revision, FirstSentAt: firstSentAt,
			Size: current.Size, Location: current.Location, Checksum: current.Checksum, UserMetadata: attributes, Attributes: current.Attributes,
		})
		if err == nil {
			return &result.Object, b.confirmObject(ctx, key)
		}
		if !errors.Is(err, client.ErrFailedPrecondition) {
			return nil, err
		}
	}
}

// confirmObject follows each write of key. It deletes the object again if the bucket is deleted.
func (b *Bucket) confirmObject(ctx context.Context, key string) error {
	err := b.confirm(ctx)
	if errors.Is(err, ErrNoSuchBucket) {
		err = errors.Join(err, b.getObjects().remove(ctx, key, nil))
	}
	return err
}

// DeleteObject deletes key, if condition holds. A missing key is a success.
func (b *Bucket) DeleteObject(ctx context.Context, key string, condition Condition) error {
	return b.DeleteObjects(ctx, []Deletion{{key, condition}})[0]
}

// Deletion is one key of DeleteObjects.
type Deletion struct {
	Key       string
	Condition Condition
}

// DeleteObjects returns the error of each deletion. All share one timeout, so that none is applied long
// after its client has given up.
func (b *Bucket) DeleteObjects(ctx context.Context, deletions []Deletion) []error {
	// The 1,000 keys of a request fit in the timeout if one takes up to about a second.
	const maxConcurrentDeletions = 64
	startedAt, results := time.Now(), make([]error, len(deletions))
	var workers sync.WaitGroup
	for firstIndex := range min(maxConcurrentDeletions, len(deletions)) {
		workers.Go(func() {
			for index := firstIndex; index < len(deletions); index += maxConcurrentDeletions {
				results[index] = b.getObjects().removeForRequest(ctx, deletions[index].Key, deletions[index].Condition, startedAt)
			}
		})
	}
	workers.Wait()
	return results
}

// ListObjects returns one page, whose objects have no location and no attributes. It reads one item
// beyond the page to learn whether another follows.
func (b *Bucket) ListObjects(ctx context.Context, query Query) (Page, error) {
	ctx, cancel := withTimeout(ctx)
	defer cancel()
	objects := b.getObjects()
	request := client.ListRequest{
		Bucket: objects.namespace, Account: objects.account,
		Prefix: query.Prefix, Delimiter: query.Delimiter, StartAfter: query.After, SummaryOnly: true,
	}
	var page Page
	for {
		request.MaxKeys = query.Limit + 1 - page.getItemCount()
		response, err := b.catalog.metadata.List(ctx, request)
		if err != nil {
			return Page{}, err
		}
		page.Objects = append(page.Objects, response.Objects...)
		for _, prefix := range response.CommonPrefixes {
			if prefix > query.After {
				page.CommonPrefixes = append(page.CommonPrefixes, prefix)
			}
		}
		if page.getItemCount() > query.Limit {
			page.removeLastItem()
			key, commonPrefix := page.getLastNames()
			page.NextAfter = max(key, commonPrefix)
			return page, nil
		}
		if request.PageToken = response.NextPageToken; request.PageToken == "" {
			return page, nil
		}
	}
}

func (p *Page) getItemCount() int { return len(p.Objects) + len(p.CommonPrefixes) }

func (p *Page) getLastNames() (key, commonPrefix string) {
	if count := len(p.Objects); count > 0 {
		key = p.Objects[count-1].Key
	}
	if count := len(p.CommonPrefixes); count > 0 {
		commonPrefix = p.CommonPrefixes[count-1]
	}
	return key, commonPrefix
}

func (p *Page) removeLastItem() {
	if key, commonPrefix := p.getLastNames(); key > commonPrefix {
		p.Objects = p.Objects[:len(p.Objects)-1]
	} else {
		p.CommonPrefixes = p.CommonPrefixes[:len(p.CommonPrefixes)-1]
	}
}
