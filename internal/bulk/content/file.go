package content

// File describes a file, or one piece of it.
type File struct {
	_ struct{} `cbor:",toarray"`
	// Stored sums the bytes as the store or the disk has them.
	Stored Sum
	// Expanded sums a compressed file's text, or an Avro file's schema and records. It is empty for other files.
	Expanded Sum
	// Rows counts those that were read, whether or not they were stored.
	Rows   int64
	Sample Sample
}

// Append adds the next piece of the file.
func (f *File) Append(next File) {
	f.Stored.Append(next.Stored)
	f.Expanded.Append(next.Expanded)
	f.Rows += next.Rows
	f.Sample.Append(next.Sample)
}

// Digest is the same for a text whether it is compressed or not, and for Avro whatever its codec and its random marker.
func (f File) Digest() [16]byte {
	if f.Expanded.Size > 0 {
		return f.Expanded.Digest()
	}
	return f.Stored.Digest()
}
