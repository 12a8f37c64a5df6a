package simulation

func init() { mutants = append(mutants, importMutants...) }

// importMutants remove the rules of a bulk load.
var importMutants = []mutant{
	{"import-keeps-floor", scenariosPackage, replace("store/replica/entry.go", "command.GetImport() != nil || ", "")},
	{"import-overwrites", scenariosPackage, replace("store/apply/import.go", "if !bytes.Equal(existingKey, key) {", "{")},
	{"import-keeps-generation", scenariosPackage, replace("store/import.go", "l.execute(l.IncrementGeneration(c))", "replyWithRoute(c, r)")},
}
