package lsm

// pacedCursor is the iterator of a scan that has time.
type pacedCursor struct {
	*cursor
	pacer *pacer
}

func (e *Engine) newPacedCursor(c *cursor) pacedCursor {
	return pacedCursor{c, e.newPacer(func() float64 { return relaxedBacklog })}
}

func (c pacedCursor) Next() (key, value []byte) {
	key, value = c.cursor.Next()
	_ = c.pacer.reportWork(len(key) + len(value)) // A view can be read even after the engine has failed.
	return key, value
}
