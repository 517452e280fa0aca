package lake

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/twmb/avro"
	"github.com/twmb/avro/ocf"

	"bulkhead/internal/bulk/format/spell"
	"bulkhead/internal/bulk/source"
)

// mostLists bounds the lists of positions that may be for one data file, since its reader reads them all.
const mostLists = 100

// The values of an entry's status and of a file's content.
const (
	statusDeleted                      = 2
	contentData, contentPositionDelete = 0, 1
)

type manifestFile struct {
	Path     string `avro:"manifest_path"`
	Length   *int64 `avro:"manifest_length"`
	Sequence *int64 `avro:"sequence_number"`
}

type manifestEntry struct {
	Status   int    `avro:"status"`
	Sequence *int64 `avro:"sequence_number"`
	File     struct {
		Content   *int           `avro:"content"`
		Path      string         `avro:"file_path"`
		Format    string         `avro:"file_format"`
		Partition map[string]any `avro:"partition"`
		Records   int64          `avro:"record_count"`
		Size      int64          `avro:"file_size_in_bytes"`
		// These are for deletions.
		DataFile *string `avro:"referenced_data_file"`
		Offset   *int64  `avro:"content_offset"`
		Length   *int64  `avro:"content_size_in_bytes"`
	} `avro:"data_file"`
}

// scope is the files that deletions are for: one by its path, or those of a partition.
type scope struct{ path, partition string }

// scan gathers the files of a snapshot.
type scan struct {
	*reader
	metadata *icebergMetadata
	// isMoved is set if the files that the table names below its location are to be found below root.
	isMoved bool
	files   []liveFile
	scopes  []scope // of each file
	// deletions have their sequence numbers as their ages.
	deletions     map[scope][]agedDeletion
	deletionCount int
}

type agedDeletion struct {
	Deletion
	age int64
}

// Iceberg returns the current snapshot of the table in a folder, or of one of its metadata files. It tells found of its progress.
func Iceberg(ctx context.Context, sources *source.Sources, url string, found func(source.Batch)) (Table, error) {
	root, file := url, ""
	if metadataEnding.MatchString(url) {
		root = strings.TrimSuffix(url[:strings.LastIndexByte(url, '/')+1], icebergLog)
		file = url[len(root):]
	}
	r, place, err := newReader(sources, root, found)
	if err != nil {
		return Table{}, err
	}
	s := &scan{reader: r, deletions: map[scope][]agedDeletion{}}
	if file != "" {
		s.metadata, err = r.readMetadata(ctx, file)
	} else {
		s.metadata, err = r.newestMetadata(ctx, place)
	}
	if err != nil {
		return Table{}, err
	} else if version := s.metadata.FormatVersion; version < 1 || version > 3 {
		return Table{}, r.unsupported("Iceberg's format version %d", version)
	}
	s.isMoved = s.metadata.Location != "" && s.metadata.Properties["write.metadata.path"] == nil && (file == "" || strings.HasPrefix(file, icebergLog))
	columns, err := s.metadata.columns()
	if err != nil || len(columns) == 0 {
		return Table{}, r.damaged("its schema or its name mapping cannot be read")
	}
	if err := s.readSnapshot(ctx); err != nil {
		return Table{}, err
	}
	return r.table(ctx, columns, s.files)
}

func (s *scan) urlOf(path string) string {
	path = ownScheme(path)
	if rest, inside := strings.CutPrefix(path, strings.TrimRight(ownScheme(s.metadata.Location), "/")+"/"); inside && s.isMoved {
		return s.root + "/" + rest
	}
	return path
}

func (s *scan) readSnapshot(ctx context.Context) error {
	id := s.metadata.CurrentSnapshot
	if id == nil || *id == -1 {
		return nil
	}
	at := slices.IndexFunc(s.metadata.Snapshots, func(snapshot icebergSnapshot) bool { return snapshot.ID == *id })
	if at < 0 {
		return s.damaged("it lacks its current snapshot")
	}
	snapshot := s.metadata.Snapshots[at]
	if snapshot.KeyID != "" || s.metadata.Properties["encryption.key-id"] != nil {
		return s.unsupported("encryption")
	}
	manifests, err := s.manifestsOf(ctx, snapshot)
	if err != nil {
		return err
	}
	named := make([]source.Named, len(manifests))
	for i, manifest := range manifests {
		named[i] = source.Named{URL: s.urlOf(manifest.Path), Size: manifest.Length}
	}
	objects, err := s.lookUp(ctx, named...)
	if err != nil {
		return err
	}
	for i, o := range objects {
		if err := s.readManifest(ctx, o, orZero(manifests[i].Sequence)); err != nil {
			return err
		}
	}
	// Nothing else shows that a list of manifests has lost its last blocks.
	for count, named := range map[string]int{"total-data-files": len(s.files), "total-delete-files": s.deletionCount} {
		if total, _ := snapshot.Summary[count].(string); number(total) > int64(named) {
			return s.damaged("its %s are %s, but its manifests name %d", count, total, named)
		}
	}
	return s.assignDeletions()
}

func orZero[T any](optional *T) T { return *cmp.Or(optional, new(T)) }

func (s *scan) manifestsOf(ctx context.Context, snapshot icebergSnapshot) (manifests []manifestFile, _ error) {
	if snapshot.ManifestList == "" {
		for _, path := range snapshot.Manifests {
			manifests = append(manifests, manifestFile{Path: path})
		}
		return manifests, nil
	}
	list, err := s.lookUp(ctx, source.Named{URL: s.urlOf(snapshot.ManifestList)})
	if err != nil {
		return nil, err
	}
	err = readAvro(ctx, s.reader, list[0], func(_ *ocf.Reader, manifest manifestFile) error {
		manifests = append(manifests, manifest)
		return s.keep(manifest.Path)
	})
	return manifests, err
}

