package loaded

import (
	"slices"

	"bulkhead/internal/data/schema"
)

// Any number of a job's files may have one content or one beginning. With a mark for each under that digest, the work
// would grow with their square. So all but the first few share one that spans their origins. What is lost by that, the name
// that each had, is kept under a digest of content and name together.

// crowds watches the probes that a writer gathers.
type crowds struct {
	sizes  map[Digest]int32
	shared map[crowd]*entry
}

// crowd is the files whose marks under a digest differ only in their origins and names.
type crowd struct {
	digest  Digest
	by      stamp
	holding Holding
	folders uint32
}

// thin passes on a probe, or those that take its place.
func (c *crowds) thin(p probe, visit func(probe)) {
	if !p.marked || p.load.Former || p.likeness != sameContent && p.likeness != bareContent && p.likeness != sameRun && p.likeness != sameStem {
		visit(p)
		return
	}
	if c.sizes == nil {
		c.sizes, c.shared = map[Digest]int32{}, map[crowd]*entry{}
	}
	if c.sizes[p.digest]++; c.sizes[p.digest] <= maxMarks {
		visit(p)
		return
	}
	key := crowd{p.digest, p.load.by, p.load.Holding, p.mark().Folders.Columns}
	key.holding.Origins = schema.OriginRange{}
	shared, found := c.shared[key]
	if !found {
		shared = &entry{Load: Load{Holding: p.load.Holding}, by: p.load.by}
		c.shared[key] = shared
		visit(probe{digest: p.digest, likeness: alias, marked: true, file: &File{Folders: folders{Columns: key.folders}}, load: shared})
	}
	shared.Holding.Origins = shared.Holding.Origins.Union(p.load.Holding.Origins)
	if named := p; p.likeness == sameContent {
		named.digest = p.file.underName(p.digest)
		visit(named)
	}
	p.marked = false
	visit(p)
}

func (f File) underName(content Digest) Digest {
	return digestOf("named "+string(content[:])+string(f.Name[:]), 0)
}

// namedContent has the digests under which a mark may have both the file's content and its name.
func (f File) namedContent() []Digest {
	digests := slices.Clone(f.Same)
	for _, content := range f.Same {
		digests = append(digests, f.underName(content))
	}
	return digests
}
