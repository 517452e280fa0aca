package virtual

import _ "unsafe" // for go:linkname

// etcd's client gives each watch a context whose Done is this channel, which is never closed. It is made before any
// bubble, so a wait for it would stop the virtual clock. A nil channel never delivers either.
//
//go:linkname etcdNeverDone go.etcd.io/etcd/client/v3.valCtxCh
var etcdNeverDone chan struct{}

func init() { etcdNeverDone = nil }
