// Package flaky puts an S3 server behind the delays and faults of a real object store, for tests.
package flaky

import (
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"
	"time"
)

// Faults says what the proxy does to requests. The zero value does nothing.
type Faults struct {
	// Latency is added before each request.
	Latency time.Duration
	// SlowDownEvery answers each n'th request with 503 SlowDown.
	SlowDownEvery int
	// CutEvery closes the connection halfway through the body of each n'th reply.
	CutEvery int
	// Before sees each request first. It may change it, or wait.
	Before func(*http.Request)
}

// Counts is what the proxy has seen since its faults were last set.
type Counts struct {
	Requests, SlowDowns, Cuts int
	// MostAtOnce is the highest number of requests that were under way together.
	MostAtOnce int
}

// Proxy forwards requests unchanged, so that their signatures hold.
type Proxy struct {
	URL string

	forward *httputil.ReverseProxy
	mu      sync.Mutex
	faults  Faults
	counts  Counts
	active  int
}

// Start runs a proxy to the HTTP server at addr until the test ends.
func Start(t testing.TB, addr string) *Proxy {
	p := &Proxy{forward: httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: addr})}
	transport := &http.Transport{MaxIdleConnsPerHost: 2048, DisableCompression: true}
	p.forward.Transport, p.forward.ErrorLog = transport, log.New(io.Discard, "", 0)
	server := httptest.NewServer(p)
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
		transport.CloseIdleConnections()
	})
	p.URL = server.URL
	return p
}

// Set replaces the faults and clears the counts.
func (p *Proxy) Set(faults Faults) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.faults, p.counts = faults, Counts{}
}

// Counts returns the counts so far.
func (p *Proxy) Counts() Counts {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.counts
}

func (p *Proxy) begin() (faults Faults, slowDown, cut bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.active++
	p.counts.Requests++
	p.counts.MostAtOnce = max(p.counts.MostAtOnce, p.active)
	due := func(every int) bool { return every > 0 && p.counts.Requests%every == 0 }
	if slowDown = due(p.faults.SlowDownEvery); slowDown {
		p.counts.SlowDowns++
	} else if cut = due(p.faults.CutEvery); cut {
		p.counts.Cuts++
	}
	return p.faults, slowDown, cut
}

func (p *Proxy) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.active--
}

func (p *Proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	faults, slowDown, cut := p.begin()
	defer p.end()
	if faults.Before != nil {
		faults.Before(r)
	}
	time.Sleep(faults.Latency)
	switch {
	case slowDown:
		w.WriteHeader(http.StatusServiceUnavailable)
		_, _ = io.WriteString(w, "<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>")
	case cut:
		reply := httptest.NewRecorder()
		p.forward.ServeHTTP(reply, r)
		maps.Copy(w.Header(), reply.Header())
		w.WriteHeader(reply.Code)
		_, _ = w.Write(reply.Body.Bytes()[:reply.Body.Len()/2])
		_ = http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	default:
		p.forward.ServeHTTP(w, r)
	}
}
