package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"time"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
)

// originField, in the user metadata of the generation, has the origin of the directory with its marker.
const originField = "origin"

// maxClockOffset is how far the gateway's clock may have been ahead of the store's for the directory to be recognized
// after a reboot. With a larger offset, it is verified like a copy.
const maxClockOffset = time.Second

// ErrIncompleteDirectory means that the directory has the markers of the current one, but not all of its blobs.
var ErrIncompleteDirectory = errors.New("the object directory is an incomplete copy")

// verifyCompleteness reads the blob of each record, unless generation was written from this very directory. The
// markers cannot show that a copy has failed, because symbolic links need no space. Its caller holds writer.mutex, or
// has not shared c yet.
func (c *Catalog) verifyCompleteness(ctx context.Context, generation *client.Object) error {
	origin := c.blobs.GetOrigin()
	expected, actual := generation.UserMetadata[originField], origin
	if expected == "" || expected == generation.UserMetadata[identityField] { // Its writer knew no origin, like an earlier release.
		expected, actual = generation.UserMetadata[identityField], c.blobs.GetIdentity()
		if c.blobs.IsOriginalOf(expected, string(generation.Location), generation.ModifiedAt.Add(maxClockOffset)) {
			return nil
		}
	}
	if generation.Version == 0 || actual != "" && actual == expected || origin != "" && origin == c.writer.completeOrigin {
		return nil
	}
	slog.Info("the directory may be a copy; checking the bytes of each record")
	ctx = withMaintenanceAccount(ctx)
	err := c.visitReferences(ctx, func(reference blobReference) error {
		cause := c.copyBlob(io.Discard, reference.location, reference.size, reference.etag)
		if !isBlobLost(cause) {
			return cmp.Or(cause, ctx.Err())
		}
		// A running gateway may have removed the record and freed its blob since the listing.
		if exists, err := reference.checkExistence(ctx); !exists {
			return err
		}
		// Or it runs on another directory, and has stored the blob there.
		if _, err := c.verifyDirectory(ctx); err != nil {
			return err
		}
		return fmt.Errorf("%w: %s of key %q in bucket %s has lost its bytes: %w", ErrIncompleteDirectory, reference.describe(), reference.key, reference.bucket.Name, cause)
	})
	if err == nil {
		c.writer.completeOrigin = origin
	}
	return err
}

// isBlobLost takes the error of verifyBlob or copyBlob.
func isBlobLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, blobstore.ErrDamaged)
}

// checkExistence reports whether the record still refers to the blob.
func (r blobReference) checkExistence(ctx context.Context) (exists bool, err error) {
	if r.version != nil {
		_, err = callWithTimeout(ctx, r.bucket.requestVersion, client.GetVersionRequest{Key: r.key, Version: &r.version.Version})
		exists = err == nil
	} else {
		var part client.Attachment
		part, err = r.bucket.readAttachment(ctx, r.key, r.partName)
		exists = err == nil && part.Revision == r.partRevision
	}
	if errors.Is(err, client.ErrNotFound) {
		return false, nil
	}
	return exists, err
}
