package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"bulkhead/internal/base/delay"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wait"
)

// overrun is how much is asked for at a time past the end of a reader's span.
const overrun = 1 << 20

// download reads one version of an object, resuming where a connection was cut.
type download struct {
	caller
	ctx    context.Context
	cancel context.CancelFunc
	object Object
	// hasBegun is set by the first Read.
	hasBegun bool
	// mu is held while the rest is in use.
	mu wait.Mutex
	// offset is the next byte to return, and end is where the current or next request stops.
	offset, end int64
	body        io.ReadCloser
	// await, if set, waits for a request that was sent ahead.
	await func() error
	// whole sums an object that is read from end to end, part the span of ShareOf, and etagParts that span's parts.
	whole, part, etagParts summing
	parts                  *assumedParts
	// postponed, if set, checks the whole object if its checksum is an MD5 sum.
	postponed *Postponed
	// partEnds is what askPartEnds has found, or nil.
	partEnds []int64
	// ignoresETag is for a backup's files. Their own sums tell a damaged chain from a store that is down.
	ignoresETag bool
	// checksumWasRefused is set if the store takes no request that asks for one.
	checksumWasRefused bool
	// byRange is set if a reply came without its length, so that only a Content-Range can show that it is all there.
	byRange bool
}

func (s *objectStore) open(ctx context.Context, o Object, span Span) *download {
	ctx, cancel := context.WithCancel(ctx)
	bucket, _ := splitURL(o.URL)
	return &download{
		caller: caller{store: s, bucket: bucket},
		ctx:    ctx, cancel: cancel, object: o, offset: span.Start, end: min(span.End, o.Size),
		parts: new(assumedParts),
	}
}

// sendAhead sends the first request now, and calls release once the reader arrives.
func (d *download) sendAhead(release func()) {
	sent := make(chan error, 1)
	go func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		var err error
		defer func() { sent <- err }()
		defer goroutines.Recover("a download", &err)
		err = retry(d.ctx, d.object.URL, d.request)
	}()
	d.await = func() error {
		defer release()
		d.await = nil
		return <-sent
	}
}

