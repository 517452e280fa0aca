package network

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func silenceOfSocket(conn net.Conn) (silence time.Duration) {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return 0
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(fd uintptr) { // it fails only once the socket is closed
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			silence = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return silence
}
