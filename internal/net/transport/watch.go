package transport

import (
	"golang.org/x/sys/unix"

	"github.com/zephyrline/zephyr/internal/base/event"
)

var _ event.DescriptorWatcher = (*Loop)(nil)

// WatchDescriptor implements event.DescriptorWatcher.
func (l *Loop) WatchDescriptor(descriptor int, callback func()) (stop func(), err error) {
	const mask = unix.EPOLLIN | unix.EPOLLET
	if err := l.poller.outbound.changeInterest(descriptor, 0, mask); err != nil {
		return nil, err
	}
	if l.watchCallbacks == nil {
		l.watchCallbacks = map[int32]func(){}
	}
	l.watchCallbacks[int32(descriptor)] = callback
	return func() {
		_ = l.poller.outbound.changeInterest(descriptor, mask, 0) // Closing the descriptor does it too.
		delete(l.watchCallbacks, int32(descriptor))
	}, nil
}

func (l *Loop) handleOutboundEvent(descriptorEvent unix.EpollEvent) {
	if callback := l.watchCallbacks[descriptorEvent.Fd]; callback != nil {
		callback()
	} else {
		l.conns.handleEvent(descriptorEvent)
	}
}
