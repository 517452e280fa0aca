package lake

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"

	"bulkhead/internal/bulk/format/parquet"
	"bulkhead/internal/bulk/format/weight"
	"bulkhead/internal/bulk/source"
)

// action is a line of a Delta log, or a row of a checkpoint.
type action struct {
	Add, Remove, Sidecar *fileAction
	MetaData             *deltaMetadata
	Protocol             *deltaProtocol
	// CommitInfo may be any JSON.
	CommitInfo any
}

type fileAction struct {
	Path             string
	Size             *int64
	ModificationTime int64
	PartitionValues  map[string]*string
	DeletionVector   *deletionVector
	// DataChange is false if the commit only moves rows.
	DataChange *bool
}

// checkpointMembers are the parts of a checkpoint that fill an action. Its removals are only for VACUUM.
var checkpointMembers = map[string][]string{
	"add":      {"path", "size", "modificationTime", "partitionValues", "deletionVector"},
	"sidecar":  {"path"},
	"metaData": {"id", "format", "schemaString", "partitionColumns", "configuration"},
	"protocol": nil,
}

type deltaProtocol struct {
	MinReaderVersion               int
	ReaderFeatures, WriterFeatures []string
}

// mapsColumns reports whether the property delta.columnMapping.mode counts.
func (p *deltaProtocol) mapsColumns() bool {
	return p.MinReaderVersion == 2 || slices.Contains(p.ReaderFeatures, "columnMapping")
}

// readFeatures are heeded here, or change nothing for a reader. A VARIANT is refused with its column.
var readFeatures = strings.Fields(`columnMapping deletionVectors timestampNtz typeWidening typeWidening-preview v2Checkpoint
	vacuumProtocolCheck variantType variantType-preview variantShredding variantShredding-preview`)

// replay goes through a log from its end, so the first word on anything is the last that was written.
type replay struct {
	*reader
	metadata *deltaMetadata
	protocol *deltaProtocol
	// settled has the files on which the commits so far have had their word.
	settled map[fileKey]bool
	live    []*fileAction
	// added has, by its URL, what is known of the commit that added each live file.
	added map[string]*birth
	// rewrites has the versions that may have moved rows from the files that they removed to those that they added.
	rewrites map[int64]bool
	// writesUTC says, by version, whether its partitions' timestamps are known to be in UTC.
	writesUTC map[int64]bool
}

// fileKey has a file's deletion vector too, since a commit changes that by removing the file and adding it.
type fileKey struct {
	url    string
	vector deletionVector
}

// Delta returns the latest version of the Delta table in a folder. It tells found of its progress.
// The commits before a checkpoint say in which order its files came, and from whom. It reads them only if that matters.
func Delta(ctx context.Context, sources *source.Sources, root string, ordered bool, found func(source.Batch)) (Table, error) {
	r, place, err := newReader(sources, root, found)
	if err != nil {
		return Table{}, err
	}
	log, err := r.listLog(ctx, place)
	if err != nil {
		return Table{}, err
	}
	p := &replay{reader: r, settled: map[fileKey]bool{}, added: map[string]*birth{}, rewrites: map[int64]bool{}, writesUTC: map[int64]bool{}}
	for i, commit := range slices.Backward(log.commits) {
		if err := p.readCommit(ctx, commit, log.first+int64(i)); err != nil {
			return Table{}, err
		}
	}
	if err = p.readCheckpoint(ctx, log.checkpoint, true); err == nil && (ordered || p.needsWriters()) {
		err = p.dateByOlderCommits(ctx, log)
	}
	if err != nil {
		return Table{}, err
	}
	return p.snapshot(ctx, log.oldest)
}

func (p *replay) urlOf(path string) string {
	if path = unescape(path); strings.HasPrefix(path, "file:") || strings.Contains(path, "://") {
		return ownScheme(path)
	} else if strings.HasPrefix(path, "/") {
		return "file://" + path
	}
	return p.root + "/" + path
}

func (p *replay) keyOf(file *fileAction) fileKey {
	key := fileKey{url: p.urlOf(file.Path)}
	if v := file.DeletionVector; v != nil {
		key.vector = deletionVector{StorageType: v.StorageType, PathOrInlineDv: v.PathOrInlineDv, Offset: v.Offset}
	}
	return key
}

func (p *replay) take(a action) error {
	if p.metadata == nil {
		p.metadata = a.MetaData
	}
	if p.protocol == nil {
		p.protocol = a.Protocol
	}
	if a.Add == nil || p.settled[p.keyOf(a.Add)] {
		return nil
	}
	p.live, p.settled[p.keyOf(a.Add)] = append(p.live, a.Add), true
	p.added[p.urlOf(a.Add.Path)] = &birth{version: unknownVersion, written: a.Add.ModificationTime}
	return p.keep(a.Add.Path, a.Add.texts()...)
}

// texts lists what the action holds beside its path.
func (a *fileAction) texts() (texts []string) {
	for name, value := range a.PartitionValues {
		texts = append(texts, name, orZero(value))
	}
	if v := a.DeletionVector; v != nil {
		texts = append(texts, v.StorageType, v.PathOrInlineDv)
	}
	return texts
}

