package store

import (
	"bytes"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// checksumResult is a replica's checksum at the last entry that asked for one.
type checksumResult struct {
	position routing.Position
	// report is nil while the checksum is being computed.
	report *zephyrv1.ReplicaChecksum
}

// verifier compares the checksums of the replicas of a range.
type verifier struct {
	*resources
	calls *rpc.Pool
}

// handleVerify makes every replica compute a checksum at one log position, and compares them.
func (v *verifier) handleVerify(c call, l *leadership) {
	r := l.replica
	if r.checksum != nil && r.checksum.report == nil {
		c.Fail(wire.Code_CODE_UNAVAILABLE, "range %d is being verified", r.GetRangeID())
		return
	}
	l.execute(l.Verify(c))
}

// computeChecksum must be called before the replica applies another entry.
func (v *verifier) computeChecksum(r *localReplica) {
	if r.GetApplied().Index() <= r.replayIndex {
		return // nobody waits for an entry from before the boot
	}
	result := &checksumResult{position: r.GetApplied()}
	report := &zephyrv1.ReplicaChecksum{Address: v.self.Address}
	finish := func(err error) {
		if result.report = report; err != nil {
			report.Error = err.Error()
		}
		v.replicas.changed.Signal()
	}
	r.checksum = result
	snapshot, err := v.machine.NewSnapshot(r.GetRangeID())
	if err != nil {
		finish(err)
		return
	}
	v.workers.Run(func() (err error) {
		defer snapshot.Close()
		report.Checksum, report.KeyCount, err = snapshot.ComputeChecksum()
		return err
	}, finish)
}

func (v *verifier) compareChecksums(r *localReplica, c call) {
	d := r.GetDescriptor()
	response := &zephyrv1.VerifyResponse{EndKey: d.EndKey, Replicas: make([]*zephyrv1.ReplicaChecksum, len(d.Replicas))}
	// Replicas get most of the time, so that the caller still learns which one was silent.
	timeout := (c.Deadline - v.loop.Now()) * 9 / 10
	request := wrapStoreRequest(&wire.StoreRequest{
		RangeId: d.RangeId, Operation: &wire.StoreRequest_GetChecksum{GetChecksum: &wire.GetChecksum{Position: r.GetState().AppliedPosition}},
	})
	for index, member := range d.Replicas {
		v.calls.GetMember(member.Store).Call(request, timeout, func(reply *wire.Message) {
			response.Replicas[index] = &zephyrv1.ReplicaChecksum{Address: member.Store.Address, Error: reply.GetError().GetMessage()}
			if reports := reply.GetVerifyResponse().GetReplicas(); len(reports) == 1 {
				response.Replicas[index] = reports[0]
			}
			if slices.Contains(response.Replicas, nil) {
				return
			}
			response.IsConsistent = !slices.ContainsFunc(response.Replicas, func(report *zephyrv1.ReplicaChecksum) bool {
				return len(report.Checksum) == 0 || !bytes.Equal(report.Checksum, response.Replicas[0].Checksum)
			})
			c.Reply(&wire.Message{Body: &wire.Message_VerifyResponse{VerifyResponse: response}})
		})
	}
}

func (v *verifier) handleGetChecksum(c call, r *localReplica, position routing.Position) {
	isStarted := func() bool { return r.checksum != nil && r.checksum.position == position }
	v.replicas.changed.Wait(c.Deadline, func() bool {
		if isStarted() {
			return r.checksum.report != nil
		}
		return r.IsStopped() || r.GetApplied() >= position
	}, func(isDecided bool) {
		switch {
		case !isDecided:
			c.Fail(wire.Code_CODE_DEADLINE_EXCEEDED, "the replica computed no checksum at position %s in time", position)
		case !isStarted():
			c.Fail(wire.Code_CODE_UNAVAILABLE, "the replica has no checksum at position %s", position)
		default:
			c.Reply(&wire.Message{Body: &wire.Message_VerifyResponse{VerifyResponse: &zephyrv1.VerifyResponse{
				Replicas: []*zephyrv1.ReplicaChecksum{r.checksum.report},
			}}})
		}
	})
}
