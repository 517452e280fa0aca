package packed

import (
	"bytes"
	"cmp"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/pages"
)

// longPage is the size from which a place keeps only a page's keys, and reads it again for the rest.
// A reader has a place in each of dozens of lanes, and a row of megabytes is a page.
const longPage = 128 << 10

// sparePage has the payloads of the one long page that a reader has decoded last.
type sparePage struct {
	of   *place
	page pages.Page
}

func (s *sparePage) forget(p *place) {
	if s != nil && s.of == p {
		s.of = nil
	}
}

// stored returns the page as it is encoded, until any place of the reader moves. It gives nil, and sets err, if it can't.
func (p *place) stored() (encoded []byte) {
	if !p.long {
		return p.encoded
	}
	p.target = p.lane[p.run].id.appendKey(p.target[:0], kindPage, p.bound)
	there := func() bool { return p.records.Valid() && bytes.Equal(p.records.Key(), p.target) }
	if !there() {
		if p.records.SeekGE(p.target); !there() {
			p.err = cmp.Or(p.records.Error(), damaged("the page under %.64x is gone", p.bound))
			return nil
		}
		defer func() { pool.SweepAfter(len(encoded)) }()
	}
	encoded, err := p.records.ValueAndErr()
	p.err = cmp.Or(p.err, err)
	return encoded
}

// payload returns that of the page's entry i, until the reader moves or asks another place for one.
func (p *place) payload(i int) ([]byte, error) {
	if !p.long {
		return p.page.Payload(i)
	}
	if s := p.spare; s.of != p {
		s.of = nil
		if encoded := p.stored(); p.err != nil {
			return nil, p.err
		} else if err := s.page.Open(encoded); err != nil {
			return nil, err
		}
		s.page.Keep(p.kept)
		s.page.Only(p.only)
		if err := s.page.DecodePayloads(); err != nil { // while the store still has the page at hand
			return nil, err
		}
		s.of = p
	}
	return p.spare.page.Payload(i)
}
