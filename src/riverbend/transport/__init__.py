"""Identities, signatures, mutual TLS and remote calls."""
