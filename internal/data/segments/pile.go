package segments

import (
	"bytes"
	"math"
	"slices"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
)

// pile has the entries of many parts as records of one frame, with one dictionary for each lane.
type pile struct {
	layout  columns.Layout
	columns []pileColumn
	lanes   []*pileLane
	frame   frame
	entries int
	buckets
	// The first lanes and bits of a record are its key, unless the entries are not to be ordered.
	keyLanes int
	keyBits  uint
	// text has every word and literal, and the room in which batches are spelled.
	text []byte

	values []block // by lane
	words  records

	*survey

	// spelled is where intern lays out a codebook's words.
	spelled struct {
		text  []byte
		cells []columns.Cell
	}
}

// survey is what a pile knows of its parts while it is filled. On a fleet that is megabytes, which pass from sort to sort.
type survey struct {
	sources   map[*Codebook]*source
	order     []*source
	stretches []stretch
	// stretchOf has the position of each part's.
	stretchOf []int32

	allSources pool.Scratch[source]
	allSpans   pool.Scratch[span]
	allLanes   pool.Scratch[sourceLane]
	allParts   pool.Scratch[[]byte]
}

// surveys keep what their last use referred to, but only until the next collection, which frees both.
var surveys pool.Spares[survey]

func newSurvey() *survey {
	s := surveys.Take()
	if s == nil {
		return &survey{sources: map[*Codebook]*source{}}
	}
	clear(s.sources)
	s.order, s.stretches, s.stretchOf = s.order[:0], s.stretches[:0], s.stretchOf[:0]
	s.allSources.Reset()
	s.allSpans.Reset()
	s.allLanes.Reset()
	s.allParts.Reset()
	return s
}

// pileColumn is a column in one shape. Parts that have it in another are spelled out, and taken as odd.
type pileColumn struct {
	field columns.Field
	shape shape
	lanes []*pileLane
	first int // lane of the pile's
}

type pileLane struct {
	span    span
	spanned bool
	// dictionary is nil unless the values are codes. Literals are added to its words, and never looked up.
	dictionary *dictionary
	literals   int // at most
	none       int64
	// codes has every source's, and interned has those of short lists of words.
	codes    [][]int64
	interned map[string][]int64
}

func (l *pileLane) widen(s span) {
	if l.spanned {
		s = s.join(l.span)
	}
	l.span, l.spanned = s, true
}

// source is how the parts of one codebook go into a pile.
type source struct {
	entries []entry
	lanes   []sourceLane
	foreign []foreignColumn
	count   int // of entries
	spans   []span
	// latest is the position of its last stretch so far, whose records have size bytes.
	latest, size int
}

type sourceLane struct {
	to *pileLane
	// position is that of to in the pile, or of a spare block.
	position int
	codes    []int64 // the pile's, by the codebook's
	// stems is nil unless its literals are abridged.
	stems [][]byte
}

type foreignColumn struct {
	pileColumn
	of *pileColumn
}

var (
	integers pool.Slices[int64]
	allCells pool.Slices[columns.Cell]
)

// newPile keeps no reference to the parts. With ordered, the lanes of its keys can be ranked.
func newPile(layout columns.Layout, parts []Part, ordered bool, pause func() error) (*pile, error) {
	p := &pile{layout: layout, survey: newSurvey()}
	defer func() { surveys.Put(p.survey); p.survey = nil }()
	literals, err := p.surveyParts(parts, ordered)
	if err != nil {
		return nil, err
	}
	order := p.order
	for i, field := range slices.Concat(layout.Key, layout.Payload) {
		p.columns = append(p.columns, pileColumn{field: field, shape: chooseShape(order, i, ordered && i < len(layout.Key))})
	}
	room := 2 * columns.Slack
	for _, c := range p.columns {
		room += min(len(c.shape), 1) * spelledSize
	}
	p.text = pool.Get(room + literals + p.foreignSize(order, literals) + 64<<10)[:room]
	for i := range p.columns {
		c := &p.columns[i]
		c.lanes, c.first = p.newLanes(c), len(p.lanes)
		if p.lanes = append(p.lanes, c.lanes...); ordered && i < len(layout.Key) {
			p.keyLanes = len(p.lanes)
		}
	}
	blocks := len(p.lanes)
	for _, s := range order {
		blocks = max(blocks, p.connect(s))
	}
	for _, l := range p.lanes {
		d := l.dictionary
		if l.literals > 0 {
			d.words = append(allCells.Get(len(d.words) + l.literals)[:0], d.words...)
		}
		if l.literals > 0 || d != nil && l.span.width() > 0 { // any code may become its rank
			l.widen(span{0, int64(len(d.words) + l.literals - 1), 0})
		}
		p.frame.add(l.span)
	}
	p.values, p.words = make([]block, blocks), newRecords(p.frame.words())
	for _, x := range p.frame.fields[:p.keyLanes] {
		p.keyBits += x.width
	}
	settled := p.keyBits
	if slices.ContainsFunc(p.lanes[:p.keyLanes], func(l *pileLane) bool { return l.literals > 0 }) {
		settled = 0
	}
	p.rankWords(pause)
	p.buckets = newBuckets(p.entries, p.frame.words(), settled)
	return p, p.fill(p.stretches, pause)
}

