package check

import (
	"testing"

	"github.com/larchkv/larch/internal/base/command"
)

func (o Op) forced() Op           { o.Command.Force = true; return o }
func (o Op) ofFormat11() Op       { o.BeforeFormat12 = true; return o }
func (o Op) short(units int64) Op { o.Result.Shortfall = units; return o }

func status(id string, is command.IDStatus) Op {
	return done(command.Command{Op: command.StockStatus, ID: id}, command.Result{N: int64(is)})
}

func TestShortfallsAndEndings(t *testing.T) {
	ten, hold, till := add("a", 10, 10), reserve("h", 3, 500, 7), add("t", -9, 3).forced()
	takeIf := func(onHand int64) Op {
		c := command.Command{Op: command.StockSet, ID: "s", N: 5, If: command.IfEqual, M: onHand}
		return done(c, command.Result{}).during(600, 601)
	}
	honest := map[string][]Op{
		"a release pays":            {ten, hold, till, counts(3, 3).short(2), release("h"), counts(1, 0)},
		"an unseen expiry pays":     {ten, hold, till, add("b", 1, 2).during(600, 601)},
		"an expiry makes a match":   {ten, hold, till, takeIf(1).ofFormat11()},
		"an expiry spoils a match":  {ten, hold, till, takeIf(3).ofFormat11().refused(command.Mismatch)},
		"a guard sees a sale":       {ten, hold, till, takeIf(3).during(8, 9).refused(command.Mismatch)},
		"an old guard misses it":    {ten, hold, till, takeIf(3).ofFormat11()},
		"a scan hides a shortfall":  {ten, hold, till, scan(5, command.Item{Key: "k", Stock: true, N: 3, M: 3})},
		"a repeat gets the ending":  {ten, hold, release("h"), hold.refused(command.Released)},
		"so does Larch's own retry": {ten, hold.refused(command.Expired).during(5, 600)},
		"each status": {
			status("a", command.IDUnknown), ten, status("a", command.IDApplied), hold, status("h", command.IDHeld),
			add("b", -8, 0).lost(), status("b", command.IDRefused), status("h", command.IDExpired).during(600, 601),
		},
	}
	doctored := map[string][]Op{
		"a forced sale is refused":    {ten, hold, till.refused(command.Insufficient)},
		"a guard misses a sale":       {ten, hold, till, takeIf(3)},
		"a guard refuses its count":   {ten, hold, till, takeIf(1).refused(command.Mismatch)},
		"a shortfall is forgiven":     {ten, hold, till, release("h"), counts(3, 0)},
		"a shortfall is not shown":    {ten, hold, till, counts(3, 3)},
		"a reserve under a shortfall": {add("t", -1, 0).forced(), add("a", 1, 0), reserve("h", 1, 500, 0)},
		"a repeat hides a release":    {ten, hold, release("h"), hold},
		"a repeat hides an expiry":    {ten, hold, counts(10, 0).during(600, 601), hold},
		"a repeat invents a release":  {ten, hold, hold.refused(command.Released)},
		"a repeat expires early":      {ten, hold, hold.refused(command.Expired)},
		"a status forgets":            {ten, status("a", command.IDUnknown)},
		"a status is stale":           {ten, hold, commit("h"), status("h", command.IDHeld)},
	}
	for name, ops := range honest {
		if err := History(timed(ops), Options{IDWindow: window}).Err(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	for name, ops := range doctored {
		if History(timed(ops), Options{IDWindow: window}).Err() == nil {
			t.Errorf("%s: it passed", name)
		}
	}
}