func (d *download) Read(p []byte) (n int, err error) {
	defer delay.Begin(d.ctx, delay.Input)()
	if err := d.begin(); err != nil {
		return 0, err
	}
	// This comes outside the lock, so that a store which serves few requests at once can have the open one back.
	if err := d.learnParts(); err != nil {
		return 0, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.offset >= d.object.Size {
		err = io.EOF
	} else {
		err = retry(d.ctx, d.object.URL, func() error {
			n, err = d.readOnce(p)
			return err
		})
	}
	if err := d.checkWhole(); err != nil {
		return 0, err // the last bytes are held back, so no reader can miss this
	}
	return n, err
}

// begin waits for the first reply. An object that was listed empty needs one too, since it may have been filled since.
func (d *download) begin() (err error) {
	switch {
	case d.await != nil:
		err = d.await()
	case !d.hasBegun:
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.offset < d.object.Size || d.object.Size == 0 {
			err = retry(d.ctx, d.object.URL, d.request)
		}
	}
	d.hasBegun = err == nil
	return err
}

// readOnce returns bytes or an error, never both.
func (d *download) readOnce(p []byte) (int, error) {
	if d.body == nil {
		if err := d.request(); err != nil {
			return 0, err
		}
	}
	d.whole.cutAt(d.partEnds)
	n, err := d.body.Read(p[:min(int64(len(p)), d.end-d.offset)])
	if d.offset == 0 && n > 0 {
		d.beginCopy()
	}
	d.whole.add(d.offset, p[:n])
	d.part.add(d.offset, p[:n])
	d.etagParts.add(d.offset, p[:n])
	d.noteFailure(err)
	d.offset += int64(n)
	if err != nil || d.offset == d.end {
		d.dropBody()
	}
	if n == 0 && err != nil {
		return 0, fmt.Errorf("the connection was cut at byte %d: %v", d.offset, err) //nolint:errorlint // it must not pass for io.EOF
	}
	return n, nil
}

// request asks in two ways before it calls an object changed. Google Cloud Storage decompresses one that is
// stored with Content-Encoding: gzip unless the request accepts gzip, and other servers compress any if it does.
func (d *download) request() error {
	acceptGzip := d.store.acceptGzip.Load()
	err := d.send(acceptGzip)
	if fault.Is(err, fault.BadInput) {
		again := d.send(!acceptGzip)
		if again == nil {
			d.store.acceptGzip.Store(!acceptGzip)
		}
		if !fault.Is(again, fault.BadInput) {
			return again
		}
	}
	return err
}

func (d *download) send(acceptGzip bool) error {
	o := d.object
	if d.end <= d.offset {
		d.end = min(d.offset+overrun, o.Size)
	}
	_, key := splitURL(o.URL)
	header, whole := ifMatch(o), d.offset == 0 && d.end == o.Size
	asksForChecksum := whole && !d.checksumWasRefused // a store gives none for a range
	if asksForChecksum {
		askForChecksum(header)
	}
	if !whole || d.byRange {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", d.offset, d.end-1))
	}
	var reply *http.Response
	err := d.store.reads.do(d.ctx, o.URL, func() (err error) {
		reply, err = d.get(d.ctx, key, header, acceptGzip) //nolint:bodyclose // dropBody does
		return err
	})
	if asksForChecksum && refusalIn(err).lacksFeature() {
		d.checksumWasRefused = true
		return d.send(acceptGzip)
	} else if err != nil {
		return pinned(o, err)
	}
	d.body = reply.Body
	d.store.reads.open.Store(d, nil)
	if whole {
		d.whole = summing{checksum: d.checksumIn(reply.Header), left: Span{End: o.Size}}
		if d.whole.value != nil && o.Size > 0 {
			d.whole.hash = d.whole.new()
		} else if o.Checksum != "" && o.Size > 0 {
			d.noteUnchecked()
		}
	}
	// Not every server honours If-Match or Range, so the reply is checked too.
	got, want := reply.Header.Get("Content-Range"), fmt.Sprintf("bytes %d-%d/%d", d.offset, d.end-1, o.Size)
	etag := reply.Header.Get("ETag")
	modified, undated := http.ParseTime(reply.Header.Get("Last-Modified"))
	switch {
	case etag == "" && undated != nil:
		err = errors.New("the reply is not the object, but may be a proxy's error page")
	case whole && reply.ContentLength < 0 && !d.byRange && o.Size > 0:
		d.dropBody()
		d.byRange = true
		return d.send(acceptGzip)
	case objectVersion(&etag, &modified) != o.Version, got != "" && got != want, got == "" && reply.ContentLength != o.Size:
		err = changed(o, "changed")
	case got == "" && d.offset > 0:
		err = fault.New(fault.BadInput, "cannot read %s: the object store ignores byte ranges", o.URL)
	}
	if err != nil {
		d.dropBody()
	}
	return err
}

// ifMatch returns the header that asks for the listed version.
func ifMatch(o Object) http.Header {
	if !isETag(o.Version) {
		return http.Header{}
	}
	return http.Header{"If-Match": {o.Version}}
}

// pinned explains the refusals which mean that the listed version is gone.
func pinned(o Object, err error) error {
	switch refusalIn(err).status {
	case http.StatusNotFound:
		return changed(o, "deleted")
	case http.StatusPreconditionFailed, http.StatusRequestedRangeNotSatisfiable:
		return changed(o, "changed")
	}
	return err
}

func (d *download) dropBody() {
	if d.body != nil {
		_ = d.body.Close() // the bytes were counted, so closing has nothing to add
		d.body = nil
		d.store.reads.open.Delete(d)
	}
}

// shed ends a request that nobody is reading: a store that serves only so many at once counts it, and its
// reader may be waiting for another. The rest comes in short requests, whose replies fit the sockets.
func (d *download) shed() {
	if d.mu.TryLock() {
		defer d.mu.Unlock()
		d.dropBody()
		d.end = d.offset
	}
}

func (d *download) Close() error {
	d.cancel()
	if d.await != nil {
		_ = d.await() // nothing was read, so nothing depends on it
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.dropBody()
	return nil
}
