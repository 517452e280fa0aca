// Package console is a member's HTTP port: metrics, health, profiles and, on
// nodes, the status page. All of it is read-only, and all needs the monitor password.
package console

import (
	"context"
	"crypto/subtle"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// User is the name that goes with the monitor password.
const User = "monitor"

const readyLimit = 3 * time.Second

// Server is one member's HTTP port. It starts before the rest of the member,
// so that one that is stuck starting can be seen and profiled.
type Server struct {
	// Registry takes the member's own metrics.
	Registry *prometheus.Registry

	mux      *http.ServeMux
	password string
	explain  atomic.Pointer[func(context.Context) []string]
}

// New makes a server that has the process's metrics and is not yet ready.
func New(role, version, password string) *Server {
	s := &Server{Registry: prometheus.NewRegistry(), mux: http.NewServeMux(), password: password}
	s.Registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	s.Registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bulkhead_build_info", Help: "The version of the binary.", ConstLabels: prometheus.Labels{"version": version},
	}, func() float64 { return 1 }))
	s.mux.Handle("GET /metrics", promhttp.HandlerFor(s.Registry, promhttp.HandlerOpts{}))
	s.mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	s.mux.HandleFunc("/readyz", s.serveStarting)
	s.mux.Handle("GET /usage", serveJSON(func(context.Context) (Usage, error) { return measureUsage(role) }))
	s.mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	s.mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	s.mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return s
}

// Starting makes a node's paths give explain's lines, until Started and ShowCluster take them over.
func (s *Server) Starting(explain func(context.Context) []string) {
	s.Explain(explain)
	for _, path := range []string{"/{$}", "/status.json", "/metrics/cluster"} {
		s.mux.HandleFunc(path, s.serveStarting)
	}
}

// Explain replaces what Starting was given, once the node waits for something else.
func (s *Server) Explain(explain func(context.Context) []string) { s.explain.Store(&explain) }

func (s *Server) serveStarting(w http.ResponseWriter, r *http.Request) {
	lines := []string{"starting"}
	if explain := s.explain.Load(); explain != nil {
		lines = append(lines, (*explain)(r.Context())...)
	}
	w.Header().Set("Refresh", "2") // a browser gets the page as soon as there is one
	http.Error(w, strings.Join(lines, "\n"), http.StatusServiceUnavailable)
}

// Started hands /readyz over to ready.
func (s *Server) Started(ready func(context.Context) error) {
	s.mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), readyLimit)
		defer cancel()
		if err := ready(ctx); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	user, password, _ := r.BasicAuth()
	if user != User || subtle.ConstantTimeCompare([]byte(password), []byte(s.password)) != 1 {
		w.Header().Set("WWW-Authenticate", `Basic realm="Bulkhead"`)
		http.Error(w, "sign in as "+User, http.StatusUnauthorized)
		return
	}
	w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	if r.Method != http.MethodGet && r.Method != http.MethodHead { // the paths of a starting node would take any
		w.Header().Set("Allow", "GET, HEAD")
		http.Error(w, "only GET and HEAD are served", http.StatusMethodNotAllowed)
		return
	}
	s.mux.ServeHTTP(w, r)
}

// Serve answers until ctx ends. Unless the listener is on loopback, it speaks only TLS.
func (s *Server) Serve(ctx context.Context, listener net.Listener, config *tls.Config) error {
	if !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		listener = tls.NewListener(listener, config)
	}
	server := &http.Server{
		Handler: s, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute,
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func serveJSON[T any](get func(context.Context) (T, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		value, err := get(r.Context())
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(value) // fails only if the caller has left
	}
}
