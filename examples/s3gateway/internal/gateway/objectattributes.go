package gateway

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3response"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

type objectAttributes struct {
	XMLName      xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ GetObjectAttributesResponse"`
	ETag         *string
	Checksum     *types.Checksum
	ObjectParts  *objectParts
	StorageClass *types.StorageClass
	ObjectSize   *uint64
}

type objectParts struct {
	PartsCount, PartNumberMarker, NextPartNumberMarker, MaxParts int
	IsTruncated                                                  bool
	Parts                                                        []types.ObjectPart `xml:"Part"`
}

// getObjectAttributes replaces versitygw's, which omits an IsTruncated that is false, and ignores an invalid x-amz-max-parts.
func (b *s3Backend) getObjectAttributes(ctx fiber.Ctx, target resourceName) (response controllers.Response, err error) {
	names, err := utils.ParseObjectAttributes(ctx)
	if err != nil {
		return response, err
	}
	isSelected := func(name s3response.ObjectAttributes) bool { _, isFound := names[name]; return isFound }
	limit, err := utils.ParseMaxLimiter(ctx.Get("X-Amz-Max-Parts"), utils.LimiterTypeMaxParts)
	if err != nil {
		return response, err
	}
	marker, err := parsePartNumberMarker(ctx.Get("X-Amz-Part-Number-Marker"))
	if err != nil {
		return response, err
	}
	bucket, err := b.catalog.GetBucket(ctx.RequestCtx(), target.bucket)
	if err != nil {
		return response, err
	}
	object, parts, err := readObject(ctx.RequestCtx(), bucket, target.key, target.versionID, isSelected(s3response.ObjectAttributesObjectParts))
	if err != nil {
		return response, err
	}
	var result objectAttributes
	if isSelected(s3response.ObjectAttributesEtag) {
		result.ETag = new(strings.Trim(object.GetETag(), `"`))
	}
	if isSelected(s3response.ObjectAttributesChecksum) && object.Checksum.Algorithm != "" {
		result.Checksum = &types.Checksum{}
		storeChecksum(result.Checksum, object.Checksum)
	}
	if parts != nil {
		result.ObjectParts = describeParts(parts, object.Checksum.Algorithm, marker, int(limit))
	}
	if isSelected(s3response.ObjectAttributesStorageClass) {
		result.StorageClass = new(types.StorageClassStandard)
	}
	if isSelected(s3response.ObjectAttributesObjectSize) {
		result.ObjectSize = &object.Record.Size
	}
	return controllers.Response{Data: result, Headers: map[string]*string{
		versionIDHeader: new(getReadVersionID(bucket, object)), fiber.HeaderLastModified: new(object.Record.ModifiedAt.UTC().Format(http.TimeFormat)),
	}}, nil
}

// describeParts numbers the parts from 1 without gaps, as GetObject does.
func describeParts(parts []blobstore.Part, algorithm string, marker, limit int) *objectParts {
	page := &objectParts{PartsCount: len(parts), PartNumberMarker: marker, MaxParts: limit, IsTruncated: marker+limit < len(parts)}
	for index := marker; index < min(marker+limit, len(parts)); index++ {
		part := types.ObjectPart{PartNumber: new(int32(index + 1)), Size: new(int64(parts[index].Size))}
		storeChecksum(&part, catalog.Checksum{Algorithm: algorithm, Value: parts[index].Checksum})
		page.Parts, page.NextPartNumberMarker = append(page.Parts, part), index+1
	}
	return page
}

func parsePartNumberMarker(text string) (int, error) {
	marker, err := strconv.ParseUint(cmp.Or(text, "0"), 10, 31)
	if err != nil {
		return 0, newInvalidArgumentError("the part number marker is not a non-negative integer")
	}
	return min(int(marker), catalog.MaxPartCount), nil
}
