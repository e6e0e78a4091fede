"""Expressions as DuckDB SQL, and their evaluation."""
