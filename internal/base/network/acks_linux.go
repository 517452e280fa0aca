package network

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// DelayAcks has the kernel acknowledge every second packet, or with a reply. Linux otherwise sends an acknowledgement
// alone for a request on a quiet connection, and one for nearly each packet of a stream where packets are large. On a
// small machine behind a tunnel that costs half as much as a full packet. Linux goes back to its own way whenever an
// acknowledgement has waited in vain, so this must be called again and again. A nil socket is left alone.
func DelayAcks(socket syscall.RawConn) {
	if socket != nil {
		_ = socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) }) // it only tunes
	}
}
