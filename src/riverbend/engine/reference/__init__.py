"""The reference executor, on DuckDB."""
