//go:build !linux

package network

import (
	"net"
	"time"
)

func silenceOfSocket(net.Conn) time.Duration { return 0 }
