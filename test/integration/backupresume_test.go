package integration

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

func TestKilledBackupResumesWithoutWritingItsPartsAgain(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, localcluster.Options{Caches: 1}), t.TempDir()
	source.importObjects(1000, 100)
	source.splitRange(backupBucket, "000500")

	// The proxy forwards only the first export.
	var exportCount atomic.Int64
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: source.Endpoints()[0]})
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/ExportPart") && exportCount.Add(1) > 1 {
			_, _ = io.Copy(io.Discard, request.Body) // The server notices a closed connection only after the body.
			<-request.Context().Done()
			return
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	command := exec.CommandContext(newContext(t), binaryPath, "backup", "--to", "file://"+directory, "--endpoint", proxy.Listener.Addr().String())
	require.NoError(t, command.Start())
	listFiles := func(kind string) []string {
		paths, err := filepath.Glob(filepath.Join(directory, kind, "00000001", strings.Repeat("?", 32)))
		require.NoError(t, err)
		return paths
	}
	waitUntil(t, "the backup has saved its progress", func() error {
		if len(listFiles("progress")) == 0 {
			return os.ErrNotExist
		}
		return nil
	})
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	paths := listFiles("data")
	require.Len(t, paths, 1)

	// A part that is exported anew would have another base file, because each range changes.
	source.putObject("000100")
	source.putObject("000900")
	summary := parseSummary(t, source.runClientCommand("backup", "--to", "file://"+directory, "--json"))
	require.EqualValues(t, 1, summary.Number)
	require.FileExists(t, paths[0])
	require.Empty(t, listFiles("progress"))
	target := startCluster(t, localcluster.Options{Caches: 1})
	target.runClientCommand("restore", "--from", "file://"+directory).requireSuccess(t)
	require.Equal(t, source.readContent(), target.readContent())
}
