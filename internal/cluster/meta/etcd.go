package meta

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/pki"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
)

const maxWriteKeys = 1 << 20

// etcd allocates two segments of its log in advance, by default of 64 MB each. A catalog is far smaller than that.
func init() { wal.SegmentSizeBytes = 2 * kv.MaxWrite }

// raftURL is where the meta at addr listens for etcd's Raft.
func raftURL(addr string) (string, error) {
	host, portText, err := net.SplitHostPort(addr)
	port, parseErr := strconv.ParseUint(portText, 10, 16)
	if err != nil || parseErr != nil {
		return "", fault.New(fault.BadInput, "a meta's address is host:port, not %q", addr)
	}
	return "https://" + net.JoinHostPort(host, strconv.FormatUint(port+1, 10)), nil
}

// embedded is a running etcd. Its port for Raft is nil in a lone meta.
type embedded struct {
	*embed.Etcd
	raftPort *http.Server
}

func (s *server) startEtcd(how start) (*embedded, error) {
	config := embed.NewConfig()
	config.Name, config.Dir, config.LogLevel = s.Name, s.etcdDir(), "panic"
	config.TickMs, config.InitialElectionTickAdvance = uint(s.silence().Milliseconds()/10), false
	config.ElectionMs = uint(raftTimeout.Milliseconds())
	config.QuotaBackendBytes = -1 // see quota.go
	config.MaxRequestBytes, config.MaxTxnOps = kv.MaxCommit, maxWriteKeys
	config.MaxLearners = topology.MostMetas
	config.StrictReconfigCheck = false // it refuses the changes that a restart needs, while a member is down
	config.ListenClientUrls, config.AdvertiseClientUrls, config.ListenPeerUrls = nil, nil, nil
	config.PeerTLSInfo = transport.TLSInfo{
		CertFile: s.Certs.CertFile(), KeyFile: s.Certs.KeyFile(), TrustedCAFile: s.Certs.CAFile(),
		ClientCertAuth: true, ServerName: pki.MemberName, SkipClientSANVerify: true, MinVersion: tls.VersionTLS13,
	}
	config.TlsMinVersion = "TLS1.3"

	config.AdvertisePeerUrls = []url.URL{{Scheme: "https", Host: strings.TrimPrefix(s.raftURLs()[s.Name], "https://")}}

	members := make([]string, len(how.members))
	for i, name := range how.members {
		members[i] = name + "=" + s.raftURLs()[name]
	}
	config.InitialCluster, config.ForceNewCluster = strings.Join(members, ","), how.hasLog
	if how.found {
		config.InitialClusterToken = rand.Text()
	} else {
		config.ClusterState = embed.ClusterStateFlagExisting
	}
	started, err := embed.StartEtcd(config)
	if err != nil {
		return nil, err
	}
	etcd := &embedded{Etcd: started}
	if len(s.peers()) > 1 {
		if err := etcd.serveRaft(s.Listen, config.PeerTLSInfo); err != nil {
			stopEtcd(etcd)
			return nil, err
		}
	}
	return etcd, nil
}

// serveRaft opens the port only once etcd can answer on it. etcd itself opens it before it asks
// the other members for their versions, so two that join together would wait for each other.
func (e *embedded) serveRaft(metaAddr string, certs transport.TLSInfo) error {
	listen, err := raftURL(metaAddr)
	if err != nil {
		return err
	}
	// etcd's readers of a stream have no timeout, so after a cut they would wait for TCP's next try, for up to two minutes.
	endsStuck := func(options *transport.ListenerOptions) {
		options.ListenConfig.Control = func(_, _ string, raw syscall.RawConn) error {
			wire.LimitUnacknowledged(raw)
			return nil
		}
		options.ListenConfig.SetMultipathTCP(false) // which has no such limit
	}
	listener, err := transport.NewListenerWithOpts(strings.TrimPrefix(listen, "https://"), "https", endsStuck,
		transport.WithTLSInfo(&certs), transport.WithTimeout(rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout))
	if err != nil {
		return err
	}
	peers := e.guardMemberList(etcdhttp.NewPeerHandler(quiet, e.Server))
	e.raftPort = &http.Server{Handler: peers, ReadTimeout: 5 * time.Minute, ErrorLog: log.New(io.Discard, "", 0)}
	go func() { _ = e.raftPort.Serve(listener) }() // which ends when stopEtcd closes it
	return nil
}

// guardMemberList gives the list of members only while it is current. A joining etcd takes its own id and its peers'
// from the first list that it gets. An old list has its former id, and that of a meta which is going through the log
// has members of the past beside the present ones. After a refusal it asks the next meta.
func (e *embedded) guardMemberList(peers http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/members" {
			if err := catchUp(r.Context(), e.Server); err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
				return
			}
		}
		peers.ServeHTTP(w, r)
	})
}

