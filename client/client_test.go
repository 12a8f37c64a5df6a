package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

func dialCache(t *testing.T, respond func(*wire.Message) *wire.Message) *client.Client {
	cache := startFakeCache(nil, respond)
	t.Cleanup(cache.close)
	c, err := client.Dial(t.Context(), client.Config{Endpoints: []string{cache.endpoint}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

func TestObjectsRoundTripOverTLS(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, certs.CreateAuthority(directory))
	require.NoError(t, certs.Issue(directory, certs.RoleNode))
	require.NoError(t, certs.Issue(directory, certs.RoleClient))
	cache := startFakeCache(requireValue(certs.Load(directory, certs.RoleNode)), newMemoryStore().respond)
	defer cache.close()
	_, err := client.Dial(t.Context(), client.Config{Endpoints: []string{cache.endpoint}})
	require.ErrorContains(t, err, "HTTPS")
	c, err := client.Dial(t.Context(), client.Config{Endpoints: []string{"127.0.0.1:0", cache.endpoint}, CertificateDirectory: directory})
	require.NoError(t, err)
	defer c.Close()
	require.NoError(t, c.ReloadCertificates())

	request := client.PutRequest{
		Bucket: "clips", Key: "a", Size: 3, Checksum: []byte{1}, Location: []byte{2},
		UserMetadata: map[string]string{"type": "video"}, ReturnPrevious: true,
	}
	first, err := c.Put(t.Context(), request)
	require.NoError(t, err)
	require.Nil(t, first.Previous)
	object, err := c.Get(t.Context(), client.GetRequest{Bucket: "clips", Key: "a"})
	require.NoError(t, err)
	require.Equal(t, first.Object, *object)

	second, err := c.Put(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, object, second.Previous)
	deleted, err := c.Delete(t.Context(), client.DeleteRequest{Bucket: "clips", Key: "a", ReturnPrevious: true})
	require.NoError(t, err)
	require.Equal(t, second.Object, *deleted.Previous)
	_, err = c.Get(t.Context(), client.GetRequest{Bucket: "clips", Key: "a"})
	require.ErrorIs(t, err, client.ErrNotFound)
	require.NotErrorIs(t, err, client.ErrUnavailable)
}

func TestConcurrentCallersGetTheirOwnReplies(t *testing.T) {
	c := dialCache(t, func(request *wire.Message) *wire.Message {
		version := requireValue(strconv.ParseUint(request.GetGet().Key, 10, 64))
		return &wire.Message{Body: &wire.Message_GetReply{GetReply: &wire.GetReply{Value: keys.AppendValue(nil, version, 1, nil)}}}
	})
	var callers sync.WaitGroup
	for caller := range 32 {
		callers.Go(func() {
			for version := caller * 100; version < (caller+1)*100; version++ {
				object, err := c.Get(t.Context(), client.GetRequest{Bucket: "clips", Key: strconv.Itoa(version)})
				if assert.NoError(t, err) {
					assert.EqualValues(t, version, object.Version)
				}
			}
		})
	}
	callers.Wait()
}

func TestErrorsCarryCodeAndCause(t *testing.T) {
	c := dialCache(t, func(*wire.Message) *wire.Message {
		return rpc.WrapError(&wire.Error{Code: wire.Code_CODE_RESOURCE_EXHAUSTED, Message: "shed", RetryAfterMilliseconds: 60_000})
	})
	_, err := c.Put(t.Context(), client.PutRequest{Bucket: "clips", Key: "a"})
	require.ErrorIs(t, err, client.ErrResourceExhausted)
	failure, _ := errors.AsType[*client.Error](err)
	require.Equal(t, time.Minute, failure.RetryAfter)

	_, err = c.Put(t.Context(), client.PutRequest{Bucket: "clips", Key: "a", IfVersion: new(uint64(0))})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	require.ErrorContains(t, err, "if_version")
	_, err = c.List(t.Context(), client.ListRequest{Bucket: "clips", MaxKeys: -1})
	require.ErrorContains(t, err, "max_keys")
}

func TestCallEndsWithContextOrClose(t *testing.T) {
	arrivals := make(chan struct{}, 16)
	c := dialCache(t, func(*wire.Message) *wire.Message { arrivals <- struct{}{}; return nil })
	request := client.GetRequest{Bucket: "clips", Key: "a"}

	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-arrivals; cancel() }()
	_, err := c.Get(ctx, request)
	require.ErrorIs(t, err, context.Canceled)

	ctx, cancel = context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err = c.Get(ctx, request)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorIs(t, err, client.ErrDeadlineExceeded)

	time.AfterFunc(20*time.Millisecond, func() { _ = c.Close() })
	for range 2 {
		_, err = c.Get(t.Context(), request)
		require.ErrorIs(t, err, client.ErrClosed)
		require.ErrorIs(t, err, client.ErrUnavailable)
	}
}

func TestListAllMergesPages(t *testing.T) {
	pages := map[string]*zephyrv1.ListResponse{
		"":  {Objects: []*zephyrv1.Object{{Key: "a"}, {Key: "c"}}, CommonPrefixes: []string{"b/", "d/"}, NextPageToken: "1"},
		"1": {NextPageToken: "2"},
		"2": {Objects: []*zephyrv1.Object{{Key: "e"}}, NextPageToken: "invalid"},
	}
	c := dialCache(t, func(request *wire.Message) *wire.Message {
		if page := pages[request.GetList().PageToken]; page != nil {
			return newListReply(page)
		}
		return rpc.NewError(wire.Code_CODE_INVALID_ARGUMENT, "page_token")
	})
	items := c.ListAll(t.Context(), client.ListRequest{Bucket: "clips", Delimiter: "/"})
	for _, err := range items {
		require.NoError(t, err)
		break
	}
	for range 2 { // An iterator can be used again.
		var actual []string
		for item, err := range items {
			switch {
			case err != nil:
				actual = append(actual, err.Error())
			case item.Object != nil:
				actual = append(actual, item.Object.Key)
			default:
				actual = append(actual, item.CommonPrefix)
			}
		}
		require.Equal(t, []string{"a", "b/", "c", "d/", "e", "zephyr: invalid_argument: page_token"}, actual)
	}
}

func TestDialErrorsNameTheCause(t *testing.T) {
	startHTTPServer := func(status int, body string) []string {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(status)
			fmt.Fprint(writer, body)
		}))
		t.Cleanup(server.Close)
		return []string{server.Listener.Addr().String()}
	}
	for expected, config := range map[string]client.Config{
		"no endpoint":                  {},
		"is not HOST:PORT":             {Endpoints: []string{"http://127.0.0.1:0"}},
		"connection refused":           {Endpoints: []string{"127.0.0.1:0"}},
		"ca.crt":                       {Endpoints: []string{"127.0.0.1:0"}, CertificateDirectory: t.TempDir()},
		"404 Not Found":                {Endpoints: startHTTPServer(http.StatusNotFound, "")},
		"expected a JSON object":       {Endpoints: startHTTPServer(http.StatusOK, "<html>")},
		"watch routing at 127.0.0.1:0": {Endpoints: startHTTPServer(http.StatusOK, `{"address": "127.0.0.1:0", "cluster_id": "00000000000000a1"}`)},
		"wire format version 1":        {Endpoints: startHTTPServer(http.StatusOK, `{"address": "127.0.0.1:0"}`)},
		"has not found its cluster":    {Endpoints: startHTTPServer(http.StatusServiceUnavailable, "the cache has not found its cluster yet")},
		"16 hexadecimal digits":        {Endpoints: []string{"127.0.0.1:0"}, ClusterID: "a1"},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err := client.Dial(ctx, config)
		cancel()
		require.ErrorContains(t, err, expected)
	}
}
