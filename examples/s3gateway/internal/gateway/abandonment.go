package gateway

import (
	"cmp"
	"net"
	"syscall"
	"time"

	"github.com/gofiber/fiber/v3"
	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// halfCloseTimeout is how long a client that has ended its half of the connection is assumed to wait for the
// response. TCP does not tell it from one that has gone. The time counts from the connection's start, because
// no later traffic proves that the client is there: its kernel still delivers the rest of a body, and the
// gateway still sends 100 Continue and the responses to pipelined requests.
const halfCloseTimeout = time.Second

// rejectAbandoned keeps a request from starting a write after its client has gone. A long copy, a slow disk
// or a pause of the gateway would otherwise let it undo what that client writes much later.
func rejectAbandoned(ctx fiber.Ctx) error {
	conn := ctx.RequestCtx().Conn().(*evictableConn)
	ctx.RequestCtx().SetUserValue(catalog.WriteCheckKey{}, func() error { return checkClient(conn) })
	return checkClient(conn)
}

func checkClient(conn *evictableConn) error {
	info, err := readTCPInfo(conn.Conn)
	if info == nil {
		return err
	}
	if info.State == unix.BPF_TCP_ESTABLISHED || info.State == unix.BPF_TCP_CLOSE_WAIT && time.Since(conn.startedAt) < halfCloseTimeout {
		return nil
	}
	return newRequestTimeoutError("the client has closed the connection")
}

// getStartTime returns when a connection without output entered the kernel's accept queue, or the zero time.
func getStartTime(socket net.Conn) time.Time {
	now := time.Now() // A pause before the next line makes the connection older, and not younger.
	if info, _ := readTCPInfo(socket); info != nil {
		return now.Add(-time.Duration(info.Last_data_sent) * time.Millisecond)
	}
	return time.Time{}
}

// readTCPInfo returns nil and no error for a Unix socket.
func readTCPInfo(socket net.Conn) (info *unix.TCPInfo, err error) {
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	if cmp.Or(controlErr, err) != nil {
		return nil, controlErr
	}
	return info, nil
}
