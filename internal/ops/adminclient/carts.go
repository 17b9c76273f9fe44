package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/routing/cartaudit"
)

// cartPageTimeout allows for each of the few rounds of reads in one page to wait out an election.
const cartPageTimeout = 30 * time.Second

// CartAudit is the outcome of AuditCarts.
type CartAudit struct {
	Lines       int64            `json:"lines"` // that were compared with their carts' records
	Differences []CartDifference `json:"differences"`
	// Unclear lines seemed to differ while their carts were busy. Traffic alone makes these, for a moment each.
	Unclear []CartDifference `json:"-"`
	// Lost has the carts that a recovery of the last id window has left for a person to look at.
	// For each, it has the keys that have sold for it since just before that recovery, in order.
	Lost map[string][]string `json:"lost,omitempty"`
}

// CartDifference is a line that does not hold what its cart's record says. Only a recovery that lost writes makes one.
type CartDifference struct {
	Cart     string `json:"cart"`
	Key      string `json:"key"`
	InRecord int64  `json:"in_record"`
	InLine   int64  `json:"in_line"`
	Unsold   bool   `json:"unsold,omitempty"`    // the key lacks a sale of the cart
	LostSale bool   `json:"lost_sale,omitempty"` // the record lacks a sale that the key has made
	Ahead    bool   `json:"ahead,omitempty"`     // so does a record of format 10, which cannot be mended

	foundIn Label
}

// Stray reports whether the line holds something for a cart that does not know of it. Otherwise the cart is broken.
func (d CartDifference) Stray() bool { return d.InRecord == 0 && !d.Unsold && !d.LostSale }

// String describes d to a person.
func (d CartDifference) String() string {
	if d.Ahead {
		return fmt.Sprintf("cart %q has lost a sale that %q has made: repeat that, or end the cart", d.Cart, d.Key)
	}
	if d.LostSale {
		return fmt.Sprintf("cart %q has lost a sale that %q has made", d.Cart, d.Key)
	}
	if d.Unsold {
		return fmt.Sprintf("cart %q has made a sale, but %q has lost its part of that", d.Cart, d.Key)
	}
	if d.Stray() {
		return fmt.Sprintf("%q has a stray line of %d for cart %q", d.Key, d.InLine, d.Cart)
	}
	return fmt.Sprintf("cart %q is broken: it should hold %d of %q, and holds %d", d.Cart, d.InRecord, d.Key, d.InLine)
}

// AuditCarts compares the record of every cart with its lines, and every line with its record.
// Traffic causes no false alarm.
func (c *Client) AuditCarts(ctx context.Context) (*CartAudit, error) {
	a := newCartAuditor()
	err := a.pass(ctx, c, &adminpb.CartAuditRequest{})
	if err == nil && a.mayLackSalesSince != 0 {
		err = a.pass(ctx, c, &adminpb.CartAuditRequest{SalesSince: a.mayLackSalesSince})
	}
	if err != nil {
		return nil, fmt.Errorf("the carts could not be compared with their lines: %w", err)
	}
	slices.Reverse(a.found.Differences) // of a line that both passes have found, the second says more
	slices.SortStableFunc(a.found.Differences, func(x, y CartDifference) int {
		return cmp.Or(cmp.Compare(x.Cart, y.Cart), cmp.Compare(x.Key, y.Key))
	})
	a.found.Differences = slices.CompactFunc(a.found.Differences, func(x, y CartDifference) bool {
		return x.Cart == y.Cart && x.Key == y.Key
	})
	for cart, keys := range a.found.Lost {
		slices.Sort(keys)
		a.found.Lost[cart] = slices.Compact(keys)
	}
	return &a.found, nil
}

// clarifyCarts audits an audit's unclear lines again, until each has been seen to agree or to differ. It leaves in
// Unclear those that are still so once none has become clear for the ProgressTimeout.
func (c *Client) clarifyCarts(ctx context.Context, audit *CartAudit) error {
	for advanced := time.Now(); len(audit.Unclear) > 0 && time.Since(advanced) < c.ProgressTimeout; {
		if err := pause(ctx); err != nil {
			return err
		}
		unclear, keys := map[[2]string]bool{}, map[string]bool{}
		for _, d := range audit.Unclear { // a line is listed under its key, or else under its cart's name
			unclear[[2]string{d.Cart, d.Key}], keys[d.Cart], keys[d.Key] = true, true, true
		}
		var requests []*adminpb.CartAuditRequest
		for key := range keys {
			requests = append(requests, &adminpb.CartAuditRequest{Start: []byte(key), End: []byte(key + "\x00")})
		}
		again := newCartAuditor()
		if err := again.pass(ctx, c, requests...); err != nil {
			return fmt.Errorf("the busy carts could not be compared with their lines: %w", err)
		}
		wasClear := func(d CartDifference) bool { return !unclear[[2]string{d.Cart, d.Key}] }
		audit.Differences = append(audit.Differences, slices.DeleteFunc(again.found.Differences, wasClear)...)
		if audit.Unclear = slices.DeleteFunc(again.found.Unclear, wasClear); len(audit.Unclear) < len(unclear) {
			advanced = time.Now()
		}
	}
	return nil
}

