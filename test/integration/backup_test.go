package integration

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	neturl "net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/backupclient"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

const backupBucket, s3Secret = "clips", "secret-of-the-test-server"

// importObjects loads count objects with paddingBytes of random metadata.
func (c *testCluster) importObjects(count, paddingBytes int) {
	c.importIntoBuckets(count, paddingBytes, backupBucket)
}

// importIntoBuckets gives each bucket the objects of importObjects.
func (c *testCluster) importIntoBuckets(count, paddingBytes int, buckets ...string) {
	var input strings.Builder
	random, padding := rand.NewChaCha8([32]byte{}), make([]byte, paddingBytes)
	for index := range count {
		_, _ = random.Read(padding) // It cannot fail.
		for _, bucket := range buckets {
			fmt.Fprintf(&input, `{"bucket":%q,"key":"%06d","size":%d,"location":"AQI=","user_metadata":{"padding":"%x"}}`+"\n", bucket, index, index, padding)
		}
	}
	c.runClientCommand("import", writeInput(c.t, input.String())).requireSuccess(c.t)
}

func (c *testCluster) putObject(key string) client.Object {
	result, err := c.dialClient().Put(newContext(c.t), client.PutRequest{Bucket: backupBucket, Key: key})
	require.NoError(c.t, err)
	return result.Object
}

// readContent returns a line for each object and each garbage record.
func (c *testCluster) readContent() (lines []string) {
	dialed := c.dialClient()
	for item, err := range dialed.ListAll(newContext(c.t), client.ListRequest{Bucket: backupBucket}) {
		require.NoError(c.t, err)
		lines = append(lines, fmt.Sprint(item.Object.Key, " ", xxh3.HashString(fmt.Sprint(item.Object))))
	}
	for _, entry := range listAllGarbage(c.t, dialed, client.ListGarbageRequest{}) {
		lines = append(lines, fmt.Sprint("garbage ", xxh3.HashString(fmt.Sprint(entry))))
	}
	return lines
}

func parseSummary(t *testing.T, result commandResult) (summary backupclient.Summary) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(result.requireSuccess(t)), &summary))
	return summary
}

func TestBackupRestoresIntoAClusterOfAnotherShape(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, localcluster.Options{Caches: 1, TLS: true}), filepath.Join(t.TempDir(), "new")
	url := "file://" + directory
	source.importObjects(8000, 4000)
	enqueueObjects(t, source.dialClient(), backupBucket, 50)
	full := parseSummary(t, source.runClientCommand("backup", "--to", url, "--json"))
	require.EqualValues(t, 8000, full.ObjectCount)

	source.putObject("000100")
	source.runClientCommand("delete", backupBucket+"/007000").requireSuccess(t)
	require.NoError(t, source.Kill(source.findRange(backupBucket, "000100").Leader))
	incremental := parseSummary(t, source.runClientCommand("backup", "--to", url, "--json", "--keep", "1"))
	require.Less(t, incremental.WrittenBytes, full.WrittenBytes/100)
	expected, lostVersion := source.readContent(), source.putObject("lost").Version

	target := startCluster(t, localcluster.Options{Cells: 2, Caches: 1})
	target.runClientCommand("backup", "--to", url).requireFailure(t, 4, "the URL has the backups of cluster "+full.ClusterID)
	paths, err := filepath.Glob(filepath.Join(directory, "data", "00000002", "*"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.NoError(t, os.Remove(paths[0]))
	target.runClientCommand("restore", "--from", url).requireFailure(t, 1, filepath.Base(paths[0])+" is missing")
	require.NoError(t, os.WriteFile(paths[0], make([]byte, len(content)), 0o600))
	target.runClientCommand("restore", "--from", url).requireFailure(t, 1, filepath.Base(paths[0])+" is damaged")
	require.Empty(t, target.readContent())
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))

	target.runClientCommand("restore", "--from", url).requireSuccess(t)
	require.Equal(t, expected, target.readContent())
	require.NotEqual(t, target.findRange(backupBucket, "000000").Cell, target.findRange(backupBucket, "007000").Cell)
	for _, key := range []string{"!", "003000", "007000", "lost"} {
		require.Greater(t, target.putObject(key).Version, lostVersion+1<<39)
	}
	target.runClientCommand("restore", "--from", url).requireFailure(t, 1, "the cluster is not empty: it has clips/!")
	target.waitUntilVerified()

	for role, expected := range map[string]int{certs.RoleClient: http.StatusForbidden, certs.RoleNode: http.StatusForbidden, certs.RoleAdmin: http.StatusBadRequest} {
		config := loadCredentials(t, source.CertificateDirectory(), role).ClientConfig()
		status, _, err := sendHTTP(t, config, http.MethodPost, source.Endpoints()[0], "/zephyr.v1.AdminService/ExportPart", "{}")
		require.NoError(t, err)
		require.Equal(t, expected, status, role)
	}
}

