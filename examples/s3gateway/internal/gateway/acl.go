package gateway

import (
	"cmp"
	"context"
	"encoding/xml"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
)

// accessControlPolicy is the ACL of every bucket and object: full control for the one account.
type accessControlPolicy struct {
	XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ AccessControlPolicy"`
	Owner   s3response.Owner
	Grantee struct {
		Namespace string     `xml:"xmlns:xsi,attr"`
		Type      types.Type `xml:"xsi:type,attr"`
		s3response.Owner
	} `xml:"AccessControlList>Grant>Grantee"`
	Permission types.Permission `xml:"AccessControlList>Grant>Permission"`
}

func (b *s3Backend) getACL(ctx fiber.Ctx, target resourceName) (response controllers.Response, err error) {
	if target.key == "" {
		_, err = b.catalog.GetBucket(ctx.RequestCtx(), target.bucket)
	} else {
		_, _, err = b.getObject(ctx.RequestCtx(), target.bucket, target.key, target.versionID)
	}
	policy := accessControlPolicy{Owner: b.owner, Permission: types.PermissionFullControl}
	policy.Grantee.Namespace, policy.Grantee.Type, policy.Grantee.Owner = "http://www.w3.org/2001/XMLSchema-instance", types.TypeCanonicalUser, b.owner
	return controllers.Response{Data: policy}, err
}

// GetBucketAcl returns the empty ACL, which admits only the account. versitygw calls it before every operation on
// a bucket, as the only hook between the signature check and the operation. The operation reads the bucket itself.
func (*s3Backend) GetBucketAcl(ctx context.Context, _ *s3.GetBucketAclInput) ([]byte, error) {
	takeETagConditions(ctx)
	return nil, cmp.Or(getOperation(ctx).validateElements(getRequest(ctx)), validateChecksumHeaders(getRequest(ctx)), validateRetentionDate(ctx))
}

// versitygw consults the following settings on ordinary requests. No bucket has any of them.

func (*s3Backend) GetBucketPolicy(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrNoSuchBucketPolicy)
}

func (*s3Backend) GetBucketCors(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrNoSuchCORSConfiguration)
}
