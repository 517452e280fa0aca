//go:build !linux

package network

import (
	"net"
	"time"
)

func inflowOfSocket(net.Conn) func() Inflow {
	stalls := ownStalls()
	return func() Inflow {
		now := time.Now()
		return Inflow{Last: now, Awake: stalls.awake(now, now)}
	}
}
