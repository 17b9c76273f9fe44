package admin

import (
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/ops/adminpb"
)

const (
	// maxOpenReports bounds the reports that are being read. One more displaces the oldest.
	maxOpenReports = 4
	// transferLasts is for how long after the last part a node keeps what an interrupted command has left.
	transferLasts = time.Minute
)

// transfers holds the reports and the order that are under way in parts.
type transfers struct {
	mu      sync.Mutex
	reports []adminpb.Parts
	order   adminpb.Assembly
	expiry  *time.Timer
}

// beginReport returns the first part of a report, and keeps the rest for continueReport.
func (t *transfers) beginReport(whole []byte) ([]byte, *adminpb.Part) {
	if len(whole) <= adminpb.MaxPartBytes {
		return whole, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.renew()
	report := adminpb.InParts(whole)
	if len(t.reports) == maxOpenReports {
		t.reports = slices.Delete(t.reports, 0, 1)
	}
	t.reports = append(t.reports, report)
	return report.At(0)
}

func (t *transfers) continueReport(next *adminpb.Part) ([]byte, *adminpb.Part, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.renew()
	i := slices.IndexFunc(t.reports, func(report adminpb.Parts) bool { return report.ID == next.Whole })
	if i < 0 || next.Offset >= uint64(len(t.reports[i].Whole)) {
		return nil, nil, adminpb.ErrStrayPart
	}
	bytes, part := t.reports[i].At(next.Offset)
	if part.Offset+uint64(len(bytes)) == part.Total {
		t.reports = slices.Delete(t.reports, i, i+1)
	}
	return bytes, part, nil
}

func (t *transfers) addToOrder(request *adminpb.RecoveryOrder) (whole []byte, complete bool, _ error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.renew()
	return t.order.Add(request.Order, request.Part)
}

// renew puts off the expiry. t.mu must be locked.
func (t *transfers) renew() {
	if t.expiry != nil {
		t.expiry.Reset(transferLasts)
		return
	}
	t.expiry = time.AfterFunc(transferLasts, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.reports, t.order = nil, adminpb.Assembly{}
	})
}
