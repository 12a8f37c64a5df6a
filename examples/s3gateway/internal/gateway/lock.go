package gateway

import (
	"context"
	"encoding/json"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3err"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// versitygw enforces object lock with reads before each write, which another gateway can outdate. The catalog
// does so within the write. So except in their own operations, the three getters below make no call, and describe a
// bucket that admits locks and a version that has none.

var errNoObjectLock = s3err.GetAPIError(s3err.ErrNoSuchObjectLockConfiguration)

func (b *s3Backend) GetObjectLockConfiguration(ctx context.Context, bucketName string) (_ []byte, err error) {
	defer translateError(&err)
	config := auth.BucketLockConfig{Enabled: true}
	if getOperation(ctx).name != "GetObjectLockConfiguration" {
		return json.Marshal(config)
	}
	bucketSettings, err := b.catalog.GetSettings(ctx, bucketName)
	if err != nil {
		return nil, err
	}
	settings := bucketSettings.ObjectLock
	if settings == nil {
		return nil, s3err.GetAPIError(s3err.ErrObjectLockConfigurationNotFound)
	}
	if settings.Mode != "" {
		config.DefaultRetention = &types.DefaultRetention{Mode: types.ObjectLockRetentionMode(settings.Mode), Days: &settings.Days}
		if settings.Years != 0 {
			config.DefaultRetention.Days, config.DefaultRetention.Years = nil, &settings.Years
		}
	}
	return json.Marshal(config)
}

func (b *s3Backend) GetObjectRetention(ctx context.Context, bucketName, key, versionID string) (_ []byte, err error) {
	defer translateError(&err)
	if getOperation(ctx).name != "GetObjectRetention" {
		return nil, errNoObjectLock
	}
	lock, err := b.readLock(ctx, bucketName, key, versionID)
	if err != nil {
		return nil, err
	}
	if lock.Retention.Mode == "" {
		return nil, errNoObjectLock
	}
	return json.Marshal(types.ObjectLockRetention{Mode: types.ObjectLockRetentionMode(lock.Retention.Mode), RetainUntilDate: &lock.Retention.Until})
}

func (b *s3Backend) GetObjectLegalHold(ctx context.Context, bucketName, key, versionID string) (_ *bool, err error) {
	defer translateError(&err)
	if getOperation(ctx).name != "GetObjectLegalHold" {
		return nil, errNoObjectLock
	}
	lock, err := b.readLock(ctx, bucketName, key, versionID)
	if err == nil && lock.HasLegalHold == nil {
		return nil, errNoObjectLock
	}
	return lock.HasLegalHold, err
}

func (b *s3Backend) PutObjectLockConfiguration(ctx context.Context, bucketName string, encoded []byte) (err error) {
	defer translateError(&err)
	var config auth.BucketLockConfig
	if err := json.Unmarshal(encoded, &config); err != nil {
		return err
	}
	lockSettings := &catalog.LockSettings{}
	if rule := config.DefaultRetention; rule != nil {
		lockSettings = &catalog.LockSettings{Mode: string(rule.Mode), Days: aws.ToInt32(rule.Days), Years: aws.ToInt32(rule.Years)}
	}
	return b.catalog.UpdateSettings(ctx, bucketName, func(settings *catalog.Settings) { settings.ObjectLock = lockSettings })
}

// validateRetentionDate refuses a date of PutObjectRetention that versitygw cannot encode. It reports all other errors.
func validateRetentionDate(ctx context.Context) error {
	const maxYear = 9999
	if getOperation(ctx).name != "PutObjectRetention" {
		return nil
	}
	if retention, err := auth.ParseObjectLockRetentionInput(getRequest(ctx).Request.Body()); err == nil && retention.RetainUntilDate.Year() > maxYear {
		return newInvalidArgumentError("RetainUntilDate is after the year 9999 in UTC")
	}
	return nil
}

func (b *s3Backend) PutObjectRetention(ctx context.Context, bucketName, key, versionID string, encoded []byte) (err error) {
	defer translateError(&err)
	retention, err := auth.ParseObjectLockRetentionOutput(encoded)
	if err != nil {
		return err
	}
	return b.updateLock(ctx, bucketName, key, versionID, func(lock *catalog.Lock) error {
		return lock.SetRetention(catalog.Retention{Mode: string(retention.Mode), Until: aws.ToTime(retention.RetainUntilDate)}, bypassesGovernance(ctx))
	})
}

func (b *s3Backend) PutObjectLegalHold(ctx context.Context, bucketName, key, versionID string, isOn bool) (err error) {
	defer translateError(&err)
	return b.updateLock(ctx, bucketName, key, versionID, func(lock *catalog.Lock) error {
		lock.HasLegalHold = &isOn
		return nil
	})
}

func (b *s3Backend) getLockableBucket(ctx context.Context, name string) (*catalog.Bucket, error) {
	bucket, err := b.catalog.GetBucket(ctx, name)
	if err == nil && bucket.ObjectLock == nil {
		return nil, catalog.ErrLockDisabled
	}
	return bucket, err
}

func (b *s3Backend) readLock(ctx context.Context, bucketName, key, versionID string) (catalog.Lock, error) {
	bucket, err := b.getLockableBucket(ctx, bucketName)
	if err != nil {
		return catalog.Lock{}, err
	}
	object, err := bucket.GetObject(ctx, key, versionID)
	if err != nil {
		return catalog.Lock{}, err
	}
	return object.Lock, nil
}

func (b *s3Backend) updateLock(ctx context.Context, bucketName, key, versionID string, change func(*catalog.Lock) error) error {
	bucket, err := b.getLockableBucket(ctx, bucketName)
	if err == nil {
		_, err = bucket.UpdateObject(ctx, key, versionID, func(properties *catalog.Properties) error { return change(&properties.Lock) })
	}
	return err
}

func describeLock(output *s3.GetObjectOutput, lock catalog.Lock) {
	if lock.Retention.Mode != "" {
		output.ObjectLockMode, output.ObjectLockRetainUntilDate = types.ObjectLockMode(lock.Retention.Mode), &lock.Retention.Until
	}
	if lock.HasLegalHold != nil {
		output.ObjectLockLegalHoldStatus = auth.ParseObjectLegalHoldOutput(lock.HasLegalHold).Status
	}
}
