package gateway

import (
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
)

const versionIDHeader = "x-amz-version-id"

// controller executes an operation that versitygw lacks, or answers otherwise than S3.
type controller func(*s3Backend, fiber.Ctx, resourceName) (controllers.Response, error)

// resourceName is what a request names. Every field may be empty.
type resourceName struct{ bucket, key, versionID string }

// newControllerMiddleware returns a handler that runs the controller of the request's operation, if it has one,
// after the same checks that precede versitygw's own. It must follow middlewares.SetDefaultValues.
func (b *s3Backend) newControllerMiddleware(root middlewares.RootUserConfig, accounts auth.IAMService) fiber.Handler {
	execute := controllers.ProcessHandlers(
		func(ctx fiber.Ctx) (*controllers.Response, error) {
			response, err := getOperation(ctx.RequestCtx()).controller(b, ctx, getAdmission(ctx.RequestCtx()).target)
			if marker := describeDeleteMarker(err); marker.DeleteMarker != nil {
				response.Headers = map[string]*string{"x-amz-delete-marker": new("true"), versionIDHeader: marker.VersionId}
			}
			translateError(&err)
			return &response, err
		},
		"", &controllers.Services{},
		middlewares.DecodeURL,
		middlewares.BucketObjectNameValidator(b),
		middlewares.VerifyPresignedV4Signature(root, accounts, b.region, false),
		middlewares.VerifyV4Signature(root, accounts, b.region, false, true, false),
		middlewares.ReadRequestBody(middlewares.DeleteObjectsBodyLimit), // These 2 MB hold 1,000 lifecycle rules too.
		middlewares.VerifyChecksums(false, false, false),
		middlewares.ParseAcl(b),
		utils.ValidateVersionId,
	)
	return func(ctx fiber.Ctx) error {
		if getOperation(ctx.RequestCtx()).controller == nil {
			return ctx.Next()
		}
		return execute(ctx)
	}
}
