package node

import (
	"fmt"
	"hash/crc32"

	"github.com/prometheus/procfs"
)

// The functions here describe the computer to placement, which works out what nodes share.
// Without /proc they return zero, and the address alone tells computers apart.

// affinity is a short hash of the processors that this process may run on.
func affinity() string {
	self, err := procfs.Self()
	if err != nil {
		return ""
	}
	status, _ := self.NewStatus()
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(fmt.Append(nil, status.CpusAllowedList)))
}

// processors counts the whole computer's, since each of its nodes may be pinned to different ones.
func processors() int {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := proc.Stat()
	return len(stat.CPU)
}
