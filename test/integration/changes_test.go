package integration

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

func listAllChanges(t *testing.T, c *client.Client, request client.ListChangesRequest) (changes []client.Change) {
	t.Helper()
	for {
		page, err := c.ListChanges(newContext(t), request)
		require.NoError(t, err)
		if changes, request.PageToken = append(changes, page.Changes...), page.NextPageToken; request.PageToken == "" {
			return changes
		}
	}
}

// makeChanges puts, updates and deletes keyCount objects with the longest keys. Each key gets three changes.
func makeChanges(t *testing.T, c *client.Client, bucket string, keyCount int, metadata map[string]string) {
	var writers sync.WaitGroup
	for index := range keyCount {
		writers.Go(func() {
			key := fmt.Sprintf("%04d", index) + strings.Repeat("\x00", 1020)
			_, putErr := c.Put(newContext(t), client.PutRequest{Bucket: bucket, Key: key, Location: []byte("old"), UserMetadata: metadata, ChangeLabel: "put"})
			_, updateErr := c.Update(newContext(t), client.UpdateRequest{Bucket: bucket, Key: key, Location: new([]byte("new")), ChangeLabel: "update"})
			_, deleteErr := c.Delete(newContext(t), client.DeleteRequest{Bucket: bucket, Key: key, ChangeLabel: "delete"})
			assert.NoError(t, errors.Join(putErr, updateErr, deleteErr))
		})
	}
	writers.Wait()
}

func TestChangesSurviveSplitsMovesRestartsAndRestore(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Cells: 2, Caches: 1})
	c, metadata := cluster.dialClient(), map[string]string{"name": strings.Repeat("v", 8000)}
	makeChanges(t, c, "clips", 40, metadata)
	makeChanges(t, c, "clips-2", 1, nil)
	cluster.splitRange("clips", "0020")
	cluster.runClientCommand("drain", "--cell", "1").requireSuccess(t)
	for _, name := range []string{"store-4", "store-5", "store-6"} {
		cluster.restartNode(name)
	}

	changes := listAllChanges(t, c, client.ListChangesRequest{})
	require.Len(t, changes, 3*41)
	for index := 0; index < 3*40; index += 3 {
		put, update, deletion := changes[index], changes[index+1], changes[index+2]
		for offset, change := range changes[index : index+3] {
			require.Equal(t, []string{"put", "update", "delete"}[offset], change.Kind.String())
			require.Equal(t, change.Kind.String(), change.ChangeLabel)
			require.Equal(t, fmt.Sprintf("clips/%04d", index/3), change.Bucket+"/"+change.Key[:4])
			require.WithinRange(t, change.CommittedAt, put.Object.ModifiedAt, time.Now())
		}
		require.Equal(t, client.Object{
			Key: put.Key, Version: put.Revision, Revision: put.Revision, Location: []byte("old"), UserMetadata: metadata, ModifiedAt: put.CommittedAt,
		}, *put.Object)
		require.Equal(t, []*client.Object{nil, put.Object, update.Object, nil}, []*client.Object{put.Previous, update.Previous, deletion.Previous, deletion.Object})
		require.Equal(t, []any{update.Revision, "new"}, []any{update.Object.Revision, string(update.Object.Location)})
		require.IsIncreasing(t, []uint64{put.Revision, update.Revision, deletion.Revision})
	}
	spans, err := c.ListSpans(newContext(t), client.ListSpansRequest{Bucket: "clips"})
	require.NoError(t, err)
	require.Equal(t, []client.Span{{Start: "clips\x00", End: "clips\x000020"}, {Start: "clips\x000020", End: "clips\x01"}}, spans.Spans)
	require.Equal(t, changes[60:120], listAllChanges(t, c, client.ListChangesRequest{Span: &spans.Spans[1], MaxEntries: 7}))

	url, restored := "file://"+filepath.Join(t.TempDir(), "backup"), startCluster(t, localcluster.Options{})
	require.Contains(t, cluster.runClientCommand("backup", "--to", url).requireSuccess(t), "123 changes")
	restored.runClientCommand("restore", "--from", url).requireSuccess(t)
	restoredClient := restored.dialClient()
	require.Equal(t, changes, listAllChanges(t, restoredClient, client.ListChangesRequest{}))
	waitUntil(t, "the restored changes are reported", func() error { return matchOutput(t, restored, "unacknowledged changes", "status") })
	later, err := restoredClient.Put(newContext(t), client.PutRequest{Bucket: "clips-2", Key: changes[122].Key})
	require.NoError(t, err)
	require.Greater(t, later.Object.Revision, changes[122].Revision)

	for range 2 {
		require.NoError(t, c.AckChanges(newContext(t), client.AckChangesRequest{Entries: changes[1:]}))
		require.Equal(t, changes[:1], listAllChanges(t, c, client.ListChangesRequest{}))
	}
}