// startS3Server runs versitygw on loopback, with the bucket "backups", and returns its address.
func startS3Server(t *testing.T) string {
	directory := t.TempDir()
	server, root := filepath.Join(directory, "versitygw"), filepath.Join(directory, "root")
	build := exec.CommandContext(t.Context(), "go", "build", "-C", "../../tools/s3server", "-race=false", "-o", server, "github.com/versity/versitygw/cmd/versitygw")
	output, err := build.CombinedOutput()
	require.NoError(t, err, string(output))
	require.NoError(t, os.MkdirAll(filepath.Join(root, "backups"), 0o700))
	group, err := localcluster.NewProcessGroup(directory, nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, group.Stop()) })
	address, err := group.AllocateAddress()
	require.NoError(t, err)
	require.NoError(t, group.Start("s3", []string{server, "--port", address, "--access", "test", "--secret", s3Secret, "posix", "--sidecar", t.TempDir(), root}, nil))
	waitUntil(t, "the S3 server listens", func() error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	return address
}

// newS3Command returns a command that has only the given S3 server and secret in its environment.
func (c *testCluster) newS3Command(address, secret string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(newContext(c.t), binaryPath, append(arguments, "--endpoint", c.Endpoints()[0])...)
	command.Env = []string{"AWS_ENDPOINT_URL=http://" + address, "AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=" + secret, "AWS_EC2_METADATA_DISABLED=true"}
	return command
}

func TestBackupToS3AndAnInterruptedRestore(t *testing.T) {
	t.Parallel()
	const url = "s3://backups/some/prefix/"
	address, source := startS3Server(t), startCluster(t, localcluster.Options{Caches: 1})
	requireOutput := func(command *exec.Cmd, expectedExitCode int, expected string) {
		t.Helper()
		output, _ := command.CombinedOutput()
		require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), string(output))
		require.Contains(t, string(output), expected)
		require.NotContains(t, string(output), s3Secret)
	}
	source.importObjects(6000, 4000)
	requireOutput(source.newS3Command(address, s3Secret+"-wrong", "backup", "--to", url), 1, "SignatureDoesNotMatch")
	requireOutput(source.newS3Command(address, s3Secret, "backup", "--to", "s3://missing"), 1, "NoSuchBucket")
	requireOutput(source.newS3Command(address, s3Secret, "backup", "--to", "s3://test:"+s3Secret+"@backups"), 2, "without a user")
	requireOutput(source.newS3Command(address, "", "backup", "--to", url), 2, "AWS_SECRET_ACCESS_KEY")
	requireOutput(source.newS3Command(address, s3Secret, "backup", "--to", url), 0, "wrote backup 1")
	source.putObject("000100")
	requireOutput(source.newS3Command(address, s3Secret, "backup", "--to", url, "--keep", "1"), 0, " B\n")
	expected := source.readContent()

	// A proxy that refuses some requests ends a command halfway.
	var requestCount, maxRequestCount atomic.Int64
	forwarder := httputil.NewSingleHostReverseProxy(&neturl.URL{Scheme: "http", Host: address})
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Path, "/data/") && requestCount.Add(1) > maxRequestCount.Load() {
			writer.WriteHeader(http.StatusForbidden)
		} else {
			forwarder.ServeHTTP(writer, request)
		}
	}))
	defer proxy.Close()
	proxyAddress := proxy.Listener.Addr().String()
	source.putObject("lost")
	maxRequestCount.Store(5)
	requireOutput(source.newS3Command(proxyAddress, s3Secret, "backup", "--to", url, "--full", "--keep", "1"), 1, "write backup file data/00000003/")
	for _, node := range source.Nodes() {
		log, err := os.ReadFile(source.GetLogPath(node.Name))
		require.NoError(t, err)
		require.NotContains(t, string(log), s3Secret)
	}

	target := startCluster(t, localcluster.Options{Stores: 4, Caches: 1})
	requestCount.Store(0)
	maxRequestCount.Store(1000)
	requireOutput(target.newS3Command(proxyAddress, s3Secret, "restore", "--from", url, "--verify-only"), 0, "verified backup 2")
	maxRequestCount.Store(2*requestCount.Swap(0) - 1)
	requireOutput(target.newS3Command(proxyAddress, s3Secret, "restore", "--from", url), 1, "read backup file data/")
	require.Less(t, len(target.readContent()), len(expected))
	requireOutput(target.newS3Command(address, s3Secret, "restore", "--from", url), 0, "restored backup 2")
	require.Equal(t, expected, target.readContent())
}

