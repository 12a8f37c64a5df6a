package gateway

import (
	"cmp"
	"context"
	"errors"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

func (b *s3Backend) GetBucketVersioning(ctx context.Context, bucketName string) (output s3response.GetBucketVersioningOutput, err error) {
	defer translateError(&err)
	if getOperation(ctx).name != "GetBucketVersioning" {
		return output, nil // Only versitygw's checks of object lock ask, which the catalog replaces.
	}
	settings, err := b.catalog.GetSettings(ctx, bucketName)
	switch {
	case err != nil:
	case settings.Versioning == client.VersioningEnabled:
		output.Status = new(types.BucketVersioningStatusEnabled)
	case settings.Versioning == client.VersioningSuspended:
		output.Status = new(types.BucketVersioningStatusSuspended)
	}
	return output, err
}

func (b *s3Backend) PutBucketVersioning(ctx context.Context, bucketName string, status types.BucketVersioningStatus) (err error) {
	defer translateError(&err)
	versioning := client.VersioningEnabled
	if status == types.BucketVersioningStatusSuspended {
		versioning = client.VersioningSuspended
	}
	err = b.catalog.UpdateSettings(ctx, bucketName, func(settings *catalog.Settings) { settings.Versioning = versioning })
	if errors.Is(err, catalog.ErrLockNeedsVersioning) {
		return s3err.GetAPIError(s3err.ErrSuspendedVersioningNotAllowed)
	}
	return err
}

func (b *s3Backend) ListObjectVersions(ctx context.Context, input *s3.ListObjectVersionsInput) (result s3response.ListVersionsResult, err error) {
	defer translateError(&err)
	if *input.KeyMarker == "" && *input.VersionIdMarker != "" {
		return result, newInvalidArgumentError("version-id-marker requires key-marker")
	}
	bucket, err := b.catalog.GetBucket(ctx, *input.Bucket)
	if err != nil {
		return result, err
	}
	page, err := bucket.ListVersions(ctx, catalog.Query{
		Prefix: *input.Prefix, Delimiter: *input.Delimiter, After: *input.KeyMarker, AfterID: *input.VersionIdMarker, Limit: int(*input.MaxKeys),
	})
	result = s3response.ListVersionsResult{
		Name: input.Bucket, Prefix: input.Prefix, Delimiter: backend.GetPtrFromString(*input.Delimiter), MaxKeys: input.MaxKeys,
		KeyMarker: input.KeyMarker, VersionIdMarker: input.VersionIdMarker, IsTruncated: new(page.NextAfter != ""),
		NextKeyMarker: backend.GetPtrFromString(page.NextAfter), NextVersionIdMarker: backend.GetPtrFromString(page.NextAfterID),
	}
	owner := b.getListedOwner()
	for _, entry := range page.Entries {
		err = cmp.Or(err, validateListedName(ctx, entry.Name))
		if entry.Item == nil {
			result.CommonPrefixes = append(result.CommonPrefixes, types.CommonPrefix{Prefix: &entry.Name})
			continue
		}
		record, isLatest := &entry.Item.Object, &entry.Item.IsLatest
		if versionID := new(catalog.GetVersionID(*record)); record.IsDeleteMarker {
			result.DeleteMarkers = append(result.DeleteMarkers, s3response.DeleteMarkerEntry{
				Key: &record.Key, VersionId: versionID, IsLatest: isLatest, LastModified: &record.ModifiedAt, Owner: owner,
			})
		} else {
			result.Versions = append(result.Versions, s3response.ObjectVersion{
				Key: &record.Key, VersionId: versionID, IsLatest: isLatest, LastModified: &record.ModifiedAt, Owner: owner,
				ETag: new(string(record.Checksum)), Size: new(int64(record.Size)), StorageClass: types.ObjectVersionStorageClassStandard,
			})
		}
	}
	return result, err
}
