package importer

import (
	"math"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/versionedkeys"
)

const (
	chunkBytes = 64 << 10
	// uploadWindow is the number of chunks that a replica may have unanswered.
	uploadWindow = 16
	// versionHeadroom is how many writes a range can apply during an upload without invalidating its versions.
	versionHeadroom = 1 << 22
)

// upload encodes records as pages, once, and sends them to every replica of a range.
type upload struct {
	loader   *Loader
	rangeID  uint64
	replicas []*uploadReplica
	encoder  lsm.ChunkEncoder
	// load is the request that will install the upload.
	load *wire.Import
	// baseVersion is added to the version of each record.
	baseVersion uint64

	chunkCount             uint64
	byteCount, recordCount int
	lastKey, valueBuffer   []byte
	isFinished             bool
}

// uploadReplica is a store that has failed no chunk so far.
type uploadReplica struct {
	store      *wire.Member
	unanswered []func() *wire.Message
}

func newUpload(loader *Loader, target *wire.ImportTarget, keepsVersions bool) *upload {
	files := &wire.ImportedFiles{UploadId: loader.NewUploadID(), MinVersion: math.MaxUint64}
	u := &upload{
		loader: loader, rangeID: target.Range.RangeId, encoder: lsm.NewChunkEncoder(chunkBytes),
		load: &wire.Import{Generation: target.Range.Generation, KeepsVersions: keepsVersions, Files: files},
	}
	if !keepsVersions {
		u.baseVersion = target.LastVersion + versionHeadroom
	}
	for _, store := range target.Stores {
		u.replicas = append(u.replicas, &uploadReplica{store: store})
	}
	return u
}

func (u *upload) addRecord(key, value []byte) error {
	version := u.baseVersion + keys.GetVersion(value)
	u.load.Files.MinVersion, u.load.MaxVersion = min(u.load.Files.MinVersion, version), max(u.load.MaxVersion, version, keys.GetRevision(value))
	u.lastKey, u.valueBuffer = append(u.lastKey[:0], key...), keys.AppendWithVersion(u.valueBuffer[:0], value, version)
	u.load.Files.VersionedBounds = versionedkeys.Set(u.load.Files.VersionedBounds).AddRecord(key, value)
	u.recordCount++
	if chunk := u.encoder.Add(key, u.valueBuffer); chunk != nil {
		u.sendChunk(chunk, false)
		return u.awaitReplies(uploadWindow - 1)
	}
	return nil
}

// finish returns the request that installs the upload, once that is durable on the remaining replicas.
func (u *upload) finish() (*wire.Import, error) {
	u.sendChunk(u.encoder.Finish(), true)
	if err := u.awaitReplies(0); err != nil {
		return nil, err
	}
	for _, replica := range u.replicas {
		u.load.Files.StoreIds = append(u.load.Files.StoreIds, replica.store.Id)
		u.loader.getOutages().recordSuccess(replica.store.Id)
	}
	u.isFinished = true
	return u.load, nil
}

// abort frees the memory and the files of the upload on all stores, unless an entry may name it.
func (u *upload) abort() {
	if u.isFinished {
		return
	}
	request := u.newRequest(&wire.UploadChunk{UploadId: u.load.Files.UploadId, IsAbort: true})
	for _, replica := range u.replicas {
		u.loader.StartCall(replica.store, request) // A store that misses it lets the upload expire.
	}
}

func (u *upload) newRequest(chunk *wire.UploadChunk) *wire.StoreRequest {
	return &wire.StoreRequest{RangeId: u.rangeID, Operation: &wire.StoreRequest_UploadChunk{UploadChunk: chunk}}
}

func (u *upload) sendChunk(data []byte, isLast bool) {
	chunk := &wire.UploadChunk{UploadId: u.load.Files.UploadId, Generation: u.load.Generation, Index: u.chunkCount, Data: data, IsLast: isLast}
	request := u.newRequest(chunk)
	for _, replica := range u.replicas {
		replica.unanswered = append(replica.unanswered, u.loader.StartCall(replica.store, request))
	}
	u.chunkCount, u.byteCount = u.chunkCount+1, u.byteCount+len(data)
}

// awaitReplies waits until each replica has at most maxCount unanswered chunks. The upload continues
// without a follower that stays unreachable, which then needs a snapshot of the whole range. So a
// refusal, such as that of a full disk, fails the upload instead.
func (u *upload) awaitReplies(maxCount int) error {
	for index, replica := range slices.Backward(u.replicas) {
		waitStart := u.loader.Now()
		if err := replica.awaitReplies(maxCount); isUnanswered(err) && index > 0 && u.loader.tryOmitFollower(replica.store.Id, waitStart) {
			u.replicas = slices.Delete(u.replicas, index, index+1)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (r *uploadReplica) awaitReplies(maxCount int) (err error) {
	for ; len(r.unanswered) > maxCount && err == nil; r.unanswered = r.unanswered[1:] {
		_, err = convertReply(r.store, r.unanswered[0]())
	}
	return err
}
