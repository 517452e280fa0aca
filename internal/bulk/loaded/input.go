package loaded

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/schema"
)

// Input is what a job reads: files, or the rows of a table.
type Input struct {
	Files []source.Object
	// Originals have other bytes for the same rows. They are marked, but not looked for.
	Originals []source.Object
	// OriginalHead is the hash of their first bytes.
	OriginalHead uint64
	// FolderValues spells the values that a file's folders give to its rows.
	FolderValues func(url string) string
	// Heads has the hash of each file's first bytes, by URL.
	Heads map[string]uint64
	// RowsFrom, unless 0, is the size from which the files are taken to have rows.
	RowsFrom int64
	// Listing names the exact set of Files, which is all that a release before 0.4 recorded.
	Listing string
	From    *schema.Table
	// Lake is the URL of the table in a lake that has the Files, if any.
	Lake string
	// Reading stands for all else that decides the rows' primary keys. The same input under the same
	// Reading gives the same keys. Zero equals no Reading.
	Reading uint64
	// Filter stands for the WHERE that leaves out some of the input's rows. It is 0 if there is none.
	Filter uint64
}

// Digest stands for one way to recognize an input. With fewer bytes, a false match could skip a file.
type Digest = [16]byte

func compareDigests(a, b Digest) int { return bytes.Compare(a[:], b[:]) }

func digestOf(text string, size int64) Digest {
	return xxh3.Hash128(binary.BigEndian.AppendUint64([]byte(text), uint64(size))).Bytes()
}

// namelessEnding tells a stored digest that names no file. A few others have it by chance, and FindOverlap misses those.
var namelessEnding = []byte{0, 0, 0}

func namelessDigest(text string, size int64) Digest {
	d := digestOf(text, size)
	copy(d[len(d)-len(namelessEnding):], namelessEnding)
	return d
}

// content is the sum of a file's bytes, or an object's ETag.
func content(o source.Object) string {
	switch {
	case !o.NeedsSum():
		return o.Version
	case o.IsSummed():
		return strconv.FormatUint(o.Sum, 16)
	}
	return o.URL + "\x00" + o.Version // an earlier release made the plan
}

// byBytes recognizes a file's bytes under any name and time. In another partition's folder they are other rows.
func (in Input) byBytes(o source.Object) Digest {
	return byBytesWith(o, in.FolderValues(o.URL))
}

func byBytesWith(o source.Object, values string) Digest {
	return namelessDigest("bytes "+content(o)+" "+values, o.Size)
}

// byPartition is byBytes with all the folders that could fill a column, whichever columns the table has.
func byPartition(o source.Object) []Digest {
	folders := slices.DeleteFunc(strings.Split(path.Dir(o.URL), "/"), func(f string) bool { return !strings.Contains(f, "=") })
	if slices.Sort(folders); len(folders) == 0 {
		return nil
	}
	return []Digest{byBytesWith(o, "in "+strings.Join(folders, "/"))}
}

// UnderAnyName is the digest that a file keeps when it is renamed within its partition.
func UnderAnyName(o source.Object) Digest { return append(byPartition(o), byBytesWith(o, ""))[0] }

// byHead recognizes a file by its size and first bytes, among the files that were summed or among those that were not.
func (in Input) byHead(o source.Object, summed bool) []Digest {
	head, known := in.Heads[o.URL]
	if !known {
		return nil
	}
	return []Digest{byHeadWith(o, head, summed, in.FolderValues(o.URL))}
}

func byHeadWith(o source.Object, head uint64, summed bool, values string) Digest {
	return namelessDigest(fmt.Sprintf("head %x %t %s", head, summed, values), o.Size)
}

// byOriginalHead sets apart the Originals, which are among the files that were not summed although their sums are known.
func byOriginalHead(o source.Object, head uint64) Digest {
	return namelessDigest(fmt.Sprintf("original head %x", head), o.Size)
}

// lookalikes returns the digests of the files that cannot be told from this one. Two sums differ only if the bytes do.
// But the same bytes get another ETag under another key or in other parts, and an ETag cannot be compared with a sum.
func (in Input) lookalikes(o source.Object) []Digest {
	if o.NeedsSum() {
		return in.byHead(o, false)
	}
	return append(in.byHead(o, false), in.byHead(o, true)...)
}

