package gateway

import (
	"net/http"
	"slices"
)

// resourceKind is what the path of a request names.
type resourceKind string

const (
	serviceResource resourceKind = "the service"
	bucketResource  resourceKind = "a bucket"
	objectResource  resourceKind = "an object"
)

// operation is the syntax of one supported S3 operation. An entry of parameters or headers is NAME
// for any value, NAME=VALUE for one value, or PREFIX* for a family of names.
type operation struct {
	name     string
	method   string
	resource resourceKind
	// selectors are the query parameters that the operation requires.
	selectors []string
	// isCopy means that the operation requires copySourceHeader.
	isCopy bool
	// parameters are the optional query parameters, and headers the permitted semantic headers.
	parameters, headers []string
	// schema is nil if the operation has no XML body, or if its controller checks that.
	schema *documentSchema
	// controller is nil if versitygw executes the operation.
	controller controller
}

const (
	copySourceHeader  = "x-amz-copy-source"
	bypassHeader      = "x-amz-bypass-governance-retention"
	lockEnabledHeader = "x-amz-bucket-object-lock-enabled"
)

var (
	// commonParameters are those of a presigned URL.
	commonParameters = []string{
		"X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date", "X-Amz-Expires", "X-Amz-SignedHeaders", "X-Amz-Signature",
		"X-Amz-Security-Token", "X-Amz-Content-Sha256",
	}
	// commonHeaders are verified by versitygw, or do not affect the result.
	commonHeaders = []string{
		"x-amz-date", "x-amz-content-sha256", "x-amz-security-token", "x-amz-expected-bucket-owner",
		"x-amz-user-agent", "x-amz-api-version", "x-amz-request-payer", "x-amz-te",
	}

	bodyHeaders = []string{"x-amz-checksum-*", "x-amz-sdk-checksum-algorithm", "x-amz-trailer", "x-amz-decoded-content-length"}
	// With one account, which owns every bucket, these ACLs all mean private.
	aclHeaders = []string{"x-amz-acl=", "x-amz-acl=private", "x-amz-acl=bucket-owner-read", "x-amz-acl=bucket-owner-full-control"}
	// newObjectHeaders include the default values of the features that the gateway lacks.
	newObjectHeaders = slices.Concat(aclHeaders, []string{
		userMetadataPrefix + "*", "x-amz-storage-class=", "x-amz-storage-class=STANDARD", "x-amz-tagging",
		"x-amz-object-lock-mode", "x-amz-object-lock-retain-until-date", "x-amz-object-lock-legal-hold",
	})
	// versitygw would take any other value for false.
	lockEnablingHeaders = []string{
		lockEnabledHeader + "=true", lockEnabledHeader + "=True", lockEnabledHeader + "=false", lockEnabledHeader + "=False",
	}
	writeConditionHeaders = []string{"if-match", "if-none-match"}
	copyHeaders           = []string{
		copySourceHeader, "x-amz-copy-source-if-match", "x-amz-copy-source-if-none-match",
		"x-amz-copy-source-if-modified-since", "x-amz-copy-source-if-unmodified-since",
	}
	readHeaders = []string{"range", "if-match", "if-none-match", "if-modified-since", "if-unmodified-since", "x-amz-checksum-mode"}

	readParameters = []string{
		"versionId", "partNumber", "X-Amz-Checksum-Mode", "x-amz-checksum-mode",
		"response-cache-control", "response-content-disposition", "response-content-encoding",
		"response-content-language", "response-content-type", "response-expires",
	}
	listParameters    = []string{"prefix", "delimiter", "encoding-type"}
	versionParameters = []string{"versionId"}
)

