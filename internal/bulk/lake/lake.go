package lake

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/url"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format/weight"
	"bulkhead/internal/bulk/source"
)

// Table is a table's current snapshot.
type Table struct {
	// ID outlasts a move of its folder. An old Iceberg table has none.
	ID      string
	Columns []Column
	// Files come oldest first. Their Log is for Entry.
	Files []source.Object
	// Unordered says why the log cannot tell which rows are older, if it cannot. That holds
	// for the files up to the one with the URL LastUnordered. All rows of the others are newer.
	Unordered, LastUnordered string
	// Zoneless names the partition columns of which the log has some instant only as its writer's clocks showed it.
	Zoneless []string
}

// Entry is what a table's log says of the rows of one file.
type Entry struct {
	// Partition has SQL's spelling of values by their columns' names. Nil is NULL.
	Partition map[string][]byte `json:"p,omitempty"`
	Deletions []Deletion        `json:"d,omitempty"`
}

// EntryOf is for one of a Table's files.
func EntryOf(file source.Object) (entry Entry, err error) {
	if file.Log != "" {
		err = json.Unmarshal([]byte(file.Log), &entry)
	}
	return entry, err
}

// liveFile is a data file of the snapshot.
type liveFile struct {
	source.Named
	Entry
	// age orders the files by their commits, and written those whose commits are the same or forgotten.
	age, written int64
	// doubt says why its rows may be older than those before them, if they may.
	doubt string
}

// doubtOfRewrite is that of a file which may hold the rows of earlier ones.
func doubtOfRewrite(mayBeRewritten bool) string {
	if !mayBeRewritten {
		return ""
	}
	return "may hold older rows, which a compaction or a change has rewritten"
}

// doubtOfExpired is that of a file whose commit is no longer known.
func doubtOfExpired() string {
	if doubtOfRewrite(true) == "" {
		return ""
	}
	return "may hold older rows, since its commit has expired and may have been a compaction"
}

// reader reads one table's log.
type reader struct {
	sources *source.Sources
	// root is the table's folder, with no slash at its end.
	root  string
	found func(source.Batch)
	// room is the memory that is left for what is kept of the log.
	room int64
}

// Folder returns the one spelling of a table's folder, given that or a metadata file in it.
func Folder(sources *source.Sources, url string) (string, error) {
	root, _ := splitMetadata(url)
	r, _, err := newReader(sources, root, nil)
	if err != nil {
		return "", err
	}
	return r.root, nil
}

// splitMetadata parts the URL of an Iceberg table into its folder and, if it names one, its metadata file.
func splitMetadata(url string) (root, file string) {
	if !metadataEnding.MatchString(url) {
		return url, ""
	}
	root = strings.TrimSuffix(url[:strings.LastIndexByte(url, '/')+1], icebergLog)
	return root, url[len(root):]
}

func newReader(sources *source.Sources, root string, found func(source.Batch)) (*reader, source.Place, error) {
	place, err := sources.Place(root)
	if err != nil {
		return nil, nil, err
	}
	return &reader{sources: sources, root: strings.TrimSuffix(place.URL(""), "/"), found: found, room: sources.ListingRoom() / 2}, place, nil
}

func (r *reader) damaged(format string, args ...any) error {
	return fault.New(fault.BadInput, "the table at %s is damaged: "+format, append([]any{r.root}, args...)...)
}

func (r *reader) unsupported(format string, args ...any) error {
	return fault.NotSupported(format+", which the table at %s has,", append(args, r.root)...)
}

// keep accounts for a note of a file, which has its path and perhaps other texts.
func (r *reader) keep(path string, others ...string) error {
	const noteBytes, textBytes = 256, 32
	size := noteBytes + 2*len(path)
	for _, text := range others {
		size += textBytes + len(text)
	}
	return r.spend(int64(size))
}

func (r *reader) spend(size int64) error {
	r.room -= size
	if r.room < 0 {
		return fault.New(fault.BadInput, "the table at %s has too many files for this node's --memory: compact it, or give the nodes more", r.root)
	}
	return nil
}

// lookUp finds files of the log, or those that it names. It reports no objects, since none can be read before the columns are known.
func (r *reader) lookUp(ctx context.Context, files ...source.Named) ([]source.Object, error) {
	return r.sources.LookUp(ctx, r.root+"/", files, func(source.Batch) { r.found(source.Batch{}) })
}

func (r *reader) table(ctx context.Context, id string, columns []Column, files []liveFile) (Table, error) {
	slices.SortFunc(files, func(a, b liveFile) int {
		return cmp.Or(cmp.Compare(a.age, b.age), cmp.Compare(a.written, b.written), strings.Compare(a.URL, b.URL))
	})
	named := make([]source.Named, len(files))
	for i, file := range files {
		named[i] = file.Named
	}
	objects, err := r.lookUp(ctx, named...)
	if err == nil {
		err = r.findDeletions(ctx, files)
	}
	if err != nil {
		return Table{}, err
	}
	seen := make(map[string]bool, len(files))
	table := Table{ID: id, Columns: columns, Files: objects}
	for i, file := range files {
		if file.doubt != "" {
			table.Unordered, table.LastUnordered = file.URL+" "+file.doubt, objects[i].URL
		}
		if seen[objects[i].URL] {
			return Table{}, r.unsupported("a file that counts twice (%s)", file.URL)
		} else if seen[objects[i].URL] = true; len(file.Partition)+len(file.Deletions) == 0 {
			continue
		}
		entry, err := json.Marshal(file.Entry)
		if objects[i].Log = string(entry); err == nil {
			err = r.keep(objects[i].Log)
		}
		if err != nil {
			return Table{}, err
		}
	}
	r.found(source.Batch{Files: len(objects)})
	return table, nil
}

// read gives a file of the log to decode, with a meter for what that takes. Its errors mean damage unless they have a kind.
func (r *reader) read(ctx context.Context, file source.Object, decode func(io.Reader, *weight.Meter) error) error {
	lease := r.sources.NewLease()
	defer lease.Release()
	in, err := r.sources.Open(ctx, file, source.Span{End: file.Size})
	if err != nil {
		return err
	}
	defer in.Close()
	text := io.Reader(in)
	if strings.HasSuffix(file.URL, ".gz") || strings.HasSuffix(file.URL, ".gz.metadata.json") {
		text, err = gzip.NewReader(in)
	}
	if err == nil {
		err = decode(text, weight.NewMeter(ctx, lease, file.URL))
	}
	r.found(source.Batch{})
	return r.explain(ctx, file, err)
}

func (r *reader) explain(ctx context.Context, file source.Object, err error) error {
	if err != nil && ctx.Err() == nil && fault.From(err).Kind == fault.Internal {
		return r.damaged("%s: %v", file.URL, err)
	}
	return err
}

// weighText pays for a JSON text that a string of the log holds, until release is called.
func (r *reader) weighText(ctx context.Context, what, text string) (release func(), _ error) {
	lease := r.sources.NewLease()
	return lease.Release, weight.NewMeter(ctx, lease, "the "+what+" of "+r.root).Add(weight.JSON(text))
}

// ownScheme respells a URL of Hadoop's.
func ownScheme(location string) string {
	scheme, rest, _ := strings.Cut(location, ":")
	switch scheme {
	case "s3a", "s3n":
		return "s3:" + rest
	case "file":
		return "file:///" + strings.TrimLeft(rest, "/")
	}
	return location
}

// unescape leaves a path as it is if that is no URI.
func unescape(path string) string {
	if plain, err := url.PathUnescape(path); err == nil {
		return plain
	}
	return path
}
