package wire

import "golang.org/x/sys/unix"

// expectCalls has the kernel acknowledge the next request with its reply. In a large cluster most connections are quiet
// between calls, and Linux then sends that in a packet of its own, which is a quarter of the call's. It goes back to
// doing so once it has had to acknowledge anything alone, such as the reply to one of this end's calls.
func (s *socket) expectCalls() {
	if s.raw != nil {
		_ = s.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) }) // it only tunes
	}
}