func readAvro[T any](ctx context.Context, r *reader, file source.Object, take func(*ocf.Reader, T) error) error {
	return r.read(ctx, file, func(in io.Reader) error {
		records, err := ocf.NewReader(in, ocf.WithSchemaOpts(avro.WithLaxNames(nil)), ocf.WithDecodeOpts(avro.SkipUnknown()))
		if err != nil {
			return err
		}
		defer records.Close()
		for {
			var record T
			if err := records.Decode(&record); err == io.EOF { //nolint:errorlint // a wrapped EOF is a broken connection
				return nil
			} else if err != nil {
				return err
			} else if err := take(records, record); err != nil {
				return err
			}
		}
	})
}

func (s *scan) readManifest(ctx context.Context, manifest source.Object, sequence int64) error {
	var identities map[string]icebergField
	return readAvro(ctx, s.reader, manifest, func(records *ocf.Reader, entry manifestEntry) (err error) {
		if identities == nil {
			if identities, err = s.identitiesOf(records); err != nil {
				return err
			}
		}
		if entry.Status == statusDeleted {
			return nil
		}
		file, age := entry.File, *cmp.Or(entry.Sequence, &sequence)
		partition := fmt.Sprintf("%s %q", records.Metadata()["partition-spec-id"], file.Partition)
		isVector := strings.EqualFold(file.Format, "puffin") && file.DataFile != nil
		switch content := orZero(file.Content); {
		case content != contentData && content != contentPositionDelete:
			return s.unsupported("an equality delete (rewrite the data files first)")
		case !strings.EqualFold(file.Format, "parquet") && !isVector:
			return s.unsupported("a file in the format %s", file.Format)
		case content == contentData:
			live := liveFile{Named: source.Named{URL: s.urlOf(file.Path), Size: &file.Size}, age: age}
			live.Partition = identityValues(identities, file.Partition)
			s.files, s.scopes = append(s.files, live), append(s.scopes, scope{file.Path, partition})
		default:
			d, applies := Deletion{File: source.Object{URL: s.urlOf(file.Path)}}, scope{partition: partition}
			if file.DataFile != nil {
				applies = scope{path: *file.DataFile}
			}
			if isVector {
				d.Offset, d.Length, d.Count = orZero(file.Offset), orZero(file.Length)-frameLen, uint64(file.Records)
			}
			s.deletions[applies] = append(s.deletions[applies], agedDeletion{d, age})
			s.deletionCount++
		}
		return s.keep(file.Path)
	})
}

func (s *scan) assignDeletions() error {
	for i, own := range s.scopes {
		file := &s.files[i]
		for _, d := range slices.Concat(s.deletions[scope{path: own.path}], s.deletions[scope{partition: own.partition}]) {
			if d.Length == 0 {
				d.Path = own.path
			}
			if d.age >= file.age {
				file.Deletions = append(file.Deletions, d.Deletion)
			}
		}
		if len(file.Deletions) > mostLists {
			return s.unsupported("a partition with more than %d files of position deletes (compact it first)", mostLists)
		}
	}
	return nil
}

// identitiesOf returns the columns that a manifest's partitions hold as they are, by the partitions' names for them.
// Files that were taken over from Hive have those columns nowhere else.
func (s *scan) identitiesOf(manifest *ocf.Reader) (map[string]icebergField, error) {
	var spec []struct {
		Transform string
		Source    int32 `json:"source-id"`
	}
	if err := json.Unmarshal(manifest.Metadata()["partition-spec"], &spec); err != nil {
		return nil, fmt.Errorf("its partition-spec cannot be read: %w", err)
	}
	root := manifest.Schema().Root()
	members := membersOf(membersOf(root.Fields, "data_file"), "partition")
	if len(members) != len(spec) {
		return nil, errors.New("its partitions do not fit its partition-spec")
	}
	identities := map[string]icebergField{}
	for i, part := range spec {
		for _, field := range s.metadata.fields() {
			if part.Transform == "identity" && field.ID == part.Source {
				identities[members[i].Name] = field
			}
		}
	}
	return identities, nil
}

func membersOf(fields []avro.SchemaField, name string) []avro.SchemaField {
	if at := slices.IndexFunc(fields, func(field avro.SchemaField) bool { return field.Name == name }); at >= 0 {
		return fields[at].Type.Fields
	}
	return nil
}

func identityValues(identities map[string]icebergField, partition map[string]any) map[string][]byte {
	values := map[string][]byte{}
	for member, field := range identities {
		if value := partition[member]; value != nil {
			values[field.Name] = spellValue([]byte{}, value, primitive(field.Type))
		}
	}
	return values
}

func spellValue(dst []byte, value any, kind string) []byte {
	switch v := value.(type) {
	case []byte:
		return append(dst, v...)
	case [16]byte:
		return spell.UUID(dst, v[:])
	case bool:
		if v {
			return append(dst, '1')
		}
		return append(dst, '0')
	case *big.Rat:
		digits, _ := v.FloatPrec() // it is a decimal
		return append(dst, v.FloatString(digits)...)
	case time.Duration:
		return spell.TimeOfDay(dst, int64(v), int64(time.Second))
	case time.Time:
		if kind == "date" {
			return v.AppendFormat(dst, time.DateOnly)
		}
		return spell.Timestamp(dst, v, strings.HasPrefix(kind, "timestamptz"))
	}
	return fmt.Append(dst, value)
}
