package staging

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/slowlink"
)

const (
	putFile     = wire.Upload[putRequest, struct{}]("staging.put")
	getFile     = wire.Download[key]("staging.get")
	secureFiles = wire.Method[secureRequest, struct{}]("staging.secure")
)

type putRequest struct {
	Shard int
	From  placement.NodeID
}

type secureRequest struct {
	Shard int
	Files []File
}

func (s *Store) serve() {
	putFile.Handle(s.config.Server, s.receive)
	isSending.Handle(s.config.Server, s.sending)
	getFile.Handle(s.config.Server, s.send)
	secureFiles.Handle(s.config.Server, func(_ context.Context, req secureRequest) (struct{}, error) {
		// The caller leaves once a majority has answered, and the work is still wanted.
		return struct{}{}, s.Secure(s.ctx, req.Shard, req.Files)
	})
}

// incoming is a stream's body. It is cut short on a slow link, and the file is fetched later.
type incoming struct {
	io.Reader
	store *Store
	from  placement.NodeID
}

func (r incoming) Read(p []byte) (int, error) {
	if r.store.config.Slow() {
		return 0, slowlink.ErrSlow
	}
	r.store.heardFrom(r.from)
	return r.Reader.Read(p)
}

// receive names the file by what arrived, so one damaged on the way is simply not the one wanted.
func (s *Store) receive(ctx context.Context, req putRequest, body io.Reader) (none struct{}, _ error) {
	partial, err := s.newPartialFile(req.Shard, true)
	if err != nil {
		return none, err
	}
	defer partial.discard()
	if err := partial.readFrom(incoming{body, s, req.From}); err != nil {
		return none, err
	}
	f, err := partial.finish()
	if err != nil || f.Small() { // a small file is made durable by its entry
		return none, err
	}
	return none, s.raise(ctx, key{req.Shard, f}, synced)
}

func (s *Store) send(_ context.Context, k key, w io.Writer) error {
	file, err := os.Open(s.path(k))
	if errors.Is(err, fs.ErrNotExist) {
		return fault.New(fault.NotFound, "no copy")
	} else if err != nil {
		return err
	}
	defer file.Close()
	_, err = copyLarge(w, file)
	return err
}

// fetch replaces a missing or damaged file by the first good copy among the peers.
func (s *Store) fetch(ctx context.Context, k key, damage error) error {
	if !errors.Is(damage, fs.ErrNotExist) {
		slog.Warn("fetching a damaged file again", "shard", k.Shard, "error", damage)
	}
	if s.config.Slow() {
		if err := s.slowFetch.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.slowFetch.Release(1)
	}
	kind, failures := fault.Corrupt, damage
	for peers := s.config.Peers(k.Shard); len(peers) > 0; {
		i, err := s.fetchFromFirst(ctx, peers, k)
		switch {
		case err == nil, fault.Is(err, fault.NoSpace), IsLocal(err), ctx.Err() != nil:
			return err
		case errors.Is(err, errTurnedSlow):
			peers = s.config.Peers(k.Shard)
			continue
		case fault.Is(err, fault.Unavailable):
			kind = fault.Unavailable
		}
		failures = errors.Join(failures, fault.New(kind, "%s: %w", peers[i].Name, err))
		peers = slices.Concat(peers[:i], peers[i+1:])
	}
	err := fault.New(kind, "no replica of shard %d gave a good copy of a staged file: %v", k.Shard, failures)
	switch {
	case kind != fault.Corrupt:
		return err
	case errors.Is(damage, fs.ErrNotExist):
		return &LostError{s.config.Dir, err}
	}
	return &LostError{s.path(k), err}
}

// IsLocal reports whether this node's own file system gave the error. Of a peer's, only the text arrives.
func IsLocal(err error) bool {
	_, ofFile := errors.AsType[*fs.PathError](err)
	_, ofRename := errors.AsType[*os.LinkError](err)
	return ofFile || ofRename
}

