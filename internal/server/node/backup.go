package node

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchkv/larch/internal/server/admin"
)

func (g gauges) backup(out scrape) {
	age := math.Inf(1)
	if reaches, exists := admin.LastBackup(g.member.Directory.Cache); exists {
		age = max(time.Since(reaches), 0).Seconds()
	}
	const help = "Time since the last moment that a backup can restore, or +Inf if the cluster has had none."
	desc := prometheus.NewDesc("larch_backup_age_seconds", help, nil, nil)
	out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, age)
}
