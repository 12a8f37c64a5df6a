package catalog

import (
	"compress/flate"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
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
		if _, err := bucket.updateRecord(ctx, settingsField, encoded); err != nil {
			return err
		}
		return bucket.fenceIntents(withoutWriteCheck(ctx))
	})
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
