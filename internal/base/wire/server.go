package wire

import (
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/fault"
)

const (
	// heartbeat is how often a busy handler shows that its process is alive.
	heartbeat = time.Second
	// stalledReader bounds how long a paused caller can hold a handler in one write.
	stalledReader = time.Minute
	maxMessage    = 1 << 30
	// protocol begins every path. It changes when members of two versions would misread each other.
	protocol = "/2/"
	// faultField carries a handler's error: as a header, or as a trailer once a stream has begun.
	faultField = "Bulkhead-Fault"
)

// Server answers the methods that were given to it with Handle.
type Server struct {
	tls  *tls.Config
	mux  *http.ServeMux
	http *http.Server
}

// NewServer makes a server that admits only callers with a certificate from config's ClientCAs.
func NewServer(config *tls.Config) *Server {
	config = config.Clone()
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.NextProtos = nil
	config.SetSessionTicketKeys([][32]byte{ticketKey(config.Certificates[0])})
	config.DynamicRecordSizingDisabled = true
	mux := http.NewServeMux()
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true) // for deputies; the listener does the TLS
	return &Server{tls: config, mux: mux, http: &http.Server{
		Handler:           mux,
		Protocols:         protocols,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: mostPassed},
		ReadHeaderTimeout: stalledReader,
		IdleTimeout:       2 * idleConnection, // the caller hangs up first, so it never reuses a closing connection
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}}
}

// ticketKey is the same on all members, which share one certificate. So a ticket from any spares the
// next handshake with any other its signatures, and only a holder of the private key can make or read one.
func ticketKey(certificate tls.Certificate) [32]byte {
	secret := must(x509.MarshalPKCS8PrivateKey(certificate.PrivateKey))
	return [32]byte(must(hkdf.Key(sha256.New, secret, nil, "bulkhead session tickets", 32)))
}

// Serve answers calls on l until Close.
func (s *Server) Serve(l net.Listener) error {
	if err := s.http.Serve(listener{l, s.tls}); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Close drops every connection, which cancels the calls in flight.
func (s *Server) Close() { _ = s.http.Close() }

func route[Req any](s *Server, name string, handle func(context.Context, Req, io.Reader, *responder) error) {
	s.mux.HandleFunc("POST "+protocol+name, func(w http.ResponseWriter, r *http.Request) {
		body := &requestBody{Reader: r.Body}
		out := respond(w, body)
		defer out.begin()
		var req Req
		err := readRequest(body, &req)
		if err == nil {
			err = handle(r.Context(), req, body, out)
		}
		if err != nil {
			out.fail(err)
		}
	})
}

func readRequest(body io.Reader, req any) error {
	var size uint32
	if err := binary.Read(body, binary.BigEndian, &size); err != nil {
		return err
	}
	if size > maxMessage {
		return fault.New(fault.BadInput, "a request of %d bytes is over the limit of %d", size, maxMessage)
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(body, encoded); err != nil {
		return err
	}
	return Unmarshal(encoded, req)
}

type requestBody struct {
	io.Reader
	ended atomic.Bool
}

func (r *requestBody) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if errors.Is(err, io.EOF) {
		r.ended.Store(true)
	} else if err != nil {
		err = fault.New(fault.Unavailable, "the caller's stream was cut: %v", err)
	}
	return n, err
}

// responder sends "102 Processing" until the answer begins, so that callers can tell slow from gone.
type responder struct {
	w       http.ResponseWriter
	control *http.ResponseController
	request *requestBody

	mu    sync.Mutex
	beat  *time.Timer
	begun bool
}

func respond(w http.ResponseWriter, request *requestBody) *responder {
	r := &responder{w: w, request: request, control: http.NewResponseController(w)}
	_ = r.control.EnableFullDuplex() // an upload may be refused before it ends; HTTP/1 always allows this
	r.mu.Lock()
	defer r.mu.Unlock()
	r.beat = time.AfterFunc(heartbeat, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if !r.begun {
			w.WriteHeader(http.StatusProcessing)
			r.beat.Reset(heartbeat)
		}
	})
	return r
}

// begin ends the heartbeats, and reports whether nothing has been answered yet.
func (r *responder) begin() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	first := !r.begun
	r.begun = true
	r.beat.Stop()
	if first && !r.request.ended.Load() {
		r.w.Header().Set("Connection", "close") // the rest of the request is still on it
	}
	return first
}

func (r *responder) Write(p []byte) (int, error) {
	if r.begin() {
		r.w.Header().Set("Trailer", faultField)
		r.w.Header()["Content-Type"] = nil
	}
	if err := r.control.SetWriteDeadline(time.Now().Add(stalledReader)); err != nil {
		return 0, err
	}
	return r.w.Write(p)
}

func (r *responder) reply(resp any) error {
	encoded, err := Marshal(resp)
	if err != nil {
		return err
	}
	r.begin()
	header := r.w.Header()
	header["Content-Type"], header["Date"] = nil, nil
	header.Set("Content-Length", strconv.Itoa(len(encoded)))
	_, err = r.w.Write(encoded)
	return err
}

func (r *responder) fail(err error) {
	flat := fault.From(err)
	if flat.Kind == fault.Internal && errors.Is(err, context.Canceled) {
		flat.Kind = fault.Unavailable // the caller is still there, so this member is stopping
	}
	encoded := must(Marshal(flat))
	if !r.begin() {
		const maxTrailer = 2048 // net/http refuses trailers larger than its read buffer
		flat.Message = flat.Message[:min(len(flat.Message), maxTrailer)]
		encoded = must(Marshal(flat))
	}
	r.w.Header().Set(faultField, base64.StdEncoding.EncodeToString(encoded))
}
