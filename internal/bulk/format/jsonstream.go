package format

import "bytes"

// Amazon Firehose writes one object after another, with no line break. Each such object counts as a line.

// takeObject consumes the next line, or the next object of a line that has several, if the window holds all of it.
func (r *Reader) takeObject() (text []byte, ok bool) {
	w, j := &r.window, &r.json
	if !j.inLine {
		if text, ok = w.takeLine('\n'); ok {
			return text, true
		}
	}
	if n := followedObjectLen(w.data); n > 0 {
		text, j.inLine = w.data[:n], true
		w.consume(n)
		return text, true
	}
	if text, ok = w.takeLine('\n'); ok {
		j.inLine = false
	}
	return text, ok
}

// followedObjectLen measures the object that text begins with, if another opens after it on the same line. Or else it is 0.
func followedObjectLen(text []byte) int {
	start := len(text) - len(bytes.TrimLeft(text, " \t\r"))
	if start == len(text) || text[start] != '{' {
		return 0
	}
	depth, inString := 0, false
	for i := start; i < len(text) && text[i] != '\n'; i++ {
		switch c := text[i]; {
		case c == '"':
			inString = !inString
		case inString:
			if c == '\\' && i+1 < len(text) && text[i+1] != '\n' {
				i++
			}
		case c == '{':
			depth++
		case c == '}' && depth > 1:
			depth--
		case c == '}' && bytes.HasPrefix(bytes.TrimLeft(text[i+1:], " \t\r"), []byte("{")):
			return i + 1
		case c == '}':
			return 0
		}
	}
	return 0
}
