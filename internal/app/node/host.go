package node

import (
	"crypto/tls"
	"net"

	"github.com/cockroachdb/pebble/v2/vfs"

	"bulkhead/internal/base/network"
	"bulkhead/internal/base/volatile"
	"bulkhead/internal/base/wire"
)

// Host is what a member runs on. The zero value is a process of its own on this machine.
// The tests on a virtual clock run a whole cluster in one process, and give each member another.
type Host struct {
	Network network.Network
	// Disk is what a node's store and Raft logs write through. It must keep their files in the member's folder.
	Disk  vfs.FS
	Marks volatile.Place
	// Shared says that the process has other members, so this one sets neither its memory limit nor its threads.
	Shared bool
	// Restart takes the place of starting the process anew. It must not return.
	Restart func(cause error)
}

func (h Host) listen(addr string) (net.Listener, error) { return network.OrTCP(h.Network).Listen(addr) }

func (h Host) newClient(config *tls.Config) *wire.Client {
	return wire.NewClientOn(network.OrTCP(h.Network), config)
}
