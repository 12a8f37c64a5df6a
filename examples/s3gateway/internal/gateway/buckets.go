package gateway

import (
	"context"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
)

func (b *s3Backend) CreateBucket(ctx context.Context, input *s3.CreateBucketInput, _ []byte) (err error) {
	defer translateError(&err)
	if configuration := input.CreateBucketConfiguration; configuration != nil && len(configuration.Tags) > 0 {
		return newNotImplementedError("CreateBucket does not support tags")
	}
	return b.catalog.CreateBucket(ctx, *input.Bucket)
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
	result.Owner.ID, result.Prefix = input.Owner, input.Prefix
	for _, bucket := range buckets {
		name := bucket.GetName()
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

// GetBucketAcl returns the empty ACL, which admits only the account. versitygw calls it before
// every operation on a bucket, as the only hook between the signature check and the operation.
func (b *s3Backend) GetBucketAcl(ctx context.Context, input *s3.GetBucketAclInput) ([]byte, error) {
	escapeWildcard(ctx)
	_, err := b.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: input.Bucket})
	return nil, err
}

// versitygw consults the following settings on ordinary requests. No bucket has any of them.

func (*s3Backend) GetBucketPolicy(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrNoSuchBucketPolicy)
}

func (*s3Backend) GetBucketCors(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrNoSuchCORSConfiguration)
}

func (*s3Backend) GetObjectLockConfiguration(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrObjectLockConfigurationNotFound)
}

func (*s3Backend) GetBucketVersioning(context.Context, string) (s3response.GetBucketVersioningOutput, error) {
	return s3response.GetBucketVersioningOutput{}, nil
}
