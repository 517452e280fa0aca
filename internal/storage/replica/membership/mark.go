package membership

// Mark is where a replica's log stood when it last acknowledged an entry or voted. Only a replica that had forgotten
// nothing makes one, and it keeps that outside its disk.
type Mark struct {
	// Incarnation is that of the process that made the mark.
	Incarnation uint64
	Term        uint64
	Last        Position
}

// Proves reports whether a disk has all that its replica ever promised. The predecessor is the node's last process
// before this one, or 0 if that is unknown. Any other's mark may have been outrun elsewhere.
func (m Mark) Proves(predecessor, term uint64, last Position) bool {
	return predecessor != 0 && m.Incarnation == predecessor && term >= m.Term && last.Compare(m.Last) >= 0
}
