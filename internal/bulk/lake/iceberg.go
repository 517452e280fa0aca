package lake

import (
	"cmp"
	"context"
	"slices"
	"strings"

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
	Snapshot *int64 `avro:"added_snapshot_id"`
	Spec     *int   `avro:"partition_spec_id"`
}

type manifestEntry struct {
	Status   int    `avro:"status"`
	Sequence *int64 `avro:"sequence_number"`
	// FileSequence is that of the commit which added the file. A compaction gives its rows an earlier one.
	FileSequence *int64 `avro:"file_sequence_number"`
	Snapshot     *int64 `avro:"snapshot_id"`
	File         struct {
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
	// ancestors has how many commits back each known snapshot lies. Files came from the expired ones too.
	ancestors map[int64]int64
	expired   map[int64]bool
	// rewrites says of each known snapshot whether it may have moved rows to new files.
	rewrites map[int64]bool
}

type agedDeletion struct {
	Deletion
	age int64
}

// Iceberg returns the current snapshot of the table in a folder, or of one of its metadata files. It tells found of its progress.
func Iceberg(ctx context.Context, sources *source.Sources, url string, found func(source.Batch)) (Table, error) {
	root, file := splitMetadata(url)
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
	release, err := r.weighText(ctx, "name mapping", s.metadata.nameMapping())
	if err != nil {
		release()
		return Table{}, err
	}
	columns, err := s.metadata.columns()
	release()
	if err != nil {
		return Table{}, r.damaged("its schema or its name mapping cannot be read: %v", err)
	}
	if err := s.readSnapshot(ctx); err != nil {
		return Table{}, err
	}
	for i, file := range s.files {
		if len(s.expired) > 1 && file.age == -int64(len(s.ancestors)) {
			s.files[i].doubt = "and other files have no sequence numbers, and the snapshots that added them have expired"
		}
	}
	return r.table(ctx, s.metadata.UUID, columns, s.files)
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
	s.ancestors, s.expired = s.metadata.ancestors(), map[int64]bool{}
	s.rewrites = map[int64]bool{}
	for _, known := range s.metadata.Snapshots {
		removed, _ := known.Summary["deleted-data-files"].(string)
		s.rewrites[known.ID] = known.Summary["operation"] == "replace" || number(removed) > 0 && known.Summary["replace-partitions"] != "true"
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
		if err := s.readManifest(ctx, o, manifests[i]); err != nil {
			return err
		}
	}
	// Nothing else shows that a list of manifests has lost its last blocks.
	for count, named := range map[string]int{"total-data-files": len(s.files), "total-delete-files": s.deletionCount} {
		if total, _ := snapshot.Summary[count].(string); number(total) > int64(named) {
			return s.damaged("its %s are %s, but its manifests name %d", count, total, named)
		}
	}
	if err := s.checkStrayDeletions(ctx); err != nil {
		return err
	}
	return s.assignDeletions()
}

func orZero[T any](optional *T) T { return *cmp.Or(optional, new(T)) }

func (s *scan) manifestsOf(ctx context.Context, snapshot icebergSnapshot) (manifests []manifestFile, _ error) {
	if snapshot.ManifestList == "" {
		for _, path := range snapshot.Manifests {
			if err := s.keep(path); err != nil {
				return nil, err
			}
			manifests = append(manifests, manifestFile{Path: path})
		}
		return manifests, nil
	}
	list, err := s.lookUp(ctx, source.Named{URL: s.urlOf(snapshot.ManifestList)})
	if err != nil {
		return nil, err
	}
	err = readAvro(ctx, s.reader, list[0], func(avroFile) error { return nil }, func(manifest manifestFile) error {
		manifests = append(manifests, manifest)
		return s.keep(manifest.Path)
	})
	return manifests, err
}

func (s *scan) readManifest(ctx context.Context, manifest source.Object, listed manifestFile) error {
	var spec *partitionSpec
	begin := func(head avroFile) (err error) {
		spec, err = s.specOf(listed, head)
		return err
	}
	return readAvro(ctx, s.reader, manifest, begin, func(entry manifestEntry) (err error) {
		if entry.Status == statusDeleted {
			return nil
		}
		file, age := entry.File, s.ageOf(entry, listed)
		if err := checkLengths(file.Path, file.Partition); err != nil {
			return err
		}
		partition := spec.key(file.Partition)
		kept := []string{partition, orZero(file.DataFile)}
		isVector := strings.EqualFold(file.Format, "puffin") && file.DataFile != nil
		switch content := orZero(file.Content); {
		case content != contentData && content != contentPositionDelete:
			return s.unsupported("an equality delete (rewrite the data files first)")
		case !strings.EqualFold(file.Format, "parquet") && !isVector:
			return s.unsupported("a file in the format %.40s", file.Format)
		case content == contentData:
			live := liveFile{Named: source.Named{URL: s.urlOf(file.Path), Size: &file.Size}, age: age}
			rewrites, isKnown := s.rewrites[orZero(cmp.Or(entry.Snapshot, listed.Snapshot))]
			if live.doubt = doubtOfRewrite(rewrites || orZero(entry.FileSequence) > max(age, 0)); !isKnown { // even the number 1 may follow an upgrade from version 1
				live.doubt = doubtOfExpired()
			}
			if live.Partition, err = spec.identityValues(file.Partition); err != nil {
				return err
			}
			for _, value := range live.Partition {
				kept = append(kept, string(value))
			}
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
		return s.keep(file.Path, kept...)
	})
}

// ageOf returns an entry's sequence number. Files of format version 1 have none, and get a negative one by their snapshots.
func (s *scan) ageOf(entry manifestEntry, listed manifestFile) int64 {
	if sequence := orZero(cmp.Or(entry.Sequence, listed.Sequence)); sequence != 0 {
		return sequence
	}
	snapshot := orZero(cmp.Or(entry.Snapshot, listed.Snapshot))
	if back, isKnown := s.ancestors[snapshot]; isKnown {
		return -back
	}
	s.expired[snapshot] = true
	return -int64(len(s.ancestors))
}

// checkStrayDeletions reads those whose partition has no file. A compaction leaves such behind, and they name no live file.
func (s *scan) checkStrayDeletions(ctx context.Context) error {
	isLive := map[scope]bool{}
	for _, own := range s.scopes {
		isLive[scope{path: own.path}], isLive[scope{partition: own.partition}] = true, true
	}
	for applies, deletions := range s.deletions {
		if applies.path != "" || isLive[applies] {
			continue
		}
		for _, d := range deletions {
			files, err := s.lookUp(ctx, source.Named{URL: d.File.URL})
			if err != nil {
				return err
			}
			named, lease := "", s.sources.NewLease()
			err = readPositions(ctx, s.sources, lease, files[0], func(path []byte, _ uint64) {
				if isLive[scope{path: string(path)}] {
					named = string(path)
				}
			})
			if lease.Release(); err != nil {
				return s.explain(ctx, files[0], err)
			} else if named != "" {
				return s.damaged("%s deletes rows of %s, which is in another partition", d.File.URL, named)
			}
		}
	}
	return nil
}

func (s *scan) assignDeletions() error {
	defer func(room int64) { s.room = room }(s.room) // they are counted again as part of their files' entries
	for i, own := range s.scopes {
		file := &s.files[i]
		for _, d := range slices.Concat(s.deletions[scope{path: own.path}], s.deletions[scope{partition: own.partition}]) {
			if d.Length == 0 {
				d.Path = own.path
			}
			if d.age < file.age {
				continue
			} else if err := s.keep(d.File.URL); err != nil {
				return err
			}
			file.Deletions = append(file.Deletions, d.Deletion)
		}
		if len(file.Deletions) > mostLists {
			return s.unsupported("a partition with more than %d files of position deletes (compact it first)", mostLists)
		}
	}
	return nil
}
