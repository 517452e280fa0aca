package loaded

import (
	"encoding/binary"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/source"
)

// Tables store these digests, so they must never change.

// Read is a file as a task has read it.
type Read struct {
	Object source.Object
	content.File
	// SamplesAll is set if any of its rows could get into the Sample.
	SamplesAll bool
	// IsColumnar is set if it has no text that would outlast another compression.
	IsColumnar bool
	// MayEndAlike is set if another file could have its last lines, and yet none of the rows that it stores.
	MayEndAlike bool
	// FolderValues spells those that its rows store, of its folders. Set stands for the statement's SET, or is 0.
	FolderValues string
	Set          uint64
	// Assigned spells that SET as more such values.
	Assigned string
	// FormerValues and FormerSet are as releases up to 0.8 had them, with more of the statement and its session.
	FormerValues string
	FormerSet    uint64
	// SetValues spell SET's constants as FormerValues would, had folders given them.
	SetValues []string
	// Original, for a file that was stored in another spelling, sums the bytes that its client sent.
	Original *content.Sum
	// Number is its own among its job's: see schema.Origin.File.
	Number uint32
}

func digestOf(text string, number int64) Digest {
	return xxh3.Hash128(binary.BigEndian.AppendUint64([]byte(text), uint64(number))).Bytes()
}

// byVersion is zero for an object whose listing says too little: one with no ETag. A local file's lasts until it is touched.
func byVersion(o source.Object) Digest {
	switch {
	case !o.NeedsSum():
		return digestOf(o.URL+"\x00"+o.Version, o.Size)
	case o.Stamp != 0:
		return digestOf(fmt.Sprint(o.URL, "\x00", o.Version, " stamp ", o.Stamp), o.Size)
	}
	return Digest{}
}

// byName stays the same when a file is compressed where it lies.
func byName(o source.Object) Digest { return digestOf("name "+format.WithoutCompression(o.URL), 0) }

func (f File) nameHash() uint64 { return binary.BigEndian.Uint64(f.Name[:]) }

func byContent(held Digest, values string) Digest {
	return digestOf("content "+string(held[:])+values, 0)
}

// partitionOf spells all the folders that could fill a column, since a migration may change which of them do.
func partitionOf(o source.Object) string {
	if !strings.Contains(o.URL, "=") {
		return ""
	}
	folders := slices.DeleteFunc(strings.Split(path.Dir(o.URL), "/"), func(f string) bool { return !strings.Contains(f, "=") })
	if slices.Sort(folders); len(folders) == 0 {
		return ""
	}
	return "in " + strings.Join(folders, "/")
}

// file leaves out the content of one without rows. Those are often alike, and do no harm.
func (r Read) file() File {
	f := File{Version: byVersion(r.Object), URL: r.Object.URL, isRepetitive: r.IsRepetitive()}
	if r.Rows == 0 {
		return f
	}
	held := r.Digest()
	f.Name, f.Sample, f.Size = byName(r.Object), r.Sample, r.Object.Size
	f.Same, f.Former = []Digest{byContent(held, r.FolderValues)}, r.formerDigests()
	if format.MayBePacked(r.Object.URL) {
		f.Size = -1
	}
	if r.FolderValues != "" {
		f.Bare, f.Folders = byContent(held, ""), foldersOf(r.FolderValues)
	}
	if r.FormerValues != r.FolderValues && r.FolderValues != "" {
		f.Same = append(f.Same, byContent(held, r.FormerValues))
	}
	if partition := partitionOf(r.Object); partition != "" {
		f.Same = append(f.Same, byContent(held, partition))
	}
	if r.Original != nil && r.Original.Digest() != held {
		f.Same = append(f.Same, byContent(r.Original.Digest(), ""))
	}
	if r.IsColumnar && !r.SkipsColumns && r.SamplesAll && !f.isRepetitive {
		f.Same, f.Size = append(f.Same, digestOf(fmt.Sprint("rows ", r.Rows, r.RowSum, r.Set, r.FolderValues), 0)), -1
	}
	if first, known := r.Sample.Beginning(); known {
		f.Beginning = byRows(first, r.FormerValues, r.FormerSet)
	}
	addTrait := func(rows Digest, known bool) {
		if d := byRows(rows, r.FolderValues, r.Set); known && d != f.Beginning && !slices.Contains(f.Traits, d) {
			f.Traits = append(f.Traits, d)
		}
	}
	addTrait(r.Sample.Beginning())
	ends := r.Sample
	if len(r.OwnEnds.First) > 0 {
		ends = r.OwnEnds
		addTrait(ends.Beginning())
	}
	if r.Rows > content.EndRows && !r.MayEndAlike {
		addTrait(ends.Ending())
	}
	if r.SamplesAll {
		addTrait(r.Core(r.Sample))
	} else {
		addTrait(r.Core(r.Picked))
	}
	f.Stems, f.Beside = r.stems(ends)
	return f
}

// stems returns the digests of the file's first rows that no SET or column of the table changes, and what they leave out.
func (r Read) stems(ends content.Sample) (stems []Digest, beside folders) {
	beside = foldersOf(r.FolderValues + r.Assigned)
	beside.Fields = r.Fields
	for _, top := range r.Tops {
		if beside.add(top.Name, top.Values); top.Differ && len(stems) < 2 { // the table may gain or lose either
			stems = append(stems, digestOf(fmt.Sprint("top ", top.Name), int64(top.Values)))
		}
	}
	if first, known := ends.Beginning(); known && r.FolderValues+r.Assigned != "" {
		stems = append(stems, byRows(first, "", 0))
	}
	if len(stems) == 0 {
		return nil, folders{}
	}
	return stems, beside
}

// Runs joins the digests by which a file is known under another name once it has grown, shrunk or been mended.
type Runs string

// Runs has none if the file has too few different rows.
func (r Read) Runs() (runs Runs) {
	f := r.file()
	for _, d := range append(f.Traits, f.Beginning) {
		if d != (Digest{}) {
			runs += Runs(d[:])
		}
	}
	return runs
}

// Digests splits them.
func (r Runs) Digests() (digests []Digest) {
	for d := range slices.Chunk([]byte(r), len(Digest{})) {
		digests = append(digests, Digest(d))
	}
	return digests
}

// byRows takes a digest of some rows. Snapshots of a slowly changing table have many in common, and are other rows if a folder or SET tells them apart.
func byRows(rows Digest, values string, set uint64) Digest {
	return digestOf("beginning "+string(rows[:])+values, int64(set))
}

// lakeFile stands for a table in a lake, whichever files have its rows by now. Its id outlasts a move, and may be missing.
func lakeFile(id, folder string) File {
	f := File{URL: folder, isLake: true}
	if id != "" {
		f.Same = append(f.Same, digestOf("lake id "+id, 0))
	}
	f.Same = append(f.Same, digestOf("lake "+folder, 0))
	return f
}
