package page

// Packer divides ascending records into full pages, faster than a Builder alone. Call Reset before
// the first use.
//
// A Builder measures its page after each record, which takes as long as all its other work. Adjacent
// pages are alike, so a Packer measures only when a page nears the decoded size of the previous one.
// If the page has overflowed by then, it adds the records again, one by one.
type Packer struct {
	current, spare Builder
	writePage      func(*Builder) error
	// unmeasuredLimit is the decoded size up to which current is not measured.
	unmeasuredLimit int
	// isMeasured means that current is known to fit its target.
	isMeasured bool
}

// Reset makes the packer call writePage for each page, with a builder that is ready for Finish.
func (p *Packer) Reset(targetBytes int, writePage func(*Builder) error) {
	p.current.Reset(targetBytes)
	p.writePage, p.unmeasuredLimit, p.isMeasured = writePage, 0, true
}

// SetPlainValues turns the compression of values off or on. It must not be called within a page.
func (p *Packer) SetPlainValues(isPlain bool) {
	p.current.values.isAlwaysPlain, p.spare.values.isAlwaysPlain = isPlain, isPlain
}

// Add copies a record. It fails only if writePage does.
func (p *Packer) Add(key, value []byte, isDelete bool) error {
	switch b := &p.current; {
	case b.decodedBytes+len(key)+len(value) <= p.unmeasuredLimit && b.Len() < MaxRecords:
		b.appendRecord(key, value, isDelete)
		p.isMeasured = false
		return nil
	case b.Add(key, value, isDelete):
		p.isMeasured = true
		return nil
	case !p.isMeasured:
		if err := p.repack(); err != nil {
			return err
		}
	}
	return p.addMeasured(key, value, isDelete)
}

// Flush ends the current page, if it has any record.
func (p *Packer) Flush() error {
	if !p.isMeasured && p.current.update() > p.current.targetBytes {
		if err := p.repack(); err != nil {
			return err
		}
	}
	if p.current.Len() == 0 {
		return nil
	}
	err := p.writePage(&p.current)
	p.current.Reset(p.current.targetBytes)
	p.isMeasured = true
	return err
}

func (p *Packer) addMeasured(key, value []byte, isDelete bool) error {
	if p.current.Add(key, value, isDelete) {
		return nil
	}
	p.unmeasuredLimit = p.current.decodedBytes * 7 / 8
	err := p.Flush()
	p.current.Add(key, value, isDelete)
	return err
}

func (p *Packer) repack() error {
	p.current, p.spare, p.isMeasured = p.spare, p.current, true
	source := &p.spare
	p.current.Reset(source.targetBytes)
	for index, value := range source.values.values {
		if err := p.addMeasured(source.GetKey(index), value.getText(source.arena), value.isDelete); err != nil {
			return err
		}
	}
	return nil
}