// MendCarts brings lines back to what their records say, as far as there is stock. It is safe to repeat.
// A cart in the midst of a change is passed over, so only another audit shows what has been mended.
func (c *Client) MendCarts(ctx context.Context, differences []CartDifference) error {
	differences = slices.DeleteFunc(slices.Clone(differences), func(d CartDifference) bool { return d.Ahead })
	for some := range slices.Chunk(differences, adminpb.MaxBatch) {
		request := &adminpb.CartMendRequest{}
		for _, d := range some {
			line := &adminpb.CartDifference{Cart: []byte(d.Cart), Key: []byte(d.Key)}
			request.Differences = append(request.Differences, line)
		}
		r, err := c.fetchRoster(ctx, rosterTimeout)
		if err != nil {
			return err
		}
		err = errors.New("no node answers")
		for node := range r.present {
			if _, err = ask(ctx, r, node, cartPageTimeout, adminpb.AdminClient.MendCarts, request); err == nil {
				break
			}
		}
		if err != nil {
			return fmt.Errorf("the lines of carts could not be mended: %w", err)
		}
	}
	return nil
}

// MendReport is the lines that the cluster's own mend has found to differ.
type MendReport struct {
	// Differences were seen while their carts were at rest, and Unclear only while they were busy.
	Differences, Unclear []CartDifference
	IsCutShort           bool
}

// AwaitMend waits until the cluster has mended its carts after a recovery. Every node must run a build that does that.
// It fails once no node has answered for the ProgressTimeout.
func (c *Client) AwaitMend(ctx context.Context) (report MendReport, _ error) {
	for answeredAt := time.Now(); ; {
		reply, err := callAny(ctx, c, callTimeout, adminpb.AdminClient.ReportMend, &adminpb.Empty{})
		switch {
		case err != nil && time.Since(answeredAt) > c.ProgressTimeout:
			return report, fmt.Errorf("the cluster goes on mending its carts, but does not say how far it has got: %w", err)
		case err != nil:
		case reply.Unfinished:
			answeredAt = time.Now()
		default:
			c.tellOfMend(ctx)
			return mendReportOf(cartaudit.DecodeReport(string(reply.Found))), nil
		}
		if err := pause(ctx); err != nil {
			return report, err
		}
	}
}

// tellOfMend has every node catch up with the directory, so that none goes on refusing what has awaited the mend.
// A node that does not answer hears of it within a few seconds anyway.
func (c *Client) tellOfMend(ctx context.Context) {
	r, err := c.fetchRoster(ctx, rosterTimeout)
	if err != nil {
		return
	}
	inParallel(r.present, func(node uint32, _ *adminpb.Summary) {
		_, _ = ask(ctx, r, node, callTimeout, adminpb.AdminClient.ReportMend, &adminpb.Empty{})
	})
}

func mendReportOf(found cartaudit.Report) MendReport {
	report := MendReport{IsCutShort: found.IsCutShort}
	for _, d := range found.Differences {
		line := CartDifference{
			Cart: d.Cart, Key: d.Key, InRecord: d.InRecord, InLine: d.InLine, Unsold: d.Unsold, LostSale: d.LostSale,
		}
		if d.WasBusy {
			report.Unclear = append(report.Unclear, line)
		} else {
			report.Differences = append(report.Differences, line)
		}
	}
	return report
}

// FinishRecovery has the cluster stop saying that the recovery which began a lineage is unfinished.
func (c *Client) FinishRecovery(ctx context.Context, lineage keyspace.Lineage) error {
	request := &adminpb.FinishRecoveryRequest{Lineage: uint64(lineage)}
	if _, err := callAny(ctx, c, callTimeout, adminpb.AdminClient.FinishRecovery, request); err != nil {
		return fmt.Errorf("the carts are mended, but that could not be recorded, so run larch recover again: %w", err)
	}
	return nil
}

// cartAuditor is an AuditCarts under way.
type cartAuditor struct {
	mu       sync.Mutex
	left     []*adminpb.CartAuditRequest // the keys that have yet to be audited
	found    CartAudit
	failure  error // why some are left
	progress time.Time

	mayLackSalesSince int64 // the earliest that any page has said, or zero
}

func newCartAuditor() *cartAuditor {
	return &cartAuditor{found: CartAudit{Differences: []CartDifference{}, Lost: map[string][]string{}}, progress: time.Now()}
}

