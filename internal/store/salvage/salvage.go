// Package salvage reads the replicas of a stopped store, without its cluster, as the source of a backup.
package salvage

import (
	"bytes"
	"context"
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/diskerror"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/upgrade"
)

// ErrNoReplica means that a store has nothing to salvage.
var ErrNoReplica = errors.New("the store has no replica of a user range")

// Config configures [Open].
type Config struct {
	FS vfs.FS
	// Directory has the log and the state of one incarnation, which Open changes. See [NewWorkingCopy].
	Directory string
	// ClusterID is 0 if it is unknown.
	ClusterID uint64
	// MemoryBytes is that of the storage engine. A part has an eighth of it.
	MemoryBytes    int64
	OpenRepository repository.OpenFunc
	// Logger gets a warning for everything that damage keeps from being read.
	Logger *slog.Logger
}

// Disk is the state of a store after all entries of its log. It is safe for concurrent use.
type Disk struct {
	config  Config
	engine  storage.Engine
	machine *apply.StateMachine
	ranges  []*wire.RangeState
}

// Open replays the log.
func Open(config Config) (*Disk, error) {
	options := storage.Options{
		FS: config.FS, Directory: config.FS.PathJoin(config.Directory, upgrade.StateDirectoryName), MemoryBytes: config.MemoryBytes, DisableMerges: true,
		Logger: config.Logger,
	}
	if err := upgrade.Convert(lsm.Open, options); err != nil {
		return nil, err
	}
	engine, err := lsm.Open(options)
	if err != nil {
		return nil, err
	}
	d := &Disk{config: config, engine: engine}
	if err := d.load(); err != nil {
		return nil, errors.Join(err, engine.Close())
	}
	return d, nil
}

func (d *Disk) load() (err error) {
	if d.machine, err = apply.New(d.engine); err != nil {
		return err
	}
	log, groups, err := raftlog.Open(d.config.FS, d.config.FS.PathJoin(d.config.Directory, "log"), raftlog.Retention{})
	if err == nil {
		err = log.Close()
	}
	if err != nil && !errors.Is(err, raftlog.ErrCorrupt) {
		return err
	}
	if len(groups) == 0 {
		d.config.Logger.Warn("the log is missing or damaged, so the writes since the last flush are lost", "error", err)
	}
	replay := &replayer{machine: d.machine, groups: groups}
	if d.ranges, err = replay.replayLog(); err != nil {
		return err
	}
	for _, err := range replay.failures {
		if diskerror.IsAccessFailure(err) {
			return err
		}
		d.config.Logger.Warn("a range lacks its writes from this entry on", "error", err)
	}
	if len(d.ranges) == 0 {
		return ErrNoReplica
	}
	return nil
}

// ListRanges returns the replicas in key order.
func (d *Disk) ListRanges(context.Context) (ranges []*zephyrv1.RangeStatus, _ error) {
	for _, state := range d.ranges {
		ranges = append(ranges, &zephyrv1.RangeStatus{Id: state.Range.RangeId, StartKey: state.Range.StartKey, EndKey: state.Range.EndKey})
	}
	return ranges, nil
}

// ExportPart executes request from the replica listed. It returns backup.UnavailableError if that is nil,
// is damaged, or is older than the request's previous part.
func (d *Disk) ExportPart(ctx context.Context, request *zephyrv1.ExportPartRequest, listed *zephyrv1.RangeStatus) (*zephyrv1.ExportPartResponse, error) {
	files, err := d.config.OpenRepository(request.Location)
	if err := errors.Join(err, backup.CheckClusterID(request.ClusterId, d.config.ClusterID)); err != nil {
		return nil, err
	}
	if listed == nil {
		return nil, backup.UnavailableError{EndBound: request.EndBound}
	}
	snapshot, err := d.machine.NewSnapshot(listed.Id)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	if isOlder(snapshot.GetState(), request.Previous) {
		return nil, backup.UnavailableError{EndBound: request.EndBound}
	}
	export := &backup.Export{Request: request, Repository: files, PartBytes: int(d.config.MemoryBytes / 8)}
	export.Prepare(ctx)
	err = export.Read(snapshot.GetView(), snapshot.GetState())
	if damage, isDamage := errors.AsType[*storage.SpanError](err); isDamage {
		return d.exportBeforeDamage(ctx, request, listed, damage)
	} else if err != nil {
		return nil, err
	}
	part, err := export.Write(ctx)
	return &zephyrv1.ExportPartResponse{ClusterId: d.config.ClusterID, Part: part}, err
}

// exportBeforeDamage ends the part where a damaged file starts, or else gives up only that file's keys.
func (d *Disk) exportBeforeDamage(
	ctx context.Context, request *zephyrv1.ExportPartRequest, listed *zephyrv1.RangeStatus, damage *storage.SpanError,
) (*zephyrv1.ExportPartResponse, error) {
	damaged := apply.GetOwnerSpan(damage.Span)
	start, end := backup.EncodeBound(damaged.Start), backup.EncodeBound(damaged.End)
	switch requested := (storage.Span{Start: request.StartBound, End: request.EndBound}); {
	case !requested.Overlaps(storage.Span{Start: start, End: end}):
		return nil, damage
	case bytes.Compare(start, request.StartBound) > 0:
		request = proto.CloneOf(request)
		request.EndBound = start
		return d.ExportPart(ctx, request, listed)
	}
	d.config.Logger.Warn("skipping the keys of a damaged file", "error", damage)
	return nil, backup.UnavailableError{EndBound: end}
}

// isOlder compares two states of the same keys. Within a range it does so like Raft compares two logs.
func isOlder(state *wire.RangeState, part *zephyrv1.BackupPart) bool {
	if state.Range.RangeId == part.GetRangeId() {
		return state.AppliedPosition < part.Position
	}
	return state.Range.Generation < part.GetGeneration()
}

// Close releases the files.
func (d *Disk) Close() error { return d.engine.Close() }
