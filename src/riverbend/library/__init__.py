"""The starter library: request files without datasets, in one directory for each schema."""
