package gateway_test

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/gateway"
)

const accessKey, secretKey, region = "test-access", "test-secret", "us-east-1"

const settingsNamespace, bucketsNamespace = "_s3gateway_settings", "_s3gateway_buckets"

// zephyrEndpoint belongs to the `zephyr dev` cluster that the tests share, which runs zephyrBinary.
var zephyrEndpoint, zephyrBinary string

func TestMain(m *testing.M) {
	if err := runWithCluster(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runWithCluster(m *testing.M) (err error) {
	directory, err := os.MkdirTemp("", "s3gateway-test")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	zephyrBinary = filepath.Join(directory, "zephyr")
	if output, err := exec.Command("go", "build", "-C", "../../../..", "-o", zephyrBinary, "./cmd/zephyr").CombinedOutput(); err != nil {
		return fmt.Errorf("build zephyr: %w\n%s", err, output)
	}
	var stopCluster func() error
	if zephyrEndpoint, stopCluster, err = startCluster(filepath.Join(directory, "cluster")); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stopCluster()) }()
	if err := os.Setenv("AWS_EC2_METADATA_DISABLED", "true"); err != nil {
		return err
	}
	slog.SetLogLoggerLevel(slog.LevelError) // Each injected failure causes a warning.
	m.Run()
	return nil
}

func startCluster(directory string) (endpoint string, stop func() error, err error) {
	dev := exec.Command(zephyrBinary, "dev", "--dir", directory, "--port", "0")
	dev.Stderr, dev.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	output, err := dev.StdoutPipe()
	if err != nil {
		return "", nil, err
	}
	if err := dev.Start(); err != nil {
		return "", nil, err
	}
	stop = func() error { return errors.Join(dev.Process.Signal(syscall.SIGTERM), dev.Wait()) }
	line, err := bufio.NewReader(output).ReadString('\n')
	if err != nil {
		return "", nil, errors.Join(fmt.Errorf("wait for zephyr dev: %w", err), stop())
	}
	return regexp.MustCompile(`127\.0\.0\.1:\d+`).FindString(line), stop, nil
}

// startPrivateCluster returns the endpoint of an empty cluster that belongs to t.
func startPrivateCluster(t *testing.T) string {
	endpoint, stop, err := startCluster(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stop()) })
	return endpoint
}

func runCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// fixture is a bucket and an object directory that belong to one test.
type fixture struct {
	t         *testing.T
	endpoint  string
	directory string
	bucket    *string
	// first and second are clients of two gateways.
	first, second *s3.Client
	collector     *catalog.Catalog
	// gatewayCatalogs are those of startGateway.
	gatewayCatalogs []*catalog.Catalog
	// idleTimeout applies to the next startGateway.
	idleTimeout time.Duration
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, endpoint: zephyrEndpoint, directory: t.TempDir()}
	// All directories of the shared cluster need the same owner, and each starts without a generation and writer records.
	owner, err := blobstore.Create(f.directory, "shared")
	require.NoError(t, err)
	zephyr := f.dialZephyr()
	_, err = zephyr.Put(t.Context(), client.PutRequest{Bucket: settingsNamespace, Key: "owner", UserMetadata: map[string]string{"owner": owner, "format": "2"}})
	require.NoError(t, err)
	for _, key := range append(f.listWriterKeys(), "generation") {
		_, err = zephyr.Delete(t.Context(), client.DeleteRequest{Bucket: settingsNamespace, Key: key})
		require.NoError(t, err)
	}
	// The blobs of earlier tests are in other directories, so a copy of this one would be incomplete.
	for item, err := range zephyr.ListAll(t.Context(), client.ListRequest{Bucket: bucketsNamespace}) {
		require.NoError(t, err)
		_, err = zephyr.Delete(t.Context(), client.DeleteRequest{Bucket: bucketsNamespace, Key: item.Object.Key})
		require.NoError(t, err)
	}
	f.startGateways()
	f.createBucket(false)
	return f
}