func matchOutput(t *testing.T, cluster *testCluster, pattern string, arguments ...string) error {
	if output := cluster.runClientCommand(arguments...).requireSuccess(t); !regexp.MustCompile(pattern).MatchString(output) {
		return fmt.Errorf("%v printed %q", arguments, output)
	}
	return nil
}

func TestChangesOverHTTP(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	c, url := cluster.dialClient(), "http://"+cluster.Endpoints()[0]
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	for _, option := range []connect.ClientOption{connect.WithGRPC(), connect.WithProtoJSON()} {
		service := zephyrv1connect.NewMetadataServiceClient(&http.Client{Transport: &http.Transport{Protocols: &protocols}}, url, option)
		makeChanges(t, c, "clips", 30, map[string]string{"a": "b"})
		_, err := service.Put(newContext(t), connect.NewRequest(&zephyrv1.PutRequest{Bucket: "clips", Key: "z", ChangeLabel: "\"<\n"}))
		require.NoError(t, err)
		remaining := listAllChanges(t, c, client.ListChangesRequest{})
		require.Len(t, remaining, 91)
		spans, err := service.ListSpans(newContext(t), connect.NewRequest(&zephyrv1.ListSpansRequest{}))
		require.NoError(t, err)
		require.Len(t, spans.Msg.Spans, 1)
		for request := (&zephyrv1.ListChangesRequest{Span: spans.Msg.Spans[0]}); len(remaining) > 0; {
			page, err := service.ListChanges(newContext(t), connect.NewRequest(request))
			require.NoError(t, err)
			ack := &zephyrv1.AckChangesRequest{}
			for _, change := range page.Msg.Changes {
				expected := remaining[0]
				require.Equal(t,
					[]any{expected.Key, expected.Revision, expected.Kind, expected.ChangeLabel, expected.CommittedAt, expected.Object != nil, expected.Previous != nil},
					[]any{change.Key, change.Revision, client.ChangeKind(change.Kind), change.ChangeLabel, change.CommittedAt.AsTime(), change.Object != nil, change.Previous != nil})
				ack.Entries = append(ack.Entries, &zephyrv1.ObjectRevision{Bucket: change.Bucket, Key: change.Key, Revision: change.Revision})
				remaining = remaining[1:]
			}
			_, err = service.AckChanges(newContext(t), connect.NewRequest(ack))
			require.NoError(t, err, "a page must fit one request")
			request.PageToken = page.Msg.NextPageToken
			require.Equal(t, len(remaining) == 0, request.PageToken == "")
		}
		require.Empty(t, listAllChanges(t, c, client.ListChangesRequest{}))
	}

	makeChanges(t, c, "clips", 1, nil)
	expected := listAllChanges(t, c, client.ListChangesRequest{})
	first, err := c.ListChanges(newContext(t), client.ListChangesRequest{Bucket: "clips", MaxEntries: 1})
	require.NoError(t, err)
	token, longLabel := `"page_token": "`+first.NextPageToken+`"`, `{"bucket": "clips", "key": "z", "change_label": "`+strings.Repeat("x", 257)+`"}`
	validEntry, err := json.Marshal(map[string]any{"bucket": "clips", "key": expected[0].Key, "revision": expected[0].Revision})
	require.NoError(t, err)
	for _, test := range []struct{ method, body, expected string }{
		{"Put", longLabel, "change_label has 257 bytes; the limit is 256"},
		{"Update", longLabel, "change_label has 257 bytes"},
		{"Delete", longLabel, "change_label has 257 bytes"},
		{"ListChanges", `{"bucket": "a/b"}`, "bucket has byte"},
		{"ListChanges", `{"max_entries": -1}`, "max_entries"},
		{"ListChanges", `{"span": {}}`, "span lacks its start"},
		{"ListChanges", `{"span": {"start": "Yg==", "end": "YQ=="}}`, "span.start is not below span.end"},
		{"ListChanges", `{"span": {"start": "YQ==", "end": "` + strings.Repeat("YmJi", 500) + `"}}`, "span.end has 1500 bytes"},
		{"ListChanges", `{"bucket": "other", ` + token + `}`, "page_token"},
		{"ListChanges", `{"bucket": "clips", "span": {"start": "Y2xpcHMAeg==", "end": "eg=="}, ` + token + `}`, "page_token"},
		{"ListGarbage", `{"bucket": "clips", ` + token + `}`, "page_token"},
		{"ListSpans", `{"bucket": "clips", ` + token + `}`, "page_token"},
		{"ListSpans", `{"prefix": "a"}`, "prefix is set without bucket"},
		{"AckChanges", `{"entries": [` + string(validEntry) + `, {"bucket": "clips", "key": "a"}]}`, "entries[1].revision is 0; revisions start at 1"},
		{"AckChanges", `{"entries": [{"bucket": "clips", "key": "a", "version": 1}]}`, "version"},
		{"AckChanges", `{"entries": [` + strings.Repeat("{},", 1000) + `{}]}`, "the limit is 1000"},
	} {
		response, err := http.Post(url+"/zephyr.v1.MetadataService/"+test.method, "application/json", strings.NewReader(test.body))
		require.NoError(t, err)
		var failure struct{ Code, Message string }
		require.NoError(t, json.NewDecoder(response.Body).Decode(&failure))
		require.NoError(t, response.Body.Close())
		require.Equal(t, "invalid_argument", failure.Code, test.expected)
		require.Contains(t, failure.Message, test.expected)
	}
	require.Equal(t, expected, listAllChanges(t, c, client.ListChangesRequest{}))
	for _, span := range []client.Span{{Start: "\x00", End: "\x01"}, {Start: "\xfe", End: "\xff"}, {Start: "\xfe\x01", End: "\xff\xff"}, {Start: "\xff", End: "\xff\xff"}} {
		require.Empty(t, listAllChanges(t, c, client.ListChangesRequest{Span: &span}), "%q", span)
	}
}

