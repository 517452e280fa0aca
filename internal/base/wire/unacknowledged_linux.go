package wire

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// mostUnacknowledged ends a connection that is stuck one way, as behind a wrong MTU. Its peer is still heard, so nothing else would.
const mostUnacknowledged = 15 * time.Second

// LimitUnacknowledged has the kernel end a connection whose data is not acknowledged. Those of a listener inherit that.
func LimitUnacknowledged(raw syscall.RawConn) {
	_ = raw.Control(func(fd uintptr) { // it only tunes
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(mostUnacknowledged.Milliseconds()))
	})
}
