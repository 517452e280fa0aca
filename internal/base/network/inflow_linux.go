package network

import (
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// inflowOfSocket returns a function for one goroutine at a time. Its call is brief: see that package.
func inflowOfSocket(conn net.Conn) func() Inflow {
	var raw syscall.RawConn
	if socket, isSocket := conn.(syscall.Conn); isSocket {
		raw, _ = socket.SyscallConn() // it fails only once the socket is closed
	}
	stalls, info := ownStalls(), new(unix.TCPInfo)
	ask := func(fd uintptr) {
		size := uint32(unix.SizeofTCPInfo)
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(info)), uintptr(unsafe.Pointer(&size)), 0) //nolint:gosec // the kernel has them only during the call
	}
	var isRead bool
	askUnread := func(fd uintptr) {
		unread, err := unix.IoctlGetInt(int(fd), unix.SIOCINQ)
		isRead = err == nil && unread == 0
	}
	return func() Inflow {
		if *info = (unix.TCPInfo{}); raw != nil { // if the call fails, the request counts as one of several that have just come
			_ = raw.Control(ask)
		}
		now := time.Now()
		last := now.Add(-time.Duration(info.Last_data_recv) * time.Millisecond)
		awake := stalls.awake(last, now)
		if isRead = false; raw != nil && info.Data_segs_in != 0 && awake.Before(last) {
			_ = raw.Control(askUnread)
		}
		return Inflow{Segments: info.Data_segs_in, Last: last, Awake: awake, IsRead: isRead}
	}
}
