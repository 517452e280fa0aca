package parquet

import (
	"bytes"
	"encoding/base64"
	"slices"

	flatbuffers "github.com/dolthub/flatbuffers/v23/go"
)

// Arrow keeps its own schema in the footer, as a message of its Message.fbs and Schema.fbs. These are their slots and values.
const (
	messageHeader, schemaFields     = 8, 6
	fieldName, fieldKind, fieldType = 4, 8, 10
	fieldChildren, fieldMetadata    = 14, 16
	metadataKey, metadataValue      = 4, 6
	typeUnit, timestampZone         = 4, 6
	timestampKind, durationKind     = 10, 18
	milliseconds                    = 1
)

// arrowTable is a part of that message. Its methods panic if the message is damaged.
type arrowTable struct{ flatbuffers.Table }

func (t arrowTable) at(slot flatbuffers.VOffsetT) flatbuffers.UOffsetT {
	return flatbuffers.UOffsetT(t.Offset(slot))
}

func (t arrowTable) text(slot flatbuffers.VOffsetT) string {
	if t.at(slot) == 0 {
		return ""
	}
	return t.String(t.Pos + t.at(slot))
}

func (t arrowTable) union(slot flatbuffers.VOffsetT) (inner arrowTable) {
	t.Union(&inner.Table, t.at(slot))
	return inner
}

func (t arrowTable) list(slot flatbuffers.VOffsetT) (items []arrowTable) {
	const most = 1 << 16 // more than a file has columns
	at := t.at(slot)
	for i := 0; at != 0 && i < min(t.VectorLen(at), most); i++ {
		item := t.Indirect(t.Vector(at) + flatbuffers.UOffsetT(i)*flatbuffers.SizeUOffsetT)
		items = append(items, arrowTable{flatbuffers.Table{Bytes: t.Bytes, Pos: item}})
	}
	return items
}

// eachArrowField visits the top-level columns of Arrow's schema.
func (w writer) eachArrowField(visit func(field arrowTable)) (err error) {
	defer catch(&err)
	message, err := base64.StdEncoding.DecodeString(w.properties[arrowSchema])
	if err != nil {
		return err
	}
	message = bytes.TrimPrefix(message, []byte("\xff\xff\xff\xff"))[4:] // a mark, and the length
	root := arrowTable{flatbuffers.Table{Bytes: message, Pos: flatbuffers.GetUOffsetT(message)}}
	for _, field := range root.union(messageHeader).list(schemaFields) {
		visit(field)
	}
	return nil
}

type arrowType struct {
	durationTicks int64
	zoned         bool
}

// arrowType finds a top-level column in Arrow's schema.
func (w writer) arrowType(name string) (t arrowType, err error) {
	err = w.eachArrowField(func(field arrowTable) {
		if field.text(fieldName) != name {
			return
		}
		switch details := field.union(fieldType); field.GetByteSlot(fieldKind, 0) {
		case timestampKind:
			t.zoned = details.text(timestampZone) != ""
		case durationKind:
			t.durationTicks = []int64{1, 1e3, 1e6, 1e9}[details.GetInt16Slot(typeUnit, milliseconds)]
		}
	})
	return t, err
}

// periodColumns names the top-level columns that hold pandas periods, at any depth.
func (w writer) periodColumns() (names []string) {
	if !w.has(arrowSchema) {
		return nil
	}
	budget := len(w.properties[arrowSchema]) // a damaged schema may list one child many times over
	const mostDepth = 200                    // or have a field for its own child
	depth := 0
	var holdsPeriods func(field arrowTable) bool
	holdsPeriods = func(field arrowTable) bool {
		metadata, children := field.list(fieldMetadata), field.list(fieldChildren)
		budget -= flatbuffers.SizeUOffsetT * (1 + len(metadata) + len(children))
		depth++
		defer func() { depth-- }()
		return budget > 0 && depth < mostDepth && (slices.ContainsFunc(metadata, marksPeriod) || slices.ContainsFunc(children, holdsPeriods))
	}
	// A schema that cannot be read shows no periods, and the file's own types still hold.
	_ = w.eachArrowField(func(field arrowTable) {
		if holdsPeriods(field) {
			names = append(names, field.text(fieldName))
		}
	})
	return names
}

func marksPeriod(pair arrowTable) bool {
	return pair.text(metadataKey) == "ARROW:extension:name" && pair.text(metadataValue) == "pandas.period"
}
