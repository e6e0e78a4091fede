"""The relational operators, which process one block of patients at a time."""
