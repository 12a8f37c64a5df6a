package repository

import (
	"bytes"
	"context"
	"path"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// sdkAttemptCount lets the SDK repeat a request that was refused for the skew of its clock. callWithRetries makes all other retries.
const sdkAttemptCount = 2

// httpClient keeps connections from one part to the next, although each opens its own repository.
var httpClient = awshttp.NewBuildableClient().Freeze()

// bucket is the repository below a prefix of an S3 bucket.
type bucket struct {
	client       *s3.Client
	name, prefix string
	timeouts
}

func newBucket(location *zephyrv1.BackupLocation, name, prefix string, limits timeouts) *bucket {
	credentials := aws.Credentials{AccessKeyID: location.AccessKeyId, SecretAccessKey: location.SecretAccessKey, SessionToken: location.SessionToken}
	options := s3.Options{
		Region: location.Region, HTTPClient: httpClient,
		Retryer: retry.NewStandard(func(options *retry.StandardOptions) {
			options.MaxAttempts, options.MaxBackoff, options.RateLimiter = sdkAttemptCount, minRetryDelay, ratelimit.None
		}),
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
	}
	if location.Endpoint != "" {
		options.BaseEndpoint, options.UsePathStyle = &location.Endpoint, true
	}
	return &bucket{client: s3.New(options), name: name, prefix: prefix, timeouts: limits}
}

func (b *bucket) getKey(name string) *string { return new(path.Join(b.prefix, name)) }

func (b *bucket) Write(ctx context.Context, name string, content []byte) error {
	return b.callWithRetries(ctx, func(ctx context.Context, option func(*s3.Options)) error {
		_, err := b.client.PutObject(ctx, &s3.PutObjectInput{Bucket: &b.name, Key: b.getKey(name), Body: bytes.NewReader(content)}, option)
		return err
	})
}

func (b *bucket) Read(ctx context.Context, name string, buffer []byte) ([]byte, error) {
	content := bytes.NewBuffer(buffer[:0])
	err := b.callWithRetries(ctx, func(ctx context.Context, option func(*s3.Options)) error {
		output, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.getKey(name)}, option)
		if err != nil {
			return err
		}
		defer output.Body.Close()
		content.Reset()
		_, err = content.ReadFrom(output.Body)
		return err
	})
	return content.Bytes(), err
}

func (b *bucket) List(ctx context.Context, directory string) (map[string]int64, error) {
	return collectSizes(ctx, b, directory)
}

func (b *bucket) visitFiles(ctx context.Context, directory string, visit func(name string, size int64) error) error {
	prefix := *b.getKey(directory) + "/"
	for pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &prefix}); pages.HasMorePages(); {
		var page *s3.ListObjectsV2Output
		err := b.callWithRetries(ctx, func(ctx context.Context, option func(*s3.Options)) (err error) {
			page, err = pages.NextPage(ctx, option)
			return err
		})
		if err != nil {
			return err
		}
		for _, object := range page.Contents {
			if err := visit(directory+"/"+strings.TrimPrefix(aws.ToString(object.Key), prefix), aws.ToInt64(object.Size)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	return b.callWithRetries(ctx, func(ctx context.Context, option func(*s3.Options)) error {
		_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: b.getKey(name)}, option)
		return err
	})
}