func TestChangeCommandsStatusAndMetrics(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	run := cluster.runClientCommand
	waitForMetrics := func(pattern string) {
		waitUntil(t, "the metrics match "+pattern, func() error {
			response, err := http.Get("http://" + cluster.getNode("store-1").HTTPAddress + "/metrics")
			require.NoError(t, err)
			defer response.Body.Close()
			text, err := io.ReadAll(response.Body)
			if lines := regexp.MustCompile(`(?m)^zephyr_store_change.*`).FindAllString(string(text), -1); !regexp.MustCompile(pattern).MatchString(strings.Join(lines, " ")) {
				return fmt.Errorf("they are %q", lines)
			}
			return err
		})
	}
	run("put", "clips/a", "--location", "disk-1", "--change-label", "one").requireSuccess(t)
	run("update", "clips/a", "--location", "disk-2", "--change-label", "two\n").requireSuccess(t)
	for range 2 {
		run("delete", "clips/a", "--change-label", "three").requireSuccess(t)
	}
	require.Regexp(t, `^\S+ +put +1  clips/a  one\n\S+ +update +2  clips/a  "two\\n"\n\S+ +delete +3  clips/a  three\n$`, run("changes", "list").requireSuccess(t))
	require.Regexp(t, `"next_page_token": "\S+"`, run("changes", "list", "--max-entries", "1", "--json").requireSuccess(t))
	waitForMetrics(`age_seconds [1-9].*_bytes [1-9].*_entries 3$`)
	waitUntil(t, "the status shows the changes", func() error { return matchOutput(t, cluster, `unacknowledged changes: about .* in 1 ranges`, "status") })
	span, _, _ := strings.Cut(run("spans", "clips/a", "--has-changes").requireSuccess(t), " ")
	require.Contains(t, run("changes", "list", "--span", span).requireSuccess(t), "three")

	run("changes", "list", "--span", "clips").requireFailure(t, 2, "--span")
	run("changes", "ack", "clips/a", "0").requireFailure(t, 2, "REVISION")
	run("changes", "ack", "clips/a", "1", "2").requireSuccess(t)
	require.Regexp(t, `^\S+ +delete .*\n$`, run("changes", "list", "clips", "--ack").requireSuccess(t))
	require.Empty(t, run("changes", "list").requireSuccess(t))
	waitForMetrics(`age_seconds 0 .*_bytes 0 .*_entries 0$`)
	waitUntil(t, "no span has changes", func() error { return matchOutput(t, cluster, `^$`, "spans", "--has-changes") })
	require.NotContains(t, run("status").requireSuccess(t), "unacknowledged")
}

