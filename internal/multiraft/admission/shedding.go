package admission

// Shedding reports whether calls to the node's ranges have been refused for the load, in about the last second.
func (c *Controller) Shedding() bool {
	return c.limits[Serving].refusing(c.rt.Now())
}

// Refusing reports whether any command has been so, be it only one that the node would have had to route.
func (c *Controller) Refusing() bool { return c.Shedding() || c.limits[Routing].refusing(c.rt.Now()) }
