package loaded

import (
	"bytes"
	"cmp"
	"sync/atomic"

	"bulkhead/internal/bulk/content"
)

// Digest stands for one way to recognize an input. With fewer bytes, a false match could skip a file.
type Digest = [16]byte

func compareDigests(a, b Digest) int { return bytes.Compare(a[:], b[:]) }

// Load lists files that have one Holding. It refers to no record of its table, so it can go wherever the rows go.
type Load struct {
	Holding Holding `cbor:"1,keyasint"`
	Files   []File  `cbor:"2,keyasint"`
	// Rows counts those of the origin, if it has several files and the count is known.
	Rows int64 `cbor:"3,keyasint,omitempty"`
	// OneFile is set if the origin has no other.
	OneFile bool `cbor:"4,keyasint,omitempty"`
	// Former is set if an earlier release made the digests.
	Former bool `cbor:"5,keyasint,omitempty"`
	// FormerReading, unless 0, is what releases up to 0.8 had for the Holding's Reading.
	FormerReading uint64 `cbor:"6,keyasint,omitempty" since:"8"`
	// Shape stands for what the statement took of the files: see plan.Recipe.Shapes. It is 0 if they gave no row, or before 0.9.0.
	Shape uint64 `cbor:"7,keyasint,omitempty" since:"8"`
}

// AnyShape is that of files which were only marked.
const AnyShape = 1

// restate gives a mark of one of the Load's files the Load's Reading, if it has the former one.
func (load Load) restate(m mark) mark {
	if load.FormerReading != 0 && m.Holding.Reading == load.FormerReading {
		m.Holding.Reading = load.Holding.Reading
	}
	return m
}

// filesInALoad bounds a record. An origin with more has several.
const filesInALoad = 256

// File has the digests by which a ledger knows one input.
type File struct {
	// Version stands for its name and its ETag or time, which a listing gives. It may be missing.
	Version Digest `cbor:"1,keyasint,omitzero"`
	// Same stand for what it holds, the surest first. Another file with one of them has the same rows.
	Same []Digest `cbor:"2,keyasint,omitempty"`
	// Bare, if folders have given its rows values, stands for its content without those.
	Bare    Digest  `cbor:"10,keyasint,omitzero"`
	Folders folders `cbor:"11,keyasint,omitzero"`
	// Former are the digests of earlier releases. It does not get them.
	Former []Digest `cbor:"9,keyasint,omitempty"`
	// Aliases are digests that it gets, and that say too little to be sought.
	Aliases []Digest `cbor:"4,keyasint,omitempty"`
	// Name and Beginning find its other editions. The Sample can show that one has some of its rows, but not that it has none.
	Name      Digest         `cbor:"5,keyasint,omitzero"`
	Beginning Digest         `cbor:"6,keyasint,omitzero"`
	Sample    content.Sample `cbor:"7,keyasint,omitzero"`
	// Traits find them as Beginning does: by its last and least rows, and by its first whatever the table takes of those.
	Traits []Digest `cbor:"14,keyasint,omitempty" since:"8"`
	// Stems find those that begin alike but for some columns. Beside has the values of those: a file with another is no edition.
	Stems  []Digest `cbor:"16,keyasint,omitempty" since:"8"`
	Beside folders  `cbor:"17,keyasint,omitzero" since:"8"`
	// Size is that of its text, or -1 if it is compressed. For a label it counts rows.
	Size int64 `cbor:"8,keyasint,omitempty"`
	// URL names it in messages, and is compared with the patterns of earlier releases' jobs.
	URL string `cbor:"12,keyasint,omitempty"`
	// Reused is set if its name is known not to make it an edition of an earlier file.
	Reused bool `cbor:"13,keyasint,omitempty"`

	isLake bool
	// renews is the identity of a known file, of which this is only another version.
	renews Digest
	// isRepetitive is as in content.File.
	isRepetitive bool
}

