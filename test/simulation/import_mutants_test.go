package simulation

func init() { mutants = append(mutants, importMutants...) }

// importMutants remove the rules of a bulk load.
var importMutants = []mutant{
	{"import-keeps-floor", scenariosPackage, replace("store/entry.go", "command.GetImport() != nil || ", "")},
	{"import-overwrites", scenariosPackage, replace("store/apply/import.go", "if !bytes.Equal(existingKey, key) {", "{")},
	{"import-keeps-generation", scenariosPackage, replace("store/import.go", "l.proposeChange(c, &wire.Change{Range: l.newDescriptor()})", "c.replyWithRoute(r)")},
}
