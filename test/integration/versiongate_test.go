package integration

import (
	"log/slog"
	"net/http"
	"os/exec"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/test/release"
)

const finalizationAdvice = `run "zephyr upgrade finalize"`

func TestNewCallsAndFieldsNeedFinalizationOnEveryInterface(t *testing.T) {
	t.Parallel()
	previousPath, err := release.Build(t.Context(), clusterversion.V4, t.TempDir())
	require.NoError(t, err)
	c := startCluster(t, localcluster.Options{Binary: previousPath, Caches: 1, TLS: true})
	for _, machine := range c.groupIntoMachines() {
		c.installBinary(machine, binaryPath)
	}
	started, err := localcluster.StartProxy(newContext(t), localcluster.ProxyOptions{
		Binary: binaryPath, LogDirectory: t.TempDir(), Endpoints: c.Endpoints(), CertificateDirectory: c.CertificateDirectory(),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, started.Stop()) })
	proxy := &testProxy{started, c, "https://" + started.HTTPAddress}
	credentials, err := certs.Load(c.CertificateDirectory(), certs.RoleClient)
	require.NoError(t, err)
	for url, httpClient := range map[string]*http.Client{
		"https://" + c.Endpoints()[0]: {Transport: &http.Transport{TLSClientConfig: credentials.ClientConfig(), ForceAttemptHTTP2: true}},
		proxy.url:                     proxy.newHTTPClient(certs.RoleClient),
	} {
		for _, encoding := range []connect.ClientOption{connect.WithGRPC(), connect.WithProtoJSON()} {
			requireServiceRefusals(t, zephyrv1connect.NewMetadataServiceClient(httpClient, url, encoding))
		}
	}
	proxied, err := client.Dial(newContext(t), client.Config{
		Endpoints: c.Endpoints(), Proxy: started.Address, CertificateDirectory: c.CertificateDirectory(), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer proxied.Close()
	for _, native := range []*client.Client{c.dialClient(), proxied} {
		requireClientRefusals(t, native)
	}
	for _, arguments := range [][]string{
		{"put", "b/k", "--versioning", "enabled"}, {"put", "b/k", "--attributes", "cold"}, {"put", "b/k", "--change-label", "l"}, {"delete", "b/k", "--if-exists"},
		{"update", "b/k"}, {"batch", writeInput(t, `{"operations":[{"put":{"bucket":"b","key":"k"}}]}`)}, {"changes", "list"},
		{"versions", "get", "b/k"}, {"versions", "delete", "b/k", "--null-version"}, {"versions", "list", "b"},
		{"attachments", "put", "b/k", "n"}, {"attachments", "list"}, {"scan"}, {"delete", "b/k", "--attachment", `{"name":"n","action":"ATTACHMENT_ACTION_PUT"}`},
		{"versions", "import", writeInput(t, `{"bucket":"b","key":"k","modified_at":"2001-01-01T00:00:00Z"}`)},
	} {
		c.runClientCommand(arguments...).requireFailure(t, 2, finalizationAdvice)
	}
	input := writeInput(t, `{"bucket":"b","key":"k","attributes":"Y29sZA=="}`)
	c.runClientCommand("import", input).requireFailure(t, 1, finalizationAdvice)
	require.Empty(t, c.runClientCommand("list", "b").requireSuccess(t))
	c.runClientCommand("put", "old/k").requireSuccess(t)
	directory := t.TempDir()
	require.EqualValues(t, 3, c.writeBackup(directory).FormatVersion)

	c.runClientCommand("upgrade", "finalize").requireSuccess(t)
	c.runClientCommand("import", input).requireSuccess(t)
	c.runClientCommand("put", "old/k", "--versioning", "enabled").requireSuccess(t)
	requirePreviousFailure := func(expectedMessage string, arguments ...string) {
		if arguments[0] != "salvage" {
			arguments = append(arguments, "--endpoint", c.Endpoints()[0], "--certs-dir", c.CertificateDirectory())
		}
		output, err := exec.CommandContext(newContext(t), previousPath, arguments...).CombinedOutput()
		require.Error(t, err, "%v: %s", arguments, output)
		require.Contains(t, string(output), expectedMessage)
	}
	const releaseAdvice = "use the cluster's release of zephyr"
	url := "file://" + directory
	requirePreviousFailure(releaseAdvice, "import", writeInput(t, `{"bucket":"c","key":"k"}`))
	requirePreviousFailure(releaseAdvice, "restore", "--from", url)
	requirePreviousFailure(releaseAdvice, "backup", "--to", url, "--keep", "1")
	requirePreviousFailure(releaseAdvice, "backup", "--to", url, "--allow-partial")
	requirePreviousFailure(releaseAdvice, "backup", "--to", "file://"+t.TempDir())

	manifest := c.writeBackup(directory)
	require.EqualValues(t, 2, manifest.Number)
	require.EqualValues(t, 4, manifest.FormatVersion)
	requirePreviousFailure("the format version is 4", "restore", "--from", url, "--verify-only")
	requirePreviousFailure("the format version is 4", "backup", "--to", url, "--full", "--keep", "1")
	require.NoError(t, c.Kill("store-1"))
	requirePreviousFailure("format version 5", "salvage", c.getNode("store-1").DataDirectory, "--to", "file://"+t.TempDir())
}

func (c *testCluster) writeBackup(directory string) *zephyrv1.BackupManifest {
	c.runClientCommand("backup", "--to", "file://"+directory).requireSuccess(c.t)
	files, err := repository.Open(&zephyrv1.BackupLocation{Url: "file://" + directory})
	require.NoError(c.t, err)
	manifest, err := backup.FindManifest(newContext(c.t), files, 0)
	require.NoError(c.t, err)
	return manifest
}

func getError[Response any](_ Response, err error) error { return err }

func requireServiceRefusals(t *testing.T, service zephyrv1connect.MetadataServiceClient) {
	ctx, put := newContext(t), &zephyrv1.PutRequest{Bucket: "b", Key: "k", Versioning: zephyrv1.Versioning_VERSIONING_SUSPENDED}
	attachments := []*zephyrv1.AttachmentWrite{{Name: "n", Action: zephyrv1.AttachmentAction_ATTACHMENT_ACTION_PUT}}
	for index, err := range []error{
		getError(service.Put(ctx, connect.NewRequest(put))),
		getError(service.Put(ctx, connect.NewRequest(&zephyrv1.PutRequest{Bucket: "b", Key: "k", ChangeLabel: "l"}))),
		getError(service.Delete(ctx, connect.NewRequest(&zephyrv1.DeleteRequest{Bucket: "b", Key: "k", IfLocation: []byte{}}))),
		getError(service.Update(ctx, connect.NewRequest(&zephyrv1.UpdateRequest{Bucket: "b", Key: "k"}))),
		getError(service.GetVersion(ctx, connect.NewRequest(&zephyrv1.GetVersionRequest{Bucket: "b", Key: "k"}))),
		getError(service.DeleteVersion(ctx, connect.NewRequest(&zephyrv1.DeleteVersionRequest{Bucket: "b", Key: "k", NullVersion: true}))),
		getError(service.ListVersions(ctx, connect.NewRequest(&zephyrv1.ListVersionsRequest{Bucket: "b"}))),
		getError(service.ListChanges(ctx, connect.NewRequest(&zephyrv1.ListChangesRequest{}))),
		getError(service.ListSpans(ctx, connect.NewRequest(&zephyrv1.ListSpansRequest{}))),
		getError(service.Put(ctx, connect.NewRequest(&zephyrv1.PutRequest{Bucket: "b", Key: "k", Attachments: attachments}))),
		getError(service.WriteAttachments(ctx, connect.NewRequest(&zephyrv1.WriteAttachmentsRequest{Bucket: "b", Key: "k", Attachments: attachments}))),
		getError(service.ListAttachments(ctx, connect.NewRequest(&zephyrv1.ListAttachmentsRequest{}))),
		getError(service.Scan(ctx, connect.NewRequest(&zephyrv1.ScanRequest{}))),
	} {
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err), "call %d: %v", index, err)
		require.ErrorContains(t, err, finalizationAdvice)
	}
	// A cache refuses the whole batch, and a proxy each operation that the cluster's version lacks.
	response, err := service.Batch(ctx, connect.NewRequest(&zephyrv1.BatchRequest{Operations: []*zephyrv1.BatchOperation{{Request: &zephyrv1.BatchOperation_Put{Put: put}}}}))
	if err == nil {
		require.Contains(t, response.Msg.Results[0].GetError().GetMessage(), finalizationAdvice)
	} else {
		require.ErrorContains(t, err, finalizationAdvice)
	}
}

