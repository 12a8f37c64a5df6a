package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3err"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/lifecycle"
)

func (b *s3Backend) getLifecycle(ctx fiber.Ctx, target resourceName) (response controllers.Response, err error) {
	settings, err := b.catalog.GetSettings(ctx.RequestCtx(), target.bucket)
	if err != nil {
		return response, err
	}
	if settings.Lifecycle == nil {
		return response, s3err.APIError{
			Code: "NoSuchLifecycleConfiguration", Description: "The lifecycle configuration does not exist.", HTTPStatusCode: http.StatusNotFound,
		}
	}
	return controllers.Response{Data: settings.Lifecycle}, nil
}

func (b *s3Backend) putLifecycle(ctx fiber.Ctx, target resourceName) (response controllers.Response, err error) {
	configuration, err := lifecycle.Parse(ctx.BodyRaw())
	switch {
	case errors.Is(err, lifecycle.ErrTransition):
		return response, s3err.APIError{Code: "InvalidStorageClass", Description: err.Error(), HTTPStatusCode: http.StatusBadRequest}
	case errors.Is(err, lifecycle.ErrMalformed):
		return response, s3err.APIError{Code: "MalformedXML", Description: err.Error(), HTTPStatusCode: http.StatusBadRequest}
	case err != nil:
		return response, newInvalidArgumentError(err.Error())
	}
	return response, b.catalog.UpdateSettings(ctx.RequestCtx(), target.bucket, func(settings *catalog.Settings) { settings.Lifecycle = configuration })
}

func (b *s3Backend) deleteLifecycle(ctx fiber.Ctx, target resourceName) (controllers.Response, error) {
	return controllers.Response{MetaOpts: &controllers.MetaOptions{Status: http.StatusNoContent}},
		b.catalog.UpdateSettings(ctx.RequestCtx(), target.bucket, func(settings *catalog.Settings) { settings.Lifecycle = nil })
}

// setExpirationHeader tells the client when a rule will expire a current object.
func setExpirationHeader(ctx context.Context, bucket *catalog.Bucket, object *catalog.Object) {
	record := object.Record
	if expiresAt, ruleID := bucket.Lifecycle.FindExpiry(record.Key, record.Size, object.Tags, record.ModifiedAt); ruleID != "" {
		value := fmt.Sprintf(`expiry-date="%s", rule-id="%s"`, expiresAt.UTC().Format(http.TimeFormat), url.PathEscape(ruleID))
		getRequest(ctx).Response.Header.Set("x-amz-expiration", value)
	}
}
