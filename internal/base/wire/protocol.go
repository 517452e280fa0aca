package wire

import (
	"fmt"

	"bulkhead/internal/base/compat"
)

// Protocol is the name of a cluster version in the TLS handshake.
func Protocol(v compat.Version) string { return fmt.Sprint("bulkhead/", v) }

var (
	spoken = protocolsDownTo(compat.Oldest)
	// offered has the earlier versions too, so that such a member gets through TLS and can be named in the log.
	offered = protocolsDownTo(1)
)

func protocolsDownTo(oldest compat.Version) (names []string) {
	for v := compat.Newest; v >= oldest; v-- {
		names = append(names, Protocol(v))
	}
	return names
}
