package scenarios

import (
	"archive/zip"
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/test/simulation"
)

// A fixture is a zip file with the data directory of each store and witness of a cell after a power
// loss, and the objects that the cell had acknowledged.

var fixtureName = flag.String("write-fixture", "", "make TestWriteFixture create testdata/NAME.zip")

const (
	fixtureObjectsFile = "objects.json"
	fixtureKeyCount    = 300
	// fixtureAge is the virtual time at which a fixture is saved, and at which it is opened.
	fixtureAge = 10 * time.Second
)

// legacyHashFixtures have deduplication records with XXH3 hashes, which refuse a retry instead of answering it.
var legacyHashFixtures = []string{"v1.zip", "v2.zip", "v2-released.zip"}

// newRetriedPut is the same request for every cluster that has not advanced its time yet.
func (s *scenario) newRetriedPut() *zephyrv1.PutRequest {
	return &zephyrv1.PutRequest{Key: "retried", IfAbsent: true, RequestId: "fixture", FirstSentAt: timestamppb.New(s.process.WallTime())}
}

func TestFixturesOpenWithEveryKey(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, fixturePath := range paths {
		t.Run(filepath.Base(fixturePath), func(t *testing.T) {
			s := newScenarioWithoutBootstrap(t, simulation.Options{})
			retried := s.newRetriedPut()
			expected := s.restoreFixture(fixturePath)
			s.RunFor(fixtureAge)
			s.StartAll()
			for _, n := range slices.Concat(s.GetNodes(1, simulation.RoleStore), s.GetNodes(1, simulation.RoleWitness)) {
				require.NotZero(t, n.GetID(), "%s has discarded its data", n.Name)
			}
			require.NoError(t, s.WaitUntilConsistent())

			listed := s.listObjects()
			require.Len(t, listed, len(expected))
			for index, object := range expected {
				require.EqualExportedValues(t, object, listed[index])
				actual, _ := s.getObject(s.readerCache, object.Key)
				actual.Key, actual.Revision = object.Key, cmp.Or(actual.Revision, actual.Version) // A stored value lacks both.
				require.EqualExportedValues(t, object, actual)
			}
			s.requireFixtureRecords(fixturePath)

			// Deduplication records and version counters are part of the format too.
			original, _ := s.getObject(s.readerCache, retried.Key)
			retried.Bucket = simulation.Bucket
			reply := s.waitForReply(s.startCall(s.writerCache, &wire.Message{Body: &wire.Message_Put{Put: retried}}, callTimeout))
			if slices.Contains(legacyHashFixtures, filepath.Base(fixturePath)) {
				// A second evaluation of if_absent would give FAILED_PRECONDITION.
				require.Equal(t, wire.Code_CODE_DEADLINE_EXCEEDED, reply.GetError().GetCode())
				require.Contains(t, reply.GetError().GetMessage(), "this attempt was not applied")
			} else {
				require.Equal(t, original.Version, reply.GetWriteReply().GetVersion())
			}
			for _, object := range expected {
				require.Greater(t, s.putObject(&zephyrv1.PutRequest{Key: object.Key}).Version, object.Version)
			}
		})
	}
}

func (s *scenario) listObjects() (objects []*zephyrv1.Object) {
	request := &zephyrv1.ListRequest{MaxKeys: 100}
	for objects = s.fetchPage(request).Objects; request.PageToken != ""; {
		objects = append(objects, s.fetchPage(request).Objects...)
	}
	return objects
}

// restoreFixture stops all nodes, replaces their disks, and returns the expected objects.
func (s *scenario) restoreFixture(fixturePath string) []*zephyrv1.Object {
	archive, err := zip.OpenReader(fixturePath)
	require.NoError(s.t, err)
	defer archive.Close()
	images, err := simulation.ReadFixtureDisks(archive)
	require.NoError(s.t, err)
	for _, n := range s.Nodes {
		n.RestoreDisk(cmp.Or(images[n.Name], vfs.NewCrashableMem()))
	}
	content, err := fs.ReadFile(archive, fixtureObjectsFile)
	require.NoError(s.t, err)
	expected := &zephyrv1.ListResponse{}
	require.NoError(s.t, protojson.Unmarshal(content, expected))
	require.NotEmpty(s.t, expected.Objects)
	for _, object := range expected.Objects { // The releases before version 5 have no revisions.
		object.Revision = cmp.Or(object.Revision, object.Version)
	}
	return expected.Objects
}

