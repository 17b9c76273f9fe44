package node

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	grpcpeer "google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	larchpb "github.com/larchkv/larch/proto"
)

// This file answers load balancers, by HTTP and by gRPC. Both go by notServing.

// noteProbe notes a load balancer's probe, and reports whether to tell it that the node is stopping. Balancers on
// one host are told apart by the manner in which they ask.
func (n *node) noteProbe(from, manner string, failuresNeeded int) (stopping bool) {
	host, _, _ := net.SplitHostPort(from)
	stopping = n.leaving.Load()
	n.balancers.probed(fmt.Sprintf("%s %.100s", host, manner), failuresNeeded, stopping, time.Now())
	return stopping
}

// answerServingz answers 200, or 503 with the reason, or 404 during a planned stop. HAProxy takes a 404 to mean that it
// should send no new clients, and leave the present ones alone. A balancer that acts only after N failures adds ?fall=N.
func (n *node) answerServingz(w http.ResponseWriter, r *http.Request) {
	failuresNeeded := 1
	if fall := r.URL.Query().Get("fall"); fall != "" {
		var err error
		if failuresNeeded, err = strconv.Atoi(fall); err != nil || failuresNeeded < 1 {
			http.Error(w, "fall must be the number of failed probes after which the balancer acts", http.StatusBadRequest)
			return
		}
	}
	if n.noteProbe(r.RemoteAddr, r.Proto+r.URL.RawQuery+r.UserAgent(), failuresNeeded) {
		http.Error(w, "this node is shutting down", http.StatusNotFound)
		return
	}
	probe(n.notServing).ServeHTTP(w, r)
}

// healthService is grpc.health.v1, for the whole node and for the service of its commands.
type healthService struct {
	healthpb.UnimplementedHealthServer
	node *node
}

func (n *node) registerHealth() { healthpb.RegisterHealthServer(n.grpc, healthService{node: n}) }

func (h healthService) report(service string) *healthpb.HealthCheckResponse {
	switch {
	case service != "" && service != larchpb.Larch_ServiceDesc.ServiceName:
		return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVICE_UNKNOWN}
	case h.node.notServing() != nil:
		return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_NOT_SERVING}
	}
	return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVING}
}

func (h healthService) Check(ctx context.Context, q *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	if caller, ok := grpcpeer.FromContext(ctx); ok {
		h.node.noteProbe(caller.Addr.String(), "gRPC", 1)
	}
	report := h.report(q.Service)
	if report.Status == healthpb.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, status.Errorf(codes.NotFound, "ask about %s, or name no service", larchpb.Larch_ServiceDesc.ServiceName)
	}
	return report, nil
}

func (h healthService) List(context.Context, *healthpb.HealthListRequest) (*healthpb.HealthListResponse, error) {
	report := h.report("")
	statuses := map[string]*healthpb.HealthCheckResponse{"": report, larchpb.Larch_ServiceDesc.ServiceName: report}
	return &healthpb.HealthListResponse{Statuses: statuses}, nil
}

// Watch sends the status, and then each change of it.
func (h healthService) Watch(q *healthpb.HealthCheckRequest, stream healthpb.Health_WatchServer) error {
	looks := time.NewTicker(sampleLasts)
	defer looks.Stop()
	for sent := healthpb.HealthCheckResponse_UNKNOWN; ; {
		if report := h.report(q.Service); report.Status != sent {
			if err := stream.Send(report); err != nil {
				return err
			}
			sent = report.Status
		}
		select {
		case <-looks.C:
		case <-stream.Context().Done():
			return status.FromContextError(stream.Context().Err()).Err()
		}
	}
}
