"""Documents, messages and their encodings."""
