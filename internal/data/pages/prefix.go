package pages

// A scan of a code or a status needs only the first few literals of a page that may hold prose after them.
// The library decodes a block only as a whole.

// mostOfPrefix is the inverse of the largest share of a block for which inflatePrefix is quicker than the library.
const mostOfPrefix = 4

// The kinds of Snappy's elements, which are in the lowest two bits of their tags.
const (
	literalElement = iota
	nearCopy
	farCopy
)

// inflatePrefix fills dst with the first bytes of a Snappy block. It reports false if it meets damage, or what only S2 has.
func inflatePrefix(dst, block []byte) (ok bool) {
	const longestInTag = 60
	r := reader{rest: block}
	r.count(maxSectionBytes)
	for at := 0; at < len(dst) && !r.failed; {
		tag := int(r.byte())
		length, back := tag>>2+1, 0
		switch tag & 3 {
		case literalElement:
			if length > longestInTag {
				length = littleEndian(r.bytes(length-longestInTag)) + 1
			}
			at += copy(dst[at:], r.bytes(length))
			continue
		case nearCopy:
			length, back = tag>>2&7+4, tag>>5<<8|int(r.byte())
		case farCopy:
			back = littleEndian(r.bytes(2))
		}
		if back == 0 || back > at {
			return false
		}
		for from, end := at-back, min(at+length, len(dst)); at < end; { // a copy may repeat its own bytes
			at += copy(dst[at:end], dst[from:at])
		}
	}
	return !r.failed
}

func littleEndian(b []byte) (n int) {
	for i, digit := range b {
		n |= int(digit) << (8 * i)
	}
	return n
}