// hashFiles returns a hash of each file below directory.
func hashFiles(t *testing.T, directory string) map[string]uint64 {
	hashes := map[string]uint64{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		hashes[path] = xxh3.Hash(content)
		return err
	}))
	return hashes
}

func TestOneDiskOfThreeIsEnough(t *testing.T) {
	t.Parallel()
	source, url := startCluster(t, localcluster.Options{Caches: 1}), "file://"+t.TempDir()
	survivor := source.getNode("store-3").DataDirectory
	require.NoError(t, source.Wipe("store-1")) // Every later write needs the survivor.
	enqueueObjects(t, source.dialClient(), backupBucket, 3)
	source.splitRange(backupBucket, "m")
	source.putObject("a")
	source.putObject("z")
	source.persistCommitIndexes()
	expected := source.readContent()
	runZephyr(t, "salvage", survivor, "--to", url, "--unproven-file", filepath.Join(t.TempDir(), "unproven")).requireFailure(t, 1, "stop its store first")
	require.NoError(t, source.Wipe("store-2"))
	require.NoError(t, source.Kill("store-3"))

	hashes := hashFiles(t, survivor)
	output, _ := runSalvage(t, url, survivor)
	require.Contains(t, output, "not proven current: the disks have the whole logs of 1 of its 3 voters")
	require.Equal(t, hashes, hashFiles(t, survivor))
	target := startCluster(t, localcluster.Options{Caches: 1})
	target.runClientCommand("restore", "--from", url).requireFailure(t, 1, "backup 1 is incomplete")
	target.runClientCommand("restore", "--from", url, "--allow-partial").requireSuccess(t)
	require.Equal(t, expected, target.readContent())
}

// The lost cell has the root range too.
func TestSalvagedDiskCompletesTheBackupOfTheOtherCell(t *testing.T) {
	t.Parallel()
	source, url := startCluster(t, localcluster.Options{Cells: 2, Caches: 1}), "file://"+t.TempDir()
	source.runClientCommand("split", backupBucket+"/m", "--cell", "2").requireSuccess(t)
	require.NoError(t, source.Wipe("store-1"))
	source.importObjects(1500, 4000)
	source.putObject("z")
	source.putObject("a")
	source.persistCommitIndexes()
	expected := source.readContent()
	require.NoError(t, source.Wipe("store-2"))
	require.NoError(t, source.Kill("store-3"))

	endpoint, survivor := source.getNode("cache-2").HTTPAddress, source.getNode("store-3").DataDirectory
	runZephyr(t, "backup", "--to", url, "--endpoint", endpoint, "--timeout", "8s").requireFailure(t, 1, "the keys cannot be read")
	require.Contains(t, runZephyr(t, "backup", "--to", url, "--endpoint", endpoint, "--allow-partial").requireSuccess(t), "missing: (start) to clips/m")
	target := startCluster(t, localcluster.Options{Caches: 1})
	target.runClientCommand("restore", "--from", url).requireFailure(t, 1, "backup 1 is incomplete")

	hashes := hashFiles(t, survivor)
	output, _ := runSalvage(t, url, survivor)
	require.Contains(t, output, "from an earlier backup: clips/m to (end) (backup 1)")
	require.Equal(t, hashes, hashFiles(t, survivor))
	target.runClientCommand("restore", "--from", url).requireFailure(t, 1, "it has 1 spans only from earlier backups")
	target.runClientCommand("restore", "--from", url, "--allow-partial").requireSuccess(t)
	require.Equal(t, expected, target.readContent())
}

func TestBackupThatAStoreCannotWriteExitsWithOne(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t, localcluster.Options{Caches: 1}), t.TempDir()
	cluster.putObject("key")
	require.NoError(t, os.Mkdir(filepath.Join(directory, "data"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "data", "00000001"), nil, 0o600))
	cluster.runClientCommand("backup", "--to", "file://"+directory).requireFailure(t, 1, "not a directory")
}
