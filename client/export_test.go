package client

// BlockLoops stops all loops of c until release is closed.
func (c *Client) BlockLoops(release <-chan struct{}) {
	for _, m := range c.members {
		isBlocked := make(chan struct{})
		m.loop.Post(func() { close(isBlocked); <-release })
		<-isBlocked
	}
}
