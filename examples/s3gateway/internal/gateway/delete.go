package gateway

import (
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// maxDeletionCount is S3's limit on one DeleteObjects request.
const maxDeletionCount = 1000

// deletionRequest is a DeleteObject request, or one Object of a DeleteObjects request.
type deletionRequest struct {
	key, versionID string
	ifMatch        etagList
	ifModifiedAt   *time.Time
	ifSize         *int64
}

func (r deletionRequest) newDeletion(ctx context.Context) catalog.Deletion {
	deletion := catalog.Deletion{Key: r.key, VersionID: r.versionID, IfExists: r.ifMatch != nil, BypassesGovernance: bypassesGovernance(ctx)}
	if r.ifMatch != nil || r.ifModifiedAt != nil || r.ifSize != nil {
		deletion.Condition = func(current *catalog.Object) error {
			return backend.EvaluateObjectDeletePreconditions(current.GetETag(), current.Record.ModifiedAt, int64(current.Record.Size),
				backend.ObjectDeletePreconditions{IfMatch: r.ifMatch.resolve(current), IfMatchLastModTime: r.ifModifiedAt, IfMatchSize: r.ifSize})
		}
	}
	return deletion
}

func bypassesGovernance(ctx context.Context) bool {
	return strings.EqualFold(string(getRequest(ctx).Request.Header.Peek(bypassHeader)), "true")
}

func (b *s3Backend) DeleteObject(ctx context.Context, input *s3.DeleteObjectInput) (_ *s3.DeleteObjectOutput, err error) {
	defer translateError(&err)
	bucket, err := b.catalog.GetBucket(ctx, *input.Bucket)
	if err != nil {
		return nil, err
	}
	request := deletionRequest{
		key: *input.Key, versionID: aws.ToString(input.VersionId),
		ifMatch: getAdmission(ctx).conditions.ifMatch, ifModifiedAt: input.IfMatchLastModifiedTime, ifSize: input.IfMatchSize,
	}
	result := bucket.DeleteObjects(ctx, []catalog.Deletion{request.newDeletion(ctx)})[0]
	return &s3.DeleteObjectOutput{
		VersionId: new(cmp.Or(result.MarkerVersionID, request.versionID)), DeleteMarker: new(result.MarkerVersionID != ""),
	}, result.Err
}

// deleteObjects replaces versitygw's, to give each object the conditions of a DeleteObject request.
func (b *s3Backend) deleteObjects(ctx fiber.Ctx, target resourceName) (response controllers.Response, err error) {
	var document struct {
		Quiet   bool
		Objects []struct {
			Fields []deletionField `xml:",any"`
		} `xml:"Object"`
	}
	if xml.Unmarshal(ctx.BodyRaw(), &document) != nil || len(document.Objects) == 0 || len(document.Objects) > maxDeletionCount {
		return response, s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	deletions := make([]catalog.Deletion, len(document.Objects))
	for index, object := range document.Objects {
		request, err := parseDeletion(object.Fields)
		if err != nil {
			return response, err
		}
		deletions[index] = request.newDeletion(ctx.RequestCtx())
	}
	bucket, err := b.catalog.GetBucket(ctx.RequestCtx(), target.bucket)
	if err != nil {
		return response, err
	}
	var output s3response.DeleteResult
	for index, result := range bucket.DeleteObjects(ctx.RequestCtx(), deletions) {
		deleted := types.DeletedObject{Key: &deletions[index].Key, VersionId: backend.GetPtrFromString(deletions[index].VersionID)}
		if result.MarkerVersionID != "" {
			deleted.DeleteMarker, deleted.DeleteMarkerVersionId = new(true), &result.MarkerVersionID
		}
		if translateError(&result.Err); result.Err != nil {
			output.Error = append(output.Error, s3err.ObjectDeleteError(deleted.Key, deleted.VersionId, result.Err))
		} else if !document.Quiet {
			output.Deleted = append(output.Deleted, deleted)
		}
	}
	return controllers.Response{Data: output}, nil
}

type deletionField struct {
	XMLName xml.Name
	Value   string `xml:",chardata"`
}

// parseDeletion takes fields that match deletionSchema.
func parseDeletion(fields []deletionField) (request deletionRequest, err error) {
	for _, field := range fields {
		name := field.XMLName.Local
		switch name {
		case "Key":
			request.key = field.Value
		case "VersionId":
			if request.versionID = field.Value; request.versionID == "" {
				return request, newInvalidArgumentError("the element VersionId is empty")
			}
		case "ETag":
			if request.ifMatch = parseETagList(field.Value, false); request.ifMatch == nil {
				return request, newInvalidArgumentError("the element ETag is empty")
			}
		case "LastModifiedTime":
			request.ifModifiedAt = new(time.Time)
			*request.ifModifiedAt, err = s3response.ParseIfMatchTime(field.Value)
		case "Size":
			request.ifSize = new(int64)
			*request.ifSize, err = strconv.ParseInt(field.Value, 10, 64)
		}
		if err != nil {
			return request, newInvalidArgumentError(fmt.Sprintf("the element %s is invalid: %v", name, err))
		}
	}
	if request.key == "" {
		return request, s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	return request, nil
}