// foreignSize is about what spellForeign adds to the text, which would otherwise be copied again and again as it grew.
func (p *pile) foreignSize(sources []*source, literals int) (size int) {
	for _, s := range sources {
		for i, e := range s.entries {
			if len(e.Shape) > 0 && !slices.Equal(e.Shape, p.columns[i].shape) {
				head := 0
				e.words(firstLane, func(word []byte) { head = max(head, len(word)) })
				size += s.count * (head + int(e.Shape.len()))
			}
		}
	}
	if size == 0 {
		return 0
	}
	return size + literals + spelledSize // heads may be literals
}

func (p *pile) release() {
	integers.Put(p.records)
	pool.Put(p.text)
	for _, l := range p.lanes {
		if l.literals > 0 {
			allCells.Put(l.dictionary.words)
		}
	}
}

func (p *pile) newLanes(c *pileColumn) (lanes []*pileLane) {
	for _, coded := range c.shape.lanes(c.field) {
		l := new(pileLane)
		if coded {
			l.dictionary, l.interned = newDictionary(&p.text, math.MaxInt), map[string][]int64{}
		}
		lanes = append(lanes, l)
	}
	return lanes
}

// surveyParts gathers the parts into stretches, in their order unless they will be sorted, and joins the spans of each codebook's.
func (p *pile) surveyParts(parts []Part, anyOrder bool) (literals int, err error) {
	for i := range parts {
		part := &parts[i]
		s := p.sources[part.Codebook]
		if s == nil {
			s = &p.allSources.Take(1)[0]
			*s = source{latest: -1}
			if s.entries, err = part.Codebook.entries(); err != nil || len(s.entries) != len(p.layout.Key)+len(p.layout.Payload) {
				return 0, errDamaged
			}
			p.sources[part.Codebook], p.order = s, append(p.order, s)
		}
		if s.latest < 0 || !anyOrder && s.latest < len(p.stretches)-1 || !bytes.Equal(p.stretches[s.latest].encoded, part.Frame) {
			if !p.frame.parse(part.Frame) {
				return 0, errDamaged
			} else if n := len(p.frame.fields); s.latest < 0 {
				s.spans = p.allSpans.Take(n)[:0]
			}
			s.widen(&p.frame)
			s.latest, s.size, p.stretches = len(p.stretches), p.frame.bytes(), append(p.stretches, stretch{source: s, encoded: part.Frame})
		}
		n, expanded := part.counts()
		text := len(part.Data) - int(n)*s.size // with the counts
		if text < 0 {
			return 0, errDamaged
		}
		p.stretches[s.latest].count++
		p.stretchOf = append(p.stretchOf, int32(s.latest))
		s.count, p.entries, literals = s.count+int(n), p.entries+int(n), literals+text+int(expanded)
	}
	for i, at := range p.stretchOf {
		to := &p.stretches[at]
		if to.parts == nil {
			to.parts = p.allParts.Take(to.count)[:0]
		}
		to.parts = append(to.parts, parts[i].Data)
	}
	p.frame.reset()
	return literals, nil
}

func (s *source) widen(f *frame) {
	known := len(s.spans)
	for k := range f.fields {
		if x := f.fields[k].span; k >= known {
			s.spans = append(s.spans, x)
		} else if x != s.spans[k] {
			s.spans[k] = s.spans[k].join(x)
		}
	}
}

