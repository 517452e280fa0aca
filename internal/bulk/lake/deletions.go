package lake

import (
	"bytes"
	"cmp"
	"context"
	"encoding/ascii85"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"github.com/google/uuid"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format/parquet"
	"bulkhead/internal/bulk/format/weight"
	"bulkhead/internal/bulk/source"
)

// Deletion says where to find positions of rows that a file has and its table has not.
type Deletion struct {
	// File has a vector of Length bytes at Offset, in the frame that Delta and Iceberg share, unless it is Inline.
	File           source.Object `json:",omitzero"`
	Offset, Length int64         `json:",omitempty"`
	Inline         []byte        `json:",omitempty"`
	// Count is that of a vector's positions.
	Count uint64 `json:",omitempty"`
	// Path is set if File is one of Iceberg's lists of positions, and is how that names the data file.
	Path string `json:",omitempty"`
}

const (
	// A vector begins with vectorMagic. Its frame has its length before it, and its CRC after it.
	vectorMagic, frameLen = "\xd1\xd3\x39\x64", 8
	longestVector         = 16 << 20
)

// deletionVector is how Delta's log names one.
type deletionVector struct {
	StorageType, PathOrInlineDv string
	Offset, SizeInBytes         int64
	Cardinality                 uint64
}

func (p *replay) deletionOf(v *deletionVector) (Deletion, error) {
	const uuidLen = 20 // in Z85
	d, text := Deletion{Offset: v.Offset, Length: v.SizeInBytes, Count: v.Cardinality}, v.PathOrInlineDv
	switch v.StorageType {
	case "p":
		d.File.URL = p.urlOf(text)
	case "u":
		cut := max(len(text)-uuidLen, 0)
		id, err := uuid.FromBytes(fromZ85(text[cut:]))
		if err != nil {
			return d, p.damaged("the deletion vector %q has no UUID", text)
		}
		d.File.URL = p.root + "/" + strings.TrimPrefix(fmt.Sprintf("%s/deletion_vector_%s.bin", text[:cut], id), "/")
	case "i":
		if d.Inline = fromZ85(text); d.Length <= 0 || d.Length > int64(len(d.Inline)) {
			return d, p.damaged("an inline deletion vector is cut short")
		}
		d.Inline = d.Inline[:d.Length]
	default:
		return d, p.unsupported("a deletion vector of the storage type %q", v.StorageType)
	}
	return d, nil
}

// fromZ85 returns nil for other text. Z85 is Ascii85 with other digits.
func fromZ85(text string) []byte {
	const digits = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"
	respelt := strings.Map(func(c rune) rune {
		if at := strings.IndexRune(digits, c); at >= 0 {
			return '!' + rune(at)
		}
		return '~' // which is none of Ascii85's
	}, text)
	decoded, err := io.ReadAll(ascii85.NewDecoder(strings.NewReader(respelt)))
	if err != nil {
		return nil
	}
	return decoded
}

// findDeletions pins the versions of the files that hold deletions, of which the log has only the URLs.
func (r *reader) findDeletions(ctx context.Context, files []liveFile) error {
	var named []source.Named
	var pinned []*source.Object
	for _, file := range files {
		for i, d := range file.Deletions {
			if d.Inline == nil {
				named, pinned = append(named, source.Named{URL: d.File.URL}), append(pinned, &file.Deletions[i].File)
			}
		}
	}
	objects, err := r.lookUp(ctx, named...)
	for i, o := range objects {
		*pinned[i] = source.Object{URL: o.URL, Size: o.Size, Version: o.Version}
	}
	return err
}

// Deleted returns the positions, from 0, of the deleted rows of a file that has so many. The lease is that of the file's reader.
func (e Entry) Deleted(ctx context.Context, sources *source.Sources, lease *source.Lease, rows int64) (*roaring64.Bitmap, error) {
	// A bitmap takes at most a bit for each row, and its smallest parts grow so many times when they are decoded.
	const rowsPerByte, vectorExpansion = 8, 12
	all, meter := roaring64.New(), weight.NewMeter(ctx, lease, "the list of the file's deleted rows")
	longest := int64(0)
	for _, d := range e.Deletions {
		longest = max(longest, min(d.Length, longestVector))
	}
	if err := meter.Add(min(rows, math.MaxInt32)/rowsPerByte + vectorExpansion*longest); err != nil {
		return nil, err
	}
	for _, d := range e.Deletions {
		var err error
		if d.Path != "" {
			err = d.addListed(ctx, sources, lease, all, rows)
		} else {
			err = d.addVector(ctx, sources, all)
		}
		if err != nil && ctx.Err() == nil && fault.From(err).Kind == fault.Internal {
			return nil, fault.New(fault.BadInput, "the deletions in %s cannot be read: %v", cmp.Or(d.File.URL, "the log"), err)
		} else if err != nil {
			return nil, err
		}
	}
	return all, nil
}

