package gateway

import (
	"context"
	"errors"
	"regexp"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// invalidLabelPattern matches the bucket names that versitygw accepts, although they are no valid DNS names.
var invalidLabelPattern = regexp.MustCompile(`\.\.|\.-|-\.`)

func (b *s3Backend) CreateBucket(ctx context.Context, input *s3.CreateBucketInput, _ []byte) (err error) {
	defer translateError(&err)
	if err := getOperation(ctx).validateElements(getRequest(ctx)); err != nil { // GetBucketAcl precedes every other operation.
		return err
	}
	var settings catalog.Settings
	if settings.Tags, err = backend.ParseCreateBucketTags(input.CreateBucketConfiguration.Tags); err != nil {
		return err
	}
	if *input.ObjectLockEnabledForBucket {
		settings.Versioning, settings.ObjectLock = client.VersioningEnabled, &catalog.LockSettings{}
	}
	if !invalidLabelPattern.MatchString(*input.Bucket) {
		err = b.catalog.CreateBucket(ctx, *input.Bucket, settings)
	} else if _, err = b.catalog.GetBucket(ctx, *input.Bucket); err == nil {
		err = catalog.ErrBucketExists // Earlier releases have accepted such names, and some clients create a bucket before each upload.
	} else if errors.Is(err, catalog.ErrNoSuchBucket) {
		return s3err.GetBucketErr(s3err.ErrInvalidBucketName, *input.Bucket)
	}
	// In this one region, S3 answers 200 to a repetition. That must not suggest that the bucket has got the settings.
	if errors.Is(err, catalog.ErrBucketExists) && b.region == "us-east-1" && settings.ObjectLock == nil && len(settings.Tags) == 0 {
		return nil
	}
	return err
}

func (b *s3Backend) DeleteBucket(ctx context.Context, name string) (err error) {
	defer translateError(&err)
	return b.catalog.DeleteBucket(ctx, name)
}

func (b *s3Backend) HeadBucket(ctx context.Context, input *s3.HeadBucketInput) (_ *s3.HeadBucketOutput, err error) {
	defer translateError(&err)
	_, err = b.catalog.GetBucket(ctx, *input.Bucket)
	return &s3.HeadBucketOutput{}, err
}

func (b *s3Backend) ListBuckets(
	ctx context.Context, input s3response.ListBucketsInput,
) (result s3response.ListAllMyBucketsResult, err error) {
	defer translateError(&err)
	buckets, err := b.catalog.ListBuckets(ctx)
	if err != nil {
		return result, err
	}
	result.Owner.ID, result.Owner.DisplayName, result.Prefix = b.owner.ID, b.owner.DisplayName, input.Prefix
	for _, bucket := range buckets {
		name := bucket.Name
		if name <= input.ContinuationToken || !strings.HasPrefix(name, input.Prefix) {
			continue
		}
		if count := len(result.Buckets.Bucket); count > 0 && count == int(input.MaxBuckets) {
			result.ContinuationToken = result.Buckets.Bucket[count-1].Name
			break
		}
		createdAt, err := bucket.GetCreationTime()
		if err != nil {
			return result, err
		}
		result.Buckets.Bucket = append(result.Buckets.Bucket,
			s3response.ListAllMyBucketsEntry{Name: name, BucketRegion: b.region, CreationDate: createdAt})
	}
	return result, nil
}