// readCommit applies the removals last, so that a file which one commit removes and adds stays.
func (p *replay) readCommit(ctx context.Context, commit source.Object, version int64) error {
	if commit.Size == 0 {
		return p.damaged("%s is empty", commit.URL)
	}
	var removed []fileKey
	err := p.dateBy(ctx, commit, version, func(a action) error {
		if a.Remove == nil {
			return p.take(a)
		}
		removed = append(removed, p.keyOf(a.Remove))
		return p.keep(a.Remove.Path, a.Remove.texts()...)
	})
	for _, key := range removed {
		p.settled[key] = true
	}
	return err
}

func (p *replay) readLines(ctx context.Context, file source.Object, take func(action) error) error {
	return p.read(ctx, file, func(in io.Reader, meter *weight.Meter) error {
		for lines := json.NewDecoder(meter.ReadJSON(in)); ; meter.Reset() {
			var a action
			if err := lines.Decode(&a); err == io.EOF { //nolint:errorlint // a wrapped EOF is a broken connection
				return nil
			} else if err != nil {
				return err
			} else if err := take(a); err != nil {
				return err
			}
		}
	})
}

func (p *replay) readCheckpoint(ctx context.Context, parts []source.Object, hasSidecars bool) error {
	var sidecars []source.Named
	take := func(a action) error {
		if a.Sidecar != nil && hasSidecars { // they are always in this folder
			name := a.Sidecar.Path[strings.LastIndexByte(a.Sidecar.Path, '/')+1:]
			sidecars = append(sidecars, source.Named{URL: deltaLog + "_sidecars/" + unescape(name)})
			if err := p.keep(name); err != nil {
				return err
			}
		}
		return p.take(a)
	}
	for _, part := range parts {
		read := p.readRows
		if strings.HasSuffix(part.URL, ".json") {
			read = p.readLines
		}
		if err := read(ctx, part, take); err != nil {
			return err
		}
	}
	if sidecars == nil {
		return nil
	}
	parts, err := p.lookUp(ctx, sidecars...)
	if err != nil {
		return err
	}
	return p.readCheckpoint(ctx, parts, false)
}

func (p *replay) readRows(ctx context.Context, file source.Object, take func(action) error) error {
	lease := p.sources.NewLease()
	defer lease.Release()
	meter := weight.NewMeter(ctx, lease, file.URL)
	err := readParquet(ctx, p.sources, lease, file, checkpointMembers, func(names []string, values []parquet.Values, rows int) error {
		p.found(source.Batch{})
		for i, v := range values {
			for _, cell := range v.Cells[:rows] {
				var a action
				meter.Reset()
				if cell.Len == 0 {
					continue
				} else if err := meter.Add(weight.JSON(cell.In(v.Text))); err != nil {
					return err
				} else if err := json.Unmarshal(fmt.Appendf(nil, `{%q:%s}`, names[i], cell.In(v.Text)), &a); err != nil {
					return err
				} else if err := take(a); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return p.explain(ctx, file, err)
}

func (p *replay) checkProtocol() error {
	const newestReader = 3
	switch {
	case p.protocol == nil || p.metadata == nil:
		return p.damaged("its log has no protocol or no metaData")
	case p.protocol.MinReaderVersion > newestReader:
		return p.unsupported("Delta's reader version %d", p.protocol.MinReaderVersion)
	case p.metadata.Format.Provider != "parquet":
		return p.unsupported("the file format %q", p.metadata.Format.Provider)
	}
	for _, feature := range p.protocol.ReaderFeatures {
		if !slices.Contains(readFeatures, feature) {
			return p.unsupported("the Delta feature %s", feature)
		}
	}
	for _, feature := range p.protocol.WriterFeatures { // under these the latest commits may be elsewhere
		if strings.HasPrefix(feature, "coordinatedCommits") || strings.HasPrefix(feature, "managedCommit") {
			return p.unsupported("the Delta feature %s", feature)
		}
	}
	return nil
}

func (p *replay) snapshot(ctx context.Context, expired int64) (Table, error) {
	if err := p.checkProtocol(); err != nil {
		return Table{}, err
	}
	release, err := p.weighText(ctx, "schema", p.metadata.SchemaString)
	if err != nil {
		release()
		return Table{}, err
	}
	columns, partitions, err := p.metadata.columns(p.protocol)
	release()
	if err != nil {
		return Table{}, p.damaged("its schema cannot be read: %v", err)
	}
	p.presumeExpiredWriters()
	files := make([]liveFile, len(p.live))
	var zoneless []string
	for i, add := range p.live {
		file := liveFile{Named: source.Named{URL: p.urlOf(add.Path), Size: add.Size}}
		file.age, file.written = p.added[file.URL].commit(), add.ModificationTime
		file.doubt = doubtOfRewrite(p.rewrites[p.added[file.URL].version])
		inUTC := p.writesUTC[p.added[file.URL].commit()]
		if file.Partition, err = partitionOf(partitions, add.PartitionValues, inUTC); err != nil {
			return Table{}, p.damaged("%s: %v", file.URL, err)
		}
		for _, c := range partitions {
			if c.lacksZone(file.Partition[c.name]) && !slices.Contains(zoneless, c.name) {
				zoneless = append(zoneless, c.name)
			}
		}
		if add.DeletionVector != nil {
			deletion, err := p.deletionOf(add.DeletionVector)
			if err != nil {
				return Table{}, err
			}
			file.Deletions = []Deletion{deletion}
		}
		files[i], p.live[i] = file, nil
	}
	doubtExpired(files, expired)
	table, err := p.table(ctx, p.metadata.ID, columns, files)
	table.Zoneless = zoneless
	return table, err
}