func requireClientRefusals(t *testing.T, c *client.Client) {
	ctx, attachments := newContext(t), []client.AttachmentWrite{{Name: "n", Action: client.AttachmentPut}}
	for index, err := range []error{
		getError(c.Put(ctx, client.PutRequest{Bucket: "b", Key: "k", Versioning: client.VersioningEnabled})),
		getError(c.Put(ctx, client.PutRequest{Bucket: "b", Key: "k", Attributes: []byte("cold")})),
		getError(c.Delete(ctx, client.DeleteRequest{Bucket: "b", Key: "k", Versioning: client.VersioningEnabled})),
		getError(c.Update(ctx, client.UpdateRequest{Bucket: "b", Key: "k"})),
		getError(c.GetVersion(ctx, client.GetVersionRequest{Bucket: "b", Key: "k"})),
		getError(c.DeleteVersion(ctx, client.DeleteVersionRequest{Bucket: "b", Key: "k", NullVersion: true})),
		getError(c.ListVersions(ctx, client.ListVersionsRequest{Bucket: "b"})),
		getError(c.ListChanges(ctx, client.ListChangesRequest{})),
		getError(c.Put(ctx, client.PutRequest{Bucket: "b", Key: "k", Attachments: attachments})),
		getError(c.WriteAttachments(ctx, client.WriteAttachmentsRequest{Bucket: "b", Key: "k", Attachments: attachments})),
		getError(c.ListAttachments(ctx, client.ListAttachmentsRequest{})),
		getError(c.Scan(ctx, client.ScanRequest{})),
	} {
		require.ErrorIs(t, err, client.ErrInvalidArgument, "call %d", index)
		require.ErrorContains(t, err, finalizationAdvice)
	}
}
