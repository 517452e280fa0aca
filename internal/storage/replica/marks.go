package replica

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"bulkhead/internal/storage/replica/membership"
)

// A crash leaves no time to cut a peer off. So each replica keeps a membership.Mark in its machine's memory,
// from which the node's next process can tell that its disk is current.

// markBytes divides a page, so no mark is torn.
const markBytes = 32

// openMarks takes over the marks of the last process, for the logs that they prove.
func (h *Host) openMarks() error {
	h.marks = h.config.Marks.OpenAlone(cmp.Or(h.config.DataDir, h.config.Dir), h.config.Dir)
	content := h.marks.Read()
	if err := h.marks.Clear(); err != nil {
		return err
	}
	for _, g := range h.allGroups() {
		if at := g.shard * markBytes; at+markBytes <= len(content) && !g.gap {
			word := func(i int) uint64 { return binary.BigEndian.Uint64(content[at+8*i:]) }
			mark := membership.Mark{Incarnation: word(0), Term: word(1), Last: membership.Position{Term: word(2), Index: word(3)}}
			g.fresh = mark.Proves(h.config.Predecessor, g.log.Term, g.log.Last)
			g.mark(g.log.Term)
		}
	}
	return nil
}

// mark comes before any peer hears of a write of the log, which has stored the term.
func (g *group) mark(term uint64) {
	var encoded [markBytes]byte
	if last := g.log.Durable(); (g.trusted || g.fresh) && !g.closed {
		for i, word := range [...]uint64{g.host.config.Incarnation, term, last.Term, last.Index} {
			binary.BigEndian.PutUint64(encoded[8*i:], word)
		}
	}
	if err := g.host.marks.WriteAt(encoded[:], g.shard*markBytes); err != nil {
		panic(fmt.Sprintf("shard %d: its mark can be neither written nor deleted, and would pass an old disk: %v", g.shard, err))
	}
}
