package node

import (
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/server/core"
	"github.com/larchkv/larch/internal/server/forecast"
)

// forecastIDs begins to follow how fast the node's ids grow, for larch status and the metrics.
func (n *node) forecastIDs(m *core.Member) {
	before := m.Host.IDUsage()
	sched.Every(n.runtime, forecast.Period, func() {
		usage, reading := m.Host.IDUsage(), m.Ticks.Reading()
		n.ids.Observe(forecast.Sample{
			At: n.runtime.Now(), AddedBytes: usage.AddedSince(before), StoredBytes: usage.Bytes,
			RoomBytes: m.Host.RoomBytes(), Window: reading.Window, Retention: reading.Retention(),
		})
		before = usage
	})
}

func (g gauges) ids(out scrape) {
	f := g.node.ids.Latest()
	out.seconds("id_window_seconds", "The cluster's id window.", g.member.Ticks.Reading().Window)
	out.gauge("id_bytes", "Size of the ids and holds on disk.", f.StoredBytes)
	out.gauge("id_forecast_bytes", "What the ids and holds will take on disk, if new ids go on at the present rate.", f.SteadyBytes)
	out.gauge("ids_outgrow_disk", "Whether a window of ids will not fit on the disk, at a rate that has lasted.", one(f.Outgrows))
	out.gauge("index_bytes", "Memory of the indexes and filters of the store's files.", g.member.Host.IndexBytes())
}
