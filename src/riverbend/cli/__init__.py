"""The riverbend command."""