// words calls visit with each word of a lane.
func (e *entry) words(lane int, visit func(word []byte)) { eachWord(e.Words[lane], visit) }

func eachWord(list []byte, visit func(word []byte)) {
	for len(list) > 0 {
		end := 1 + int(list[0])
		visit(list[1:end])
		list = list[end:]
	}
}

// chooseShape takes the shape of most entries. A key keeps its pieces only if they order as its cells do:
// all sources cut it alike, only NULLs and empty text are odd, and no head begins another.
func chooseShape(sources []*source, column int, key bool) (best shape) {
	var shapes []shape
	var counts []int
	for _, s := range sources {
		i := slices.IndexFunc(shapes, func(o shape) bool { return slices.Equal(o, s.entries[column].Shape) })
		if i < 0 {
			i, shapes, counts = len(shapes), append(shapes, s.entries[column].Shape), append(counts, 0)
		}
		counts[i] += s.count
	}
	if best = shapes[slices.Index(counts, slices.Max(counts))]; !key || len(best) == 0 {
		return best
	}
	var heads [][]byte
	ordered := len(shapes) == 1
	for _, s := range sources {
		if !ordered {
			return nil
		}
		e, spans := &s.entries[column], s.spans
		for _, before := range s.entries[:column] {
			spans = spans[len(before.Words):]
		}
		ordered = spans[oddLane].least >= none && spans[firstLane].least >= none
		e.words(oddLane, func(word []byte) { ordered = ordered && len(word) <= 1 })
		e.words(firstLane, func(word []byte) { heads = append(heads, word) })
	}
	slices.SortFunc(heads, bytes.Compare)
	for i := 1; i < len(heads); i++ {
		ordered = ordered && (len(heads[i]) == len(heads[i-1]) || !bytes.HasPrefix(heads[i], heads[i-1]))
	}
	if !ordered {
		return nil
	}
	return best
}

// connect maps a source's lanes and codes to the pile's, and returns how many blocks reading it takes.
func (p *pile) connect(s *source) (blocks int) {
	blocks, s.lanes = len(p.lanes), p.allLanes.Take(len(s.spans))[:0]
	for i := range s.entries {
		e, c := &s.entries[i], &p.columns[i]
		if !slices.Equal(e.Shape, c.shape) {
			foreign := foreignColumn{pileColumn{field: c.field, shape: e.Shape, first: blocks}, c}
			foreign.lanes = p.newLanes(&foreign.pileColumn)
			c.lanes[oddLane].literals += s.count
			for _, l := range c.lanes {
				l.widen(only(none))
			}
			s.foreign, blocks = append(s.foreign, foreign), blocks+len(foreign.lanes)
			c = &foreign.pileColumn
		}
		for k, l := range c.lanes {
			from, to := s.spans[len(s.lanes)], sourceLane{to: l, position: c.first + k}
			if l.dictionary != nil {
				to.codes, to.stems = p.intern(l, e, k), e.stems[k]
				if from.least < none {
					l.literals += s.count
					l.widen(span{none, 1, 0})
				}
				from = spanOf(to.codes[max(from.least, none) : max(from.most, none)+1])
			}
			l.widen(from)
			s.lanes = append(s.lanes, to)
		}
	}
	return blocks
}

// intern returns the codes that a lane of the pile has for the words of a codebook's. Sources that have the same words share them.
func (p *pile) intern(l *pileLane, e *entry, lane int) []int64 {
	if codes, known := l.interned[string(e.Words[lane])]; known {
		return codes
	}
	text, cells := slices.Grow(p.spelled.text[:0], len(e.Words[lane])+columns.Slack), p.spelled.cells[:0]
	e.words(lane, func(word []byte) { cells = append(cells, appendCell(&text, word)) })
	p.spelled.text, p.spelled.cells = text, cells
	codes := make([]int64, 1+len(cells))
	l.dictionary.code(codes[1:], text[:cap(text)], cells, nil, 0)
	if len(e.Words[lane]) <= mostShared {
		l.interned[string(e.Words[lane])] = codes
	}
	l.codes = append(l.codes, codes)
	return codes
}