// byTable recognizes the source of a copy, and byLabel the label of an import into such a source.
func byTable(t *schema.Table) Digest { return byIdentity(t.Identity()) }
func byIdentity(table int64) Digest  { return namelessDigest("table", table) }
func byLabel(label string) Digest    { return namelessDigest("label "+label, 0) }

// bySource is byTable for a table that may be gone.
func bySource(s schema.Source) Digest { return byIdentity(cmp.Or(s.Identity, int64(s.ID))) }

// byFruitlessRead stands, in a copy or a backup, for a file of which a WHERE kept nothing. Only a label asks for it.
func byFruitlessRead(file Digest) Digest { return namelessDigest("fruitless "+string(file[:]), 0) }

// byLake recognizes a table in a lake, whichever files have its rows by now.
func byLake(url string) Digest { return digestOf("lake "+url, 0) }

func byVersion(o source.Object, detail string) Digest {
	return digestOf(o.URL+"\x00"+o.Version+detail, o.Size)
}

// byName returns the digests that recognize a file's bytes under its own name. For a local
// file that has not been summed there is only its stamp, which lasts until the file is touched.
func byName(o source.Object) (digests []Digest) {
	if !o.NeedsSum() {
		return []Digest{byVersion(o, "")}
	}
	if o.Stamp != 0 {
		digests = append(digests, byVersion(o, fmt.Sprint(" stamp ", o.Stamp)))
	}
	if o.IsSummed() {
		digests = append(digests, digestOf(o.URL+"\x00bytes "+content(o), o.Size))
	}
	return digests
}

// identities returns the digests by which Find recognizes a file.
func (in Input) identities(o source.Object) []Digest {
	if strings.Contains(o.URL, "=") { // a migration may have changed which folders fill a column
		return slices.Concat([]Digest{in.byBytes(o), byBytesWith(o, "")}, byPartition(o), byName(o))
	}
	return []Digest{in.byBytes(o)}
}

func (in Input) digestsOf(o source.Object) []Digest {
	digests := slices.Concat(byName(o), in.byHead(o, o.NeedsSum()), byPartition(o), []Digest{in.byBytes(o)})
	if lacksSum(o) {
		digests = append(digests, formerDigests(o, "")...)
	}
	return digests
}

// lacksSum is true of a local file in a plan that a release before 0.6 made. It is recorded as that release would have.
func lacksSum(o source.Object) bool { return o.NeedsSum() && !o.IsSummed() }

// digests returns all that a job marks, in order.
func (in Input) digests() []Digest {
	if in.From != nil {
		return []Digest{byTable(in.From)}
	}
	digests := make([]Digest, 0, 3*len(in.Files))
	for _, o := range in.Files {
		digests = append(digests, in.digestsOf(o)...)
	}
	for _, o := range in.Originals {
		digests = append(digests, byBytesWith(o, ""), byHeadWith(o, in.OriginalHead, false, ""), byOriginalHead(o, in.OriginalHead))
	}
	if in.Lake != "" && len(in.Files) > 0 {
		digests = append(digests, byLake(in.Lake))
	}
	slices.SortFunc(digests, compareDigests)
	return slices.Compact(digests)
}

// ofRows returns the digests whose marks are OfRows.
func (in Input) ofRows() map[Digest]bool {
	digests := map[Digest]bool{}
	if in.From != nil { // copies under a WHERE take another part of it each night
		digests[byTable(in.From)] = in.RowsFrom != 0 && in.Filter == 0
	}
	for _, o := range in.Files {
		if in.RowsFrom == 0 || o.Size < in.RowsFrom {
			continue
		}
		digests[in.byBytes(o)] = true
		for _, d := range in.byHead(o, false) {
			digests[d] = true
		}
	}
	return digests
}

// IsEmpty reports whether there is nothing to remember.
func (in Input) IsEmpty() bool { return in.From == nil && len(in.Files) == 0 }

// isCoveredBy reports whether an earlier load of the input took all the rows that this one would.
func (in Input) isCoveredBy(m mark) bool { return m.Filter == 0 || m.Filter == in.Filter }
