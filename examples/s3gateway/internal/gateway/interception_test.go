package gateway_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
)

// interceptedMetadata lets a test run code around the metadata calls of one gateway. Each hook gets the request of
// the call, such as a client.PutRequest.
type interceptedMetadata struct {
	*client.Client
	// beforeCall's error replaces the call.
	beforeCall func(request any) error
	// afterCall may replace the error of a call that has been executed.
	afterCall func(request any, err error) error
}

func interceptCall[Request, Result any](
	ctx context.Context, m interceptedMetadata, call func(context.Context, Request) (Result, error), request Request,
) (result Result, err error) {
	if m.beforeCall != nil {
		if err := m.beforeCall(request); err != nil {
			return result, err
		}
	}
	if result, err = call(ctx, request); m.afterCall != nil {
		err = m.afterCall(request, err)
	}
	return result, err
}

func (m interceptedMetadata) Get(ctx context.Context, request client.GetRequest) (*client.Object, error) {
	return interceptCall(ctx, m, m.Client.Get, request)
}

func (m interceptedMetadata) GetVersion(ctx context.Context, request client.GetVersionRequest) (*client.VersionEntry, error) {
	return interceptCall(ctx, m, m.Client.GetVersion, request)
}

func (m interceptedMetadata) Put(ctx context.Context, request client.PutRequest) (*client.PutResult, error) {
	return interceptCall(ctx, m, m.Client.Put, request)
}

func (m interceptedMetadata) Update(ctx context.Context, request client.UpdateRequest) (*client.Object, error) {
	return interceptCall(ctx, m, m.Client.Update, request)
}

func (m interceptedMetadata) Delete(ctx context.Context, request client.DeleteRequest) (*client.DeleteResult, error) {
	return interceptCall(ctx, m, m.Client.Delete, request)
}

func (m interceptedMetadata) Batch(ctx context.Context, request []client.BatchOperation) ([]client.BatchResult, error) {
	return interceptCall(ctx, m, m.Client.Batch, request)
}

func (m interceptedMetadata) WriteAttachments(ctx context.Context, request client.WriteAttachmentsRequest) (*client.WriteAttachmentsResult, error) {
	return interceptCall(ctx, m, m.Client.WriteAttachments, request)
}

func (m interceptedMetadata) List(ctx context.Context, request client.ListRequest) (*client.ListPage, error) {
	return interceptCall(ctx, m, m.Client.List, request)
}

func (m interceptedMetadata) ListVersions(ctx context.Context, request client.ListVersionsRequest) (*client.VersionPage, error) {
	return interceptCall(ctx, m, m.Client.ListVersions, request)
}

func (m interceptedMetadata) ListAttachments(ctx context.Context, request client.ListAttachmentsRequest) (*client.AttachmentPage, error) {
	return interceptCall(ctx, m, m.Client.ListAttachments, request)
}

func (m interceptedMetadata) Scan(ctx context.Context, request client.ScanRequest) (*client.ScanPage, error) {
	return interceptCall(ctx, m, m.Client.Scan, request)
}

// isDirectoryCheck reports whether request writes the generation or a writer record.
func isDirectoryCheck(request any) bool {
	switch request := request.(type) {
	case client.PutRequest:
		return request.Bucket == settingsNamespace && (request.Key == "generation" || strings.HasPrefix(request.Key, "writer/"))
	case client.UpdateRequest:
		return request.Bucket == settingsNamespace
	case client.DeleteRequest:
		return request.Bucket == settingsNamespace && strings.HasPrefix(request.Key, "writer/")
	}
	return false
}

// isRecordPut reports whether request is a Put of anything but the generation and the writer records.
func isRecordPut(request any) bool {
	_, isPut := request.(client.PutRequest)
	return isPut && !isDirectoryCheck(request)
}

// runBefore runs hook before each call with a request of its type, except those of isDirectoryCheck.
func runBefore[Request any](hook func(Request)) interceptedMetadata {
	return interceptedMetadata{beforeCall: func(request any) error {
		if typed, isMatch := request.(Request); isMatch && !isDirectoryCheck(request) {
			hook(typed)
		}
		return nil
	}}
}

// runAfterGet runs hook after each Get of key.
func runAfterGet(key string, hook func()) interceptedMetadata {
	return interceptedMetadata{afterCall: func(request any, err error) error {
		if get, isGet := request.(client.GetRequest); isGet && get.Key == key {
			hook()
		}
		return err
	}}
}

// hasIntentAction reports whether request is a WriteAttachments call that does action to an intent.
func hasIntentAction(request any, action client.AttachmentAction) bool {
	write, _ := request.(client.WriteAttachmentsRequest)
	return slices.ContainsFunc(write.Attachments, func(attachment client.AttachmentWrite) bool {
		return strings.HasPrefix(attachment.Name, "intent/") && attachment.Action == action
	})
}

// refusePuts refuses what a store at its disk reserve does.
func refusePuts(request any) error {
	switch request := request.(type) {
	case client.PutRequest, client.UpdateRequest:
		return client.ErrResourceExhausted
	case client.WriteAttachmentsRequest:
		if slices.ContainsFunc(request.Attachments, func(write client.AttachmentWrite) bool { return write.Action == client.AttachmentPut }) {
			return client.ErrResourceExhausted
		}
	}
	return nil
}

// interruptibleMetadata runs a function before a chosen metadata call.
type interruptibleMetadata struct{ beforeCall atomic.Pointer[func() error] }

func (m *interruptibleMetadata) getHooks() interceptedMetadata {
	return interceptedMetadata{beforeCall: func(any) error {
		if hook := m.beforeCall.Load(); hook != nil {
			return (*hook)()
		}
		return nil
	}}
}

// interruptAt runs interrupt before the call with callIndex, counted from now. With isCrash, that
// call and all later ones fail. The result becomes true once the call is reached.
func (m *interruptibleMetadata) interruptAt(callIndex int64, isCrash bool, interrupt func()) *atomic.Bool {
	var callCount atomic.Int64
	var isReached atomic.Bool
	m.beforeCall.Store(new(func() error {
		if callCount.Add(1)-1 == callIndex {
			interrupt()
			isReached.Store(true)
		}
		if isCrash && isReached.Load() {
			return client.ErrUnavailable
		}
		return nil
	}))
	return &isReached
}

type interruptibleGateway struct {
	*s3.Client
	interruptibleMetadata
}

func (f *fixture) startInterruptibleGateway() *interruptibleGateway {
	gateway := &interruptibleGateway{}
	gateway.Client = f.startGateway(gateway.getHooks())
	// A later claim would add calls to one request, so that a loop over call indexes would skip others.
	for _, objects := range f.gatewayCatalogs {
		require.NoError(f.t, objects.ClaimDirectory(f.t.Context()))
	}
	return gateway
}
