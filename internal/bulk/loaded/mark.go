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
	// Job's record then does not say where those rows are.
	Origin uint64
	// Lost is set if Origin's rows may have been lost before they were copied.
	Lost bool
	// Folded is set if the mark stands for later jobs too. Their rows may be left when Job has been undone.
	Folded bool
}

const flagLost, flagFolded = 1, 2

// MarshalBinary gives the fields as varints, without the zeros at the end. A night has hundreds of thousands of marks.
func (m mark) MarshalBinary() (encoded []byte, _ error) {
	var flags uint64
	if m.Lost {
		flags |= flagLost
	}
	if m.Folded {
		flags |= flagFolded
	}
	for _, field := range []uint64{m.Job, m.Origin, m.Reading, m.Filter, flags} {
		encoded = binary.AppendUvarint(encoded, field)
	}
	return bytes.TrimRight(encoded, "\x00"), nil
}

// UnmarshalBinary undoes MarshalBinary.
func (m *mark) UnmarshalBinary(encoded []byte) error {
	var flags uint64
	for _, field := range []*uint64{&m.Job, &m.Origin, &m.Reading, &m.Filter, &flags} {
		value, length := binary.Uvarint(encoded)
		*field, encoded = value, encoded[max(length, 0):]
	}
	if len(encoded) > 0 {
		return fault.New(fault.Corrupt, "the mark of a loaded file is malformed")
	}
	m.Lost, m.Folded = flags&flagLost != 0, flags&flagFolded != 0
	return nil
}
