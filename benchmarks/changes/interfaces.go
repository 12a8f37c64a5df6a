package main

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

var interfaceNames = []string{"client", "grpc", "json"}

// caller is one client of one interface.
type caller interface {
	// put returns the object's version.
	put(ctx context.Context, request client.PutRequest) (uint64, error)
	// consumePage lists and acknowledges one page of span.
	consumePage(ctx context.Context, span client.Span, pageToken string) (changeCount int, nextPageToken string, _ error)
}

func isShed(err error) bool {
	return errors.Is(err, client.ErrResourceExhausted) || connect.CodeOf(err) == connect.CodeResourceExhausted
}

func (f *fixture) newCallers(interfaceName string) (callers []caller, _ error) {
	credentials, err := adminclient.LoadCredentials(f.cluster.CertificateDirectory(), certs.RoleClient)
	if err != nil {
		return nil, err
	}
	for index, c := range f.clients {
		if interfaceName == "client" {
			callers = append(callers, goCaller{c})
			continue
		}
		endpoint, protocols, encoding := f.cluster.Endpoints()[index%len(f.cluster.Endpoints())], &http.Protocols{}, connect.WithProtoJSON()
		if protocols.SetHTTP1(interfaceName == "json"); interfaceName == "grpc" {
			protocols.SetHTTP2(true)
			encoding = connect.WithGRPC()
		}
		connections := &http.Transport{TLSClientConfig: credentials.GetDialConfig(endpoint), Protocols: protocols, MaxConnsPerHost: 128, MaxIdleConnsPerHost: 128}
		url := adminclient.GetBaseURL(endpoint, f.cluster.CertificateDirectory())
		callers = append(callers, httpCaller{zephyrv1connect.NewMetadataServiceClient(&http.Client{Transport: connections}, url, encoding)})
	}
	return callers, nil
}

type goCaller struct{ client *client.Client }

func (c goCaller) put(ctx context.Context, request client.PutRequest) (uint64, error) {
	result, err := c.client.Put(ctx, request)
	if err != nil {
		return 0, err
	}
	return result.Object.Version, nil
}

func (c goCaller) consumePage(ctx context.Context, span client.Span, pageToken string) (int, string, error) {
	page, err := c.client.ListChanges(ctx, client.ListChangesRequest{Span: &span, PageToken: pageToken})
	if err != nil {
		return 0, "", err
	}
	return len(page.Changes), page.NextPageToken, c.client.AckChanges(ctx, client.AckChangesRequest{Entries: page.Changes})
}

type httpCaller struct {
	service zephyrv1connect.MetadataServiceClient
}

func (c httpCaller) put(ctx context.Context, r client.PutRequest) (uint64, error) {
	response, err := c.service.Put(ctx, connect.NewRequest(&zephyrv1.PutRequest{
		Bucket: r.Bucket, Key: r.Key, Size: r.Size, Location: r.Location, UserMetadata: r.UserMetadata, IfVersion: r.IfVersion, ChangeLabel: r.ChangeLabel,
		Versioning: zephyrv1.Versioning(r.Versioning),
	}))
	if err != nil {
		return 0, err
	}
	return response.Msg.Object.Version, nil
}

func (c httpCaller) consumePage(ctx context.Context, span client.Span, pageToken string) (int, string, error) {
	request := &zephyrv1.ListChangesRequest{Span: &zephyrv1.KeySpan{Start: []byte(span.Start), End: []byte(span.End)}, PageToken: pageToken}
	page, err := c.service.ListChanges(ctx, connect.NewRequest(request))
	if err != nil {
		return 0, "", err
	}
	ack := &zephyrv1.AckChangesRequest{}
	for _, change := range page.Msg.Changes {
		ack.Entries = append(ack.Entries, &zephyrv1.ObjectRevision{Bucket: change.Bucket, Key: change.Key, Revision: change.Revision})
	}
	_, err = c.service.AckChanges(ctx, connect.NewRequest(ack))
	return len(ack.Entries), page.Msg.NextPageToken, err
}
