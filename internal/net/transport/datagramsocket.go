package transport

import (
	"context"
	"errors"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	datagramBatchSize = 32
	// slotBytes is no multiple of a page, so that the starts of received datagrams use different sets of the CPU's cache.
	slotBytes = maxLargeDatagramBytes + 256
	// maxDatagramsPerIteration is about what a socket's buffer holds, so that an overloaded cache
	// refuses requests instead of the kernel dropping them.
	maxDatagramsPerIteration = 4096
	// datagramBufferBytes is asked for. The kernel caps it at net.core.rmem_max and wmem_max.
	datagramBufferBytes = 4 << 20
)

// socketAddress is an IPv4 or IPv6 address as the kernel encodes it. The zero value is no address.
type socketAddress struct {
	raw    unix.RawSockaddrInet6
	length uint32
}

// messageHeader is struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	length uint32
}

// datagramBatch holds the datagrams of one recvmmsg or sendmmsg.
type datagramBatch struct {
	headers   [datagramBatchSize]messageHeader
	vectors   [datagramBatchSize]unix.Iovec
	addresses [datagramBatchSize]socketAddress
	buffer    [datagramBatchSize * slotBytes]byte

	count int
	// A batch to send belongs to one socket, and fills usedBytes of buffer.
	socket    socket
	usedBytes int
}

func newDatagramBatch() *datagramBatch {
	b := &datagramBatch{}
	for index := range b.headers {
		b.headers[index].Iov = &b.vectors[index]
		b.headers[index].SetIovlen(1)
		b.prepareSlot(index, index*slotBytes, maxLargeDatagramBytes, unix.SizeofSockaddrInet6)
	}
	return b
}

func (b *datagramBatch) prepareSlot(index, offset, length int, addressLength uint32) {
	b.vectors[index].Base = &b.buffer[offset]
	b.vectors[index].SetLen(length)
	b.headers[index].Name = (*byte)(unsafe.Pointer(&b.addresses[index].raw))
	b.headers[index].Namelen = addressLength
}

// receive replaces the batch with what has arrived at source. An error, which is the report of an
// earlier loss, counts as no datagram.
func (b *datagramBatch) receive(source socket) (count int) {
	for index := range b.count {
		b.headers[index].Namelen = unix.SizeofSockaddrInet6
	}
	b.count = b.transfer(unix.SYS_RECVMMSG, source, b.headers[:])
	return b.count
}

// get returns a received datagram and its source.
func (b *datagramBatch) get(index int) ([]byte, *socketAddress) {
	b.addresses[index].length = b.headers[index].Namelen
	return b.buffer[index*slotBytes:][:b.headers[index].length], &b.addresses[index]
}

func (b *datagramBatch) hasSpace(source socket) bool {
	return b.count == 0 || b.socket == source && b.count < datagramBatchSize
}

// add returns the buffer for a datagram of length bytes. destination is empty for a connected socket.
func (b *datagramBatch) add(source socket, destination *socketAddress, length int) []byte {
	b.socket, b.addresses[b.count] = source, *destination
	b.prepareSlot(b.count, b.usedBytes, length, destination.length)
	b.count++
	b.usedBytes += length
	return b.buffer[b.usedBytes-length : b.usedBytes : b.usedBytes]
}

// send empties the batch. A datagram that the kernel refuses is lost.
func (b *datagramBatch) send() {
	for index := 0; index < b.count; {
		index += max(b.transfer(unix.SYS_SENDMMSG, b.socket, b.headers[index:b.count]), 1)
	}
	b.count, b.usedBytes = 0, 0
}

func (b *datagramBatch) transfer(systemCall uintptr, s socket, headers []messageHeader) int {
	count, _, errno := unix.RawSyscall6(systemCall, uintptr(s), uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

// dialDatagrams returns a UDP socket that is connected to the address and port of the stream's peer.
func (s socket) dialDatagrams() (socket, error) {
	peer, err := unix.Getpeername(int(s))
	if err != nil {
		return noSocket, os.NewSyscallError("getpeername", err)
	}
	family := unix.AF_INET6
	if _, isIPv4 := peer.(*unix.SockaddrInet4); isIPv4 {
		family = unix.AF_INET
	}
	fd, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return noSocket, os.NewSyscallError("socket", err)
	}
	if err := unix.Connect(fd, peer); err != nil {
		socket(fd).close()
		return noSocket, os.NewSyscallError("connect", err)
	}
	return socket(fd), nil
}

// listenForDatagrams binds count sockets to address. A datagram arrives at the socket whose index
// is its first byte. After an error the caller still closes the returned sockets.
func listenForDatagrams(address string, count int) (sockets []socket, err error) {
	for index := range count {
		// The first socket allows others only once it is bound, so that it cannot join those of
		// another process.
		bound, err := bindDatagramSocket(address, index > 0)
		if err != nil {
			return sockets, err
		}
		sockets = append(sockets, bound)
		if err := errors.Join(
			bound.setOption(unix.SO_REUSEPORT, 1),
			bound.setOption(unix.SO_RCVBUF, datagramBufferBytes),
			bound.setOption(unix.SO_SNDBUF, datagramBufferBytes),
		); err != nil {
			return sockets, err
		}
	}
	if count == 1 {
		return sockets, nil
	}
	returnFirstByte := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS}, {Code: unix.BPF_RET | unix.BPF_A}}
	return sockets, os.NewSyscallError("setsockopt", unix.SetsockoptSockFprog(int(sockets[0]), unix.SOL_SOCKET,
		unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(returnFirstByte)), Filter: &returnFirstByte[0]}))
}

func bindDatagramSocket(address string, isShared bool) (socket, error) {
	var config net.ListenConfig
	if isShared {
		config.Control = func(_, _ string, raw syscall.RawConn) (optionError error) {
			err := raw.Control(func(fd uintptr) { optionError = socket(fd).setOption(unix.SO_REUSEPORT, 1) })
			return errors.Join(err, optionError)
		}
	}
	udp, err := config.ListenPacket(context.Background(), "udp", address)
	if err != nil {
		return noSocket, err
	}
	defer func() { _ = udp.Close() }()
	return detachSocket(udp.(*net.UDPConn))
}

func (s socket) setOption(option, value int) error {
	return os.NewSyscallError("setsockopt", unix.SetsockoptInt(int(s), unix.SOL_SOCKET, option, value))
}
