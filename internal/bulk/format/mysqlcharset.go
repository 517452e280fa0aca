package format

import (
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/transform"
)

// mysqlCharacters are those in which MySQL's character sets differ from x/text's. These sets also have
// a control character for each byte from 80 to 9F that stands for nothing else.
var mysqlCharacters = map[*charmap.Charmap]map[byte]rune{
	charmap.Windows1252: {}, charmap.ISO8859_2: {}, charmap.ISO8859_13: {},
	charmap.ISO8859_8:   {0xaf: '‾'},
	charmap.CodePage866: {0xfc: 'ⁿ', 0xfd: '²'},
}

// decoder follows MySQL under LOAD DATA.
func (d Dialect) decoder(e encoding.Encoding) *encoding.Decoder {
	usual, _ := e.(*charmap.Charmap)
	own := mysqlCharacters[usual]
	if own == nil || !d.IsLoadData() {
		return e.NewDecoder()
	}
	table := new(byteDecoder)
	for i := range table.characters {
		c := usual.DecodeByte(byte(i))
		if other, differs := own[byte(i)]; differs {
			c = other
		} else if c == utf8.RuneError && i < 0xa0 {
			c = rune(i)
		}
		table.characters[i] = c
	}
	return &encoding.Decoder{Transformer: table}
}

// byteDecoder is a charmap.Charmap's, for a table that the package does not have and cannot be given.
type byteDecoder struct {
	transform.NopResetter
	characters [256]rune
}

func (d *byteDecoder) Transform(dst, src []byte, _ bool) (written, read int, _ error) {
	for i, b := range src {
		if written+utf8.RuneLen(d.characters[b]) > len(dst) {
			return written, i, transform.ErrShortDst
		}
		written += utf8.EncodeRune(dst[written:], d.characters[b])
	}
	return written, len(src), nil
}
