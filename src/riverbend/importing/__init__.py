"""Validated import of CSV and Parquet files into a snapshot."""