// LostError says that a file is missing or damaged, and that every peer has answered without a good copy.
type LostError struct {
	// Path is the file's or, if it is missing, the store's.
	Path string
	err  error
}

func (e *LostError) Error() string { return e.err.Error() }
func (e *LostError) Unwrap() error { return e.err }

const (
	// askNextAfter keeps a peer that is cut off from this node alone from delaying every file.
	askNextAfter = 200 * time.Millisecond
	// askSlowAfter is longer, since a slow peer may well answer before a busy one, and then take minutes over the bytes.
	askSlowAfter = 3 * time.Second
)

var errTurnedSlow = errors.New("the peer has turned slow")

// whilePrompt is a peer's copy, which is cut short once the metas call that slow.
type whilePrompt struct {
	io.ReadCloser
	store *Store
	from  placement.NodeID
}

func (r whilePrompt) Read(p []byte) (int, error) {
	if r.store.isSlow(r.from) {
		return 0, errTurnedSlow
	}
	return r.ReadCloser.Read(p)
}

// fetchFromFirst asks one more peer for as long as none has answered, and tries the
// first that does. The others are dropped at once, so that the file is sent only once.
func (s *Store) fetchFromFirst(ctx context.Context, peers []placement.Node, k key) (peer int, _ error) {
	type answer struct {
		peer int
		body io.ReadCloser
		err  error
	}
	answers := make(chan answer)
	var drops []context.CancelFunc
	for {
		if i := len(drops); i < len(peers) {
			asking, drop := context.WithCancel(ctx)
			defer drop()
			drops = append(drops, drop)
			go func() {
				body, err := getFile.Open(asking, s.config.Client, peers[i].Addr, k)
				select {
				case answers <- answer{i, body, err}:
				case <-asking.Done():
					if err == nil {
						body.Close()
					}
				}
			}()
		}
		patience := askNextAfter
		if next := len(drops); next < len(peers) && peers[next].Slow && !peers[next-1].Slow {
			patience = askSlowAfter
		}
		select {
		case first := <-answers:
			if first.err != nil {
				return first.peer, first.err
			}
			for _, drop := range slices.Delete(drops, first.peer, first.peer+1) {
				drop()
			}
			if source := peers[first.peer]; !source.Slow && len(peers) > 1 {
				first.body = whilePrompt{first.body, s, source.ID}
			}
			return first.peer, s.takeCopy(first.body, k)
		case <-time.After(patience):
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

func (s *Store) takeCopy(body io.ReadCloser, k key) error {
	defer body.Close()
	partial, err := s.newPartialFile(k.Shard, true)
	if err != nil {
		return err
	}
	defer partial.discard()
	if err := partial.readFrom(body); err != nil {
		return err
	}
	if partial.content() != k.File {
		return fault.New(fault.Corrupt, "the copy does not match its hash")
	}
	_, err = partial.finish()
	return err
}

// Spread secures the large files here and on enough of the other voters to make a
// majority. An entry proposed before that would hold up the shard's log while they fetch.
func (s *Store) Spread(ctx context.Context, shard int, files []File, others []placement.Node) error {
	files = Large(files)
	if len(files) == 0 {
		return nil
	}
	// First here, so that the others find a good copy to fetch.
	if err := s.raiseAll(ctx, shard, files, hashed); err != nil {
		return err
	}
	answers := make(chan error, len(others))
	for _, peer := range others {
		go func() {
			_, err := secureFiles.Call(s.ctx, s.config.Client, peer.Addr, secureRequest{shard, files})
			answers <- err
		}()
	}
	if err := s.Secure(ctx, shard, files); err != nil {
		return err
	}
	var failure error
	for wanted, left := (len(others)+1)/2, len(others); wanted > 0; left-- {
		if left < wanted {
			return failure
		}
		select {
		case err := <-answers:
			if err == nil {
				wanted--
			} else {
				failure = err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
