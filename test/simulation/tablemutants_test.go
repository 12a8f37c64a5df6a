package simulation

const tablePackage, blockioPackage = "internal/storage/table", "internal/storage/blockio"

func init() { mutants = append(mutants, tableMutants...) }

var tableMutants = []mutant{
	{"frame-checksum-omits-salt", tablePackage, replace("storage/table", "(location[8:], id.Salt)", "(location[8:], 0)")},
	{"frame-checksum-omits-block", tablePackage, replace("storage/table", "(location[16:], block)", "(location[16:], 0)")},
	{"bulk-scan-skips-checksum", tablePackage, replace("storage/table", "it.file.verifyFrame(start, data)", "nil")},
	{"table-metadata-is-not-compared", tablePackage, replace("storage/table", "case !bytes.HasSuffix(data, f.appendTrailer(nil)):", "case false:")},
	{"table-is-not-synced", tablePackage, replace("storage/blockio", "w.handle.SyncData()", "nil")},
	{"pinned-block-is-evicted", blockioPackage, replace("storage/blockio", "state&pinMask != 0 || ", "")},
	{"hint-outlasts-its-block", blockioPackage, replace("storage/blockio", "c.hintEpoch.Add(1)", "")},
	{"pin-skips-key-check", blockioPackage, replace("storage/blockio", "if header.key == key {", "if true {")},
}