// identity is the same for a file that is loaded again.
func (f File) identity() Digest {
	if len(f.Same) > 0 {
		return f.Same[0]
	}
	return cmp.Or(append([]Digest{f.Version}, f.Aliases...)...)
}

// likeness says what it means that two files have a digest in common.
type likeness uint8

const (
	sameVersion likeness = iota
	sameContent
	bareContent
	formerContent
	sameName
	// sameRun is for a Beginning or one of the Traits.
	sameRun
	sameStem
	// alias is for a digest that is only marked.
	alias
)

// entry is a Load on its way into a ledger.
type entry struct {
	Load
	by stamp
	// keysNotice is as in the Attempt of its job.
	keysNotice bool
	// isNews is set once one of its marks has said more than those of other jobs. Otherwise it needs no record.
	isNews atomic.Bool
}

// probe is one of a file's digests.
type probe struct {
	digest   Digest
	likeness likeness
	// marked is false for one that is only sought.
	marked bool
	// place is its turn among those that a writer has gathered.
	place int32
	file  *File
	load  *entry
}

func (f *File) eachProbe(load *entry, visit func(probe)) {
	add := func(l likeness, marked bool, digests ...Digest) {
		for _, d := range digests {
			if d != (Digest{}) {
				visit(probe{digest: d, likeness: l, marked: marked, file: f, load: load})
			}
		}
	}
	add(sameVersion, true, f.Version)
	add(sameContent, true, f.Same...)
	add(bareContent, true, f.Bare)
	add(formerContent, false, f.Former...)
	add(sameName, true, f.Name)
	add(sameRun, true, f.Beginning)
	add(sameRun, true, f.Traits...)
	add(sameStem, true, f.Stems...)
	add(alias, true, f.Aliases...)
}

// stamp names the attempt of a job that made an entry. The entry counts if that attempt is the one that was published.
// One with the zero stamp always counts.
type stamp struct {
	_          struct{} `cbor:",toarray"`
	Job, Epoch uint64
}

// mark says that the table holds a file with some digest.
type mark struct {
	By      stamp   `cbor:"1,keyasint,omitzero"`
	Holding Holding `cbor:"2,keyasint"`
	// Name, under a digest of content, is a hash of the name that the file had.
	Name uint64 `cbor:"3,keyasint,omitempty"`
	// Sample and Size are the File's, under the digest of its name.
	Sample content.Sample `cbor:"4,keyasint,omitzero"`
	Size   int64          `cbor:"5,keyasint,omitempty"`
	// Reused is there too. It is also set if a key would notice the rows of another edition.
	Reused bool `cbor:"6,keyasint,omitempty"`
	// Folders is the File's, under its Bare digest. Under its Stems it is its Beside.
	Folders folders `cbor:"7,keyasint,omitzero"`
	// Content, under the digest of its version, is the File's identity. One with no rows has none.
	Content Digest `cbor:"8,keyasint,omitzero"`
	// Shape is the Load's, under the digests of version and content.
	Shape uint64 `cbor:"9,keyasint,omitempty" since:"8"`
}

func (p probe) mark() mark {
	m := mark{By: p.load.by, Holding: p.load.Holding}
	switch p.likeness {
	case sameVersion:
		if m.Content, m.Shape = p.file.renews, p.load.Shape; len(p.file.Same) > 0 && !p.load.Former {
			m.Content = p.file.Same[0]
		}
	case sameContent:
		m.Name, m.Shape = p.file.nameHash(), p.load.Shape
	case bareContent:
		m.Folders = p.file.Folders
	case sameStem:
		m.Folders = p.file.Beside
	case sameName:
		m.Sample, m.Size, m.Reused = p.file.Sample, p.file.Size, p.file.Reused || p.load.keysNotice
	case alias:
		m.Size, m.Folders = p.file.Size, p.file.Folders
	default:
	}
	return m
}

// storedLoad is the record of a Load.
type storedLoad struct {
	_    struct{} `cbor:",toarray"`
	By   stamp
	Load Load
}
