package node

// formats shows how far the node has come with an upgrade. larch_build_info names its binary.
func (g gauges) formats(out scrape) {
	node, active := g.node.core, g.member.Directory.Formats().Active
	out.gauge("build_format", "The newest format that this node's binary speaks.",
		int64(node.Build().Newest().Number()))
	out.gauge("folder_format", "The format that a binary must speak to open this node's folder.",
		int64(node.FolderFormat().Number()))
	out.gauge("cluster_format", "The cluster's format, which larch upgrade finalize raises.", int64(active.Number()))
	out.gauge("replicas_to_upgrade", "Replicas here that have yet to switch to the cluster's format.",
		int64(g.member.Host.ReplicasBefore(active)))
}
