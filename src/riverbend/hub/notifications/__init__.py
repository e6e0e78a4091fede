"""The delivery of queued events by email and webhook."""
