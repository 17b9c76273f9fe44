package admission

// Shedding reports whether calls to the node's ranges have been refused for the load, in about the last second.
func (c *Controller) Shedding() bool {
	l := &c.limits[Serving]
	return l.refusingUntil.Load() != 0 && l.refusing(c.rt.Now()-averagingPeriod)
}
