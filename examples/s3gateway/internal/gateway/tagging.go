package gateway

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// describeTags orders the tags by key. versitygw's controllers would return them in another order each time.
func describeTags(tags map[string]string) (document s3response.Tagging) {
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		document.TagSet.Tags = append(document.TagSet.Tags, s3response.Tag{Key: key, Value: tags[key]})
	}
	return document
}

func (b *s3Backend) getBucketTagging(ctx fiber.Ctx, target resourceName) (response controllers.Response, err error) {
	bucket, err := b.catalog.GetBucket(ctx.RequestCtx(), target.bucket)
	if err != nil {
		return response, err
	}
	if len(bucket.Tags) == 0 {
		return response, s3err.GetAPIError(s3err.ErrBucketTaggingNotFound)
	}
	return controllers.Response{Data: describeTags(bucket.Tags)}, nil
}

func (b *s3Backend) PutBucketTagging(ctx context.Context, bucketName string, tags map[string]string) (err error) {
	defer translateError(&err)
	return b.catalog.UpdateSettings(ctx, bucketName, func(settings *catalog.Settings) { settings.Tags = tags })
}

func (b *s3Backend) DeleteBucketTagging(ctx context.Context, bucketName string) error {
	return b.PutBucketTagging(ctx, bucketName, nil)
}

func (b *s3Backend) getObjectTagging(ctx fiber.Ctx, target resourceName) (response controllers.Response, err error) {
	bucket, object, err := b.getObject(ctx.RequestCtx(), target.bucket, target.key, target.versionID)
	if err != nil {
		return response, err
	}
	return controllers.Response{Data: describeTags(object.Tags), Headers: map[string]*string{versionIDHeader: new(getReadVersionID(bucket, object))}}, nil
}

// putObjectTagging replaces versitygw's, which names the version only if the request does.
func (b *s3Backend) putObjectTagging(ctx fiber.Ctx, target resourceName) (controllers.Response, error) {
	tags, err := utils.ParseTagging(ctx.BodyRaw(), utils.TagLimitObject)
	if err != nil {
		return controllers.Response{}, translateTagError(err)
	}
	return b.replaceTags(ctx.RequestCtx(), target, tags)
}

func (b *s3Backend) deleteObjectTagging(ctx fiber.Ctx, target resourceName) (controllers.Response, error) {
	response, err := b.replaceTags(ctx.RequestCtx(), target, nil)
	response.MetaOpts = &controllers.MetaOptions{Status: http.StatusNoContent}
	return response, err
}

func (b *s3Backend) replaceTags(ctx context.Context, target resourceName, tags map[string]string) (response controllers.Response, err error) {
	bucket, err := b.catalog.GetBucket(ctx, target.bucket)
	if err != nil {
		return response, err
	}
	object, err := bucket.UpdateObject(ctx, target.key, target.versionID, func(properties *catalog.Properties) error {
		properties.Tags = tags
		return nil
	})
	if err != nil {
		return response, err
	}
	return controllers.Response{Headers: map[string]*string{versionIDHeader: new(getReadVersionID(bucket, object))}}, nil
}

// translateTagError gives too many tags the code that S3 documents for invalid ones.
func translateTagError(err error) error {
	failure := s3err.GetAPIError(s3err.ErrObjectTaggingLimited)
	if !errors.Is(err, failure) {
		return err
	}
	failure.Code = "InvalidTag"
	return failure
}