func TestWriteFixture(t *testing.T) {
	if *fixtureName == "" {
		t.Skip("needs -write-fixture")
	}
	s := newScenarioWithoutBootstrap(t, simulation.Options{Store: store.Config{CheckpointBytes: 40 << 10}})
	retried := s.newRetriedPut()
	require.NoError(t, s.Bootstrap())
	objects := map[string]*zephyrv1.Object{}
	putObject := func(put *zephyrv1.PutRequest) {
		reply := s.putObject(put)
		objects[put.Key] = &zephyrv1.Object{
			Key: put.Key, Version: reply.Version, Revision: reply.Version, ModifiedAt: timestamppb.New(time.Unix(0, reply.ModifiedUnixNanoseconds)),
			Size: put.Size, Checksum: put.Checksum, Location: put.Location, UserMetadata: put.UserMetadata,
		}
	}
	// writeKeys puts every step-th key, and deletes some of them again.
	writeKeys := func(step int) {
		for index := 0; index < fixtureKeyCount; index += step {
			key := fmt.Sprintf("%s/é\x00%03d", []string{leftKey, splitKey, rightKey}[index%3], index)
			putObject(&zephyrv1.PutRequest{
				Key: key, Size: uint64(index * step), Checksum: []byte{byte(index), byte(step)}, Location: fmt.Append(nil, "volume-", index),
				UserMetadata: map[string]string{"step": fmt.Sprint(step)},
			})
			if index%11 == 0 {
				request := &zephyrv1.DeleteRequest{Bucket: simulation.Bucket, Key: key}
				s.requireSuccess(s.startCall(s.writerCache, &wire.Message{Body: &wire.Message_Delete{Delete: request}}, callTimeout))
				delete(objects, key)
			}
		}
	}

	// A checkpoint flushes a merged range's tombstone, a deduplication record and most objects.
	s.splitRange(splitKey)
	s.commitMerge(s.freezeRightRange())
	putObject(retried)
	s.writeFixtureRecords("flushed")
	writeKeys(1)
	s.RunFor(settleDelay)
	// A split, overwrites and deletes are only in the Raft log.
	s.splitRange(rightKey)
	writeKeys(25)
	s.writeFixtureRecords("logged")
	require.Less(t, s.Now(), fixtureAge)
	s.RunFor(fixtureAge - s.Now())
	leader := s.getLeader(leftKey)
	require.Greater(t, s.readGroup(leader, leftKey).Base, routing.InitialPosition)
	require.Nil(t, s.readState(leader.SaveDisk(), s.getRangeID(rightKey)))

	expected := &zephyrv1.ListResponse{}
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		expected.Objects = append(expected.Objects, objects[key])
	}
	s.saveFixture(filepath.Join("testdata", *fixtureName+".zip"), expected)
}

func (s *scenario) saveFixture(fixturePath string, expected *zephyrv1.ListResponse) {
	require.NoFileExists(s.t, fixturePath, "a fixture is never replaced")
	var buffer bytes.Buffer
	archive := zip.NewWriter(&buffer)
	addEntry := func(name string, content io.Reader) {
		entry, err := archive.Create(name)
		require.NoError(s.t, err)
		_, err = io.Copy(entry, content)
		require.NoError(s.t, err)
	}
	for _, n := range slices.Concat(s.GetNodes(1, simulation.RoleStore), s.GetNodes(1, simulation.RoleWitness)) {
		image := n.SaveDisk()
		for paths := []string{dataDirectory}; len(paths) > 0; paths = paths[1:] {
			info, err := image.Stat(paths[0])
			require.NoError(s.t, err)
			if info.IsDir() {
				paths = append(paths, s.listFiles(image, paths[0], "")...)
				continue
			}
			file, err := image.Open(paths[0])
			require.NoError(s.t, err)
			addEntry(n.Name+paths[0], file)
			require.NoError(s.t, file.Close())
		}
	}
	addEntry(fixtureObjectsFile, strings.NewReader(protojson.Format(expected)))
	for fileName, listing := range s.listFixtureRecords() {
		addEntry(fileName, strings.NewReader(protojson.Format(listing)))
	}
	require.NoError(s.t, archive.Close())
	require.NoError(s.t, os.WriteFile(fixturePath, buffer.Bytes(), 0o600))
}
