package format

import (
	"cmp"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
)

// Most records are plain: quotes stand only round whole fields, and no field has an escape, a line break or what
// may spell NULL. With AVX2 those are cut many at a time, and the splitter sees only the others.

const (
	// plainStretch is how much text is cut at once. It and its cells fit the first-level cache.
	plainStretch = 16 << 10
	// plainBlock is how much of it the assembly reads in a step, and plainOverhang how much more it may look at.
	plainBlock, plainOverhang = 64, 3
	// plainRest is how much text is left to the splitter after a stretch that had too few plain records.
	plainRest = 12 * plainStretch
	// plainRun bounds the records that are put in the grid before any is judged.
	plainRun = 32
	// plainLeast is the shortest text that is worth the half megabyte of plainCuts, which a crowd of tiny files would each take.
	plainLeast = 1 << 10
)

// plainSyntax is what the assembly knows of a syntax.
type plainSyntax struct {
	// These have every bit if there are quotes, if there are escapes, and if CR LF ends a line.
	quotes, escapes, returns uint64
	// Each is a byte, or noByte.
	delimiter, quote, escape, marker uint32
	empty, quotedEmpty               uint32
}

const noByte = 0x100

// A stop is where a record ends, or where it shows that it is not plain, or both.
type stop uint32

const lineStop, oddStop = 1 << 14, 1 << 15

// cells counts those of the stretch, up to this one's.
func (s stop) cells() int { return int(s>>16) + 1 }

// end is the place after it in the stretch.
func (s stop) end() int { return int(s%lineStop) + 1 }

// plainCuts is the memory of a stretch. Each list has room for a step too many.
type plainCuts struct {
	// masks has, for each block, its marks and which of those are line feeds inside quotes.
	masks [plainStretch / plainBlock][2]uint64 //nolint:unused // only the assembly uses it
	// Each mark has its place, and the bytes from the one before it on. The first stands for the stretch's start.
	places [1 + plainStretch + plainBlock]int16
	around [1 + plainStretch + plainBlock][4]byte
	// cells has the field that ends at each.
	cells [plainStretch + plainBlock]columns.Cell
	stops [plainStretch + plainBlock]stop
}

// plainCutter finds the runs of plain records in a window. Start must come first.
type plainCutter struct {
	syntax plainSyntax
	memory []plainCuts // one, from the pool
	// data is the part of the window that it may cut, and lies at origin in the grid's text.
	data   []byte
	origin int

	// The stretch is data[base:limit]. Its next record begins at data[at], and at the given cell.
	base, limit int
	at, cell    int
	stops       []stop
	// ran counts the stops of the last run, and taken the bytes of all the stretch's runs.
	ran, taken int
	// resumeAt ends a rest.
	resumeAt int
}

