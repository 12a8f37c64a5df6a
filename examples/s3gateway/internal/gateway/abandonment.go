package gateway

import (
	"cmp"
	"net/http"
	"syscall"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

// halfCloseTimeout is how long a client that has ended its half of the connection is assumed to wait for the
// response. TCP does not tell it from one that has gone. The time counts from the connection's start or the
// gateway's last output, because the kernel of a client that has gone still delivers the rest of a body.
const halfCloseTimeout = time.Second

// rejectAbandoned keeps a request from starting a write after its client has gone. A long copy, a slow disk
// or a pause of the gateway would otherwise let it undo what that client writes much later.
func rejectAbandoned(ctx fiber.Ctx) error {
	socket, err := ctx.RequestCtx().Conn().(*evictableConn).Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	ctx.RequestCtx().SetUserValue(catalog.WriteCheckKey{}, func() error { return checkClient(socket) })
	return checkClient(socket)
}

func checkClient(socket syscall.RawConn) (err error) {
	var info *unix.TCPInfo
	controlErr := socket.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	if cmp.Or(controlErr, err) != nil {
		return controlErr // A Unix socket has no TCP_INFO.
	}
	isRecent := time.Duration(info.Last_data_sent)*time.Millisecond < halfCloseTimeout
	if info.State == unix.BPF_TCP_ESTABLISHED || info.State == unix.BPF_TCP_CLOSE_WAIT && isRecent {
		return nil
	}
	return s3err.APIError{Code: "RequestTimeout", Description: "the client has closed the connection", HTTPStatusCode: http.StatusBadRequest}
}
