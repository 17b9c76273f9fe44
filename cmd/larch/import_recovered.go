package main

import (
	"context"
	"fmt"
	"time"

	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/ops/bulk"
)

// listImportsAtRisk names the imports that a person must look at, after any recovery that may have lost writes.
func (c *recoverCmd) listImportsAtRisk(ctx context.Context, outcome recovery.Head) error {
	flags, out := c.clusterFlags, c.commentary()
	flags.ClusterID = clusterID{fmt.Sprintf("%x", outcome.Cluster), outcome.Cluster}
	flags.Token = "" // the recovery may have revoked it, and the certificate is enough
	imports, recordsLost, err := importsAtRisk(ctx, flags)
	if err != nil {
		return fmt.Errorf("every range has a leader, but the imports at risk are not known: %w; run larch recover again", err)
	}
	const shownFinished = 20
	finished := 0
	for _, past := range imports {
		if past.Finished && !past.Undone {
			if finished++; finished > shownFinished {
				continue
			}
		}
		fmt.Fprintf(out, "At risk: import %s of %s, which began at %s and is %s\n",
			legible(past.ID), legible(past.File), past.Began.Format(time.RFC3339), stateOf(past))
	}
	if finished > shownFinished {
		fmt.Fprintf(out, "At risk: %s; see larch undo --list\n", plural(finished-shownFinished, "older finished import"))
	}
	if len(imports) > 0 {
		fmt.Fprintln(out, "Those imports may have lost rows or be partly undone, and can be neither continued nor undone. "+
			"Count their keys again.")
	}
	if recordsLost {
		fmt.Fprintln(out, "The records of imports are at risk, and one that is lost cannot be listed. "+
			"So larch import will refuse to change counts until it is told that its file is current.")
	}
	return nil
}

func importsAtRisk(ctx context.Context, flags clusterFlags) (_ []bulk.PastImport, recordsLost bool, _ error) {
	operator := flags.admin()
	defer operator.Close()
	starts, err := rangeStarts(ctx, operator)
	if err != nil {
		return nil, false, err
	}
	cluster, err := flags.dial(ctx)
	if err != nil {
		return nil, false, err
	}
	defer cluster.Close()
	return bulk.AtRisk(ctx, cluster, starts)
}