// start takes the splitter's first whole lines, which are known to be UTF-8.
func (p *plainCutter) start(s *splitter, c *cutter, g *grid, valid int) {
	*p = plainCutter{memory: p.memory, origin: cap(g.window) - cap(s.data)}
	if !lanes.HasAVX2 || valid < plainLeast || !s.cutsQuickly() || s.newline != '\n' || s.delimiter == '\\' || s.delimiter == '\r' {
		return
	}
	marker := (s.nulls.marker + `\`)[0]
	if s.nulls.doubted&otherWords != 0 {
		marker = 'N'
	}
	p.data, p.syntax = s.data[:valid], plainSyntax{
		quotes: allIf(s.quote != 0), escapes: allIf(s.escape != 0), returns: allIf(!s.keepReturns),
		delimiter: uint32(s.delimiter), quote: cmp.Or(uint32(s.quote), noByte), escape: uint32(s.escape),
		marker: uint32(marker), empty: c.empty, quotedEmpty: c.quotedEmpty,
	}
	if p.memory == nil {
		p.memory = pool.Slices[plainCuts]{}.Get(1)
	}
}

func allIf(b bool) uint64 {
	if b {
		return ^uint64(0)
	}
	return 0
}

func (p *plainCutter) close() {
	pool.Slices[plainCuts]{}.Put(p.memory)
	*p = plainCutter{}
}

// run puts up to most plain records in the grid's next rows, from the one at data[from] on.
// It returns their stops, whose ends count from base.
func (p *plainCutter) run(g *grid, from, most int) []stop {
	if from < p.resumeAt || from >= len(p.data) || !p.reach(from) && !p.cut(from) {
		return nil
	}
	width, n := len(g.cells), 0
	for _, s := range p.stops[:min(len(p.stops), most, plainRun)] {
		if s&oddStop != 0 || s.cells() != p.cell+(n+1)*width {
			break
		}
		n++
	}
	// Four records are read at a time, so the last of a stretch that has little but delimiters may be left to the splitter.
	cells := p.memory[0].cells[p.cell:]
	if n = min(n, (len(cells)-1)/width&^3); n > 0 {
		transpose(g.cells, len(g.lines), cells, n)
		p.ran, p.taken = n, p.taken+p.base+p.stops[n-1].end()-from
	}
	return p.stops[:n]
}

// reach goes on to the record at data[from]. It reports false if the stretch has no stop after that,
// or none right before it, as when a stray quote has turned inside and outside round.
func (p *plainCutter) reach(from int) bool {
	if p.ran > 0 && p.base+p.stops[p.ran-1].end() <= from {
		p.stops = p.stops[p.ran-1:]
	}
	for p.ran = 0; len(p.stops) > 0 && p.base+p.stops[0].end() <= from; {
		if s := p.stops[0]; s&lineStop != 0 {
			p.at, p.cell = p.base+s.end(), s.cells()
		}
		p.stops = p.stops[1:]
	}
	return p.at == from && len(p.stops) > 0
}

// cut begins a stretch at data[from], or a rest if the last one was not worth its time.
func (p *plainCutter) cut(from int) bool {
	if p.stops = nil; 3*p.taken < 2*(p.limit-p.base) {
		p.resumeAt, p.limit = from+plainRest, p.base
		return false
	}
	p.base, p.limit, p.at, p.cell, p.taken = from, min(from+plainStretch, len(p.data)), from, 0, 0
	cuts, blocks := &p.memory[0], (p.limit-from+plainBlock-1)/plainBlock
	cuts.places[0], cuts.around[0] = -1, [4]byte{2: p.data[from], 3: p.data[from : from+2][1]}
	mark := markPlain
	if lanes.Has512 {
		mark = markPlain512
	}
	marks := mark(cuts, p.data[from:from+blocks*plainBlock+plainOverhang], &p.syntax) // the window has room after its text
	clear(cuts.places[1+marks:][:8])                                                  // or their stops could have any bits
	p.stops = cuts.stops[:cutMarked(cuts, marks, uint32(p.origin+from), &p.syntax)]
	for n := len(p.stops); n > 0 && (p.stops[n-1].cells() > marks || from+p.stops[n-1].end() > p.limit); n-- {
		p.stops = p.stops[:n-1]
	}
	return true
}

// notePassing takes in one step the first records of a run that need no judging and cannot fill the batch. It returns the others.
func (r *Reader) notePassing(stops []stop, end int64) []stop {
	s, g, base := &r.split, &r.grid, r.plain.base
	if r.screen.plain <= base || g.size+plainStretch >= batchBytes {
		return stops
	}
	n := r.screen.passing(s.data[base:r.screen.plain], s.end-base, int(end)-base, stops[:len(stops)-1])
	if n == 0 {
		return stops
	}
	lines, first := columns.Extend(&g.lines, n), r.extent.Lines+1
	for i := range lines {
		lines[i] = first + int64(i)
	}
	next := base + stops[n-1].end()
	g.size += next - s.end
	r.extent.Lines += int64(n)
	s.end = next
	return stops[n:]
}

// sendPlain sends the plain records that come next and start before end, as long as they are usual.
func (r *Reader) sendPlain(l *layout, end int64, hasUnnamed bool) error {
	s, g, p := &r.split, &r.grid, &r.plain
	for {
		stops := p.run(g, s.end, r.batchLen-len(g.lines))
		if len(stops) == 0 {
			return nil
		}
		stops = r.notePassing(stops, end)
		s.skipTo(s.end)
		for _, stop := range stops {
			if int64(s.end) >= end {
				return nil
			}
			s.start, s.end = s.end, p.base+stop.end()
			s.searched = s.end
			if !r.screen.passes(s) && (marksLen(s.data[s.start:]) > 0 || !r.isUsual(l)) || hasUnnamed && !r.unnamedAreEmpty(l) {
				s.skipTo(s.start)
				return nil
			}
			if !r.noteRow(r.extent.Lines+1, s.end-s.start) {
				r.extent.Lines++
				continue
			}
			err := r.flush()
			if r.extent.Lines++; err != nil {
				return err
			}
			break
		}
	}
}
