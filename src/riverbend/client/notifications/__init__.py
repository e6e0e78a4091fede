"""Notifications by webhook and email, which a process with the user's own profile sends."""
