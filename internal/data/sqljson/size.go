package sqljson

import "bulkhead/internal/base/memory"

// DocumentSize is about what a JSON text takes once it is parsed. It is 0 for a short one, which is not worth counting.
func DocumentSize(text []byte) int {
	const short = 4 << 10
	const objectBytes, memberBytes, valueBytes = 336, 48, 40 // a map has room for eight members from the first
	if len(text) < short {
		return 0
	}
	size := 2 * len(text) // in the decoder, and as strings
	for i, quoted := 0, false; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case quoted:
		case c == '{':
			size += objectBytes
		case c == ':':
			size += memberBytes
		case c == ',' || c == '[':
			size += valueBytes
		}
	}
	return size
}

// CheckDocument gives error 1038 for a JSON text that this node has too little memory to parse.
func CheckDocument(text []byte) error { return memory.CheckDocument(DocumentSize(text)) }