// fill reads the parts, a block of entries at a time.
func (p *pile) fill(stretches []stretch, pause func() error) error {
	var memory []int64
	var words records
	var literal []sourceLane
	var f frame
	var in partReader
	filled := 0
	for i, stretch := range stretches {
		if i+1 < len(stretches) {
			prefetchHeads(stretches[i+1].parts, partsAhead)
		}
		s := stretch.source
		f.parse(stretch.encoded) // survey has checked it
		words.cut(columns.Resize(&memory, f.words()*columns.BatchLen), columns.BatchLen)
		left, literals, err := in.begin(stretch.parts, f.bytes(), &p.text)
		if err != nil {
			return err
		}
		for left > 0 {
			n := min(left, columns.BatchLen-filled)
			load(words, in.next(n), n, f.bytes())
			literal = literal[:0]
			for k, from := range s.lanes {
				x, values := &f.fields[k], p.values[from.position][filled:filled+n]
				switch {
				case from.position < len(p.lanes) && p.frame.fields[from.position].width == 0:
				case from.codes != nil && x.least < none:
					x.unpack(values, words)
					literal = append(literal, from)
				case from.codes != nil && x.width == 0:
					lanes.Fill(values, from.codes[x.least])
				case from.codes != nil:
					x.unpack(values, words)
					lanes.Gather(values, from.codes, values)
				default:
					x.unpack(values, words)
				}
			}
			p.takeLiterals(literal, &literals, filled, filled+n)
			for _, foreign := range s.foreign {
				p.spellForeign(foreign, filled, n)
			}
			if left, filled = left-n, filled+n; filled == columns.BatchLen {
				p.keep(filled)
				if filled = 0; pause() != nil {
					return pause()
				}
			}
		}
	}
	p.keep(filled)
	columns.Extend(&p.text, columns.Slack)
	return nil
}

// takeLiterals translates the codes of lanes that have some, and makes each literal a word.
func (p *pile) takeLiterals(lanes []sourceLane, text *columns.Cell, from, to int) {
	for i := from; i < to && len(lanes) > 0; i++ {
		for k := range lanes {
			l := &lanes[k]
			if code := &p.values[l.position][i]; *code >= none {
				*code = l.codes[*code]
			} else {
				d, word := l.to.dictionary, text.Take(uint32(^*code))
				if l.stems != nil {
					word = expand(&p.text, word, l.stems)
				}
				d.words = append(d.words, word)
				*code = int64(len(d.words) - 1)
			}
		}
	}
}

// spellForeign makes n entries odd in a column, from those at the given position in the foreign lanes on.
func (p *pile) spellForeign(c foreignColumn, from, n int) {
	lanes, odd := p.values[c.first:], c.of.lanes[oddLane].dictionary
	for k := range c.lanes {
		copy(lanes[k][:n], lanes[k][from:])
	}
	first, start := len(odd.words), len(p.text)
	cells := columns.Extend(&odd.words, n)
	columns.Extend(&p.text, spelledSize+columns.Slack)
	spell(cells, &c.pileColumn, lanes, p.text, uint32(start))
	p.text = p.text[:start]
	for i, cell := range cells {
		if int(cell.At) >= start { // closes the gaps between them
			cells[i] = appendCell(&p.text, cell.In(p.text[:cap(p.text)]))
		}
		p.values[c.of.first+oddLane][from+i] = int64(first + i)
	}
	for k := range c.of.lanes[firstLane:] {
		clear(p.values[c.of.first+firstLane+k][from : from+n])
	}
}

func (c *pileColumn) words(lane int) []columns.Cell { return c.lanes[lane].dictionary.words }

// keep makes records of the first n entries of the blocks.
func (p *pile) keep(n int) {
	// The odd entries of a key must not differ in its other lanes.
	for _, c := range p.columns[:len(p.layout.Key)] {
		if s := c.lanes[oddLane].span; s == only(none) {
			continue
		}
		for k := firstLane; k < len(c.lanes); k++ {
			odd, values, least := p.values[c.first][:n], p.values[c.first+k][:n], c.lanes[k].span.least
			constant, usual := c.lanes[oddLane].span.width() == 0, c.lanes[oddLane].none
			for i := range values {
				if constant || odd[i] != usual {
					values[i] = least
				}
			}
		}
	}
	p.words.clear()
	for k := range p.frame.fields {
		p.frame.fields[k].pack(p.words, p.values[k][:n])
	}
	p.add(p.words, n)
}
