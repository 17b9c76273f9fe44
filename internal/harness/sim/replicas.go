package sim

import (
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/server/core"
)

// ReplicasChanged is counted beside the nodes' own events, when larch config set replicas has succeeded.
const ReplicasChanged observe.Event = "replicas-changed"

// allowResizing has the operators of three seeds in five go back and forth between three replicas and five, if there
// are the nodes for that. Like cutRuns, it draws nothing.
func (p *plan) allowResizing(seed uint64) {
	p.fewestReplicas, p.mostReplicas = p.Replicas, p.Replicas
	if p.Nodes >= 5 && seed%5 < 3 {
		p.fewestReplicas, p.mostReplicas = 3, 5
		p.adminKinds = append(p.adminKinds, (*run).changeReplicas, (*run).changeReplicas)
	}
}

func (r *run) changeReplicas() {
	via := r.Any()
	via.Do(func(m *core.Member) {
		replicas, version := m.Directory.Replicas()
		replicas = r.plan.fewestReplicas + r.plan.mostReplicas - replicas
		trace := r.traceOutcome("set replicas to %d", replicas)
		if err := m.Directory.Fleet().CheckReplicas(replicas); err != nil {
			trace(err)
			return
		}
		m.Directory.SetReplicas(version, replicas, func(err error) {
			if trace(err); err == nil {
				via.Events[ReplicasChanged]++
			}
		})
	})
}
