package admission

// Shedding reports whether calls to the node's ranges have been refused for the load, in about the last second.
func (c *Controller) Shedding() bool {
	return c.limits[Serving].refusing(c.rt.Now())
}
