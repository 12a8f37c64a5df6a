package repository

import (
	"bytes"
	"context"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

const (
	maxAttempts           = 5
	responseHeaderTimeout = 30 * time.Second
	attemptTimeout        = 10 * time.Minute
)

// httpClient keeps connections from one part to the next, although each opens its own repository.
var httpClient = awshttp.NewBuildableClient().WithTimeout(attemptTimeout).WithTransportOptions(func(transport *http.Transport) {
	transport.ResponseHeaderTimeout = responseHeaderTimeout
}).Freeze()

// bucket is the repository below a prefix of an S3 bucket.
type bucket struct {
	client       *s3.Client
	name, prefix string
}

func newBucket(location *zephyrv1.BackupLocation, name, prefix string) *bucket {
	credentials := aws.Credentials{AccessKeyID: location.AccessKeyId, SecretAccessKey: location.SecretAccessKey, SessionToken: location.SessionToken}
	options := s3.Options{
		Region: location.Region, HTTPClient: httpClient, RetryMaxAttempts: maxAttempts,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
	}
	if location.Endpoint != "" {
		options.BaseEndpoint, options.UsePathStyle = &location.Endpoint, true
	}
	return &bucket{client: s3.New(options), name: name, prefix: prefix}
}

func (b *bucket) getKey(name string) *string { return new(path.Join(b.prefix, name)) }

func (b *bucket) Write(ctx context.Context, name string, content []byte) error {
	_, err := b.client.PutObject(ctx, &s3.PutObjectInput{Bucket: &b.name, Key: b.getKey(name), Body: bytes.NewReader(content)})
	return err
}

func (b *bucket) Read(ctx context.Context, name string, buffer []byte) ([]byte, error) {
	output, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.getKey(name)})
	if err != nil {
		return nil, err
	}
	defer output.Body.Close()
	content := bytes.NewBuffer(buffer[:0])
	_, err = content.ReadFrom(output.Body)
	return content.Bytes(), err
}

func (b *bucket) List(ctx context.Context, directory string) (map[string]int64, error) {
	return collectSizes(ctx, b, directory)
}

func (b *bucket) visitFiles(ctx context.Context, directory string, visit func(name string, size int64) error) error {
	prefix := *b.getKey(directory) + "/"
	for pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &prefix}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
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
	_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: b.getKey(name)})
	return err
}
