package upload

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/placement"
)

const (
	// patience is how long a reader waits for a holder to come back, as it would for an object store.
	patience   = 30 * time.Second
	retryPause = 200 * time.Millisecond
	// furtherLen is asked for at a time past the span that a reader expected to need.
	furtherLen = 4 * blockLen
)

type part struct {
	ID               string
	Size, Start, End int64
}

const fetch wire.Download[part] = "upload.fetch"

func (s *Store) serve(_ context.Context, p part, out io.Writer) error {
	in, err := s.openOwn(p)
	if err != nil {
		return err
	}
	defer in.Close()
	_, err = io.CopyBuffer(out, in, make([]byte, min(blockLen, max(p.Size, 1))))
	return err
}

func (s *Store) openOwn(p part) (io.ReadCloser, error) {
	file, err := os.Open(s.path(p.ID))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fault.New(fault.NotFound, "its copy is gone")
	} else if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{&blockReader{file: file, size: p.Size, offset: p.Start, end: p.End}, file}, nil
}

// Open has the contract of source.Sources.Open, for a file from Receive on any node.
func (s *Store) Open(ctx context.Context, o source.Object, span source.Span) io.ReadCloser {
	holders := holdersOf(o.Held)
	first := slices.Index(holders, s.Node)
	if first < 0 {
		first = rand.N(len(holders))
	}
	holders[0], holders[first] = holders[first], holders[0]
	return &reader{store: s, ctx: ctx, object: o, left: span, holders: holders}
}

// reader goes on at its last byte with the other holder if one fails.
type reader struct {
	store  *Store
	ctx    context.Context
	object source.Object
	// left is what has not been read of the request that in answers.
	left source.Span
	in   io.ReadCloser
	// holders has the one to ask first, and none that is known to lack the file.
	holders []placement.NodeID
}

func (r *reader) Read(p []byte) (int, error) {
	for deadline := time.Now().Add(patience); r.left.Start < r.object.Size; {
		n, err := r.try(p)
		if r.left.Start += int64(n); err != nil || r.left.Start == r.left.End {
			_ = r.Close()
		}
		if n > 0 || len(p) == 0 {
			return n, nil
		}
		if r.holders = append(r.holders[1:], r.holders[0]); fault.Is(err, fault.NotFound, fault.Corrupt) {
			r.holders = r.holders[:len(r.holders)-1]
		}
		if !wait.Sleep(r.ctx, retryPause) {
			return 0, r.ctx.Err()
		} else if len(r.holders) == 0 || time.Now().After(deadline) {
			r.holders = holdersOf(r.object.Held)
			return 0, fault.New(fault.SourceDown, "cannot read %s from the nodes that held it, so send it again: %v", r.object.URL, err)
		}
	}
	return 0, io.EOF
}

func (r *reader) try(p []byte) (n int, err error) {
	if r.in == nil {
		if r.left.End <= r.left.Start {
			r.left.End = r.left.Start + furtherLen
		}
		r.left.End = min(r.left.End, r.object.Size)
		if r.in, err = r.request(part{idOf(r.object), r.object.Size, r.left.Start, r.left.End}); err != nil {
			r.in = nil
			return 0, err
		}
	}
	return r.in.Read(p)
}

func (r *reader) request(p part) (io.ReadCloser, error) {
	if r.holders[0] == r.store.Node {
		return r.store.openOwn(p)
	}
	layout, _ := r.store.Catalog.Map()
	return fetch.Open(r.ctx, r.store.Client, layout.Nodes[r.holders[0]].Addr, p)
}

func (r *reader) Close() error {
	if r.in != nil {
		_ = r.in.Close() // every byte that was used has been checked
	}
	r.in = nil
	return nil
}