func (d Deletion) addVector(ctx context.Context, sources *source.Sources, all *roaring64.Bitmap) (err error) {
	vector := d.Inline
	if vector == nil {
		if vector, err = d.fetchVector(ctx, sources); err != nil {
			return err
		}
	}
	portable, marked := bytes.CutPrefix(vector, []byte(vectorMagic))
	// The library makes room for as many bitmaps as the first eight bytes say.
	if !marked || len(portable) < 8 || binary.LittleEndian.Uint64(portable) > uint64(len(portable)/8) {
		return errors.New("they are no portable Roaring bitmap")
	}
	positions := roaring64.New()
	if _, err := positions.ReadFrom(bytes.NewReader(portable)); err != nil {
		return err
	} else if count := positions.GetCardinality(); count != d.Count {
		return fmt.Errorf("they are %d, and the log says %d", count, d.Count)
	}
	return addAscending(ctx, all, positions)
}

// addAscending trusts nothing of a bitmap's own order, by which the library would search it.
// Validate is no use here, since it also refuses a sound bitmap that could have been smaller.
func addAscending(ctx context.Context, all, positions *roaring64.Bitmap) error {
	least, left := uint64(0), positions.GetCardinality()
	if left > math.MaxInt32 {
		return errors.New("they are more than a file has rows")
	}
	batch := make([]uint64, 4096)
	for each := positions.ManyIterator(); left > 0 && ctx.Err() == nil; {
		n := each.NextMany(batch)
		for _, position := range batch[:n] {
			if position < least || position > math.MaxInt64 {
				return errors.New("they are out of order")
			}
			least = position + 1
		}
		if n == 0 || uint64(n) > left {
			return errors.New("they are not as many as their bitmap says")
		}
		all.AddMany(batch[:n])
		if left -= uint64(n); left%(1<<24) < uint64(n) { // or long runs would take a bit for each row
			all.RunOptimize()
		}
	}
	return ctx.Err()
}

func (d Deletion) fetchVector(ctx context.Context, sources *source.Sources) ([]byte, error) {
	if d.Length < 0 || d.Length > longestVector || d.Offset < 0 || d.Offset > d.File.Size-d.Length-frameLen {
		return nil, errors.New("they are too long, or lie outside the file")
	}
	in, err := sources.Open(ctx, d.File, source.Span{Start: d.Offset, End: d.Offset + d.Length + frameLen})
	if err != nil {
		return nil, err
	}
	defer in.Close()
	frame := make([]byte, d.Length+frameLen)
	if _, err := io.ReadFull(in, frame); err != nil {
		return nil, err
	}
	vector := frame[4 : 4+d.Length]
	if binary.BigEndian.Uint32(frame[4+d.Length:]) != crc32.ChecksumIEEE(vector) {
		return nil, errors.New("they fail their checksum")
	}
	return vector, nil
}

func (d Deletion) addListed(ctx context.Context, sources *source.Sources, lease *source.Lease, all *roaring64.Bitmap, rows int64) error {
	return readPositions(ctx, sources, lease, d.File, func(path []byte, position uint64) {
		if string(path) == d.Path && position < uint64(rows) {
			all.Add(position)
		}
	})
}

// readPositions reads a file of position deletes.
func readPositions(ctx context.Context, sources *source.Sources, lease *source.Lease, file source.Object, take func(path []byte, position uint64)) error {
	columns := map[string][]string{"file_path": nil, "pos": nil}
	return readParquet(ctx, sources, lease, file, columns, func(names []string, values []parquet.Values, rows int) error {
		if !slices.Equal(names, []string{"file_path", "pos"}) || values[0].Numbers != nil || values[1].Numbers == nil {
			return errors.New("they are not paths and positions")
		}
		for i, path := range values[0].Cells[:rows] {
			take(path.In(values[0].Text), uint64(values[1].Numbers.Values[i]))
		}
		return nil
	})
}
