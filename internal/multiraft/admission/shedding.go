package admission

// Shedding reports whether the node has been refusing calls to its ranges for the load, in about the last second, and
// for longer than a burst or a pause would make it.
func (c *Controller) Shedding() bool { return c.limits[Serving].overloaded(c.rt.Now()) }

// Refusing reports whether any command has been refused for the load in about the last second, be it only one that the
// node would have had to route.
func (c *Controller) Refusing() bool {
	now := c.rt.Now()
	return c.limits[Serving].refusing(now) || c.limits[Routing].refusing(now)
}
