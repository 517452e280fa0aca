package parquet

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"bulkhead/internal/data/sqltype"
)

// writer is what a footer says of the program that wrote the file. Parquet's own types leave some meanings to it.
type writer struct {
	createdBy  string
	properties map[string]string
}

const (
	sparkSchema = "org.apache.spark.sql.parquet.row.metadata"
	arrowSchema = "ARROW:schema"
)

func newWriter(f *footer) writer {
	w := writer{createdBy: f.CreatedBy, properties: map[string]string{}}
	for _, p := range f.Properties {
		w.properties[p.Key] = p.Value
	}
	return w
}

func (w writer) has(key string) bool {
	_, ok := w.properties[key]
	return ok
}

// usesJulian reports whether days before 15 October 1582 are counted as Java's old calendar does:
// in INT96 columns if int96 is set, and else in DATE and TIMESTAMP.
func (w writer) usesJulian(int96 bool) bool {
	var major, minor int
	_, _ = fmt.Sscanf(w.properties["org.apache.spark.version"], "%d.%d", &major, &minor) // Spark 2 may give none
	switch {
	case !w.has(sparkSchema) || major == 0 && w.has(arrowSchema): // Arrow copies the keys of a file that it rewrites
		return w.properties["writer.date.proleptic"] == "false" // Hive
	case int96:
		return major < 3 || major == 3 && minor == 0 || w.has("org.apache.spark.legacyINT96")
	}
	return major < 3 || w.has("org.apache.spark.legacyDateTime")
}

// zone is where the writer's calendar turned instants into dates.
func (w writer) zone() (*time.Location, error) {
	name := cmp.Or(w.properties["org.apache.spark.timeZone"], w.properties["writer.time.zone"])
	if offset := strings.TrimPrefix(strings.TrimPrefix(name, "GMT"), "UTC"); name == "Z" {
		name = ""
	} else if len(offset) != 2 { // as in GMT+0, which is a name
		name = offset
	}
	return sqltype.Zone(name)
}

// int96IsInstant is true of Spark, Hive and others on the Java library, which convert to UTC. Impala writes clock times.
func (w writer) int96IsInstant(field string) (bool, error) {
	if w.has(arrowSchema) {
		t, err := w.arrowType(field)
		return t.zoned, err
	}
	return w.has(sparkSchema) || strings.HasPrefix(w.createdBy, "parquet-mr version"), nil
}

// durationTicks returns how many make a second, if a top-level column of integers is a duration, or else 0.
func (w writer) durationTicks(field string) (int64, error) {
	if w.has(arrowSchema) {
		t, err := w.arrowType(field)
		return t.durationTicks, err
	}
	var spark struct {
		Fields []struct {
			Name string
			Type any
		}
	}
	if err := json.Unmarshal([]byte(cmp.Or(w.properties[sparkSchema], "{}")), &spark); err != nil {
		return 0, err
	}
	for _, f := range spark.Fields {
		if name, _ := f.Type.(string); f.Name == field && strings.HasPrefix(name, "interval ") {
			return 1e6, nil
		}
	}
	return 0, nil
}

// IsWrittenForLake reports whether the footer names a program that writes only the files of a lake's tables.
func (f *File) IsWrittenForLake() bool {
	for key := range f.writer.properties {
		if strings.HasPrefix(key, "hoodie_") || key == "iceberg.schema" {
			return true
		}
	}
	return strings.HasPrefix(f.writer.createdBy, "delta-rs")
}
