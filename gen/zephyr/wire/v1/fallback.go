package wire

import "google.golang.org/protobuf/proto"

// This file is not generated. The fast codecs expect every message of their package to have their
// methods, so the messages at which they end (see buf.gen.vtproto.yaml) forward those to package proto.

// marshalToEnd encodes message into the end of buffer, and returns its size.
func marshalToEnd(message proto.Message, buffer []byte) (int, error) {
	start := len(buffer) - proto.Size(message)
	encoded, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(buffer[start:start], message)
	return len(encoded), err
}

func (m *Control) SizeVT() int                                  { return proto.Size(m) }
func (m *Control) MarshalToSizedBufferVT(b []byte) (int, error) { return marshalToEnd(m, b) }
func (m *Control) UnmarshalVT(b []byte) error                   { return proto.Unmarshal(b, m) }
func (m *Control) UnmarshalVTUnsafe(b []byte) error             { return proto.Unmarshal(b, m) }
func (m *Control) CloneVT() *Control                            { return proto.CloneOf(m) }
func (m *Control) EqualVT(other *Control) bool                  { return proto.Equal(m, other) }

func (m *ControlResponse) SizeVT() int                                  { return proto.Size(m) }
func (m *ControlResponse) MarshalToSizedBufferVT(b []byte) (int, error) { return marshalToEnd(m, b) }
func (m *ControlResponse) UnmarshalVT(b []byte) error                   { return proto.Unmarshal(b, m) }
func (m *ControlResponse) UnmarshalVTUnsafe(b []byte) error             { return proto.Unmarshal(b, m) }
func (m *ControlResponse) CloneVT() *ControlResponse                    { return proto.CloneOf(m) }
func (m *ControlResponse) EqualVT(other *ControlResponse) bool          { return proto.Equal(m, other) }

func (m *Describe) SizeVT() int                                  { return proto.Size(m) }
func (m *Describe) MarshalToSizedBufferVT(b []byte) (int, error) { return marshalToEnd(m, b) }
func (m *Describe) UnmarshalVT(b []byte) error                   { return proto.Unmarshal(b, m) }
func (m *Describe) UnmarshalVTUnsafe(b []byte) error             { return proto.Unmarshal(b, m) }
func (m *Describe) CloneVT() *Describe                           { return proto.CloneOf(m) }
func (m *Describe) EqualVT(other *Describe) bool                 { return proto.Equal(m, other) }

func (m *StoreDescription) SizeVT() int                                  { return proto.Size(m) }
func (m *StoreDescription) MarshalToSizedBufferVT(b []byte) (int, error) { return marshalToEnd(m, b) }
func (m *StoreDescription) UnmarshalVT(b []byte) error                   { return proto.Unmarshal(b, m) }
func (m *StoreDescription) UnmarshalVTUnsafe(b []byte) error             { return proto.Unmarshal(b, m) }
func (m *StoreDescription) CloneVT() *StoreDescription                   { return proto.CloneOf(m) }
func (m *StoreDescription) EqualVT(other *StoreDescription) bool         { return proto.Equal(m, other) }
