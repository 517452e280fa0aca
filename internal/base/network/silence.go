package network

import (
	"net"
	"time"
)

// Silence returns how long ago a connection's machine last received data on it, whenever the process came to read that.
// It is 0 if that is not known.
func Silence(conn net.Conn) time.Duration {
	if own, knows := conn.(interface{ Silence() time.Duration }); knows {
		return own.Silence()
	}
	return silenceOfSocket(conn)
}
