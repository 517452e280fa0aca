package source

import (
	"cmp"
	"context"
	"errors"
	"io"
	"regexp"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/network"
)

const (
	fileScheme = "file://"
	s3Scheme   = "s3://"
	// LocalScheme begins the URL of a file that a client has sent.
	LocalScheme = "local://"
	// StandardInput is the name under which the import command sends that.
	StandardInput = "stdin"
)

// Config says which local files may be read. Object stores are set up by the
// process's standard AWS settings.
type Config struct {
	// FileRoot is the folder below which file:// reads. Empty turns file:// off.
	FileRoot string
	// Forbidden folders are never read, even below FileRoot.
	Forbidden []string
	// ForbidHidden also forbids every name below FileRoot that begins with a dot, such as .aws or .ssh.
	ForbidHidden bool
	// Memory is the node's budget in bytes. A quarter of it backs the leases, and it bounds a listing.
	Memory int64
	// IsData reports whether a file's name has a format's ending. Others that begin with _ are markers.
	IsData func(name string) bool
	// HasOpaqueETags reports whether a bucket's ETags only look like MD5 sums. If it is nil, none do.
	HasOpaqueETags func(bucket string) bool
	// Network is how object stores are reached. It defaults to TCP.
	Network network.Network
	// OpenHeld is Open for an Object that is Held.
	OpenHeld func(context.Context, Object, Span) io.ReadCloser
}

// Object is one version of one file.
type Object struct {
	URL     string
	Size    int64
	Version string
	// Stamp stands for a local file's inode and its change time. Unlike its Version no program can set it back, but a chmod moves it too.
	Stamp int64 `cbor:",omitempty"`
	// Sum, once it is known, stands for a local file's bytes.
	Sum uint64 `cbor:",omitempty"`
	// Modified is when the file was last written, in Unix nanoseconds, or 0 if the store does not say.
	Modified int64 `cbor:",omitempty"`
	// Checksum names the algorithm by which the store has summed all of a remote object, if its listing says so.
	Checksum string `cbor:",omitempty"`
	// Held tells package upload where the nodes keep a file that a client has sent. It is empty for any other.
	Held string `cbor:",omitempty"`
	// Log is what the log of a table in a lake says of the file's rows. Package lake reads it.
	Log string `cbor:",omitempty"`
}

// Remote reports whether reads of o cross the network.
func (o Object) Remote() bool { return strings.HasPrefix(o.URL, s3Scheme) }

// Sources is a node's access to input files. It is safe for concurrent use.
type Sources struct {
	folder         func() (*folder, error)
	isData         func(name string) bool
	hasOpaqueETags func(bucket string) bool
	openHeld       func(context.Context, Object, Span) io.ReadCloser
	// ahead is held by the requests that were sent before their readers need them, each for the bytes that it may leave in its socket.
	ahead *semaphore.Weighted
	// leastAhead is the weight of the smallest, which bounds their number.
	leastAhead int64

	shared *sharedMemory
	memory int64

	// atHand is set by AtHand.
	atHand bool

	network network.Network
	// profile chooses among the connected stores, which all that Under gives share.
	profile    string
	connecting *sync.Mutex
	connected  map[string]*objectStore
}

// New touches neither the disk nor the network, so a node starts whatever
// state its sources are in.
func New(config Config) *Sources {
	memory := cmp.Or(config.Memory, defaultMemory)
	shared, ahead := memory/sharedPart, max(memory/aheadPart, aheadSize)
	return &Sources{
		memory:         memory,
		shared:         &sharedMemory{size: shared, free: shared},
		folder:         func() (*folder, error) { return newFolder(config) },
		isData:         config.IsData,
		openHeld:       config.OpenHeld,
		network:        network.OrTCP(config.Network),
		hasOpaqueETags: func(bucket string) bool { return config.HasOpaqueETags != nil && config.HasOpaqueETags(bucket) },
		connecting:     new(sync.Mutex),
		connected:      map[string]*objectStore{},
		ahead:          semaphore.NewWeighted(ahead),
		leastAhead:     ahead / maxAhead,
	}
}

// store reads the AWS settings at its first call, and again until they can be used.
func (s *Sources) store() (*objectStore, error) {
	s.connecting.Lock()
	defer s.connecting.Unlock()
	if store := s.connected[s.profile]; store != nil {
		return store, nil
	}
	store, err := newObjectStore(s.profile, s.network, s.hasOpaqueETags)
	if err == nil {
		s.connected[s.profile] = store
	}
	return store, err
}

var credentialInURL = regexp.MustCompile(`(?i)^s3://([^/]*@|[^/]*:)|[?&;#][\w-]*(key|secret|token|signature|credential|password)[\w-]*=`)

// Check refuses a pattern that can never be listed, or that holds a credential.
// Call it before storing or logging a pattern: its errors don't repeat one.
func Check(pattern string) error {
	switch {
	case !strings.HasPrefix(pattern, s3Scheme) && !strings.HasPrefix(pattern, fileScheme):
		return fault.New(fault.BadInput, "the source must start with %s or %s", s3Scheme, fileScheme)
	case credentialInURL.MatchString(pattern):
		return fault.New(fault.BadInput, "the source must not hold credentials: they come from the nodes' AWS settings")
	case len(pattern) > maxPatternLength:
		return fault.New(fault.BadInput, "the source is longer than %d bytes", maxPatternLength)
	}
	return nil
}

// Span is the part of an object that a reader expects to need. It may read on
// past End, at the cost of another request.
type Span struct{ Start, End int64 }

// Open reads o from span.Start to its end. The reader returns io.EOF only after
// the object's last byte; all its other errors are of a fault kind, or ctx's.
func (s *Sources) Open(ctx context.Context, o Object, span Span) (io.ReadCloser, error) {
	if o.Held != "" {
		return s.openHeld(ctx, o, span), nil
	} else if !o.Remote() {
		folder, err := s.folder()
		if err != nil {
			return nil, err
		}
		return folder.open(ctx, o, span.Start)
	}
	store, err := s.store()
	if err != nil {
		return nil, err
	}
	return store.open(ctx, o, span), nil
}

// Prefetch is Open for a remote object that will be read soon: its request is
// sent now. It returns nil if that gains nothing or the node has too many such
// requests waiting.
func (s *Sources) Prefetch(ctx context.Context, o Object, span Span) io.ReadCloser {
	if !o.Remote() || span.Start > 0 && span.Start >= o.Size {
		return nil
	}
	store, err := s.store()
	if err != nil {
		return nil // Open reports it
	}
	weight := max(min(min(span.End, o.Size)-span.Start, aheadSize), s.leastAhead)
	if !s.ahead.TryAcquire(weight) {
		return nil
	}
	d := store.open(ctx, o, span)
	d.sendAhead(func() { s.ahead.Release(weight) })
	return d
}

// ErrChanged is the cause of a read's failure if the file is no longer the version that was asked for.
var ErrChanged = errors.New("after it was listed")

func changed(o Object, how string) error {
	return fault.New(fault.BadInput, "%s was %s %w", o.URL, how, ErrChanged)
}

// IsRemote reports whether a pattern names objects in a store.
func IsRemote(pattern string) bool { return pattern != "" && Object{URL: pattern}.Remote() }
