package loaded

import (
	"regexp"
	"slices"

	"github.com/zeebo/xxh3"
)

// folders stands for the values that a file's rows have got from its folders. It is zero if they have got none.
type folders struct {
	// Columns is a hash of all the columns' names.
	Columns uint32 `cbor:"1,keyasint,omitempty"`
	// Values has, for each column, a hash of its name and one of its value. A mark for several files lacks them.
	Values [][2]uint32 `cbor:"2,keyasint,omitempty"`
	// Fields is as in content.File, if the Values include its Tops.
	Fields uint32 `cbor:"3,keyasint,omitempty" since:"8"`
}

var folderValue = regexp.MustCompile(`/?(.*?)=("(?:\\.|[^"\\])*")`)

// foldersOf takes a Read's FolderValues.
func foldersOf(values string) (f folders) {
	for _, match := range folderValue.FindAllStringSubmatch(values, -1) {
		f.add(uint32(xxh3.HashString(match[1])), uint32(xxh3.HashString(match[2])))
	}
	return f
}

func (f *folders) add(column, value uint32) {
	f.Columns, f.Values = (f.Columns+column<<1)|1, append(f.Values, [2]uint32{column, value})
}

// differs reports whether some column has got a value in both, and another. So do files with other fields, if each has
// filled a column that the other has not: those are of two feeds, whatever they have in common.
func (f folders) differs(other folders) bool {
	if f.Fields != 0 && other.Fields != 0 && f.Fields != other.Fields && f.fillsMoreThan(other) && other.fillsMoreThan(f) {
		return true
	}
	return slices.ContainsFunc(f.Values, func(own [2]uint32) bool {
		return slices.ContainsFunc(other.Values, func(value [2]uint32) bool { return own[0] == value[0] && own[1] != value[1] })
	})
}

func (f folders) fillsMoreThan(other folders) bool {
	return slices.ContainsFunc(f.Values, func(own [2]uint32) bool {
		return !slices.ContainsFunc(other.Values, func(value [2]uint32) bool { return own[0] == value[0] })
	})
}

// mayGiveSameRows is for files with one content. If they have filled the same columns, their digests of content have settled that.
func (f folders) mayGiveSameRows(other folders) bool {
	return f.Columns != other.Columns && !f.differs(other)
}

// MayGiveSameRows is mayGiveSameRows for the FolderValues of two Reads.
func MayGiveSameRows(a, b string) bool { return foldersOf(a).mayGiveSameRows(foldersOf(b)) }

// Bare is the Identity that a file would have if its folders gave no values. It is zero if they give none.
func (r Read) Bare() Digest { return r.file().Bare }
