"""The state that the hub has only with several consensus groups: slots, leases and copies."""