func TestConsumerHandlesEachKeyInOrderAcrossSplitsAndRestarts(t *testing.T) {
	t.Parallel()
	const keyCount, writeCount = 8, 40
	cluster := startCluster(t, localcluster.Options{})
	c := cluster.dialClient()
	var mutex sync.Mutex
	handledSizes, isBusy, handledCount := map[string]uint64{}, map[string]bool{}, 0
	errStop := fmt.Errorf("the handler has failed: %w", client.ErrUnavailable)
	handle := func(_ context.Context, changes []client.Change) (err error) {
		mutex.Lock()
		defer mutex.Unlock()
		for index, change := range changes {
			assert.False(t, isBusy[change.Key] && (index == 0 || changes[index-1].Key != change.Key), "%s has two workers", change.Key)
			assert.LessOrEqual(t, change.Object.Size, handledSizes[change.Key]+1, "%s has skipped a change", change.Key)
			handledSizes[change.Key], isBusy[change.Key] = change.Object.Size, true
			if handledCount++; handledCount == keyCount*writeCount/4 {
				err = errStop
			}
		}
		mutex.Unlock()
		time.Sleep(20 * time.Millisecond)
		mutex.Lock()
		for _, change := range changes {
			isBusy[change.Key] = false
		}
		return err
	}
	ctx, cancel := context.WithCancel(t.Context())
	watermarks, finished := make(chan time.Time, 1<<16), make(chan error)
	options := client.ConsumerOptions{
		PollInterval: 5 * time.Millisecond, CompletePassInterval: 50 * time.Millisecond, OnCompletePass: func(startedAt time.Time) { watermarks <- startedAt },
	}
	go func() {
		assert.Equal(t, errStop, c.ConsumeChanges(ctx, options, handle))
		finished <- c.ConsumeChanges(ctx, options, handle)
	}()
	for size := uint64(1); size <= writeCount; size++ {
		for index := range keyCount {
			_, err := c.Put(newContext(t), client.PutRequest{Bucket: "clips", Key: fmt.Sprint(index), Size: size, ChangeLabel: "x"})
			require.NoError(t, err)
		}
		if size%10 == 5 {
			cluster.splitRange("clips", fmt.Sprint(1+size/10*2))
			cluster.restartNode(fmt.Sprint("store-", 1+size/10%3))
		}
	}
	for writtenAt := time.Now(); (<-watermarks).Before(writtenAt); {
	}
	require.Empty(t, listAllChanges(t, c, client.ListChangesRequest{}))
	cancel()
	require.ErrorIs(t, <-finished, context.Canceled)
	for index := range keyCount {
		require.EqualValues(t, writeCount, handledSizes[fmt.Sprint(index)])
	}
}

func TestConsumerWorksThroughAProxy(t *testing.T) {
	p := startClusterWithProxy(t)
	c, err := client.Dial(newContext(t), client.Config{Endpoints: p.cluster.Endpoints(), Proxy: p.Address, CertificateDirectory: p.cluster.CertificateDirectory()})
	require.NoError(t, err)
	defer c.Close()
	makeChanges(t, c, "clips", 30, nil)
	service := zephyrv1connect.NewMetadataServiceClient(p.newHTTPClient(certs.RoleClient), p.url, connect.WithProtoJSON())
	spans, err := service.ListSpans(newContext(t), connect.NewRequest(&zephyrv1.ListSpansRequest{Bucket: "clips"}))
	require.NoError(t, err)
	page, err := service.ListChanges(newContext(t), connect.NewRequest(&zephyrv1.ListChangesRequest{Span: spans.Msg.Spans[0], MaxEntries: 1}))
	require.NoError(t, err)
	first := page.Msg.Changes[0]
	_, err = service.AckChanges(newContext(t), connect.NewRequest(&zephyrv1.AckChangesRequest{
		Entries: []*zephyrv1.ObjectRevision{{Bucket: first.Bucket, Key: first.Key, Revision: first.Revision}},
	}))
	require.NoError(t, err)

	ctx, stop := context.WithCancel(newContext(t))
	defer stop()
	var handledCount atomic.Int64
	err = c.ConsumeChanges(ctx, client.ConsumerOptions{OnCompletePass: func(time.Time) { stop() }}, func(_ context.Context, changes []client.Change) error {
		handledCount.Add(int64(len(changes)))
		return nil
	})
	require.ErrorIs(t, err, context.Canceled)
	require.EqualValues(t, 3*30-1, handledCount.Load())
	require.Empty(t, listAllChanges(t, c, client.ListChangesRequest{}))
}
