package integration

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
)

func writeInput(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "objects.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestImportKeepsFieldsAndReachesCachedMisses(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	c, ctx := cluster.dialClient(), newContext(t)
	deleted, err := c.Put(ctx, client.PutRequest{Bucket: "old", Key: "b"})
	require.NoError(t, err)
	_, err = c.Delete(ctx, client.DeleteRequest{Bucket: "old", Key: "b"})
	require.NoError(t, err)
	cluster.splitRange("old", "b")
	for range 3 {
		_, err = c.Get(ctx, client.GetRequest{Bucket: "old", Key: "b"})
		require.ErrorIs(t, err, client.ErrNotFound)
	}

	path := writeInput(t, "\ufeff"+`{"bucket":"old","key":"b","size":"7","checksum":"AQI=","location":"Aw==","user_metadata":{"n":"é"},`+
		`"modified_at":"2019-05-06T07:08:09.5Z"}`+"\r\n\r\n"+`  {"bucket":"old","key":"a"}`)
	require.Contains(t, cluster.runClientCommand("import", path).requireSuccess(t), "imported 2 objects, of which an earlier run had loaded 0")
	object, err := c.Get(ctx, client.GetRequest{Bucket: "old", Key: "b"})
	require.NoError(t, err)
	require.Greater(t, object.Version, deleted.Object.Version)
	require.True(t, object.ModifiedAt.Equal(time.Date(2019, 5, 6, 7, 8, 9, 5e8, time.UTC)))
	require.Equal(t, "7 [1 2] [3] map[n:é]", fmt.Sprintf("%d %v %v %v", object.Size, object.Checksum, object.Location, object.UserMetadata))

	require.Contains(t, cluster.runClientCommand("import", path).requireSuccess(t), "an earlier run had loaded 2")
	overwritten, err := c.Put(ctx, client.PutRequest{Bucket: "old", Key: "b"})
	require.NoError(t, err)
	require.Greater(t, overwritten.Object.Version, object.Version)
	cluster.runClientCommand("import", path).requireFailure(t, 1, "bucket old is not empty: old/b is not from this import")
	cluster.waitUntilVerified()
}

func TestImportNamesTheBadLineAndLoadsNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Caches: 1})
	for line, expected := range map[string]string{
		`{"bucket":"b","key":"good"}`:                                   "b/good is also in",
		`{"bucket":"b"}`:                                                "line 3: key",
		`{"bucket":"b/c","key":"k"}`:                                    "line 3: bucket",
		`{"bucket":"b","key":"k","sizes":1}`:                            `unknown field "sizes"`,
		`{"bucket":"b","key":"k"`:                                       "line 3: ",
		`{"bucket":"b","key":"k","modified_at":"0001-01-01T00:00:00Z"}`: "line 3: modified_at is 0001",
		strings.Repeat("x", 1<<20):                                      "line 3: the line has more than",
	} {
		path := writeInput(t, `{"bucket":"b","key":"good"}`+"\n\n"+line+"\n")
		cluster.runClientCommand("import", path).requireFailure(t, 1, expected)
	}
	_, err := cluster.dialClient().Get(newContext(t), client.GetRequest{Bucket: "b", Key: "good"})
	require.ErrorIs(t, err, client.ErrNotFound)
}

// The input is large enough for several streams, and so for ranges in both cells.
func TestImportResumesAfterACrashOfItselfAndOfAStore(t *testing.T) {
	t.Parallel()
	const objectCount = 12_000
	cluster := startCluster(t, localcluster.Options{Cells: 2, Caches: 1})
	var input strings.Builder
	for _, number := range rand.Perm(objectCount) {
		fmt.Fprintf(&input, `{"bucket":"b%d","key":"%06d","size":%d,"user_metadata":{"padding":"%04000d"}}`+"\n", number%3, number, number, number)
	}
	path := writeInput(t, input.String())

	c, ctx := cluster.dialClient(), newContext(t)
	command := exec.CommandContext(ctx, binaryPath, "import", path, "--endpoint", cluster.Endpoints()[0], "--certs-dir", cluster.CertificateDirectory())
	progress, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for lines := bufio.NewScanner(progress); lines.Scan() && !strings.HasPrefix(lines.Text(), "checked 12000 of"); {
		t.Log(lines.Text())
	}
	waitUntil(t, "the first object is loaded", func() error {
		_, err := c.Get(ctx, client.GetRequest{Bucket: "b0", Key: "000000"})
		return err
	})
	_, _ = command.Process.Kill(), command.Wait() // It may have finished.
	cluster.restartNode("store-1")

	require.Contains(t, cluster.runClientCommand("import", path).requireSuccess(t), "imported 12000 objects")
	listedCount := 0
	for bucket := range 3 {
		for line := range strings.Lines(cluster.runClientCommand("list", fmt.Sprint("b", bucket)).requireSuccess(t)) {
			if strings.Contains(line, fmt.Sprintf("%06d", 3*(listedCount%(objectCount/3))+bucket)) {
				listedCount++
			}
		}
	}
	require.Equal(t, objectCount, listedCount)
	cluster.waitUntilVerified()
}

// addBalancedRanges gives each of two cells so many empty ranges that the few of an import are within the tolerance
// of the balancer. All keys from the bucket a on stay in one range of cell 1.
func (c *testCluster) addBalancedRanges() {
	const rangesPerCell = 64
	split := func(bucket, key string, cell uint32) {
		require.NoError(c.t, adminclient.Split(newContext(c.t), c.admin, keys.Encode(bucket, key), cell))
	}
	split("2", "", 2)
	for index := range rangesPerCell {
		split("1", fmt.Sprintf("%02d", index), 1)
		split("2", fmt.Sprintf("%02d", index), 2)
	}
	split("a", "", 1)
}

func TestImportSpreadsOverCellsAndMovesNoExistingObject(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Cells: 2, Caches: 1})
	cluster.addBalancedRanges()
	importBuckets := func(buckets ...string) {
		var input strings.Builder
		for number := range 6000 {
			fmt.Fprintf(&input, `{"bucket":%q,"key":"%d","user_metadata":{"padding":"%08000d"}}`+"\n", buckets[number%len(buckets)], number, number)
		}
		cluster.runClientCommand("import", writeInput(t, input.String()), "--max-rate", "1000000").requireSuccess(t)
	}
	getCell := func(name string) string {
		rows := strings.Split(cluster.runClientCommand("ranges", "--key", name).requireSuccess(t), "\n")
		return strings.Fields(rows[1])[1]
	}
	_, err := cluster.dialClient().Put(newContext(t), client.PutRequest{Bucket: "existing", Key: "key"})
	require.NoError(t, err)
	importBuckets("a", "b", "c", "f1", "f2")
	require.Equal(t, "1", getCell("existing/key"))
	importBuckets("g", "h", "i", "j", "k")
	require.Equal(t, [2]string{"1", "2"}, [2]string{getCell("g/0"), getCell("j/0")})
}
