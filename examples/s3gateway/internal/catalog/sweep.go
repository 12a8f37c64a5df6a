package catalog

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

// sweepGracePeriod is the age at which an unreferenced blob can never become referenced. Its
// excess over maxCommitDelay is the tolerated clock skew.
const sweepGracePeriod = time.Hour

// Sweep frees the bytes that crashes and unknown write outcomes have left behind, and returns the
// number of removed files. It is safe while gateways serve.
//
// A listing is not a snapshot, but it need not be: a blob never moves between keys, and the record
// of a blob older than sweepGracePeriod was written before the listing began or never will be.
func (c *Catalog) Sweep(ctx context.Context) (removedCount int, err error) {
	cutoff := time.Now().Add(-sweepGracePeriod)
	buckets, err := c.ListBuckets(ctx)
	if err != nil {
		return 0, err
	}
	referenced := map[blobstore.ID]bool{}
	for _, bucket := range buckets {
		if err := bucket.removeOrphanedParts(ctx); err != nil {
			return 0, err
		}
		for _, keys := range []keyspace{bucket.getObjects(), bucket.getParts()} {
			if err := keys.collectReferences(ctx, referenced); err != nil {
				return 0, err
			}
		}
	}
	return c.blobs.Sweep(cutoff, referenced)
}

// removeOrphanedParts finishes the work of interrupted Abort and Complete calls.
func (b *Bucket) removeOrphanedParts(ctx context.Context) error {
	parts := b.getParts()
	for item, err := range b.catalog.metadata.ListAll(ctx, client.ListRequest{Bucket: parts.namespace, Account: parts.account, Delimiter: "/"}) {
		if err == nil {
			_, err = b.GetUpload(ctx, strings.TrimSuffix(item.CommonPrefix, "/"))
		}
		if errors.Is(err, ErrNoSuchUpload) {
			err = parts.removeAll(ctx, item.CommonPrefix)
		}
		if err != nil && !errors.Is(err, errClaimUnresolved) {
			return err
		}
	}
	return nil
}

func (k keyspace) collectReferences(ctx context.Context, referenced map[blobstore.ID]bool) error {
	for item, err := range k.catalog.metadata.ListAll(ctx, client.ListRequest{Bucket: k.namespace, Account: k.account}) {
		if err != nil {
			return err
		}
		id, err := blobstore.ParseID(item.Object.Location)
		if err != nil {
			return err
		}
		referenced[id] = true
	}
	return nil
}