// createBucket makes a new bucket that of f.
func (f *fixture) createBucket(hasObjectLock bool) {
	f.bucket = new("bucket-" + strings.ToLower(rand.Text()))
	_, err := f.first.CreateBucket(f.t.Context(), &s3.CreateBucketInput{Bucket: f.bucket, ObjectLockEnabledForBucket: &hasObjectLock})
	require.NoError(f.t, err)
}

func (f *fixture) startGateways() {
	f.first, f.second = f.startGateway(interceptedMetadata{}), f.startGateway(interceptedMetadata{})
	f.collector = f.openCatalog(interceptedMetadata{})
}

func (f *fixture) dialZephyr() *client.Client {
	zephyr, err := client.Dial(f.t.Context(), client.Config{Endpoints: []string{f.endpoint}})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, zephyr.Close()) })
	return zephyr
}

func (f *fixture) openCatalog(metadata interceptedMetadata) *catalog.Catalog {
	metadata.Client = f.dialZephyr()
	objects, err := catalog.Open(f.t.Context(), metadata, f.directory)
	require.NoError(f.t, err)
	return objects
}

// startGateway returns a client of a new gateway.
func (f *fixture) startGateway(metadata interceptedMetadata) *s3.Client {
	objects := f.openCatalog(metadata)
	f.gatewayCatalogs = append(f.gatewayCatalogs, objects)
	idleTimeout := f.idleTimeout
	addresses, result := make(chan net.Addr, 1), make(chan error, 1)
	go func() {
		defer close(addresses)
		result <- gateway.Serve(f.t.Context(), objects, gateway.Config{
			Address: "127.0.0.1:0", Region: region, AccessKey: accessKey, SecretKey: secretKey, IdleTimeout: idleTimeout,
			OnListen: func(address net.Addr) { addresses <- address },
		})
	}()
	f.t.Cleanup(func() { require.NoError(f.t, <-result) })
	address := <-addresses
	require.NotNil(f.t, address)
	return newClient("http://"+address.String(), credentials.NewStaticCredentialsProvider(accessKey, secretKey, ""))
}

// newClient returns a client that never retries, and reads no environment or configuration file.
func newClient(endpoint string, provider aws.CredentialsProvider) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &endpoint, UsePathStyle: true, Region: region, Retryer: aws.NopRetryer{}, Credentials: provider,
	})
}

func (f *fixture) newPutInput(key, body string) *s3.PutObjectInput {
	return &s3.PutObjectInput{Bucket: f.bucket, Key: &key, Body: strings.NewReader(body)}
}

// putObject writes through the first gateway and returns the ETag.
func (f *fixture) putObject(key, body string) *string {
	f.t.Helper()
	output, err := f.first.PutObject(f.t.Context(), f.newPutInput(key, body))
	require.NoError(f.t, err)
	return output.ETag
}

// readObject reads through the second gateway.
func (f *fixture) readObject(key string) string {
	f.t.Helper()
	output, err := f.second.GetObject(f.t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: &key})
	require.NoError(f.t, err)
	return readBody(f.t, output)
}

// listBlobs returns the files that remain after a pass of the collector.
func (f *fixture) listBlobs() []string {
	require.NoError(f.t, f.collector.CollectGarbage(f.t.Context(), 0))
	return f.listFiles()
}

// listFiles omits the preallocated spare files.
func (f *fixture) listFiles() []string {
	paths, err := filepath.Glob(filepath.Join(f.directory, "*", "*"))
	require.NoError(f.t, err)
	return slices.DeleteFunc(paths, func(path string) bool { return filepath.Base(filepath.Dir(path)) == "spare" })
}

func readBody(t *testing.T, output *s3.GetObjectOutput) string {
	t.Helper()
	defer output.Body.Close()
	body, err := io.ReadAll(output.Body)
	require.NoError(t, err)
	return string(body)
}

// getErrorCode returns the S3 error code of a call, or "" for a success.
func getErrorCode(_ any, err error) string {
	if failure, isAPIError := errors.AsType[smithy.APIError](err); isAPIError {
		return failure.ErrorCode()
	} else if err != nil {
		return err.Error()
	}
	return ""
}
