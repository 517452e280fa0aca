package codec

import (
	"bytes"
	"embed"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"golang.org/x/text/unicode/norm"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// collations are those that keys honour, besides the default. The others
// compare on several levels or by a language's rules, and CREATE refuses them.
var collations = map[string]func() *collation{
	"utf8mb4_0900_ai_ci": lazyCollation(sql.Collation_utf8mb4_0900_ai_ci, revisedCharacters["utf8mb4_0900_ai_ci"]),
	"utf8mb4_unicode_ci": lazyCollation(sql.Collation_utf8mb4_unicode_ci, revisedCharacters["utf8mb4_unicode_ci"]),
	"utf8mb4_general_ci": lazyCollation(sql.Collation_utf8mb4_general_ci, ""),
	"utf8mb4_bin":        lazyCollation(sql.Collation_utf8mb4_bin, ""),

	// Texts that are equal under a collation are equal under its old weights too, so an old index finds them.
	"utf8mb4_0900_ai_ci" + schema.OldWeights: lazyCollation(sql.Collation_utf8mb4_0900_ai_ci, ""),
	"utf8mb4_unicode_ci" + schema.OldWeights: lazyCollation(sql.Collation_utf8mb4_unicode_ci, ""),
}

// HasCollation reports whether keys honour the named collation. The default's name is empty.
func HasCollation(name string) bool { return name == "" || collations[name] != nil }

// Collations lists the names that HasCollation accepts, besides the default.
func Collations() []string { return slices.Sorted(maps.Keys(collations)) }

// Collator returns what appends bytes that compare as a text does in a key, under a name that HasCollation accepts.
func Collator(name string) func(dst, text []byte) []byte {
	if name == "" {
		return appendEscaped
	}
	return collations[schema.Twin(name)]().appendKey
}

// Pads reports whether the named collation compares texts as if spaces followed them.
func Pads(name string) bool { return name != "" && collations[schema.Twin(name)]().padSpace }

// OrderKey is equal for two texts when their stored keys are, and sorts as MySQL does. If the collation Pads,
// "a" comes after "a\t", since a tab is below a space. In stored keys it comes before.
func OrderKey(name string, text []byte) []byte {
	load := collations[name]
	if load == nil {
		load = unstored[name]
	}
	c := load()
	if c.primary != "" {
		return c.leveledKey(text)
	}
	key := c.appendKey(nil, text)
	if !c.padSpace {
		return key
	}
	// Each space is followed by how the text goes on after the spaces. The end counts as one more space.
	const below, ends, above = 0, 1, 2
	space, order := c.ascii[' '], make([]byte, 0, len(key)+2)
	for key[0] != terminator {
		size := codeLen(key[0])
		if order = append(order, key[:size]...); key[0] == space {
			side := byte(above)
			if key[slices.IndexFunc(key, func(code byte) bool { return code != space })] < space {
				side = below
			}
			for order = append(order, side); key[size] == space; size++ {
				order = append(order, space, side)
			}
		}
		key = key[size:]
	}
	return append(order, space, ends)
}

// Stem returns text up to its first character that sorts below a space. Texts with equal
// stems stand together in stored keys and in the order of OrderKey, and only their own order differs.
func Stem(name string, text []byte) []byte {
	c := collations[name]()
	if at := bytes.IndexFunc(text, func(r rune) bool {
		codes := c.appendKnown(make([]byte, 0, 16), r)
		return len(codes) > 0 && codes[0] < c.ascii[' ']
	}); at >= 0 {
		return text[:at]
	}
	return text
}

// collation writes one code per weight. A weight that a printable ASCII
// character has is one even byte. Any other is the odd byte of the gap that it
// falls in, followed by the weight itself.
type collation struct {
	sorter   sql.CollationSorter
	padSpace bool
	// expansions is set for the Unicode algorithm's collations. They also ignore
	// accents and controls, and read a ligature as its letters.
	expansions map[rune]string
	// jamo is set if a Hangul syllable equals its letters.
	jamo bool
	// primary, if set, names the collation that decides first. This one then only settles its ties, on the texts in a normal form.
	primary   string
	form      norm.Form
	equals    *strings.Replacer // where that form departs from MySQL's weights
	landmarks []int32
	ascii     [utf8.RuneSelf]byte
	// known holds the codes of the common characters that have been met, which are slow to work out.
	known []atomic.Pointer[[]byte]
}

const (
	padSpace  = "PAD SPACE"
	weightLen = 3
	// unlisted is where the weights of characters that the engine's tables lack begin.
	unlisted = 1 << 22
)

// tables holds what Unicode's decompositions don't tell. Each line is a character, and then the
// letters that it equals by MySQL 8.4's WEIGHT_STRING, all in hex.
//
//go:embed expansions
var tables embed.FS

func readExpansions(collation string) map[rune]string {
	expansions := map[rune]string{}
	table, _ := tables.ReadFile("expansions/" + collation + ".txt") // only the Unicode algorithm's collations have one
	for line := range strings.Lines(string(table)) {
		var runes []rune
		for digits := range strings.FieldsSeq(line) {
			code, _ := strconv.ParseInt(digits, 16, 32)
			runes = append(runes, rune(code))
		}
		expansions[runes[0]] = string(runes[1:])
	}
	return expansions
}

// lazyCollation takes the characters that have a weight of their own, though Unicode decomposes them.
func lazyCollation(id sql.CollationID, whole string) func() *collation {
	return sync.OnceValue(func() *collation {
		c := newCollation(id)
		c.expansions, c.known = readExpansions(id.Name()), make([]atomic.Pointer[[]byte], 1<<16)
		for _, r := range whole {
			c.expansions[r] = string(r)
		}
		c.jamo = id == sql.Collation_utf8mb4_0900_ai_ci
		return c
	})
}

func newCollation(id sql.CollationID) *collation {
	c := &collation{sorter: id.Sorter(), padSpace: id.PadAttribute() == padSpace}
	for r := ' '; r <= '~'; r++ {
		c.landmarks = append(c.landmarks, c.weight(r))
	}
	slices.Sort(c.landmarks)
	c.landmarks = slices.Compact(c.landmarks)
	for r := ' '; r <= '~'; r++ {
		c.ascii[r] = c.appendWeight(nil, r)[0]
	}
	return c
}

func (c *collation) appendKey(dst, s []byte) []byte {
	end := len(dst) // just after the last code that is not a space
	if plain, ok := c.appendPrintable(dst, s); ok {
		return append(plain, terminator)
	}
	for len(s) > 0 {
		start := len(dst)
		if s[0] < utf8.RuneSelf && c.ascii[s[0]] != 0 {
			dst, s = append(dst, c.ascii[s[0]]), s[1:]
		} else {
			r, size := utf8.DecodeRune(s)
			dst, s = c.appendKnown(dst, r), s[size:]
		}
		if added := len(dst) - start; added > 1 || added == 1 && dst[start] != c.ascii[' '] {
			end = len(dst)
		}
	}
	if c.padSpace {
		dst = dst[:end]
	}
	return append(dst, terminator)
}

// appendPrintable writes the codes of the commonest text: printable ASCII that ends in no space.
func (c *collation) appendPrintable(dst, s []byte) (_ []byte, ok bool) {
	codes := columns.Extend(&dst, len(s))
	for i, char := range s {
		if codes[i] = c.ascii[char%utf8.RuneSelf]; codes[i] == 0 || char >= utf8.RuneSelf {
			return nil, false
		}
	}
	return dst, len(s) == 0 || codes[len(s)-1] != c.ascii[' ']
}

// appendKnown is appendCharacter, with a memory.
func (c *collation) appendKnown(dst []byte, r rune) []byte {
	if int(r) >= len(c.known) {
		return c.appendCharacter(dst, r)
	}
	codes := c.known[r].Load()
	if codes == nil {
		codes = new(c.appendCharacter(nil, r))
		c.known[r].Store(codes)
	}
	return append(dst, *codes...)
}

func (c *collation) appendCharacter(dst []byte, r rune) []byte {
	if len(c.expansions) == 0 {
		return c.appendWeight(dst, r)
	}
	character := utf8.AppendRune(make([]byte, 0, utf8.UTFMax), r)
	letters, listed := c.expansions[r]
	switch {
	case listed:
	case !c.jamo && r > 0xFFFF: // the older algorithm gives all of these one weight
		letters = string(character)
	case c.countWeighted(norm.NFKD.Properties(character).Decomposition()) > 1:
		letters = norm.NFKC.String(string(character)) // a ligature
	case c.jamo && unicode.Is(unicode.Hangul, r):
		letters = norm.NFD.String(string(character))
	default:
		letters = string(character)
	}
	for _, letter := range letters {
		if !c.ignores(letter) {
			dst = c.appendWeight(dst, letter)
		}
	}
	return dst
}

// ignores tells spaces apart itself: under PAD SPACE the engine gives them the weight of what is ignored.
func (c *collation) ignores(r rune) bool {
	return c.sorter(r) == c.sorter(0) && !unicode.Is(unicode.Zs, r)
}

func (c *collation) countWeighted(s []byte) (n int) {
	for _, r := range string(s) {
		if !c.ignores(r) {
			n++
		}
	}
	return n
}

func (c *collation) weight(r rune) int32 {
	if weight := c.sorter(r); weight < unlisted {
		return weight
	}
	return unlisted + r
}

func (c *collation) appendWeight(dst []byte, r rune) []byte {
	weight := c.weight(r)
	i, exact := slices.BinarySearch(c.landmarks, weight)
	gap := firstPlain + 2*byte(i)
	if exact {
		return append(dst, gap+1)
	}
	return appendLow(append(dst, gap), uint64(weight), weightLen)
}

// spell returns one of the strings that have the given codes. It is slow, and meant for messages.
func (c *collation) spell(codes []byte) (s []byte) {
	for ; len(codes) > 0; codes = codes[codeLen(codes[0]):] {
		var r rune
		if i := bytes.LastIndexByte(c.ascii[:], codes[0]); i >= 0 {
			r = rune(i)
		} else if weight := int32(bigEndian(codes[1:codeLen(codes[0])])); weight >= unlisted {
			r = weight - unlisted
		} else {
			for r < unicode.MaxRune && c.sorter(r) != weight {
				r++
			}
		}
		s = utf8.AppendRune(s, r)
	}
	return s
}

func codeLen(first byte) int { return 1 + weightLen*int(first&1) }

// collatedLen is the length of the key at the start of b, or more than len(b) if it has no end.
func collatedLen(b []byte) int {
	n := 0
	for n < len(b) && b[n] != terminator {
		n += codeLen(b[n])
	}
	return n + 1
}