// pass audits some keys once.
func (a *cartAuditor) pass(ctx context.Context, c *Client, keys ...*adminpb.CartAuditRequest) error {
	for a.left = keys; ; {
		r, err := c.fetchRoster(ctx, rosterTimeout)
		if a.failure = err; err == nil {
			a.round(ctx, r)
		}
		if len(a.left) == 0 {
			return nil
		}
		if time.Since(a.progress) > c.ProgressTimeout || pause(ctx) != nil {
			return cmp.Or(ctx.Err(), a.failure, context.DeadlineExceeded)
		}
	}
}

// cartWork is some keys of one range.
type cartWork struct {
	*adminpb.CartAuditRequest
	in Label
}

// round has the leader of each range audit what is left of that range's keys.
func (a *cartAuditor) round(ctx context.Context, r *roster) {
	views := slices.DeleteFunc(r.led(ctx), func(v *view) bool { return isDirectory(v.Range) })
	slices.SortFunc(views, func(x, y *view) int { return inKeyOrder(x.Range, y.Range) })
	work, left := map[uint32][]cartWork{}, a.left
	a.left = nil
	for _, rest := range left {
		for _, v := range views {
			if rest != nil && spanOf(v.Range).Contains(string(rest.Start)) {
				var part *adminpb.CartAuditRequest
				part, rest = cutAt(rest, v.End)
				work[v.leader.Node] = append(work[v.leader.Node], cartWork{part, labelOf(v.Range)})
			}
		}
		if rest != nil {
			a.left, a.failure = append(a.left, rest), fmt.Errorf("the range of %q has no leader", rest.Start)
		}
	}
	inParallel(work, func(node uint32, all []cartWork) {
		var err error
		for _, w := range all {
			for w.CartAuditRequest != nil {
				var reply *adminpb.CartAuditReply
				if err == nil { // a node that has failed once is not asked again in this round
					reply, err = ask(ctx, r, node, cartPageTimeout, adminpb.AdminClient.AuditCarts, w.CartAuditRequest)
				}
				a.take(w, reply, err)
				w.CartAuditRequest = reply.GetNext()
			}
		}
	})
}

// cutAt divides a request at the end of a range. The rest is nil if the request ends there or sooner.
func cutAt(whole *adminpb.CartAuditRequest, end []byte) (part, rest *adminpb.CartAuditRequest) {
	if len(end) == 0 || len(whole.End) > 0 && string(whole.End) <= string(end) {
		return whole, nil
	}
	part = &adminpb.CartAuditRequest{Start: whole.Start, Name: whole.Name, End: end, SalesSince: whole.SalesSince}
	return part, &adminpb.CartAuditRequest{Start: end, End: whole.End, SalesSince: whole.SalesSince}
}

func (a *cartAuditor) take(w cartWork, reply *adminpb.CartAuditReply, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if err != nil {
		a.left, a.failure = append(a.left, w.CartAuditRequest), err
		return
	}
	a.found.Lines, a.progress = a.found.Lines+reply.Lines, time.Now()
	if since := reply.MayLackSalesSince; since != 0 {
		a.mayLackSalesSince = min(cmp.Or(a.mayLackSalesSince, since), since)
	}
	a.found.Differences = appendDifferences(a.found.Differences, reply.Differences, w.in)
	a.found.Unclear = appendDifferences(a.found.Unclear, reply.Unclear, w.in)
	for _, loss := range reply.Losses {
		keys := a.found.Lost[string(loss.Cart)]
		if len(loss.Key) > 0 {
			keys = append(keys, string(loss.Key))
		}
		a.found.Lost[string(loss.Cart)] = keys
	}
}

func appendDifferences(to []CartDifference, found []*adminpb.CartDifference, in Label) []CartDifference {
	for _, d := range found {
		to = append(to, CartDifference{
			Cart: string(d.Cart), Key: string(d.Key), InRecord: d.InRecord, InLine: d.InLine,
			Unsold: d.Unsold, LostSale: d.LostSale, Ahead: d.Ahead, foundIn: in,
		})
	}
	return to
}

// verifyCarts adds an audit of the carts to a verification that has found nothing wrong so far.
func (c *Client) verifyCarts(ctx context.Context, v *Verification) {
	if !v.OK {
		return
	}
	audit, err := c.AuditCarts(ctx)
	if err == nil {
		err = c.clarifyCarts(ctx, audit)
	}
	if err != nil {
		v.OK, v.Problems = false, append(v.Problems, Trouble{Why: err.Error()})
		return
	}
	const advice = "run larch verify --mend-carts; a cart stays broken until its keys have stock, or it ends"
	for _, d := range audit.Differences {
		v.Problems = append(v.Problems, Trouble{Label: d.foundIn, Why: d.String(), Advice: advice})
	}
	for _, d := range audit.Unclear {
		why := fmt.Sprintf("cart %q was too busy for its line on %q to be checked", d.Cart, d.Key)
		v.Problems = append(v.Problems, Trouble{Label: d.foundIn, Why: why, Advice: "run larch verify when that cart is at rest"})
	}
	v.OK, v.CartLines, v.LostCarts = len(v.Problems) == 0, audit.Lines, audit.Lost
}