// stopEtcd hands the leadership on, which spares the others an election. etcd
// itself would wait 6 s for a successor that is stopping too.
func stopEtcd(etcd *embedded) {
	deadline := time.AfterFunc(baseSilence, etcd.Server.HardStop)
	defer deadline.Stop()
	etcd.Close()
	if etcd.raftPort != nil {
		_ = etcd.raftPort.Close()
	}
}

// etcdStore is the kv.Store on this process's etcd.
type etcdStore struct {
	*clientv3.Client
	verifier *verifier
}

func (e etcdStore) Read(ctx context.Context, q kv.Query) (kv.Result, error) {
	options := spanOptions(q.Span)
	if q.From != "" {
		options = []clientv3.OpOption{clientv3.WithRange(clientv3.GetPrefixRangeEnd(q.Key)), clientv3.WithLimit(int64(q.Limit()))}
	}
	if q.Revision != 0 {
		options = append(options, clientv3.WithRev(q.Revision), clientv3.WithSerializable())
	}
	got, err := e.Get(ctx, cmp.Or(q.From, q.Key), options...)
	if err != nil {
		return kv.Result{}, classify(err)
	}
	if err := e.verifier.verifyRead(ctx, got.Kvs, got.Header.Revision); err != nil {
		return kv.Result{}, err
	}
	result := kv.Result{Revision: q.Revision, Entries: make([]kv.Entry, len(got.Kvs))}
	if q.Revision == 0 {
		result.Revision = got.Header.Revision
	}
	for i, pair := range got.Kvs {
		result.Entries[i] = kv.Entry{Key: string(pair.Key), Value: pair.Value, Revision: pair.ModRevision}
	}
	result.Entries = q.Trim(result.Entries)
	return result, nil
}

// readAll is Read for several spans at one revision.
func (e etcdStore) readAll(ctx context.Context, spans []kv.Span, revision int64) ([][]kv.Entry, error) {
	reads := make([]clientv3.Op, len(spans))
	for i, span := range spans {
		options := append(spanOptions(span), clientv3.WithRev(revision), clientv3.WithSerializable())
		reads[i] = clientv3.OpGet(span.Key, options...)
	}
	got, err := e.Txn(ctx).Then(reads...).Commit()
	if err != nil {
		return nil, classify(err)
	}
	entries := make([][]kv.Entry, len(spans))
	for i, response := range got.Responses {
		pairs := response.GetResponseRange().Kvs
		if err := e.verifier.verifyRead(ctx, pairs, got.Header.Revision); err != nil {
			return nil, err
		}
		for _, pair := range pairs {
			entries[i] = append(entries[i], kv.Entry{Key: string(pair.Key), Value: pair.Value, Revision: pair.ModRevision})
		}
	}
	return entries, nil
}

func (e etcdStore) Commit(ctx context.Context, c kv.Commit) (kv.Committed, error) {
	guards := make([]clientv3.Cmp, len(c.Guards))
	for i, guard := range c.Guards {
		if guard.Prefix {
			guards[i] = clientv3.Compare(clientv3.ModRevision(guard.Key), "<", guard.Revision+1).WithPrefix()
		} else {
			guards[i] = clientv3.Compare(clientv3.ModRevision(guard.Key), "=", guard.Revision)
		}
	}
	writes := make([]clientv3.Op, len(c.Writes))
	for i, write := range c.Writes {
		if write.Value == nil {
			writes[i] = clientv3.OpDelete(write.Key, spanOptions(write.Span)...)
		} else {
			writes[i] = clientv3.OpPut(write.Key, string(write.Value))
		}
	}
	done, err := e.Txn(ctx).If(guards...).Then(writes...).Commit()
	if err != nil {
		return kv.Committed{}, classify(err)
	}
	return kv.Committed{OK: done.Succeeded, Revision: done.Header.Revision}, nil
}

// touch writes a key for the sake of a new revision, which it returns.
func (e etcdStore) touch(ctx context.Context, key string) (int64, error) {
	done, err := e.Commit(ctx, kv.Commit{Writes: []kv.Write{{Span: kv.Span{Key: key}, Value: []byte{1}}}})
	return done.Revision, err
}

func spanOptions(span kv.Span) []clientv3.OpOption {
	if span.Prefix {
		return []clientv3.OpOption{clientv3.WithPrefix()}
	}
	return nil
}

func classify(err error) error {
	kind := fault.Unavailable
	switch {
	case err == nil:
		return nil
	case errors.Is(err, rpctypes.ErrCompacted):
		return fault.New(fault.TooOld, "the snapshot is older than the versions of the catalog that are kept")
	case errors.Is(err, rpctypes.ErrNoSpace):
		kind = fault.NoSpace
	case errors.Is(err, rpctypes.ErrRequestTooLarge), errors.Is(err, rpctypes.ErrTooManyOps):
		kind = fault.BadInput
	case errors.Is(err, rpctypes.ErrDuplicateKey), errors.Is(err, rpctypes.ErrEmptyKey):
		kind = fault.Internal
	}
	return fault.New(kind, "catalog: %w", err)
}
