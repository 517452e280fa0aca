package format

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
)

// rowTexts is what it takes to find a bad row's text again. Good rows pay next to nothing for it.
type rowTexts struct {
	// refused is the record that the sink's BadRow is being told of.
	refused []byte
	// objects has the text of each row of a batch of JSON.
	objects [BatchLen][]byte
	// again cuts a window of delimited text a second time, from the record on a line, as far as a bad row has called for.
	again     splitter
	againLine int64
	isCut     bool
}

func (t *rowTexts) forget() {
	if t.againLine = 0; t.objects[0] != nil {
		clear(t.objects[:])
	}
}

// RowText returns at most so many bytes of the row on a line, while the sink has it. That is the record as the file
// has it, or for a format with no text a JSON object of the fields that were read.
func (r *Reader) RowText(line int64, most int) string {
	text, i := r.texts.refused, slices.Index(r.batch.Lines, line)
	switch {
	case text != nil || i < 0:
	case r.texts.objects[i] != nil:
		text = r.texts.objects[i]
	case r.texts.againLine > 0:
		text = r.cutAgain(line)
	}
	if text == nil && i >= 0 {
		text = r.spellRow(i, most)
	} else if text = text[:min(len(text), most+2)]; r.top.charset.byField != nil {
		text, _ = r.top.charset.byField.Bytes(text) // it replaces what it cannot decode
	}
	text = bytes.TrimSuffix(bytes.TrimSuffix(text, []byte("\n")), []byte("\r"))
	return strings.ToValidUTF8(string(text[:min(len(text), most)]), "\uFFFD")
}

// cutAgain returns nil if no record begins on the line.
func (r *Reader) cutAgain(line int64) []byte {
	t := &r.texts
	if !t.isCut {
		t.again.reset(r.split.syntax, r.split.data, r.split.final)
		t.isCut = true
	}
	for t.againLine <= line && t.again.next() == gotRecord {
		begins := t.againLine
		if t.againLine += int64(1 + t.again.breaks); begins == line {
			return t.again.data[t.again.start:t.again.end]
		}
	}
	return nil
}

func (r *Reader) spellRow(i, most int) []byte {
	text := []byte{'{'}
	var field Field
	for at, target := range r.columns.Columns {
		if r.batch.Columns[at].Field(&field, i); field.Absent || len(text) > most {
			continue
		}
		if len(text) > 1 {
			text = append(text, ',')
		}
		name, _ := json.Marshal(target.Name) // any string can be
		value, _ := json.Marshal(string(field.Text[:min(len(field.Text), most)]))
		if field.Null {
			value = []byte("null")
		}
		text = append(append(append(text, name...), ':'), value...)
	}
	return append(text, '}')
}
