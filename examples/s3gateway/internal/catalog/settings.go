package catalog

import (
	"compress/flate"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/lifecycle"
)

// maxSettingsBytes leaves room for the other fields within Zephyr's limit of 8 KiB of user metadata.
const maxSettingsBytes = 8000

// ErrLockNeedsVersioning means that a change would leave a bucket with object lock and without versioning.
var ErrLockNeedsVersioning = errors.New("object lock requires that versioning is enabled")

// Settings are a bucket's configuration. They are part of its record, so a request gets them with one cached read.
type Settings struct {
	// Versioning is 0 until it is first set, and never again.
	Versioning client.Versioning `json:"versioning,omitzero"`
	// ObjectLock is nil until it is enabled, and never again.
	ObjectLock *LockSettings            `json:"object_lock,omitempty"`
	Tags       map[string]string        `json:"tags,omitempty"`
	Lifecycle  *lifecycle.Configuration `json:"lifecycle,omitempty"`
}

// UpdateSettings atomically applies change, which must not modify what the fields refer to. No write that
// commits after the call has returned follows the earlier versioning or default retention.
func (c *Catalog) UpdateSettings(ctx context.Context, bucketName string, change func(*Settings)) error {
	return retryConflicts(func() error {
		bucket, err := c.GetBucket(ctx, bucketName)
		if err != nil {
			return err
		}
		settings := bucket.Settings
		change(&settings)
		if settings.ObjectLock != nil && settings.Versioning != client.VersioningEnabled {
			return ErrLockNeedsVersioning
		}
		encoded, err := settings.encode()
		if err != nil {
			return err
		}
		// The call that has enabled versioning may have failed before its fence. A write from before it would
		// replace the null version, which can get a lock from now on.
		if settings.ObjectLock != nil && bucket.ObjectLock == nil {
			if err := bucket.fenceIntents(ctx); err != nil {
				return err
			}
		}
		// A full store refuses this fence. The change then fails before it is visible.
		if err := bucket.fenceAnnouncedDeletions(ctx, nil); err != nil {
			return err
		}
		if bucket, err = bucket.updateRecord(ctx, map[string]string{settingsField: encoded, isUnfencedField: "true"}); err != nil {
			return err
		}
		return bucket.finishFence(withoutWriteCheck(ctx))
	})
}

// GetSettings returns the settings of a bucket for a client, with the guarantee of the UpdateSettings call that has
// stored them. That call may have failed before its fence, or may still be running.
func (c *Catalog) GetSettings(ctx context.Context, bucketName string) (Settings, error) {
	bucket, err := c.GetBucket(ctx, bucketName)
	if err != nil {
		return Settings{}, err
	}
	return bucket.Settings, bucket.finishFence(ctx)
}

// finishFence returns nil once no write can commit that follows earlier settings than those of b.
func (b *Bucket) finishFence(ctx context.Context) error {
	if b.record.UserMetadata[isUnfencedField] == "" {
		return nil
	}
	if err := b.fenceIntents(ctx); err != nil {
		return err
	}
	// After a failure, the next GetSettings call repeats the fence.
	if _, err := b.updateRecord(ctx, map[string]string{isUnfencedField: ""}); ignoreConflict(err) != nil {
		slog.Warn("could not record the fence of a bucket's settings", "bucket", b.Name, "error", err)
	}
	return nil
}

// encode returns JSON, compressed with DEFLATE, in base64.
func (s *Settings) encode() (string, error) {
	var encoded strings.Builder
	encoder := base64.NewEncoder(base64.RawStdEncoding, &encoded)
	compressor, err := flate.NewWriter(encoder, flate.BestCompression)
	if err != nil {
		return "", err
	}
	if err := errors.Join(json.NewEncoder(compressor).Encode(s), compressor.Close(), encoder.Close()); err != nil {
		return "", err
	}
	if encoded.Len() > maxSettingsBytes {
		return "", newInvalidArgumentError("the bucket's tags and lifecycle rules take %d bytes after compression, the limit is %d", encoded.Len(), maxSettingsBytes)
	}
	return encoded.String(), nil
}

// decode takes an empty text for a bucket of an earlier release.
func (s *Settings) decode(encoded string) error {
	if encoded == "" {
		return nil
	}
	if err := json.NewDecoder(flate.NewReader(base64.NewDecoder(base64.RawStdEncoding, strings.NewReader(encoded)))).Decode(s); err != nil {
		return fmt.Errorf("decode the settings of a bucket: %w", err)
	}
	return nil
}

func newInvalidArgumentError(format string, arguments ...any) error {
	return &client.Error{Code: client.CodeInvalidArgument, Message: fmt.Sprintf(format, arguments...)}
}
