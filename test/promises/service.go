package promises

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
)

type service = zephyrv1connect.MetadataServiceClient

// repeatCall sends request through random endpoints until it gets a response, which is nil for not_found.
func repeatCall[Request, Response any](
	pickService func() service, request *Request,
	method func(service, context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
) (response *Response, err error) {
	timeoutError := waitUntil(progressTimeout, func() error {
		response, err = callMetadata(func(ctx context.Context, r *connect.Request[Request]) (*connect.Response[Response], error) {
			return method(pickService(), ctx, r)
		}, request)
		if err != nil && code(convertToBatchError(err).Code).isRetryable() {
			return err
		}
		return nil
	})
	if timeoutError != nil || err == nil || connect.CodeOf(err) == connect.CodeNotFound {
		return response, timeoutError
	}
	return nil, violationError{newFinding(promiseRetryableErrors, "%v got %v", request, err)}
}

// listPages returns all pages of request as one. pageToken is that field of request.
func listPages[Request, Response any, Page interface {
	*Response
	proto.Message
	GetNextPageToken() string
}](
	pickService func() service, request *Request, pageToken *string, method func(service, context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
) (Page, error) {
	for all := Page(new(Response)); ; {
		page, err := repeatCall(pickService, request, method)
		if err != nil {
			return nil, err
		}
		if proto.Merge(all, Page(page)); Page(page).GetNextPageToken() == "" {
			return all, nil
		}
		*pageToken = Page(page).GetNextPageToken()
	}
}
