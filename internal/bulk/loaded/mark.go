package loaded

import (
	"bytes"
	"encoding/binary"

	"bulkhead/internal/base/fault"
)

// mark says that a job has read an input.
type mark struct {
	// Job must have been published for the mark to count.
	Job uint64
	// Reading and Filter are as in Input.
	Reading uint64
	Filter  uint64
	// Origin is the job that read the input, if its rows have come by a copy or the mark stands for several jobs.
	Origin uint64
	// Lost is set if some of the rows may have been lost or undone.
	Lost bool
	// Folded is set if the mark stands for later jobs too. Their rows may be left when Job has been undone.
	Folded bool
	// OfRows is set under a digest that names no file, if it stands for the bytes of one with rows, or for a whole table.
	OfRows bool
	// Absent is set if the rows may all have been deleted before their table was copied or backed up.
	Absent bool
	// Moved is set if they may have got other primary keys by then.
	Moved bool
	// Span, unless 0, is the id of the one in which a restore has stored the rows.
	Span uint64
}

const flagLost, flagFolded, flagOfRows, flagAbsent, flagMoved = 1, 2, 4, 8, 16

// standsFor reports whether the mark says that the given job has itself read the input.
func (m mark) standsFor(job uint64) bool {
	return (m.Origin == 0 || m.Origin == m.Job) && (job == m.Job || m.Folded && job > m.Job)
}

// MarshalBinary gives the fields as varints, without the zeros at the end. A night has hundreds of thousands of marks.
func (m mark) MarshalBinary() (encoded []byte, _ error) {
	var flags uint64
	if m.Lost {
		flags |= flagLost
	}
	if m.Folded {
		flags |= flagFolded
	}
	if m.OfRows {
		flags |= flagOfRows
	}
	if m.Absent {
		flags |= flagAbsent
	}
	if m.Moved {
		flags |= flagMoved
	}
	for _, field := range []uint64{m.Job, m.Origin, m.Reading, m.Filter, flags, m.Span} {
		encoded = binary.AppendUvarint(encoded, field)
	}
	return bytes.TrimRight(encoded, "\x00"), nil
}

// UnmarshalBinary undoes MarshalBinary.
func (m *mark) UnmarshalBinary(encoded []byte) error {
	var flags uint64
	for _, field := range []*uint64{&m.Job, &m.Origin, &m.Reading, &m.Filter, &flags, &m.Span} {
		value, length := binary.Uvarint(encoded)
		*field, encoded = value, encoded[max(length, 0):]
	}
	if len(encoded) > 0 {
		return fault.New(fault.Corrupt, "the mark of a loaded file is malformed")
	}
	m.Lost, m.Folded, m.OfRows, m.Absent = flags&flagLost != 0, flags&flagFolded != 0, flags&flagOfRows != 0, flags&flagAbsent != 0
	m.Moved = flags&flagMoved != 0
	return nil
}
