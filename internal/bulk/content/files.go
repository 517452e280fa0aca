package content

import (
	"encoding/binary"
	"slices"
)

// Files is a list of them, packed. A worker and the coordinator each keep one for every task until the job ends,
// and as structs they would take three times the room, full of pointers for the collector to follow.
type Files []byte

// Add puts a file at the end.
func (l *Files) Add(f File) {
	b := binary.LittleEndian.AppendUint64(f.Expanded.pack(f.Stored.pack(*l)), f.Head)
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(f.Rows)), f.FromFolders)
	b = binary.AppendUvarint(packFlag(binary.LittleEndian.AppendUint64(b, f.RowSum), f.SkipsColumns), uint64(len(f.Tops)))
	for _, top := range f.Tops {
		b = packFlag(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(b, top.Name), top.Values), top.Differ)
	}
	b = binary.AppendUvarint(b, uint64(f.Fields))
	*l = f.Picked.pack(f.OwnEnds.pack(f.Sample.pack(binary.AppendUvarint(b, uint64(f.Repeat)))))
}

func packFlag(b []byte, flag bool) []byte {
	if flag {
		return append(b, 1)
	}
	return append(b, 0)
}

func (s Sample) pack(b []byte) []byte {
	b = append(b, byte(len(s.First)), byte(len(s.Last)), byte(len(s.Least)))
	for _, rows := range [][]uint32{s.First, s.Last, s.Least} {
		for _, row := range rows {
			b = binary.LittleEndian.AppendUint32(b, row)
		}
	}
	return b
}

func (s Sum) pack(b []byte) []byte {
	if b = binary.AppendUvarint(b, uint64(s.Size)); s.Size == 0 {
		return b
	}
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(b, s.CRC64), s.CRC32)
}

// All yields each file with its place.
func (l Files) All(yield func(int, File) bool) {
	for i := 0; len(l) > 0; i++ {
		f := File{Stored: l.takeSum(), Expanded: l.takeSum(), Head: binary.LittleEndian.Uint64(l.take(8))}
		f.Rows, f.FromFolders = int64(l.takeNumber()), l.takeNumber()
		f.RowSum, f.SkipsColumns = binary.LittleEndian.Uint64(l.take(8)), l.take(1)[0] != 0
		for range l.takeNumber() {
			f.Tops = append(f.Tops, Top{Name: binary.LittleEndian.Uint32(l.take(4)), Values: binary.LittleEndian.Uint32(l.take(4)), Differ: l.take(1)[0] != 0})
		}
		f.Fields = uint32(l.takeNumber())
		f.Repeat, f.Sample, f.OwnEnds, f.Picked = uint32(l.takeNumber()), l.takeSample(), l.takeSample(), l.takeSample()
		if !yield(i, f) {
			return
		}
	}
}

func (l *Files) take(n int) (taken []byte) {
	taken, *l = (*l)[:n], (*l)[n:]
	return taken
}

func (l *Files) takeNumber() uint64 {
	n, length := binary.Uvarint(*l)
	l.take(length)
	return n
}

func (l *Files) takeSum() (s Sum) {
	if s.Size = int64(l.takeNumber()); s.Size != 0 {
		s.CRC64, s.CRC32 = binary.LittleEndian.Uint64(l.take(8)), binary.LittleEndian.Uint32(l.take(4))
	}
	return s
}

func (l *Files) takeSample() Sample {
	counts := l.take(3)
	rows := make([]uint32, counts[0]+counts[1]+counts[2])
	if len(rows) == 0 {
		return Sample{}
	}
	for i := range rows {
		rows[i] = binary.LittleEndian.Uint32(l.take(4))
	}
	first, last := counts[0], counts[0]+counts[1]
	s := Sample{First: slices.Clip(rows[:first]), Last: slices.Clip(rows[first:last])}
	if counts[2] > 0 {
		s.Least = rows[last:]
	}
	return s
}

// Joined takes them for the pieces of one file.
func (l Files) Joined() (file File) {
	for _, piece := range l.All {
		file.Append(piece)
	}
	return file
}
