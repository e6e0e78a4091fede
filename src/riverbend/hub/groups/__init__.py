"""What the consensus groups of one hub do for each other: routing, leases and slot moves."""
