package importer

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

// callTimeout covers the sync of a file, or the flush of a full memtable.
const callTimeout = 15 * time.Second

// LoadPartsTimeout is that of a wire.LoadParts, which the store ends early unless it waits for its repository.
const LoadPartsTimeout = time.Minute

// FindLeaderFunc is Network.FindLeader, and also returns the cluster's ID.
type FindLeaderFunc func(ctx context.Context, key []byte) (clusterID, rangeID uint64, leader *wire.Member, err error)

// nativeNetwork implements Network with the stores' native ports.
type nativeNetwork struct {
	findLeader FindLeaderFunc
	loop       *transport.Loop
	peers      *rpc.Pool // belongs to loop
}

// Connect returns a loader for the cluster of admin. An empty certificateDirectory means plaintext.
// The caller must close it.
func Connect(admin zephyrv1connect.AdminServiceClient, certificateDirectory string, timeout time.Duration) (*Loader, error) {
	credentials, err := adminclient.LoadCredentials(certificateDirectory, certs.RoleAdmin)
	if err != nil {
		return nil, err
	}
	return NewLoader(credentials, timeout, func(ctx context.Context, key []byte) (uint64, uint64, *wire.Member, error) {
		return locateKey(ctx, admin, key)
	})
}

// NewLoader returns a loader with a loop of its own. The caller must close it.
func NewLoader(credentials *certs.Credentials, timeout time.Duration, findLeader FindLeaderFunc) (*Loader, error) {
	loop, err := transport.NewLoop(transport.LoopConfig{Credentials: credentials, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return nil, err
	}
	return &Loader{Network: &nativeNetwork{findLeader: findLeader, loop: loop, peers: rpc.NewPool(loop)}, Timeout: timeout}, nil
}

// NewLocateKeyRequest returns the request with which this release finds the store for key.
func NewLocateKeyRequest(key []byte) *zephyrv1.LocateKeyRequest {
	return &zephyrv1.LocateKeyRequest{Key: key, ReleaseVersion: uint32(clusterversion.Latest)}
}

func locateKey(ctx context.Context, admin zephyrv1connect.AdminServiceClient, key []byte) (clusterID, rangeID uint64, leader *wire.Member, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := admin.LocateKey(ctx, connect.NewRequest(NewLocateKeyRequest(key)))
	if adminclient.IsRetryable(err) || connect.CodeOf(err) == connect.CodeResourceExhausted {
		return 0, 0, nil, &CallError{"the endpoint", &wire.Error{Code: wire.Code_CODE_UNAVAILABLE, Message: err.Error()}}
	} else if err != nil {
		return 0, 0, nil, err
	}
	return response.Msg.ClusterId, response.Msg.RangeId, &wire.Member{Id: response.Msg.LeaderId, Address: response.Msg.LeaderAddress}, nil
}

func (n *nativeNetwork) FindLeader(ctx context.Context, key []byte) (uint64, *wire.Member, error) {
	clusterID, rangeID, leader, err := n.findLeader(ctx, key)
	if err != nil {
		return 0, nil, err
	}
	n.loop.Post(func() {
		if n.loop.GetIdentity().ClusterID == 0 {
			n.loop.SetIdentity(event.Identity{ClusterID: clusterID})
		}
	})
	return rangeID, leader, nil
}

func (n *nativeNetwork) StartCall(store *wire.Member, request *wire.StoreRequest) func() *wire.Message {
	replies, message := make(chan *wire.Message, 1), &wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: request}}
	timeout := callTimeout
	if request.GetLoadParts() != nil {
		timeout = LoadPartsTimeout
	}
	n.loop.Post(func() {
		n.peers.GetMember(store).Call(message, timeout, func(reply *wire.Message) { replies <- reply })
	})
	return func() *wire.Message { return <-replies }
}

func (*nativeNetwork) NewUploadID() uint64          { return rand.Uint64() }
func (*nativeNetwork) Now() time.Time               { return time.Now() }
func (*nativeNetwork) Sleep(duration time.Duration) { time.Sleep(duration) }
func (n *nativeNetwork) Close()                     { n.loop.Close() }
