package storage

// VisitSpan calls visit for each key of span in order, until it returns false. The arguments of
// visit are valid only during the call.
func VisitSpan(view View, span Span, visit func(key, value []byte) bool) error {
	if span.IsEmpty() {
		return nil
	}
	iterator := view.NewIterator(span, IteratorOptions{})
	for key, value := iterator.Seek(span.Start); key != nil && visit(key, value); {
		key, value = iterator.Next()
	}
	return iterator.Close()
}