// operations lists all that the gateway supports. A request belongs to the first entry that it selects.
var operations = []operation{
	{name: "ListBuckets", method: http.MethodGet, resource: serviceResource,
		parameters: []string{"prefix", "max-buckets", "continuation-token"}},

	{name: "GetBucketAcl", method: http.MethodGet, resource: bucketResource, selectors: []string{"acl"}, controller: (*s3Backend).getACL},
	{name: "GetBucketVersioning", method: http.MethodGet, resource: bucketResource, selectors: []string{"versioning"}},
	{name: "PutBucketVersioning", method: http.MethodPut, resource: bucketResource, selectors: []string{"versioning"},
		headers: bodyHeaders, schema: &versioningSchema},
	{name: "GetBucketTagging", method: http.MethodGet, resource: bucketResource, selectors: []string{"tagging"},
		controller: (*s3Backend).getBucketTagging},
	{name: "PutBucketTagging", method: http.MethodPut, resource: bucketResource, selectors: []string{"tagging"},
		headers: bodyHeaders, schema: &taggingSchema},
	{name: "DeleteBucketTagging", method: http.MethodDelete, resource: bucketResource, selectors: []string{"tagging"}},
	{name: "GetObjectLockConfiguration", method: http.MethodGet, resource: bucketResource, selectors: []string{"object-lock"}},
	{name: "PutObjectLockConfiguration", method: http.MethodPut, resource: bucketResource, selectors: []string{"object-lock"},
		headers: bodyHeaders, schema: &lockSchema},
	{name: "GetBucketLifecycleConfiguration", method: http.MethodGet, resource: bucketResource, selectors: []string{"lifecycle"},
		controller: (*s3Backend).getLifecycle},
	{name: "PutBucketLifecycleConfiguration", method: http.MethodPut, resource: bucketResource, selectors: []string{"lifecycle"},
		headers: slices.Concat(bodyHeaders, []string{"x-amz-transition-default-minimum-object-size"}), controller: (*s3Backend).putLifecycle},
	{name: "DeleteBucketLifecycle", method: http.MethodDelete, resource: bucketResource, selectors: []string{"lifecycle"},
		controller: (*s3Backend).deleteLifecycle},

	{name: "CreateBucket", method: http.MethodPut, resource: bucketResource,
		headers: slices.Concat(aclHeaders, bodyHeaders,
			lockEnablingHeaders, []string{"x-amz-object-ownership=BucketOwnerEnforced"}), schema: &bucketSchema},
	{name: "HeadBucket", method: http.MethodHead, resource: bucketResource},
	{name: "DeleteBucket", method: http.MethodDelete, resource: bucketResource},
	{name: "DeleteObjects", method: http.MethodPost, resource: bucketResource, selectors: []string{"delete"},
		headers: slices.Concat(bodyHeaders, []string{bypassHeader}), schema: &deletionSchema, controller: (*s3Backend).deleteObjects},
	{name: "GetBucketLocation", method: http.MethodGet, resource: bucketResource, selectors: []string{"location"}},
	{name: "ListObjectVersions", method: http.MethodGet, resource: bucketResource, selectors: []string{"versions"},
		parameters: slices.Concat(listParameters, []string{"key-marker", "version-id-marker", "max-keys"})},
	{name: "ListMultipartUploads", method: http.MethodGet, resource: bucketResource, selectors: []string{"uploads"},
		parameters: slices.Concat(listParameters, []string{"key-marker", "upload-id-marker", "max-uploads"})},
	{name: "ListObjectsV2", method: http.MethodGet, resource: bucketResource, selectors: []string{"list-type=2"},
		parameters: slices.Concat(listParameters, []string{"start-after", "continuation-token", "max-keys", "fetch-owner"})},
	{name: "ListObjects", method: http.MethodGet, resource: bucketResource,
		parameters: slices.Concat(listParameters, []string{"marker", "max-keys"})},

	{name: "CreateMultipartUpload", method: http.MethodPost, resource: objectResource, selectors: []string{"uploads"},
		headers: slices.Concat(newObjectHeaders, []string{"x-amz-checksum-algorithm", "x-amz-checksum-type"})},
	{name: "UploadPartCopy", method: http.MethodPut, resource: objectResource, selectors: []string{"uploadId", "partNumber"}, isCopy: true,
		headers: slices.Concat(copyHeaders, []string{"x-amz-copy-source-range"})},
	{name: "UploadPart", method: http.MethodPut, resource: objectResource, selectors: []string{"uploadId", "partNumber"},
		headers: bodyHeaders},
	{name: "CompleteMultipartUpload", method: http.MethodPost, resource: objectResource, selectors: []string{"uploadId"},
		headers: slices.Concat(writeConditionHeaders, []string{"x-amz-checksum-*", "x-amz-mp-object-size"}), schema: &completionSchema},
	{name: "AbortMultipartUpload", method: http.MethodDelete, resource: objectResource, selectors: []string{"uploadId"}},
	{name: "ListParts", method: http.MethodGet, resource: objectResource, selectors: []string{"uploadId"},
		parameters: []string{"part-number-marker", "max-parts"}},

	{name: "GetObjectAcl", method: http.MethodGet, resource: objectResource, selectors: []string{"acl"},
		parameters: versionParameters, controller: (*s3Backend).getACL},
	{name: "GetObjectAttributes", method: http.MethodGet, resource: objectResource, selectors: []string{"attributes"},
		parameters: versionParameters, headers: []string{"x-amz-object-attributes", "x-amz-max-parts", "x-amz-part-number-marker"},
		controller: (*s3Backend).getObjectAttributes},
	{name: "GetObjectTagging", method: http.MethodGet, resource: objectResource, selectors: []string{"tagging"},
		parameters: versionParameters, controller: (*s3Backend).getObjectTagging},
	{name: "PutObjectTagging", method: http.MethodPut, resource: objectResource, selectors: []string{"tagging"},
		parameters: versionParameters, headers: bodyHeaders, schema: &taggingSchema, controller: (*s3Backend).putObjectTagging},
	{name: "DeleteObjectTagging", method: http.MethodDelete, resource: objectResource, selectors: []string{"tagging"},
		parameters: versionParameters, controller: (*s3Backend).deleteObjectTagging},
	{name: "GetObjectRetention", method: http.MethodGet, resource: objectResource, selectors: []string{"retention"},
		parameters: versionParameters},
	{name: "PutObjectRetention", method: http.MethodPut, resource: objectResource, selectors: []string{"retention"},
		parameters: versionParameters, headers: slices.Concat(bodyHeaders, []string{bypassHeader}), schema: &retentionSchema},
	{name: "GetObjectLegalHold", method: http.MethodGet, resource: objectResource, selectors: []string{"legal-hold"},
		parameters: versionParameters},
	{name: "PutObjectLegalHold", method: http.MethodPut, resource: objectResource, selectors: []string{"legal-hold"},
		parameters: versionParameters, headers: bodyHeaders, schema: &legalHoldSchema},

	{name: "CopyObject", method: http.MethodPut, resource: objectResource, isCopy: true,
		headers: slices.Concat(newObjectHeaders, writeConditionHeaders, copyHeaders,
			[]string{"x-amz-metadata-directive", "x-amz-tagging-directive", "x-amz-checksum-algorithm"})},
	{name: "PutObject", method: http.MethodPut, resource: objectResource,
		headers: slices.Concat(newObjectHeaders, writeConditionHeaders, bodyHeaders)},
	{name: "GetObject", method: http.MethodGet, resource: objectResource, parameters: readParameters, headers: readHeaders},
	{name: "HeadObject", method: http.MethodHead, resource: objectResource, parameters: readParameters, headers: readHeaders},
	{name: "DeleteObject", method: http.MethodDelete, resource: objectResource, parameters: versionParameters,
		headers: []string{bypassHeader, "if-match", "x-amz-if-match-last-modified-time", "x-amz-if-match-size"}},
}
