# A repeated `init` failed once all founders had been replaced

An independent model-run test of the operator's procedures got exit code 1 and "already belongs to cluster", although a repetition is documented as safe. Only founders have the bootstrap record, so the command took the stores for those of a new cell. It now reports the cell as initialized if all of them belong to one cell of one cluster. That costs nothing. `TestRepetitionAfterTheReplacementOfAllFoundersChangesNothing` shows it.
